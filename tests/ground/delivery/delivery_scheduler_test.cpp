#include "ground/delivery/delivery_scheduler.hpp"

#include <latch>
#include <nlohmann/json.hpp>

#include "base/naming/product_metadata.hpp"
#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Once `remaining_count` writes have run, the next one is cut off, before or after its commit, and so are all later
/// calls. A process that can reach no database changes nothing further that matters, so this is a crash.
struct CrashingDatabase final : Database {
  explicit CrashingDatabase(Database& wrapped) : database(wrapped) {}

  TransactionResult run_write(const Statements& statements) override {
    if (remaining_count-- > 0) return database.run_write(statements);
    if (std::exchange(commits_last_write, false)) std::ignore = database.run_write(statements);
    return tl::make_unexpected(TransactionError{{ErrorCode::Unavailable, "crashed"}, true});
  }
  Result<StatementResults> run_read(const Statements& statements) override {
    return has_crashed() ? make_error(ErrorCode::Unavailable, "crashed") : database.run_read(statements);
  }
  Result<> run_schema_script(std::string_view /*script*/) override { return {}; }
  Result<bool> has_table(std::string_view /*table*/) override { return true; }
  [[nodiscard]] std::string get_name() const override { return "test"; }
  [[nodiscard]] bool has_crashed() const { return remaining_count < 0; }

  Database& database;
  int remaining_count = INT32_MAX;
  bool commits_last_write = false;
};

class DeliverySchedulerTest : public CatalogTest {
 protected:
  DeliverySchedulerTest() { std::filesystem::create_directory(inbox); }

  void add_file(const std::string& file_id, const std::string& name, std::map<std::string, std::string> metadata = {}) {
    LedgerRecord record = TestCatalog::make_record({tenant, file_id});
    record.release->name = name;
    record.release->metadata = std::move(metadata);
    catalog.add_release(record, file_id);
  }

  /// One process without --follow.
  Result<> run_process(std::shared_ptr<Database> database,
                       const std::function<void(DeliveryScheduler&)>& prepare = {}) {
    OpenCatalog view;
    view.database = std::move(database);
    DeliveryTable table(view, tenant);
    RETURN_IF_ERROR(table.register_start(std::nullopt));
    const auto destination =
        make_directory_destination(inbox, [](const std::string&) { return Result<>(); }, std::nullopt);
    const auto send_event = [&](std::string_view type, std::string_view subject, WallTime,
                                std::string_view data) -> Result<> {
      RETURN_IF_ERROR(accept_event(nlohmann::json::parse(data)));
      const std::lock_guard lock(mutex);
      events.push_back(fmt::format("{} {}", type, subject));
      return Result<>();
    };
    DeliveryScheduler scheduler(view, table, {destination.get(), send_event}, settings);
    if (prepare) prepare(scheduler);
    while (true) {
      ASSIGN_OR_RETURN(const bool has_work, scheduler.run_step(TimePoint(), wall_time));
      if (!has_work) return {};
      scheduler.wait_for_work(10ms);
    }
  }

  /// Removes the visible files, and adds their contents to `taken_contents`.
  void take_files() {
    for (auto entry = std::filesystem::recursive_directory_iterator(inbox); entry != end(entry); ++entry) {
      if (entry->path().filename().string().starts_with(".partial")) entry.disable_recursion_pending();
      if (!entry->is_regular_file()) continue;
      taken_contents.emplace(as_string_view(require_value(read_whole_file(get_posix_file_system(), entry->path()))));
      std::filesystem::remove(entry->path());
    }
  }

  Backlog read_backlog() { return require_value(read_backlogs(catalog.get_reader(), tenant, wall_time)).at(tenant); }

