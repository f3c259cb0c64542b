#include "ground/queries/exported_log.hpp"

#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

class ExportedLogTest : public CatalogTest {
 protected:
  ExportedLogTest() { std::filesystem::create_directories(catalog.get_path("store/.crossflow/log/acme")); }

  /// Returns the file IDs.
  std::set<std::string> add_releases(const std::string& prefix, int count, WallTime time = kStartTime) {
    std::set<std::string> file_ids;
    std::vector<LedgerRecord> records;
    for (int index = 0; index < count; ++index)
      records.push_back(
          TestCatalog::make_record({"acme", *file_ids.insert(prefix + std::to_string(index)).first}, time));
    catalog.add_records(records);
    return file_ids;
  }

  void export_logs() { require_value(exporter.export_logs(catalog.get_reader())); }

  /// Continues at query.cursor.
  std::set<std::string> list_new_ids(bool uses_catalog = false) {
    std::set<std::string> file_ids;
    for (bool has_more = true; has_more;) {
      const ReleasePage page =
          require_value(uses_catalog ? read_log_page(catalog.get_reader(), query) : source->read_page(query));
      for (const ListedRelease& release : page.releases)
        EXPECT_TRUE(file_ids.insert(release.record.key.file.file_id).second);
      query.cursor = page.cursor;
      has_more = page.has_more;
    }
    return file_ids;
  }

  LogExporter exporter;
  ReleaseQuery query{.filter = {.tenant = "acme"}, .order = ReleaseOrder::Log, .max_count = 100};
  const std::unique_ptr<ReleaseSource> source =
      require_value(open_exported_log(require_value(open_blob_store(catalog.get_path("store"), {})), "acme", {}));
};
INSTANTIATE_CATALOG_TESTS(ExportedLogTest);

TEST_P(ExportedLogTest, CursorAlternatesBetweenTheCatalogAndTheExport) {
  for (int step = 0; const int count : {0, 1, 127, 128, 1, 300, 0, 83}) {
    const auto expected_ids = add_releases(fmt::format("{}-", ++step), count);
    if (step % 3 == 0) catalog.start_epoch();
    export_logs();
    EXPECT_EQ(list_new_ids(/*uses_catalog=*/step % 2 == 0), expected_ids) << step;
  }
}

TEST_P(ExportedLogTest, CursorOmitsNoReleaseThatARestoreHasRenumbered) {
  add_releases("kept-", 200);
  add_releases("lost-", 200);
  export_logs();
  EXPECT_EQ(list_new_ids().size(), 400);
  require_value(source->read_release({"acme", "lost-0"}));
  catalog.run_write({{"DELETE FROM releases WHERE sequence > 200"}, {"DELETE FROM files WHERE file_id LIKE 'lost-%'"}});
  catalog.start_epoch();
  const auto expected_ids = add_releases("new-", 300);
  export_logs();
  EXPECT_EQ(list_new_ids(), expected_ids);
  EXPECT_FALSE(source->read_release({"acme", "lost-0"}));
  EXPECT_TRUE(source->read_release({"acme", "kept-0"}));
}

TEST_P(ExportedLogTest, StartTimeReadsNoEarlierPageAndOmitsNoReleaseOfASlowClock) {
  add_releases("early-", 600);
  auto expected_ids = add_releases("fast-", 1, kStartTime + 1h);
  add_releases("slow-", 600);
  expected_ids.merge(add_releases("late-", 10, kStartTime + 1h));
  export_logs();
  std::filesystem::remove(catalog.get_path("store/.crossflow/log/acme/0"));
  query.filter.period.start_time = kStartTime + 1min;
  EXPECT_EQ(list_new_ids(), expected_ids);
  EXPECT_EQ(source->read_page({}).error().code, ErrorCode::Corrupt);
}

TEST_P(ExportedLogTest, StandbyExporterSkipsPassesAndTakesOverWithinTheirLimit) {
  LogExporter standby;
  for (int index = 0; index < 100; ++index) {
    add_releases(fmt::format("{}-", index), 1);
    export_logs();
    require_value(standby.export_logs(catalog.get_reader()));
    EXPECT_EQ(list_new_ids().size(), 1);
  }
  auto expected_ids = add_releases("last-pass-", 1);
  require_value(standby.export_logs(catalog.get_reader()));
  EXPECT_TRUE(list_new_ids().empty());
  require_value(LogExporter(standby).export_logs(catalog.get_reader(), /*is_last_pass=*/true));
  EXPECT_EQ(list_new_ids(), expected_ids);

  expected_ids = add_releases("takeover-", 1);
  for (int count = 0; count < LogExporter::kMaxSkippedPassCount; ++count)
    require_value(standby.export_logs(catalog.get_reader()));
  EXPECT_EQ(list_new_ids(), expected_ids);
  expected_ids = add_releases("next-", 1);
  require_value(standby.export_logs(catalog.get_reader()));
  EXPECT_EQ(list_new_ids(), expected_ids);
}

TEST_P(ExportedLogTest, HeadThatAStoppedExporterHasOverwrittenIsRepairedWithoutANewRelease) {
  const std::string head_path = catalog.get_path("store/.crossflow/log/acme/head");
  export_logs();
  std::filesystem::copy_file(head_path, catalog.get_path("delayed-head"));
  const auto expected_ids = add_releases("", 3);
  export_logs();
  std::filesystem::rename(catalog.get_path("delayed-head"), head_path);
  for (int count = 0; count < LogExporter::kMaxSkippedPassCount; ++count) export_logs();
  EXPECT_EQ(list_new_ids(), expected_ids);
}

TEST_P(ExportedLogTest, DelayedPageOfAnEarlierEpochHidesNoRenumberedRelease) {
  const std::string page_path = catalog.get_path("store/.crossflow/log/acme/0");
  add_releases("lost-", 200);
  export_logs();
  std::filesystem::copy_file(page_path, catalog.get_path("delayed-page"));
  catalog.run_write({{"DELETE FROM releases"}, {"DELETE FROM files"}});
  catalog.start_epoch();
  const auto expected_ids = add_releases("new-", 200);
  export_logs();
  std::filesystem::rename(catalog.get_path("delayed-page"), page_path);
  ASSERT_FALSE(source->read_page(query));
  std::filesystem::remove(catalog.get_path("store/.crossflow/log/acme/head"));  // As the error message says.
  for (int count = 0; count < LogExporter::kMaxSkippedPassCount; ++count) export_logs();
  EXPECT_EQ(list_new_ids(), expected_ids);
}

TEST_P(ExportedLogTest, PublishedFileThatTheLogLacksIsNotReportedAsUnreleased) {
  export_logs();
  catalog.add_release(TestCatalog::make_record({"acme", "scene"}), "scene");
  EXPECT_EQ(source->read_release({"acme", "scene"}).error().code, ErrorCode::Unavailable);
  EXPECT_EQ(source->read_release({"acme", "unknown"}).error().code, ErrorCode::NotFound);
  export_logs();
  EXPECT_TRUE(source->read_release({"acme", "scene"}));
}

TEST_P(ExportedLogTest, LongLogGivesNoAnswerUntilItIsComplete) {
  const auto expected_ids = add_releases("", 9000);
  export_logs();
  EXPECT_EQ(source->read_page(query).error().code, ErrorCode::Unavailable);
  export_logs();
  EXPECT_EQ(list_new_ids(), expected_ids);
}

}  // namespace
}  // namespace crossflow
