#include "ground/releases/log_cursor.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "ground/ledger/release_protocol/release_log_writer.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/store/store_identity.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

class LogCursorTest : public testing::Test {
 protected:
  /// Starts a session, and returns a release of it that the log does not list yet.
  LedgerRecord commit_release(NodeId node, std::uint64_t start_time_ms) {
    ReleaseLogWriter writer(*backend_, /*store_id=*/1, {node, start_time_ms});
    require_value(writer.close_earlier_chains());
    return {file_.key, file_.release, fmt::format("w{}", start_time_ms), "", writer.get_position("acme")};
  }

  void log_release(const LedgerRecord& record) {
    require_value(ReleaseLogWriter(*backend_, 1, {}).log_releases(std::array{&record}).get_first_failure());
  }

  /// Continues from the stored cursor, as a new process does.
  std::vector<LedgerRecord> read_releases() {
    LogCursor cursor = require_value(parse_log_cursor(stored_cursor_, *backend_, "acme"));
    ReleaseLogReader reader(*backend_, "acme", cursor.heads, /*thread_count=*/1);
    ReleaseLogPage page;
    require_value(reader.extend_page(page));
    advance_log_cursor(cursor, reader.get_cursor(), *backend_, "acme");
    stored_cursor_ = encode_log_cursor(cursor);
    return page.releases;
  }

  SimulatedDisk disk_{1};
  std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
  std::unique_ptr<StoreBackend> backend_ = require_value(open_directory_backend(*file_system_, "store", {}));
  SampleFile file_{{"acme", "scene"}, 1, 10};
  nlohmann::json stored_cursor_ = encode_log_cursor({});
};

TEST_F(LogCursorTest, StaysBoundedAndExactAlthoughOldChainsGetLateEntries) {
  Random random(1);
  std::vector<LedgerRecord> late_records;
  std::vector<LedgerRecord> expected_records;
  for (std::uint64_t session = 1; session <= 10 * kChainSummaryInterval; ++session) {
    LedgerRecord record = commit_release(static_cast<NodeId>(random.draw_below(3)), session);
    if (session % 10 != 0) log_release(expected_records.emplace_back(record));
    record.attempt_id += "-late";
    late_records.push_back(record);
    if (session % 5 == 0) {
      std::swap(late_records.back(), late_records[random.draw_below(late_records.size())]);
      log_release(expected_records.emplace_back(late_records.back()));
      late_records.pop_back();
    }
    if (random.draw_below(20) > 0) continue;
    ASSERT_TRUE(std::ranges::is_permutation(read_releases(), std::exchange(expected_records, {}))) << session;
    ASSERT_LT(stored_cursor_.size(), 3 * kChainSummaryInterval) << session;
  }
}

TEST_F(LogCursorTest, SurvivesTheLossOfTheNewestSummaryAndReportsThatOfItsOwn) {
  for (std::uint64_t session = 1; session <= 2 * kChainSummaryInterval + 2; ++session)
    log_release(commit_release(1, session));
  read_releases();
  require_value(backend_->remove_record(get_chain_summary_key("acme", 2)));
  EXPECT_TRUE(read_releases().empty());
  require_value(backend_->remove_record(get_chain_summary_key("acme", 1)));
  EXPECT_FALSE(parse_log_cursor(stored_cursor_, *backend_, "acme"));
}

TEST_F(LogCursorTest, ContinuesInAnAdoptedStoreThatLacksItsSummary) {
  for (std::uint64_t session = 1; session <= 2 * kChainSummaryInterval + 2; ++session)
    log_release(commit_release(1, session));
  read_releases();
  for (const int number : {1, 2}) require_value(backend_->remove_record(get_chain_summary_key("acme", number)));
  require_value(replace_store_identity(*backend_, {.generation = 1, .id = 2, .lineage_id = 1}));
  ReleaseLogWriter writer(*backend_, /*store_id=*/2, {1, 1000});
  const LedgerRecord record{file_.key, file_.release, "w1000", "", writer.get_position("acme")};
  require_value(writer.log_releases(std::array{&record}).get_first_failure());
  ASSERT_TRUE(parse_log_cursor(stored_cursor_, *backend_, "acme"));
  EXPECT_EQ(read_releases(), std::vector{record});
}

}  // namespace
}  // namespace crossflow
