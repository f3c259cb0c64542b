// A recovered catalog with one directory store, into which a test inserts releases.
#pragma once

#include <gmock/gmock.h>

#include "ground/database/schema.hpp"
#include "ground/queries/release_source.hpp"
#include "tests/support/postgres_server.hpp"

namespace crossflow {

class TestCatalog : public OpenCatalog {
 public:
  /// `driver` is "sqlite" or "postgres".
  explicit TestCatalog(const std::string& driver) {
    if (driver == "postgres") server_.emplace();
    database = require_value(open_database(server_ ? server_->get_uri() : get_path("catalog"), DatabaseAccess::Create));
    require_value(create_schema(*database));
    std::filesystem::create_directories(get_path("store/.crossflow"));
    std::ofstream(get_path("store/.crossflow/format")) << kCatalogStoreFormat;
    run_write(
        {{"INSERT INTO stores (store_id, location, state, generation, creation_time_ms, identity_id, lineage_id,"
          " adoption_epoch, recorded_epoch, imported_epoch) VALUES (0, $1, 'active', 1, 1, 1, 1, 0, 0, 0)",
          {get_path("store")}}});
    start_epoch();
  }

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() + "/" + name; }
  CatalogReader get_reader() { return require_value(start_query()); }

  void run_write(const Statements& statements) {
    const TransactionResult result = database->run_write(statements);
    if (!result) throw std::runtime_error(result.error().message);
  }

  /// As a recovery does before it imports the journals.
  void start_epoch() {
    ++epoch_;
    run_write(
        {{"INSERT INTO epochs VALUES ($1, 0)", {epoch_}},
         {"INSERT INTO cursor_limits SELECT tenant, $1, MAX(sequence) FROM releases GROUP BY tenant", {epoch_}},
         {"UPDATE catalog_state SET epoch = $1, loss_epoch = $1, is_recovered = 1, incarnation = get_incarnation(),"
          " complete_history_id = get_history_id()",
          {epoch_}}});
  }

  /// The content is the file ID.
  static LedgerRecord make_record(const FileKey& key, WallTime time = kStartTime) {
    return {.key = {key},
            .release = ReleaseInfo{.name = key.file_id,
                                   .size = key.file_id.size(),
                                   .sha256 = compute_sha256(as_byte_view(key.file_id)),
                                   .satellite = "sat-0",
                                   .accept_time = time - 1s,
                                   .release_time = time},
            .attempt_id = "w0"};
  }

  void add_records(const std::vector<LedgerRecord>& records) {
    Statements statements;
    FileInsertions insertions(statements);
    for (const LedgerRecord& record : records)
      insertions.add_file(record, FileOutcome::Release, {}, /*needs_claim=*/false);
    insertions.add_releases();
    run_write(statements);
  }

  /// Also writes the content into the store.
  void add_release(const LedgerRecord& record, const std::string& content) {
    const FileKey& key = record.key.file;
    const std::filesystem::path path =
        get_path(fmt::format("store/{}/{}/{}", key.tenant, key.file_id, record.release->name));
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
    add_records({record});
  }

 private:
  TemporaryDirectory directory_;
  std::optional<PostgresServer> server_;
  int epoch_ = 0;
};

/// Runs each test on both databases.
class CatalogTest : public testing::TestWithParam<std::string> {
 protected:
  TestCatalog catalog{GetParam()};
};

#define INSTANTIATE_CATALOG_TESTS(Suite)                                          \
  INSTANTIATE_TEST_SUITE_P(Drivers, Suite, testing::Values("sqlite", "postgres"), \
                           [](const auto& driver) { return driver.param; })

}  // namespace crossflow
