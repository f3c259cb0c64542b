#include "ground/ledger/release_protocol/release_log.hpp"

#include <gtest/gtest.h>

#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

class ReleaseLogTest : public testing::Test {
 protected:
  /// Entry `index` has one release at kStartTime + `index` seconds.
  void write_chain(std::uint64_t start_time_ms, int entry_count) {
    ReleaseLogWriter writer(*backend_, /*store_id=*/1, {.node = 1, .start_time_ms = start_time_ms});
    require_value(writer.close_earlier_chains());
    for (int index = 0; index < entry_count; ++index) log_release(writer, make_release(writer, index * 1s));
  }

  LedgerRecord make_release(ReleaseLogWriter& writer, Duration time_offset = {}) {
    LedgerRecord record{file_.key, file_.release, fmt::format("w{}", ++release_count_), "",
                        writer.get_position("acme")};
    record.release->release_time += time_offset;
    return record;
  }

  static void log_release(ReleaseLogWriter& writer, const LedgerRecord& record) {
    require_value(writer.log_releases(std::array{&record}).get_first_failure());
  }

  ReleaseLogPage read_page(std::optional<WallTime> start_time = {}) {
    operation_count_ = 0;
    file_system_->set_operation_hook(
        [&](std::string_view, const std::string&) { return ++operation_count_, Result<>(); });
    ReleaseLogReader reader(*backend_, "acme", cursor_, /*thread_count=*/1);
    if (start_time) require_value(reader.skip_early_releases(*start_time));
    ReleaseLogPage page;
    require_value(reader.extend_page(page));
    cursor_ = reader.get_cursor();
    return page;
  }

  SimulatedDisk disk_{1};
  std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
  std::unique_ptr<StoreBackend> backend_ = require_value(open_directory_backend(*file_system_, "store", {}));
  SampleFile file_{{"acme", "scene"}, 1, 10};
  HistoryHeads cursor_;
  int release_count_ = 0;
  int operation_count_ = 0;
};

TEST_F(ReleaseLogTest, PollStaysCheapAfterManyRestarts) {
  for (int index = 0; index < 30; ++index) write_chain(index, 40);
  const ReleaseLogPage page = read_page();
  EXPECT_FALSE(page.is_last);
  EXPECT_EQ(page.releases.size() + read_page().releases.size(), 1200U);
  EXPECT_TRUE(read_page().releases.empty());
  EXPECT_LE(operation_count_, 37);
  EXPECT_EQ(cursor_.size(), 30U);  // One position for each chain.
}

TEST_F(ReleaseLogTest, CursorSkipsNoChainWithAnEarlierStartTime) {
  for (const int start_time_ms : {10, 11, 12, 13, 1}) {
    write_chain(start_time_ms, 1);
    EXPECT_EQ(read_page().releases.size(), 1U) << start_time_ms;
  }
}

TEST_F(ReleaseLogTest, StartTimeOmitsNoReleaseThatIsLoggedLater) {
  ReleaseLogWriter writer(*backend_, 1, {.node = 1});
  log_release(writer, make_release(writer));
  ReleaseLogReader reader(*backend_, "acme", {}, /*thread_count=*/1);
  require_value(reader.skip_early_releases(kStartTime + 1s));
  const LedgerRecord record = make_release(writer, -10min);
  log_release(writer, record);
  ReleaseLogPage page;
  require_value(reader.extend_page(page));
  EXPECT_EQ(page.releases, std::vector{record});
}

TEST_F(ReleaseLogTest, ListsEachReleaseOnceWhicheverSessionsLogItAndCloseItsChain) {
  Random random(1);
  std::deque<ReleaseLogWriter> sessions;
  std::vector<LedgerRecord> records;
  std::set<std::string> logged_ids;
  for (std::uint64_t step = 0; step < 1500; ++step) {
    if (step % 500 == 0)
      require_value(sessions.emplace_back(*backend_, 1, HistoryChain{1, step + 1}).close_earlier_chains());
    records.push_back(make_release(sessions[random.draw_below(sessions.size())]));
    const LedgerRecord& record = records[random.draw_below(records.size())];
    log_release(sessions[random.draw_below(sessions.size())], record);
    const ReleaseLogPage page = read_page();
    ASSERT_EQ(page.releases, std::vector(logged_ids.insert(record.attempt_id).second ? 1 : 0, record)) << step;
    ASSERT_TRUE(page.losses.empty()) << step;
  }
}

TEST_F(ReleaseLogTest, StartTimeTakesALogarithmicNumberOfReads) {
  write_chain(1, 1000);
  EXPECT_EQ(read_page(kStartTime + 998s).releases.size(), 2U);
  EXPECT_LT(operation_count_, 80);
}