  std::string tenant = "acme";
  const std::string inbox = catalog.get_path("inbox");
  WallTime wall_time = kStartTime + 1min;
  std::mutex mutex;
  std::vector<std::string> events;
  std::vector<std::string> failures;
  std::multiset<std::string> taken_contents;
  std::function<Result<>(const nlohmann::json&)> accept_event = [](const auto&) { return Result<>(); };
  SchedulerSettings settings{.report_delivery = [](const auto&, const auto&) {},
                             .report_product = [](const auto&, auto) {},
                             .report_failure =
                                 [this](auto, const std::string& subject, const Error&) {
                                   const std::lock_guard lock(mutex);
                                   failures.push_back(subject);
                                 },
                             .repeats_failures = false};
};
INSTANTIATE_CATALOG_TESTS(DeliverySchedulerTest);

TEST_P(DeliverySchedulerTest, EachFileArrivesOnceAfterCrashAtEveryWrite) {
  settings.content_retention = 0s;
  bool has_crashed = true;
  int crash_index = 0;
  for (; has_crashed; ++crash_index) {
    tenant = fmt::format("tenant-{}", crash_index);
    events.clear();
    taken_contents.clear();
    for (const char* file_id : {"a", "b"})
      add_file(file_id, "scene", {{"crossflow.product", "order"}, {"crossflow.product_file_count", "2"}});
    const auto database = std::make_shared<CrashingDatabase>(*catalog.database);
    database->remaining_count = crash_index / 2;
    database->commits_last_write = crash_index % 2 == 1;
    std::ignore = run_process(database);
    has_crashed = database->has_crashed();
    take_files();
    failures.clear();
    require_value(run_process(catalog.database));
    take_files();
    SCOPED_TRACE(crash_index);
    ASSERT_THAT(failures, IsEmpty());
    ASSERT_THAT(taken_contents, ElementsAre("a", "b"));
    ASSERT_THAT(std::set(events.begin(), events.end()),
                ElementsAre("file.delivered " + tenant + "/a", "file.delivered " + tenant + "/b",
                            "product.completed " + tenant + "/order"));
    ASSERT_EQ(events.back(), "product.completed " + tenant + "/order");
    ASSERT_FALSE(std::filesystem::exists(inbox + "/.partial-staging.d"));
    ASSERT_TRUE(std::filesystem::is_empty(catalog.get_path("store/" + tenant)));
  }
  EXPECT_GT(crash_index, 25);
}

TEST_P(DeliverySchedulerTest, TwoProcessesDeliverEachFileOnce) {
  settings.thread_count = 8;
  std::multiset<std::string> file_ids;
  for (int index = 0; index < 100; ++index) add_file(*file_ids.insert(std::to_string(index)), std::to_string(index));
  {
    const std::jthread other([&] { require_value(run_process(catalog.database)); });
    require_value(run_process(catalog.database));
  }
  require_value(run_process(catalog.database));
  take_files();
  EXPECT_EQ(taken_contents, file_ids);
  EXPECT_EQ(read_backlog().file_count, 0);
}

TEST_P(DeliverySchedulerTest, BlockedLargeFilesDelayNoSmallOne) {
  settings.thread_count = 2;
  const std::string content(kSizeClassLimits[0] + 1, 'x');
  for (const char* file_id : {"large-1", "large-2", "large-3"}) {
    LedgerRecord record = TestCatalog::make_record({tenant, file_id});
    record.release->size = content.size();
    record.release->sha256 = compute_sha256(as_byte_view(content));
    catalog.add_release(record, content);
  }
  std::latch small_files(20);
  std::once_flag has_added_files;
  accept_event = [&](const nlohmann::json& data) {
    std::call_once(has_added_files, [&] {
      for (int index = 0; index < 20; ++index) add_file(std::to_string(index), std::to_string(index));
    });
    data["size"] == content.size() ? small_files.wait() : small_files.count_down();
    return Result<>();
  };
  require_value(run_process(catalog.database, [&](DeliveryScheduler& scheduler) {
    for (TimePoint now; !small_files.try_wait(); now += 10ms) {
      require_value(scheduler.run_step(now, wall_time));
      scheduler.wait_for_work(10ms);
    }
  }));
  EXPECT_EQ(events.size(), 23);
}

