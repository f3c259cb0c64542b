// Crashes and races of the catalog's protocol, at the granularity of one system call, S3 request or transaction.
#include <gtest/gtest.h>

#include "base/naming/product_metadata.hpp"
#include "tests/ground/catalog/catalog_site.hpp"
#include "tests/support/stepped_thread.hpp"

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

/// The first six deliver the file with their index.
enum Task : std::uint8_t {
  Large,
  OtherLarge,
  Small,
  OtherSmall,
  LargeMember,
  SmallMember,
  Cancel,
  Collect,
  CancelProduct
};

/// A ground node that performs one task.
class SteppedNode : public SteppedThread {
 public:
  SteppedNode(CatalogSite& site, Task task, bool stays_with_server) {
    start_thread([=, this, &site] {
      const auto store = site.start_process({[this] { return wait_for_turn(); }, stays_with_server});
      if (task == Collect) {
        std::ignore = store->collect_staging(kTimeAfterLease);
      } else if (task == CancelProduct) {
        has_cancelled_product = store->cancel_product(kProduct).has_value();
      } else if (auto record = task == Cancel ? store->cancel_file(kFiles[0].key) : kFiles[task].deliver_file(*store)) {
        receipt = *record;
      }
      if (task != Collect) std::ignore = store->get_guard().check_store(0);
    });
  }
  ~SteppedNode() { kill_process(); }

  /// The record for which the node would sign a receipt.
  std::optional<LedgerRecord> receipt;
  bool has_cancelled_product = false;
};

/// Compares the receipts of any number of nodes with what a tenant finds.
class Race {
 public:
  Race(const std::string& kinds, std::uint64_t seed, MockS3Server& server) : site(kinds, seed, &server) {}

  SteppedNode& start_node(Task task, bool stays_with_server = false) {
    return nodes_.emplace_back(site, task, stays_with_server);
  }

  void run_tenant() {
    for (Bytes& content : site.take_releases(kKey, kFiles[0].release.name)) releases_.push_back(std::move(content));
  }

  /// Creates the catalog and the stores, and keeps a backup of the catalog.
  void take_backup() {
    require_value(site.start_process()->get_guard().check_catalog());
    backup_ = site.catalog.take_snapshot();
  }

  /// The former primary keeps running.
  void restore_backup() {
    site.catalog.restore_snapshot(backup_->take_snapshot());
    has_lost_transactions_ = true;
  }

  /// Recovers the catalog as a new node does, with an operator's adoption if it asks for one.
  Result<std::unique_ptr<CatalogStore>> recover_catalog() {
    auto store = site.start_process();
    const Result<> result = store->get_guard().check_catalog();
    if (result) return store;
    if (!has_lost_transactions_ || result.error().code != ErrorCode::Conflict)
      return tl::make_unexpected(result.error());
    RETURN_IF_ERROR(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
    return store;
  }

  void lose_power() {
    for (SteppedNode& node : nodes_) node.kill_process();
    site.lose_power();
  }

  /// Returns "released", "cancelled" or the first violation.
  std::string check_promises() {
    lose_power();
    run_tenant();
    const bool has_release_before_recovery = !releases_.empty();
    auto store = recover_catalog();
    if (!store) return describe_result(store);
    const auto first_record = require_value((*store)->read_record(kKey));
    if (has_lost_transactions_) run_tenant();  // A tenant finds an object through the catalog.
    for (const SteppedNode& node : nodes_) {
      if (node.receipt && node.receipt != first_record) return "a receipt contradicts the ledger";
      if (node.receipt && node.receipt->release && releases_.empty()) return "a receipt has no release";
      if (node.receipt && node.receipt->release && !has_release_before_recovery && !has_lost_transactions_)
        return "a receipt precedes its release";
    }
    // The log must not depend on the return of the source.
    if (!releases_.empty() && site.count_rows("releases") != 1) return "the log does not list the release once";

    // The source sends the file again. Its first try may find that progress was revoked.
    std::ignore = kFiles[0].deliver_file(**store);
    run_tenant();
    const auto record = kFiles[0].deliver_file(**store);
    if (!record) return describe_result(record);
    site.catalog.restart_server();
    store = recover_catalog();
    if (!store) return describe_result(store);
    require_value((*store)->collect_staging(kStartTime));
    run_tenant();
    std::vector<Bytes> expected_releases;
    if (record->release) expected_releases.push_back(std::ranges::find(kFiles, record->key, &SampleFile::key)->content);
    if (releases_ != expected_releases) return fmt::format("the tenant's {} releases are wrong", releases_.size());
    if (site.count_rows("releases") != expected_releases.size()) return "the log contradicts the ledger";
    for (const std::string& name : site.list_leftovers(kKey.tenant)) {
      // Only the catalog knows an object or an upload that is not journaled.
      const bool is_in_bucket = name.find("/objects/") != std::string::npos || name == "a multipart upload";
      if (!is_in_bucket || !(has_lost_transactions_ || may_leave_objects)) return name + " remains";
    }

    site.catalog.restore_snapshot(SimulatedDisk(0));
    has_lost_transactions_ = true;
    store = recover_catalog();
    if (!store) return describe_result(store);
    if (require_value((*store)->read_record(kKey)) != *record) return "the rebuilt catalog has another record";
    return record->release ? "released" : "cancelled";
  }

  CatalogSite site;
  /// Set if a node can write an object after its session's closure or its upload's removal, and then die.
  bool may_leave_objects = false;

 private:
  std::deque<SteppedNode> nodes_;
  std::vector<Bytes> releases_;
  std::optional<SimulatedDisk> backup_;
  bool has_lost_transactions_ = false;
};

/// The parameter is the `kinds` of CatalogSite.
class CatalogFaultTest : public testing::TestWithParam<std::string> {
 protected:
  std::unique_ptr<Race> start_race(bool is_created = true) {
    auto race = std::make_unique<Race>(GetParam(), ++race_count_, server_);
    if (is_created) race->take_backup();
    return race;
  }

