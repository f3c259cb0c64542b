// Crashes and races of the release protocol, at the granularity of one system call or one S3 request.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/naming/product_metadata.hpp"
#include "ground/ledger/release_protocol/product_cancellation.hpp"
#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/ground/store/store_fixture.hpp"
#include "tests/support/stepped_thread.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

const FileKey kKey{"acme", "scene"};
const FileKey kProduct{"acme", "order"};

SampleFile add_to_product(SampleFile file) {
  file.release.metadata[kProductIdKey] = kProduct.file_id;
  return file;
}

/// Six files, as from six satellites, with one file ID.
const SampleFile kFiles[] = {{kKey, 1, 3000, 2000},
                             {kKey, 2, 3000, 2000},
                             {kKey, 3, 1000},
                             {kKey, 4, 1000},
                             add_to_product({kKey, 5, 3000, 2000}),
                             add_to_product({kKey, 6, 1000})};

/// The first four deliver the file with their index. Those from TaskCount on concern kProduct.
enum Task : std::uint8_t {
  Large,
  OtherLarge,
  Small,
  OtherSmall,
  Cancel,
  Collect,
  TaskCount,
  LargeMember = TaskCount,
  SmallMember,
  CancelProduct
};

const SampleFile& get_file(Task task) {
  return kFiles[task < LargeMember ? task : task - LargeMember + OtherSmall + 1];
}

/// A ground node that performs one task.
class SteppedNode : public SteppedThread {
 public:
  SteppedNode(StoreFixture& fixture, Task task) {
    start_thread([this, &fixture, task] { run_task(fixture, task); });
  }
  ~SteppedNode() { kill_process(); }

  /// The record for which the node would sign a receipt.
  std::optional<LedgerRecord> receipt;
  bool has_cancelled_product = false;

 private:
  void run_task(StoreFixture& fixture, Task task) {
    if (const auto store = fixture.open_store([this] { return wait_for_turn(); })) {
      if (task == Collect) {
        std::ignore = (*store)->collect_staging(kTimeAfterLease);
        std::ignore = (*store)->collect_staging(kTimeAfterLease + std::chrono::days(8));
      } else if (task == CancelProduct) {
        has_cancelled_product = cancel_product(**store, kProduct).has_value();
      } else if (auto record =
                     task == Cancel ? (*store)->cancel_file(kFiles[0].key) : get_file(task).deliver_file(**store)) {
        receipt = *record;
      }
    }
  }
};

/// Compares the receipts of any number of nodes with what a tenant finds.
class Race {
 public:
  explicit Race(std::unique_ptr<StoreFixture> fixture) : fixture_(std::move(fixture)) {}

  SteppedNode& start_node(Task task) { return nodes_.emplace_back(*fixture_, task); }

  void run_tenant() {
    if (auto content = fixture_->take_release(kKey, kFiles[0].release.name)) releases_.push_back(std::move(*content));
  }

  bool has_committed_release() {
    const auto record = require_value(require_value(fixture_->open_store([] { return true; }))->read_record(kKey));
    return record && record->release;
  }

  void lose_power() {
    fixture_->lose_power();
    for (SteppedNode& node : nodes_) node.kill_process();
  }

  /// Returns "released", "cancelled" or the first violation.
  std::string check_promises() {
    lose_power();
    run_tenant();
    const bool has_release_before_recovery = !releases_.empty();
    auto opened_store = fixture_->open_store([] { return true; });
    if (!opened_store) return describe_result(opened_store);
    const auto store = std::move(*opened_store);
    const auto record_before_recovery = require_value(store->read_record(kKey));
    for (const SteppedNode& node : nodes_) {
      if (node.receipt && node.receipt != record_before_recovery) return "a receipt contradicts the ledger";
      if (node.receipt && node.receipt->release && !has_release_before_recovery) return "a receipt has no release";
    }

    // The log must not depend on the return of the source.
    if (has_release_before_recovery) {
      std::ignore = store->collect_staging(kStartTime);
      if (count_logged_releases() != 1) return "after a collection, the log does not list the release once";
    }

    // The source sends the file again. Its first try may find that progress was revoked.
    std::ignore = kFiles[0].deliver_file(*store);
    run_tenant();
    const auto record = kFiles[0].deliver_file(*store);
    if (!record) return describe_result(record);
    for (int count = 0; count < 2; ++count) require_value(store->collect_staging(kStartTime));
    run_tenant();
    std::vector<Bytes> expected_releases;
    if (record->release) expected_releases.push_back(std::ranges::find(kFiles, record->key, &SampleFile::key)->content);
    if (releases_ != expected_releases) return fmt::format("the tenant's {} releases are wrong", releases_.size());
    if (count_logged_releases() != expected_releases.size()) return "the log contradicts the ledger";
    if (const auto remains = fixture_->list_staging_entries(kKey.tenant); !remains.empty())
      return remains[0] + " remains";
    return record->release ? "released" : "cancelled";
  }