TEST_P(DeliverySchedulerTest, FailedFileStaysInTheBacklogUntilItIsAbandoned) {
  settings.content_retention = 0s;
  catalog.add_release(TestCatalog::make_record({tenant, "damaged"}), "DAMAGED");
  add_file("intact", "intact");
  EXPECT_EQ(read_backlog().file_count, 2);
  require_value(run_process(catalog.database));
  EXPECT_THAT(failures, ElementsAre("damaged"));
  const Backlog backlog = read_backlog();
  EXPECT_EQ(std::tuple(backlog.file_count, backlog.size_bytes, backlog.failed_count, backlog.age_s),
            std::tuple(1, 7, 1, 60));

  require_value(
      run_process(catalog.database, [](auto& scheduler) { require_value(scheduler.abandon_named_file("damaged")); }));
  EXPECT_EQ(failures.size(), 1);
  EXPECT_EQ(read_backlog().file_count, 0);
  std::ofstream(catalog.get_path("store/acme/damaged/damaged")) << "damaged";
  require_value(run_process(catalog.database,
                            [](auto& scheduler) { require_value(scheduler.deliver_named_file("damaged", false)); }));
  take_files();
  EXPECT_THAT(taken_contents, ElementsAre("damaged", "intact"));
}

TEST_P(DeliverySchedulerTest, RestoredCatalogFindsTheCopiesOfRemovedFiles) {
  settings.content_retention = 0s;
  for (const char* file_id : {"first", "second"}) add_file(file_id, "scene");
  add_file("taken", "taken");
  require_value(run_process(catalog.database));
  std::filesystem::remove(inbox + "/taken");
  catalog.run_write({{"DELETE FROM deliveries"}, {"DELETE FROM delivery_tenants"}});
  require_value(run_process(catalog.database));
  EXPECT_THAT(failures, ElementsAre("taken"));
  EXPECT_EQ(read_backlog().file_count, 1);
  take_files();
  EXPECT_THAT(taken_contents, ElementsAre("first", "second"));
}

TEST_P(DeliverySchedulerTest, RestoresAddNoCopyButEqualFilesEachGetOne) {
  for (const char* file_id : {"same", "other"}) {
    LedgerRecord record = TestCatalog::make_record({tenant, "same"});
    record.key.file.file_id = file_id;
    catalog.add_release(record, "same");
  }
  add_file("different", "same");
  catalog.run_write({{"UPDATE files SET session_id = $1", {std::uint64_t{1} << 32}}});
  for (int count = 0; count < 4; ++count) {
    require_value(run_process(catalog.database));
    catalog.run_write({{"DELETE FROM deliveries"}, {"DELETE FROM delivery_tenants"}});
    catalog.start_epoch();
  }
  EXPECT_THAT(failures, IsEmpty());
  take_files();
  EXPECT_THAT(taken_contents, ElementsAre("different", "same", "same"));
}

TEST_P(DeliverySchedulerTest, RestoreThatRenumbersTheLogLeavesNoStagedCopy) {
  bool has_crashed = true;
  for (int write_count = 0; has_crashed; ++write_count) {
    SCOPED_TRACE(write_count);
    tenant = fmt::format("tenant-{}", write_count);
    taken_contents.clear();
    add_file("a", "scene");
    const auto database = std::make_shared<CrashingDatabase>(*catalog.database);
    database->remaining_count = write_count;
    std::ignore = run_process(database);
    has_crashed = database->has_crashed();
    catalog.run_write({{"DELETE FROM deliveries"},
                       {"DELETE FROM delivery_tenants"},
                       {"UPDATE releases SET sequence = 2 WHERE tenant = $1", {tenant}}});
    catalog.start_epoch();
    require_value(run_process(catalog.database));
    take_files();
    ASSERT_THAT(taken_contents, ElementsAre("a"));
    ASSERT_TRUE(std::filesystem::is_empty(inbox));
  }
}

