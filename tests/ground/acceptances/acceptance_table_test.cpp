#include "ground/acceptances/acceptance_table.hpp"

#include <gmock/gmock.h>

#include "ground/database/schema.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WallTime kNow{1'800'000'000s};

class AcceptanceTableTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_schema(database_));
    ASSERT_TRUE(database_.run_write({{"UPDATE catalog_state SET is_recovered = 1, incarnation = get_incarnation()"}}));
  }

  /// `files` has each file ID and its state.
  static SatelliteBatch make_batch(std::uint64_t stream_id, std::uint64_t number,
                                   const std::map<std::string, std::string>& files, bool ends_inventory = false) {
    SatelliteBatch result{.satellite = "sat-1", .time = kNow};
    result.batch.set_stream_id(stream_id);
    result.batch.set_number(number);
    result.batch.set_ends_inventory(ends_inventory);
    for (const auto& [file_id, state] : files) {
      acceptances::Entry& entry = *result.batch.add_entries();
      if (result.batch.entries_size() == 1) entry.set_tenant("acme");
      entry.set_file_id(file_id);
      entry.set_state(state);
    }
    return result;
  }
  BatchResult submit_batch(const SatelliteBatch& batch) {
    return record_batches(database_, {&batch, 1}, kNow).value().at(0);
  }
  /// As a satellite does, learns the catalog's stream from a refusal.
  bool record_batch(SatelliteBatch batch) {
    const BatchResult result = submit_batch(batch);
    batch.batch.set_previous_stream_id(result.stream_id);
    return result.is_recorded || submit_batch(batch).is_recorded;
  }
  std::vector<std::string> list_states() {
    std::vector<std::string> states;
    const auto rows = database_.read_rows({"SELECT file_id || ' ' || state FROM acceptances ORDER BY 1"});
    for (const SqlRow& row : rows.value()) states.push_back(row[0].get_text());
    return states;
  }

  SimulatedCatalog catalog_;
  Database& database_ = catalog_.get_database();
};

TEST_F(AcceptanceTableTest, ALateCopyOfAnEarlierBatchChangesNothing) {
  EXPECT_TRUE(record_batch(make_batch(7, 1, {{"a", ""}})));
  EXPECT_TRUE(record_batch(make_batch(7, 2, {{"a", "paused"}})));
  EXPECT_TRUE(record_batch(make_batch(7, 1, {{"a", ""}})));
  EXPECT_THAT(list_states(), ElementsAre("a paused"));
}

TEST_F(AcceptanceTableTest, AReplayedStreamIsRefused) {
  const SatelliteBatch first = make_batch(7, 1, {{"a", ""}}, /*ends_inventory=*/true);
  SatelliteBatch second = make_batch(9, 1, {{"b", ""}});
  second.batch.set_previous_stream_id(7);
  EXPECT_TRUE(submit_batch(first).is_recorded);
  EXPECT_TRUE(submit_batch(second).is_recorded);
  EXPECT_FALSE(submit_batch(first).is_recorded);
  EXPECT_THAT(list_states(), ElementsAre("a queued", "b queued"));
  ASSERT_TRUE(declare_files_lost(database_, "sat-1", /*is_only_missing=*/false, kNow));
  EXPECT_FALSE(submit_batch(first).is_recorded);
  EXPECT_FALSE(submit_batch(second).is_recorded);
  EXPECT_THAT(list_states(), ElementsAre("a lost", "b lost"));
}

TEST_F(AcceptanceTableTest, ABatchAfterAGapIsRefused) {
  EXPECT_FALSE(record_batch(make_batch(7, 2, {{"a", ""}})));
  EXPECT_TRUE(record_batch(make_batch(7, 1, {})));
  EXPECT_FALSE(record_batch(make_batch(7, 3, {{"a", ""}})));
  EXPECT_FALSE(record_batch(make_batch(9, 2, {{"a", ""}})));
  EXPECT_THAT(list_states(), IsEmpty());
}

TEST_F(AcceptanceTableTest, AFileIsMissingOnlyAfterAWholeInventoryWithoutIt) {
  EXPECT_TRUE(record_batch(make_batch(7, 1, {{"a", ""}, {"b", ""}, {"c", ""}}, /*ends_inventory=*/true)));
  EXPECT_TRUE(record_batch(make_batch(9, 1, {{"a", ""}})));
  EXPECT_THAT(list_states(), ElementsAre("a queued", "b queued", "c queued"));
  EXPECT_TRUE(record_batch(make_batch(9, 2, {{"c", ""}}, /*ends_inventory=*/true)));
  EXPECT_THAT(list_states(), ElementsAre("a queued", "b missing", "c queued"));
}

TEST_F(AcceptanceTableTest, ADeclaredLossMakesTheSatelliteListItsFilesAgain) {
  EXPECT_TRUE(record_batch(make_batch(7, 1, {{"a", ""}, {"b", ""}})));
  EXPECT_THAT(declare_files_lost(database_, "sat-1", /*is_only_missing=*/false, kNow).value(),
              ElementsAre(SqlRow{"acme", 2, 0}));
  EXPECT_FALSE(record_batch(make_batch(7, 2, {})));
  EXPECT_TRUE(record_batch(make_batch(9, 1, {{"a", ""}}, /*ends_inventory=*/true)));
  EXPECT_THAT(list_states(), ElementsAre("a queued", "b lost"));
}

TEST_F(AcceptanceTableTest, AnInvalidEntryIsSkippedAndNoSatelliteCanEndAFile) {
  EXPECT_TRUE(record_batch(make_batch(7, 1, {{"a/b", ""}, {"b", "lost"}, {"c", "evicted"}, {"d", ""}, {"\xff", ""}})));
  EXPECT_THAT(list_states(), ElementsAre("d queued"));
}

TEST_F(AcceptanceTableTest, ACatalogThatIsNotRecoveredConfirmsNothing) {
  ASSERT_TRUE(database_.run_write({{"UPDATE catalog_state SET is_recovered = 0"}}));
  const SatelliteBatch batch = make_batch(7, 1, {{"a", ""}});
  EXPECT_FALSE(record_batches(database_, {&batch, 1}, kNow));
}

}  // namespace
}  // namespace crossflow
