// Compares the indexed queries with a plain scan of the same releases.
#include "ground/queries/release_index.hpp"
#include "ground/queries/usage_query.hpp"
#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReleaseQueryTest : public CatalogTest {
 protected:
  std::uint64_t draw_number(std::uint64_t limit) { return random() % limit; }
  /// Few distinct times within three days, so that many releases have the same.
  WallTime draw_time() { return kStartTime + draw_number(300) * 15min + draw_number(2) * 1us; }
  std::string draw_value(const char* prefix, std::uint64_t count) {
    return prefix + std::to_string(std::min(draw_number(count), draw_number(count)));
  }

  void add_random_releases(std::size_t count) {
    std::vector<LedgerRecord> batch;
    for (std::size_t index = 0; index < count; ++index) {
      LedgerRecord record =
          TestCatalog::make_record({draw_value("tenant-", 3), std::to_string(records.size())}, draw_time());
      ReleaseInfo& release = *record.release;
      release.accept_time -= draw_number(2000) * 1s;
      release.satellite = draw_value("sat-", 5);
      release.metadata = {{"band", draw_value("b=\"", 3)}, {"crossflow.product", draw_value("order-", 40)}};
      batch.push_back(records.emplace_back(std::move(record)));
    }
    catalog.add_records(batch);
  }

  void update_indexes() {
    while (require_value(update_release_indexes(*catalog.database, catalog.stores, 1))) continue;
  }

  void lose_release(std::size_t index) {
    catalog.run_write({{"UPDATE files SET outcome = 'lost' WHERE file_id = $1", {records[index].key.file.file_id}}});
    records[index].release.reset();
  }

  ReleaseFilter draw_filter() {
    ReleaseFilter filter;
    if (draw_number(2) == 0) filter.tenant = draw_value("tenant-", 4);
    if (draw_number(2) == 0) filter.period.start_time = draw_time();
    if (draw_number(2) == 0) filter.period.end_time = std::max(draw_time(), filter.period.start_time);
    if (draw_number(2) == 0) filter.satellite = draw_value("sat-", 6);
    if (draw_number(3) == 0) filter.product = draw_value("order-", 41);
    if (draw_number(2) == 0) filter.metadata["band"] = draw_value("b=\"", 4);
    return filter;
  }

  std::vector<LedgerRecord> scan_records(const ReleaseFilter& filter) const {
    std::vector<LedgerRecord> matches;
    std::ranges::copy_if(records, std::back_inserter(matches), [&](const LedgerRecord& record) {
      if (!record.release) return false;
      const ReleaseInfo& release = *record.release;
      return filter.tenant.value_or(record.key.file.tenant) == record.key.file.tenant &&
             release.release_time >= filter.period.start_time && release.release_time < filter.period.end_time &&
             filter.satellite.value_or(release.satellite) == release.satellite &&
             (!filter.product || filter.product == release.metadata.at("crossflow.product")) &&
             (filter.metadata.empty() || filter.metadata.at("band") == release.metadata.at("band"));
    });
    return matches;
  }

  /// Reads all pages, and leaves the cursor in `query`.
  std::vector<std::string> list_file_ids(ReleaseQuery& query) {
    std::vector<std::string> file_ids;
    for (bool has_more = true; has_more;) {
      const ReleasePage page = require_value(read_release_page(catalog.get_reader(), query));
      EXPECT_LE(page.releases.size(), query.max_count);
      for (const ListedRelease& release : page.releases) file_ids.push_back(release.record.key.file.file_id);
      query.cursor = page.cursor;
      has_more = page.has_more;
    }
    return file_ids;
  }

  void add_release(const char* file_id, WallTime time = kStartTime) {
    catalog.add_records({TestCatalog::make_record({"acme", file_id}, time)});
  }

  Random random{1};
  std::vector<LedgerRecord> records;
};
INSTANTIATE_CATALOG_TESTS(ReleaseQueryTest);

TEST_P(ReleaseQueryTest, PagesMatchScanWhateverPartIsIndexed) {
  std::size_t match_count = 0;
  for (int round = 0; round < 4; ++round) {
    add_random_releases(400);
    lose_release(static_cast<std::size_t>(round) * 400);
    if (round % 2 == 1) update_indexes();
    for (std::uint64_t count = 0; count < get_seed_count(25); ++count) {
      ReleaseQuery query{.filter = draw_filter(), .max_count = 5 + draw_number(100)};
      std::vector<LedgerRecord> matches = scan_records(query.filter);
      std::ranges::stable_sort(matches, {}, [](const LedgerRecord& record) {
        return std::tie(record.release->release_time, record.key.file.tenant);
      });
      std::vector<std::string> expected_ids;
      for (const LedgerRecord& record : matches) expected_ids.push_back(record.key.file.file_id);
      ASSERT_EQ(list_file_ids(query), expected_ids) << "round " << round << ", query " << count;
      match_count += matches.size();
      if (query.filter.period.end_time != WallTime::max()) continue;
      query = {query.filter, ReleaseOrder::Log, "", query.max_count};
      ASSERT_THAT(list_file_ids(query), testing::UnorderedElementsAreArray(expected_ids));
    }
  }
  EXPECT_GT(match_count, 1000);
}