TEST_F(ReleaseLogTest, ReportsExpiredEntriesAndContinues) {
  write_chain(1, 10);
  for (int number = 1; number <= 4; ++number)
    require_value(backend_->remove_record(fmt::format("log/acme/1-1-0-{:012}", number)));
  const ReleaseLogPage page = read_page();
  EXPECT_EQ(page.releases.size(), 6U);
  EXPECT_EQ(page.losses.size(), 1U);
}

TEST_F(ReleaseLogTest, ReportsEntriesThatWereRemovedAfterTheCursor) {
  write_chain(1, 5);
  for (const int number : {2, 3, 1}) {
    require_value(backend_->remove_record(fmt::format("log/acme/1-1-0-{:012}", number)));
    cursor_ = {{{1, 1, 0}, 1}};
    const ReleaseLogPage page = read_page();
    EXPECT_EQ(page.releases.size(), number == 2 ? 3U : 2U);
    EXPECT_EQ(page.losses.size(), 1U);
  }
}

TEST_F(ReleaseLogTest, EveryCursorNoticesTheLossOfALongEnd) {
  write_chain(1, 3);
  const auto find_lost_end = [](const auto&, const auto&) { return LostLogEnd{.last_number = 1000}; };
  require_value(ReleaseLogWriter(*backend_, 1, {.node = 1, .start_time_ms = 2}).close_earlier_chains(find_lost_end));
  for (const std::uint64_t number : {3, 500, 999}) {
    cursor_ = {{{.node = 1, .start_time_ms = 1}, number}};
    EXPECT_FALSE(read_page().losses.empty()) << number;
  }
}

TEST_F(ReleaseLogTest, MarkerOfAnEarlierReleaseHidesNoLaterOneFromAStartTime) {
  write_chain(1, 3);
  const WallTime time = file_.release.release_time;
  const auto find_lost_end = [&](const auto&, const auto&) { return LostLogEnd{4, true, time, 1}; };
  require_value(ReleaseLogWriter(*backend_, 1, {.node = 1, .start_time_ms = 2}).close_earlier_chains(find_lost_end));
  EXPECT_EQ(read_page(time + 2s).releases.size(), 1U);
}

TEST_F(ReleaseLogTest, EveryCursorNoticesALostEndAfterACrashBetweenItsMarkers) {
  write_chain(1, 6);
  for (const int number : {4, 5, 6}) require_value(backend_->remove_record(get_log_key("acme", {1, 1, 0}, number)));
  require_value(backend_->create_record(get_log_key("acme", {1, 1, 0}, 4), "2030-01-01T00:00:00Z lost\n"));
  write_chain(2, 0);
  cursor_ = {{{1, 1, 0}, 5}};
  EXPECT_FALSE(read_page().losses.empty());
}

TEST_F(ReleaseLogTest, ReportsTheLostEndOfAClosedChain) {
  write_chain(1, 3);
  write_chain(2, 0);
  require_value(backend_->remove_record(get_log_key("acme", {1, 1, 0}, 4)));
  EXPECT_TRUE(read_page().losses.empty());  // The closing entry has no release.
  require_value(backend_->remove_record(get_log_key("acme", {1, 1, 0}, 3)));
  cursor_.clear();
  EXPECT_EQ(read_page().losses.size(), 1U);
  EXPECT_TRUE(read_page().losses.empty());
  for (const int start_s : {2, 3}) {
    cursor_.clear();
    EXPECT_EQ(read_page(kStartTime + start_s * 1s).losses.empty(), start_s == 3);
  }
}

TEST_F(ReleaseLogTest, StartTimeOmitsNoReleaseAfterAClosingEntryInsideAGap) {
  write_chain(1, 10);
  const HistoryChain chain{1, 1, 0};
  // An earlier version closes the chain like this after the loss of two entries.
  require_value(backend_->remove_record(get_log_key("acme", chain, 4)));
  require_value(backend_->replace_record(get_log_key("acme", chain, 3), encode_release_log_entry(kStartTime + 1s, "")));
  require_value(backend_->replace_record(get_log_end_key("acme", chain, 3), "\n"));
  for (const bool has_head_record : {true, false}) {
    if (!has_head_record) require_value(backend_->remove_record(get_log_head_key("acme", chain)));
    cursor_.clear();
    EXPECT_EQ(read_page(kStartTime + 4s).releases.size(), 6U) << has_head_record;
  }
}

TEST_F(ReleaseLogTest, RepeatedReleaseCompletesTheHeadRecordAndNeverLowersIt) {
  const HistoryChain chain{.node = 1};
  ReleaseLogWriter writer(*backend_, 1, chain);
  std::vector<LedgerRecord> records;
  for (int count = 0; count < 2; ++count) log_release(writer, records.emplace_back(make_release(writer)));
  require_value(backend_->remove_record(get_log_head_key("acme", chain)));
  for (const std::size_t index : {1, 0}) {
    ReleaseLogWriter other_writer(*backend_, 1, {.node = 2});
    log_release(other_writer, records[index]);
    EXPECT_EQ(require_value(read_log_head(*backend_, "acme", chain)).number, 2U);
  }
}