TEST_P(DeliverySchedulerTest, EmptyMountPointOfStoreSkipsNoRemoval) {
  add_file("scene", "scene");
  require_value(run_process(catalog.database));
  settings.content_retention = 1min;
  std::filesystem::rename(catalog.get_path("store"), catalog.get_path("volume"));
  std::filesystem::create_directory(catalog.get_path("store"));
  require_value(run_process(catalog.database));
  EXPECT_THAT(failures, ElementsAre("scene"));
  std::filesystem::rename(catalog.get_path("volume"), catalog.get_path("store"));
  for (const Duration offset : {-1s, 0s}) {
    wall_time = kStartTime + 1min + offset;
    require_value(run_process(catalog.database));
    EXPECT_EQ(std::filesystem::exists(catalog.get_path("store/acme/scene")), offset < 0s);
  }
}

TEST_P(DeliverySchedulerTest, ReleaseWithAFutureTimeDelaysNoLaterRemoval) {
  settings.content_retention = 1h;
  catalog.add_release(TestCatalog::make_record({tenant, "future"}, kStartTime + 24h), "future");
  add_file("later", "later");
  for (const Duration age : {3h, 25h}) {
    wall_time = kStartTime + age;
    require_value(run_process(catalog.database));
    EXPECT_FALSE(std::filesystem::exists(catalog.get_path("store/acme/later")));
    EXPECT_EQ(std::filesystem::exists(catalog.get_path("store/acme/future")), age < 25h);
  }
}

TEST_P(DeliverySchedulerTest, EveryFailedFileIsRetriedWithinAMinute) {
  constexpr int kFileCount = 300;  // More than a page.
  for (int index = 0; index < kFileCount; ++index) add_file(std::to_string(index), std::to_string(index));
  DeliveryTable table(catalog, tenant);
  require_value(table.register_start(std::nullopt));
  settings.repeats_failures = true;
  const auto refuse_event = [](auto...) -> Result<> { return make_error(ErrorCode::Unavailable, "outage"); };
  DeliveryScheduler scheduler(catalog, table, {nullptr, refuse_event}, settings);
  for (TimePoint now; now < TimePoint(5min); failures.clear()) {
    for (const TimePoint end = now + 1min; now < end; now += 1s) {
      while (require_value(scheduler.run_step(now, wall_time))) {
      }
    }
    EXPECT_EQ(std::set(failures.begin(), failures.end()).size(), kFileCount);
  }
}

TEST_P(DeliverySchedulerTest, LateReplacementLeavesItsProductComplete) {
  std::map<std::string, std::string> metadata{{kProductIdKey, "order"}, {kProductFileCountKey, "2"}};
  for (const char* file_id : {"first", "second"}) add_file(file_id, file_id, metadata);
  require_value(run_process(catalog.database));
  metadata[kReplacedIdKey] = "first";
  add_file("replacement", "first", metadata);
  wall_time += 250h;
  require_value(run_process(catalog.database));
  std::erase_if(events, [](const std::string& event) { return event.starts_with("file."); });
  EXPECT_THAT(events, ElementsAre("product.completed acme/order"));
}

TEST_P(DeliverySchedulerTest, ProductTimesOutOnlyAfterItsQueuedMembersWereTried) {
  wall_time += 48h;
  for (const char* file_id : {"a", "b"})
    add_file(file_id, file_id, {{"crossflow.product", "whole"}, {"crossflow.product_file_count", "2"}});
  add_file("c", "c", {{"crossflow.product", "partial"}, {"crossflow.product_file_count", "2"}});
  accept_event = [](const auto&) -> Result<> { return make_error(ErrorCode::Unavailable, "outage"); };
  require_value(run_process(catalog.database));
  accept_event = [](const auto&) { return Result<>(); };
  for (int count = 0; count < 2; ++count) require_value(run_process(catalog.database));
  EXPECT_THAT(std::span(events).subspan(3),
              testing::UnorderedElementsAre("product.completed acme/whole", "product.incomplete acme/partial"));
}

}  // namespace
}  // namespace crossflow