  /// Calls `run_race` with a node that is paused after each number of operations, and checks the promises.
  void pause_at_every_operation(Task task, const std::function<void(Race&, SteppedNode&)>& run_race,
                                bool stays_with_server = false, bool is_created = true) {
    bool is_running = true;
    for (std::uint64_t count = 1; is_running && !HasFailure(); ++count) {
      SCOPED_TRACE(fmt::format("task {}, operation {}", int{task}, count));
      const auto race = start_race(is_created);
      SteppedNode& node = race->start_node(task, stays_with_server);
      is_running = node.run_operations(count);
      run_race(*race, node);
      ASSERT_TRUE(check_race(*race));
    }
  }

  testing::AssertionResult check_race(Race& race) {
    const std::string& outcome = *outcomes.insert(race.check_promises()).first;
    return testing::AssertionResult(outcome == "released" || outcome == "cancelled") << outcome;
  }

  const bool has_bucket = GetParam().find('s') != std::string::npos;
  std::set<std::string> outcomes;

 private:
  MockS3Server server_;
  std::uint64_t race_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, CatalogFaultTest, testing::Values("d", "s", "ds"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(CatalogFaultTest, SurvivesAnErrorOrAPowerLossAtEveryOperation) {
  for (const Task task : {Large, Small, Cancel}) {
    for (int variant = 0; variant < (has_bucket ? 2 : 6); ++variant) {
      SCOPED_TRACE(fmt::format("variant {}", variant));
      pause_at_every_operation(task, [&](Race& race, SteppedNode& node) {
        if (variant % 3 == 0) node.run_operations(1, /*should_fail=*/true), node.finish_task();
        if (variant % 2 == 0) race.run_tenant();
      });
    }
  }
}

TEST_P(CatalogFaultTest, SurvivesAPowerLossOrASecondNodeAtEveryOperationOfTheCreation) {
  for (const bool has_second_node : {false, true}) {
    const auto run_race = [&](Race& race, SteppedNode& node) {
      if (!has_second_node) return;
      SteppedNode& other_node = race.start_node(OtherSmall);
      other_node.finish_task();
      EXPECT_TRUE(other_node.receipt);
      node.finish_task();
    };
    pause_at_every_operation(Small, run_race, /*stays_with_server=*/false, /*is_created=*/false);
  }
}

TEST_P(CatalogFaultTest, SurvivesASecondNodeWhileTheFirstIsPausedAtEveryOperation) {
  const std::pair<Task, Task> task_pairs[] = {{Large, Large},  {Large, OtherLarge}, {Large, Cancel}, {Large, Collect},
                                              {Cancel, Large}, {Small, OtherSmall}, {Small, Cancel}, {Small, Collect}};
  for (const auto& [paused_task, other_task] : task_pairs) {
    for (int variant = 0; variant < (has_bucket ? 1 : 2); ++variant) {
      SCOPED_TRACE(fmt::format("other task {}, variant {}", int{other_task}, variant));
      pause_at_every_operation(paused_task, [&](Race& race, SteppedNode& node) {
        SteppedNode& other_node = race.start_node(other_task);
        other_node.finish_task();
        // A paused node blocks no other.
        if (other_task != Collect && other_task != Large) {
          EXPECT_TRUE(other_node.receipt);
        }
        if (variant == 0) race.run_tenant();
        if (variant == 0) node.finish_task();
      });
    }
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST_P(CatalogFaultTest, SurvivesARestoreOfTheCatalogAndAFormerPrimaryAtEveryOperation) {
  const std::pair<Task, Task> task_pairs[] = {
      {Large, OtherLarge}, {Small, OtherSmall}, {Small, Cancel}, {Cancel, Small}};
  for (const auto& [paused_task, other_task] : task_pairs) {
    for (const bool stays_with_server : {false, true}) {
      SCOPED_TRACE(fmt::format("other task {}, stays_with_server {}", int{other_task}, stays_with_server));
      const auto run_race = [&](Race& race, SteppedNode& node) {
        race.run_tenant();
        race.restore_backup();
        SteppedNode& other_node = race.start_node(other_task);
        other_node.finish_task();
        EXPECT_TRUE(other_node.receipt);
        race.run_tenant();
        node.finish_task();
      };
      pause_at_every_operation(paused_task, run_race, stays_with_server);
    }
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST_P(CatalogFaultTest, ReleasesNothingAfterTheCancellationOfItsProduct) {
  for (const Task task : {LargeMember, SmallMember}) {
    for (const std::string_view event : {"resumption", "power loss", "restore"}) {
      SCOPED_TRACE(event);
      pause_at_every_operation(task, [&](Race& race, SteppedNode& paused_node) {
        SteppedNode& cancelling_node = race.start_node(CancelProduct);
        cancelling_node.finish_task();
        ASSERT_TRUE(cancelling_node.has_cancelled_product);
        const bool was_released = race.site.count_rows("releases") == 1;
        if (event == "restore") race.restore_backup();
        if (event != "resumption") race.lose_power();
        paused_node.finish_task();
        race.start_node(task).finish_task();  // This try may find that progress was revoked.
        SteppedNode& delivering_node = race.start_node(task);
        delivering_node.finish_task();
        ASSERT_TRUE(delivering_node.receipt);
        ASSERT_EQ(delivering_node.receipt->release.has_value(), was_released);
      });
    }
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"cancelled", "released"}));
}

TEST_P(CatalogFaultTest, SurvivesRandomInterleavingsWithFaults) {
  const std::uint64_t task_operation_count = has_bucket ? 60 : 160;
  for (std::uint64_t seed = 0; seed < get_seed_count(has_bucket ? 60 : 400); ++seed) {
    Random random(seed);
    const auto race = start_race();
    race->may_leave_objects = true;
    const bool restores_catalog = seed % 2 == 1;
    // Most nodes work on one file, because any other task soon ends the race.
    const Task usual_task = seed % 4 < 2 ? Large : Small;
    const auto start_node = [&] {
      const Task tasks[] = {usual_task, usual_task, Collect, static_cast<Task>(random.draw_below(CancelProduct + 1))};
      return &race->start_node(tasks[random.draw_below(4)],
                               /*stays_with_server=*/restores_catalog && random() % 2 == 0);
    };
    SteppedNode* nodes[] = {start_node(), start_node(), start_node()};
    for (std::uint64_t step_count = random.draw_below(60); step_count > 0; --step_count) {
      SteppedNode*& node = nodes[random.draw_below(3)];
      const std::uint64_t max_count = task_operation_count >> random.draw_below(5);
      if (!node->run_operations(1 + random.draw_below(max_count))) node = start_node();
      const std::uint64_t event = random.draw_below(30);
      if (event == 0) race->lose_power();
      if (event == 1) node->kill_process();
      if (event == 2) node->run_operations(1, /*should_fail=*/true);
      if (event == 3 && restores_catalog) race->restore_backup();
      if (event == 4 && restores_catalog && race->recover_catalog()) race->take_backup();
      if (event > 25) race->run_tenant();
    }
    for (SteppedNode* node : nodes) node->finish_task();
    ASSERT_TRUE(check_race(*race)) << "seed " << seed;
  }
}

/// Damages a stored segment on disk, and then fails a duplicate write that repairs it only in the page cache.
void check_release_after_failed_duplicate_write(const DiskFaults& faults) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    CatalogSite site("d", seed);
    const auto store = site.start_process();
    const SampleFile& file = kFiles[Large];
    require_value(file.write_segment(*store, 0));
    require_value(file.write_segment(*store, 1));
    const std::string area = CatalogSite::get_directory(0) + "/.crossflow/staging/" + kKey.tenant;
    const std::string path = area + "/" + require_value(site.observer->list_directory(area)).at(0) + "/content";
    const auto content = require_value(site.observer->open_file(path, OpenMode::Write));
    require_value(content->write_bytes(0, Bytes{static_cast<std::uint8_t>(file.content[0] ^ 1)}));
    require_value(content->sync_data());

    site.disk.set_faults(faults);
    ASSERT_FALSE(file.write_segment(*store, 0));
    site.disk.set_faults({});
    // The first commit may find that the upload is discarded.
    ASSERT_TRUE(file.deliver_file(*store) || file.deliver_file(*store)) << "seed " << seed;
    site.lose_power();
    ASSERT_TRUE(site.take_releases(kKey, file.release.name) == std::vector<Bytes>{file.content}) << "seed " << seed;
  }
}

TEST(DuplicateSegmentTest, ReleaseIsDurableAfterAPartialWrite) {
  check_release_after_failed_duplicate_write({.write_failure_probability = 1});
}

TEST(DuplicateSegmentTest, ReleaseIsDurableAfterAFailedSync) {
  check_release_after_failed_duplicate_write({.sync_failure_probability = 1});
}

TEST(CatalogFaultCheckTest, DetectsADiskThatIgnoresSync) {
  MockS3Server server;
  Race race("d", 1, server);
  race.take_backup();
  race.site.disk.set_faults({.ignores_sync = true});
  race.start_node(Large).finish_task();
  EXPECT_NE(race.check_promises(), "released");
}

}  // namespace
}  // namespace crossflow