TEST_F(ReleaseLogTest, NoHeadRecordGetsAVersionForEachEntry) {
  std::map<std::string, int> write_counts;
  file_system_->set_operation_hook([&](std::string_view operation, const std::string& path) {
    if (operation == "rename" && path.find("/head-") != std::string::npos) ++write_counts[path];
    return Result<>();
  });
  write_chain(1, 1100);
  file_system_->set_operation_hook({});
  EXPECT_FALSE(write_counts.empty());
  for (const auto& [path, count] : write_counts) EXPECT_LE(count, 520) << path;
  EXPECT_EQ(require_value(read_log_head(*backend_, "acme", {1, 1, 0})).number, 1100U);
  EXPECT_LE(require_value(backend_->list_entries("log-chains/acme")).size(), 3U);
}

TEST_F(ReleaseLogTest, StoreThatRefusesTheHeadRecordDelaysNoReceipt) {
  file_system_->set_operation_hook([](std::string_view /*operation*/, const std::string& path) {
    return path.find("/head-") != std::string::npos ? make_error(ErrorCode::NoSpace, "injected error") : Result<>();
  });
  write_chain(1, 2);
  EXPECT_EQ(read_page().releases.size(), 2U);
}

TEST_F(ReleaseLogTest, HeadRecordMarksNoLossIfItIsDamagedOrFromBeforeAnAdoption) {
  write_chain(1, 3);
  const std::string key = get_log_head_key("acme", {1, 1, 0});
  require_value(backend_->replace_record(key, encode_log_head({1, 3, kStartTime}).replace(2, 1, "7")));
  write_chain(2, 3);
  require_value(backend_->replace_record(get_log_head_key("acme", {1, 2, 0}), encode_log_head({9, 7, kStartTime})));
  write_chain(3, 0);
  EXPECT_TRUE(read_page().losses.empty());
  EXPECT_EQ(backend_->has_entry(get_log_head_key("acme", {1, 2, 0})), false);
}

TEST_F(ReleaseLogTest, CrashDuringTheResolutionOfAConflictingFileCausesNoLossReport) {
  auto process = disk_.mount_file_system();
  const auto fail_at_path = [&](const std::string& operation_prefix, const std::string& path_part) {
    process->set_operation_hook([=](std::string_view operation, const std::string& path) {
      return path.ends_with(path_part) && operation.starts_with(operation_prefix)
                 ? make_error(ErrorCode::Io, "injected error")
                 : Result<>();
    });
  };
  {
    GuardedStore store(make_directory_location(*process, "other"), {}, {.seed = 1}, /*node=*/1);
    require_value(SampleFile({"acme", "first"}, 3, 10).deliver_file(store));
    require_value(store.check_store());  // Completes the import.
    fail_at_path("sync_directory", "other/acme");
    ASSERT_FALSE(file_.deliver_file(store));
    process->set_operation_hook({});
    for (const std::string path : {"acme/scene", ".crossflow/staging/acme", ".crossflow/publishing/acme"})
      require_value(remove_tree(*file_system_, "other/" + path));
    // The history now lists the unpublished file.
    ASSERT_TRUE(require_value(SampleFile(file_.key.file, 2, 10).deliver_file(store)).lacks_publication);
    fail_at_path("", "-000000000002");
    const std::string result = describe_result(store.resolve_publication(file_.key.file, /*was_published=*/true));
    ASSERT_NE(result.find("injected error"), std::string::npos) << result;
  }
  GuardedStore store(make_directory_location(*file_system_, "other"), {}, {.seed = 2}, /*node=*/1);
  require_value(store.collect_staging(kStartTime));
  std::ignore = store.resolve_publication(file_.key.file, /*was_published=*/true);
  require_value(file_.deliver_file(store));
  backend_ = require_value(open_directory_backend(*file_system_, "other", {}));
  const ReleaseLogPage page = read_page();
  EXPECT_EQ(page.releases.size(), 2U);
  EXPECT_TRUE(page.losses.empty());
}