TEST_P(ReleaseQueryTest, UsageMatchesScanWhateverPartIsIndexed) {
  for (int round = 0; round < 4; ++round) {
    add_random_releases(400);
    if (round % 2 == 1) update_indexes();
    lose_release(static_cast<std::size_t>(round) * 400);
    for (std::uint64_t count = 0; count < get_seed_count(25); ++count) {
      const ReleaseFilter filter{.tenant = draw_value("tenant-", 3), .period = draw_filter().period};
      std::vector<UsageSample> samples;
      for (const LedgerRecord& record : scan_records(filter)) {
        const ReleaseInfo& release = *record.release;
        samples.push_back({to_unix_microseconds(release.accept_time), to_unix_microseconds(release.release_time),
                           std::ssize(samples), static_cast<std::int64_t>(release.size)});
      }
      const UsageReport report = require_value(query_usage(catalog.get_reader(), filter.tenant, filter.period, false));
      ASSERT_EQ(report.tenants.size(), samples.empty() ? 0 : 1);
      if (samples.empty()) continue;
      ASSERT_EQ(report.tenants[0].totals.file_count(), samples.size()) << "round " << round << ", query " << count;
      ASSERT_TRUE(report.tenants[0].totals.SerializeAsString() == compute_totals(samples).SerializeAsString());
    }
  }
}

TEST_P(ReleaseQueryTest, ConcurrentIndexersCountEachReleaseOnce) {
  add_random_releases(3000);
  {
    std::vector<std::jthread> threads;
    for (int count = 0; count < 4; ++count) threads.emplace_back([this] { update_indexes(); });
  }
  std::uint64_t file_count = 0;
  for (const DeliveredUsage& usage : require_value(query_usage(catalog.get_reader(), std::nullopt, {}, false)).tenants)
    file_count += usage.totals.file_count();
  EXPECT_EQ(file_count, 3000);
}

TEST_P(ReleaseQueryTest, CursorOmitsNothingAfterRestoreHasReusedSequenceNumbers) {
  ReleaseQuery query{.order = ReleaseOrder::Log};
  add_release("kept");
  catalog.start_epoch();
  add_release("replayed");
  EXPECT_THAT(list_file_ids(query), ElementsAre("kept", "replayed"));
  catalog.start_epoch();
  EXPECT_THAT(list_file_ids(query), IsEmpty());

  catalog.run_write({{"DELETE FROM releases WHERE sequence > 1"},
                     {"DELETE FROM files WHERE file_id = 'replayed'"},
                     {"DELETE FROM epochs WHERE epoch > 1"},
                     {"DELETE FROM cursor_limits"},
                     {"UPDATE catalog_state SET epoch = 1"}});
  EXPECT_THAT(describe_result(read_release_page(catalog.get_reader(), query)), HasSubstr("newer than the catalog"));
  catalog.start_epoch();
  add_release("new");
  add_release("replayed");
  EXPECT_THAT(list_file_ids(query), ElementsAre("new", "replayed"));
}

TEST_P(ReleaseQueryTest, StartTimeOnlySetsTheStartOfCursor) {
  ReleaseQuery query{.filter = {.period = {kStartTime + 1h}}, .order = ReleaseOrder::Log};
  add_release("early");
  EXPECT_THAT(list_file_ids(query), IsEmpty());
  query.filter.period.start_time += 1h;  // As an age does in a later run.
  add_release("still-early");
  add_release("first", kStartTime + 1h);
  EXPECT_THAT(list_file_ids(query), ElementsAre("first"));
  add_release("from-slow-clock");
  EXPECT_THAT(list_file_ids(query), ElementsAre("from-slow-clock"));
}

TEST_P(ReleaseQueryTest, RefusesForeignCursorAndUnrecoveredCatalog) {
  add_release("file");
  ReleaseQuery time_query;
  ReleaseQuery log_query{.order = ReleaseOrder::Log};
  list_file_ids(time_query);
  list_file_ids(log_query);
  std::swap(time_query.cursor, log_query.cursor);
  const CatalogReader reader = catalog.get_reader();
  for (const ReleaseQuery& query : {time_query, log_query, ReleaseQuery{.cursor = "since 2027"}})
    EXPECT_THAT(describe_result(read_release_page(reader, query)), HasSubstr("invalid_argument: the cursor"));
  catalog.run_write({{"UPDATE catalog_state SET is_recovered = 0"}});
  EXPECT_THAT(describe_result(read_release_page(reader, {})), HasSubstr("may be incomplete"));
}

TEST_P(ReleaseQueryTest, EntitlementsAddUpOverProcessesAndRegionsButNotOverWitnesses) {
  const auto write_samples = [&](const char* node, std::uint64_t nonce, std::uint32_t satellite, WallTime start_time) {
    EntitlementWriter writer(node, nonce);
    for (int second = 0; second < 400; second += 2) {
      writer.add_sample({{{satellite}, {{"acme", 10}}}}, start_time + second * 1s);
      if (second % 100 == 98) require_value(writer.write_samples(*catalog.database));
    }
  };
  write_samples("east", 100, 1, kStartTime);
  write_samples("witness", 200, 1, kStartTime);
  write_samples("west", 300, 2, kStartTime);
  write_samples("east", 400, 1, kStartTime + 48h);
  const auto read_bytes = [&](Period period) {
    return require_value(query_usage(catalog.get_reader(), "acme", period, true)).tenants.at(0).entitled_bytes;
  };
  EXPECT_EQ(read_bytes({}), 6000);
  EXPECT_EQ(read_bytes({kStartTime + 300s, kStartTime + 1h}), 1000);
}

}  // namespace
}  // namespace crossflow