 private:
  std::size_t count_logged_releases() {
    ReleaseLogPage page;
    require_value(ReleaseLogReader(*fixture_->open_reader(), kKey.tenant, {}, /*thread_count=*/1).extend_page(page));
    return page.releases.size();
  }

  std::unique_ptr<StoreFixture> fixture_;
  std::deque<SteppedNode> nodes_;
  std::vector<Bytes> releases_;
};

class StoreFaultTest : public testing::TestWithParam<std::string> {
 protected:
  Race start_race() { return Race(is_s3 ? make_s3_fixture(server_) : make_directory_fixture(++race_count_)); }

  testing::AssertionResult check_race(Race& race) {
    const std::string& outcome = *outcomes.insert(race.check_promises()).first;
    return testing::AssertionResult(outcome == "released" || outcome == "cancelled") << outcome;
  }

  const bool is_s3 = GetParam() == "MockS3";
  std::set<std::string> outcomes;

 private:
  MockS3Server server_;
  std::uint64_t race_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, StoreFaultTest, testing::Values("Directory", "MockS3"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(StoreFaultTest, SurvivesAnErrorOrAPowerLossAtEveryOperation) {
  for (const Task task : {Large, Small, Cancel}) {
    for (int variant = 0; variant < (is_s3 ? 2 : 12); ++variant) {
      bool is_running = true;
      for (std::uint64_t count = 1; is_running; ++count) {
        Race race = start_race();
        SteppedNode& node = race.start_node(task);
        is_running = node.run_operations(count);
        if (variant % 3 == 0) node.run_operations(1, /*should_fail=*/true), node.finish_task();
        if (variant % 2 == 0) race.run_tenant();
        ASSERT_TRUE(check_race(race)) << fmt::format("task {}, variant {}, operation {}", int{task}, variant, count);
      }
    }
  }
}

TEST_P(StoreFaultTest, CommitsNoReleaseAfterTheCancellationOfItsProduct) {
  for (const Task task : {LargeMember, SmallMember}) {
    for (const bool is_resumed : {true, false}) {
      bool is_running = true;
      for (std::uint64_t count = 1; is_running; ++count) {
        SCOPED_TRACE(fmt::format("task {}, is_resumed {}, operation {}", int{task}, is_resumed, count));
        Race race = start_race();
        SteppedNode& paused_node = race.start_node(task);
        is_running = paused_node.run_operations(count);
        SteppedNode& cancelling_node = race.start_node(CancelProduct);
        cancelling_node.finish_task();
        ASSERT_TRUE(cancelling_node.has_cancelled_product);
        const bool was_committed = race.has_committed_release();
        if (!is_resumed) {
          race.lose_power();
          race.start_node(task).finish_task();  // This try may find that progress was revoked.
        }
        SteppedNode& delivering_node = is_resumed ? paused_node : race.start_node(task);
        delivering_node.finish_task();
        ASSERT_TRUE(delivering_node.receipt);
        ASSERT_EQ(delivering_node.receipt->release.has_value(), was_committed);
        ASSERT_TRUE(check_race(race));
      }
    }
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"cancelled", "released"}));
}