TEST_F(ReleaseLogTest, RunningImportPreventsALossReportOnlyIfItListsTheRelease) {
  for (const auto& [is_new_copy, imports_first] : {std::pair{true, false}, {true, true}, {false, false}}) {
    const TemporaryDirectory directory;  // A simulated disk has no copy ID.
    std::string root = directory.get_path() + "/original";
    std::filesystem::create_directory(root);
    {
      GuardedStore store(make_directory_location(get_posix_file_system(), root), {}, {.seed = 1}, /*node=*/1);
      for (const char* file_id : {"a", "b", "c"})
        require_value(SampleFile({"acme", file_id}, 2, 10).deliver_file(store));
      require_value(store.check_store());
    }
    if (is_new_copy) {
      root = directory.get_path() + "/copy";
      std::filesystem::copy(directory.get_path() + "/original", root, std::filesystem::copy_options::recursive);
    }
    backend_ = require_value(open_directory_backend(get_posix_file_system(), root, {}));
    for (int count = 0; count < 2; ++count)
      require_value(backend_->remove_record("log/acme/" + require_value(backend_->list_entries("log/acme")).back()));
    const HistoryChain chain = require_value(list_log_chains(*backend_, "acme")).at(0).chain;
    LogHead head = require_value(read_log_head(*backend_, "acme", chain));
    head.number += is_new_copy ? 2 : 0;  // A backup can have it from a later time than the ledger.
    require_value(backend_->replace_record(get_log_head_key("acme", chain), encode_log_head(head)));
    if (imports_first) require_value(backend_->replace_record(get_log_end_key("acme", chain, head.number + 1), "\n"));
    for (const std::string& name : require_value(backend_->list_entries("log-chains"))) {
      if (name.starts_with(".imported")) require_value(backend_->remove_record("log-chains/" + name));
    }
    if (is_new_copy && !imports_first) {  // An earlier version has imported the copy, and ignored its head records.
      const std::string digest = to_hex(compute_sha256(as_byte_view(require_value(backend_->read_copy_id()))));
      require_value(
          backend_->create_record(fmt::format("{}-copy-{:.16}", get_log_import_key(head.store_id), digest), "\n"));
    }
    GuardedStore store(make_directory_location(get_posix_file_system(), root), {}, {.seed = 2}, /*node=*/1);
    if (imports_first) require_value(store.check_store());
    require_value(store.collect_staging(kStartTime));
    require_value(store.check_store());
    cursor_.clear();
    const ReleaseLogPage page = read_page();
    EXPECT_EQ(page.releases.size(), is_new_copy ? 3U : 1U) << is_new_copy << imports_first;
    EXPECT_EQ(page.losses.empty(), is_new_copy) << is_new_copy << imports_first;
  }
}

TEST_F(ReleaseLogTest, UnreadableEntryStopsOnlyItsChain) {
  write_chain(1, 3);
  write_chain(2, 4);
  file_system_->set_operation_hook([](std::string_view /*operation*/, const std::string& path) {
    return path.ends_with("1-1-0-000000000001") ? make_error(ErrorCode::Io, "injected error") : Result<>();
  });
  ReleaseLogReader reader(*backend_, "acme", {}, /*thread_count=*/1);
  ReleaseLogPage page;
  EXPECT_FALSE(reader.extend_page(page));
  EXPECT_EQ(page.releases.size(), 4U);
  cursor_ = reader.get_cursor();
  EXPECT_EQ(read_page().releases.size(), 3U);
}

TEST_F(ReleaseLogTest, GapEndsBeforeAnEntryThatTheListingOmits) {
  write_chain(1, 5);
  require_value(backend_->remove_record("log/acme/1-1-0-000000000001"));
  const std::string entry_path = "store/.crossflow/log/acme/1-1-0-000000000002";
  const auto observer = disk_.mount_observer();
  bool was_omitted = false;
  // The entry is absent during the listing alone, as if a compaction replaced it.
  file_system_->set_operation_hook([&](std::string_view operation, const std::string& path) {
    std::ignore = observer->rename_path("omitted", entry_path);
    if (operation == "list_directory" && path.ends_with("log/acme"))
      was_omitted |= !!observer->rename_path(entry_path, "omitted");
    return Result<>();
  });
  ReleaseLogPage page;
  require_value(ReleaseLogReader(*backend_, "acme", {}, /*thread_count=*/1).extend_page(page));
  EXPECT_TRUE(was_omitted);
  EXPECT_EQ(page.releases.size(), 4U);
}

TEST_F(ReleaseLogTest, ReceiptImpliesAnEntryAfterAPowerLossAtAnyOperation) {
  for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
    SimulatedDisk disk(operation_index);
    remaining_count = operation_index;
    for (std::uint64_t seed = 0;; ++seed) {
      ASSERT_LT(seed, 2U);
      const auto process = disk.mount_file_system();
      process->set_operation_hook([&](std::string_view, const std::string&) {
        if (remaining_count-- == 0) disk.lose_power();
        return Result<>();
      });
      GuardedStore store(make_directory_location(*process, "store"), {}, {.seed = seed}, /*node=*/1);
      if (file_.deliver_file(store)) break;
    }
    disk.lose_power();
    file_system_ = disk.mount_file_system();
    backend_ = require_value(open_directory_backend(*file_system_, "store", {}));
    cursor_.clear();
    ASSERT_EQ(read_page().releases.size(), 1U) << operation_index;
  }
}

}  // namespace
}  // namespace crossflow