TEST_P(StoreFaultTest, SurvivesASecondNodeWhileTheFirstIsPausedAtEveryOperation) {
  const std::pair<Task, Task> task_pairs[] = {{Large, Large},  {Large, OtherLarge}, {Large, Cancel}, {Large, Collect},
                                              {Cancel, Large}, {Small, OtherSmall}, {Small, Cancel}, {Small, Collect}};
  for (const auto& [paused_task, other_task] : task_pairs) {
    for (int variant = 0; variant < (is_s3 ? 1 : 4); ++variant) {
      bool is_running = true;
      for (std::uint64_t count = 1; is_running; ++count) {
        Race race = start_race();
        SteppedNode& paused_node = race.start_node(paused_task);
        is_running = paused_node.run_operations(count);
        race.start_node(other_task).finish_task();
        if (variant % 2 == 1) race.run_tenant();
        if (variant < 2) paused_node.finish_task();
        ASSERT_TRUE(check_race(race)) << fmt::format("tasks {} and {}, variant {}, operation {}", int{paused_task},
                                                     int{other_task}, variant, count);
      }
    }
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST_P(StoreFaultTest, SurvivesRandomInterleavingsWithFaults) {
  const std::uint64_t task_operation_count = is_s3 ? 60 : 200;
  for (std::uint64_t seed = 0; seed < get_seed_count(is_s3 ? 100 : 2000); ++seed) {
    Random random(seed);
    Race race = start_race();
    // Most nodes work on the one large file, because any other task soon ends the race.
    const auto start_node = [&] {
      const Task tasks[] = {Large, Large, Collect, static_cast<Task>(random.draw_below(TaskCount))};
      return &race.start_node(tasks[random.draw_below(4)]);
    };
    SteppedNode* nodes[] = {start_node(), start_node(), start_node()};
    for (std::uint64_t step_count = random.draw_below(40); step_count > 0; --step_count) {
      SteppedNode*& node = nodes[random.draw_below(3)];
      const std::uint64_t max_count = task_operation_count >> random.draw_below(5);
      if (!node->run_operations(1 + random.draw_below(max_count))) node = start_node();
      const std::uint64_t event = random.draw_below(30);
      if (event == 0) race.lose_power();
      if (event == 1) node->kill_process();
      if (event == 2) node->run_operations(1, /*should_fail=*/true);
      if (event > 25) race.run_tenant();
    }
    for (SteppedNode* node : nodes) node->finish_task();
    ASSERT_TRUE(check_race(race)) << "seed " << seed;
  }
}

TEST(TenantRemovalTest, PowerLossAfterAnUnsyncedRemovalCanOnlyBringBackTheSameFile) {
  const SampleFile& file = kFiles[Small];
  const std::string directory = "/store/acme/scene";
  const std::string path = directory + "/" + file.release.name;
  std::map<std::string, int> outcome_counts;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    SimulatedDisk disk(seed);
    const auto tenant = disk.mount_observer();
    const auto process = disk.mount_file_system();
    std::uint64_t operation_count = 0;  // Since the release.
    const auto take_release = [&] {
      EXPECT_EQ(require_value(read_whole_file(*tenant, path)), file.content);
      require_value(remove_tree(*tenant, directory));
    };
    process->set_operation_hook([&](std::string_view, const std::string&) {
      if (operation_count == 0 && !require_value(tenant->has_path(directory))) return Result<>();
      if (operation_count == 0) take_release();
      if (operation_count++ == seed % 12) disk.lose_power();
      return Result<>();
    });
    std::ignore = file.deliver_file(*require_value(open_directory_store(*process, "/store", {.seed = 1})));
    ASSERT_GT(operation_count, 0U);
    disk.lose_power();
    const bool is_removal_undone = require_value(tenant->has_path(directory));

    const auto next_process = disk.mount_file_system();
    const auto store = require_value(open_directory_store(*next_process, "/store", {.seed = 2}));
    for (int attempt = 0; attempt < 2; ++attempt) std::ignore = file.deliver_file(*store);
    ASSERT_EQ(describe_result(file.deliver_file(*store)), "ok") << "seed " << seed;
    const Result<Bytes> content = read_whole_file(*tenant, path);
    ASSERT_EQ(content.value_or(file.content), file.content) << "seed " << seed;
    // Only the tenant's own removal can leave an empty directory.
    ASSERT_EQ(require_value(tenant->has_path(directory)), content || is_removal_undone) << "seed " << seed;
    ++outcome_counts[fmt::format("is_removal_undone {}, has_file {}", is_removal_undone, content.has_value())];
  }
  for (const auto& [outcome, count] : outcome_counts) fmt::print("{}: {}\n", outcome, count);
  EXPECT_EQ(outcome_counts.size(), 4U);
}

TEST(StoreFaultCheckTest, DetectsADiskThatIgnoresSync) {
  Race race(make_directory_fixture(1, {.ignores_sync = true}));
  race.start_node(Large).finish_task();
  EXPECT_NE(race.check_promises(), "released");
}

}  // namespace
}  // namespace crossflow
