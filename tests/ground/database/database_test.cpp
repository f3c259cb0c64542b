// The contract of Database, which every driver fulfills.
#include <gmock/gmock.h>

#include "ground/database/schema.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/postgres_server.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr char kInsertItem[] = "INSERT INTO items (number) VALUES ($1)";
constexpr char kAppendItem[] = "INSERT INTO items (number) SELECT COALESCE(MAX(number), 0) + 1 FROM items";

StatementResults require_commit(Database& database, const Statements& statements) {
  TransactionResult results = database.run_write(statements);
  if (!results) throw std::runtime_error(results.error().message);
  return std::move(*results);
}

SqlValue read_value(Database& database, std::string sql) {
  return require_value(database.read_rows({std::move(sql)})).at(0).at(0);
}

std::int64_t count_items(Database& database) {
  return read_value(database, "SELECT COUNT(*) FROM items").get_integer();
}
std::string read_incarnation(Database& database) { return read_value(database, "SELECT get_incarnation()").get_text(); }

std::unique_ptr<Database> add_tables(std::unique_ptr<Database> database) {
  require_value(create_schema(*database));
  require_value(database->run_schema_script(
      "CREATE TABLE IF NOT EXISTS items (number BIGINT PRIMARY KEY, label TEXT, content BYTEA);"));
  return database;
}

std::unique_ptr<Database> create_database(const std::string& location) {
  return add_tables(require_value(open_database(location, DatabaseAccess::Create)));
}

class DatabaseTest : public testing::TestWithParam<std::string> {
 protected:
  DatabaseTest() {
    if (GetParam() == "postgres") server.emplace();
    database = open_again();
  }

  std::unique_ptr<Database> open_again() {
    if (GetParam() == "simulated") {
      return add_tables(open_simulated_database(*file_system, "catalog", std::to_string(++start_count)));
    }
    return create_database(server ? server->get_uri() : directory.get_path() + "/catalog");
  }

  TemporaryDirectory directory;
  SimulatedDisk disk{1};
  std::unique_ptr<SimulatedFileSystem> file_system = disk.mount_file_system();
  std::optional<PostgresServer> server;
  int start_count = 0;
  std::unique_ptr<Database> database;
};

INSTANTIATE_TEST_SUITE_P(Drivers, DatabaseTest, testing::Values("sqlite", "simulated", "postgres"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(DatabaseTest, ReturnsEveryValueUnchanged) {
  const std::vector<SqlRow> rows{{INT64_MIN, "'); DROP TABLE items; -- \\' $1 é\n", Bytes{0, 39, 92, 255}},
                                 {0, "", Bytes()},
                                 {1, SqlValue(), SqlValue()},
                                 {INT64_MAX, std::string(100'000, 'x'), generate_content(1, 5'000'000)}};
  for (const SqlRow& row : rows) {
    require_commit(*database, {{"INSERT INTO items (content, label, number) VALUES ($3, $2, $1)", row}});
  }
  EXPECT_TRUE(require_value(database->read_rows({"SELECT * FROM items ORDER BY number"})) == rows);
  EXPECT_EQ(read_value(*database, "SELECT SUM(number) FROM items WHERE number BETWEEN 0 AND 1"), 1);
  EXPECT_EQ(read_value(*database, "SELECT COUNT(*) = 4 FROM items"), 1);
}

TEST_P(DatabaseTest, ComparesTextByBytes) {
  require_commit(*database, {{"INSERT INTO items (number, label) VALUES (1, 'a'), (2, 'B')"}});
  EXPECT_EQ(read_value(*database, "SELECT MIN(label) FROM items"), "B");
}

TEST_P(DatabaseTest, ReportsResultOfEachStatement) {
  const std::string insertion = std::string(kInsertItem) + " ON CONFLICT DO NOTHING";
  const auto results = require_commit(*database, {{insertion, {7}},
                                                  {"SELECT number FROM items"},
                                                  {insertion, {7, "unused"}},
                                                  {"UPDATE items SET number = 8 RETURNING number"}});
  std::vector<std::int64_t> counts;
  for (const StatementResult& result : results) counts.push_back(result.changed_row_count);
  EXPECT_THAT(counts, ElementsAre(1, 0, 0, 1));
  EXPECT_THAT(results[1].rows, ElementsAre(SqlRow{7}));
  EXPECT_THAT(results[3].rows, ElementsAre(SqlRow{8}));
  EXPECT_TRUE(require_commit(*database, {}).empty());
}

TEST_P(DatabaseTest, FailedStatementRollsBackItsTransaction) {
  const std::pair<Statement, ErrorCode> failures[] = {
      {{kInsertItem, {1}}, ErrorCode::Conflict},
      {make_assertion("(SELECT COUNT(*) FROM items) = $1", {0}), ErrorCode::Conflict},
      {make_assertion("(SELECT label FROM items) = 'x'"), ErrorCode::Conflict},
      {{"SELECT absent FROM items"}, ErrorCode::InvalidArgument},
      {{"UPDATE items SET label = $1"}, ErrorCode::InvalidArgument},
      {{"UPDATE items SET label = $1", {"\xff"}}, ErrorCode::InvalidArgument},
      {{"UPDATE items SET label = $1", {std::string("a\0b", 3)}}, ErrorCode::InvalidArgument}};
  for (const auto& [statement, expected_code] : failures) {
    const TransactionResult result = database->run_write({{kInsertItem, {1}}, statement});
    ASSERT_FALSE(result) << statement.sql;
    EXPECT_EQ(result.error().code, expected_code) << result.error().message;
    EXPECT_FALSE(result.error().is_outcome_unknown);
    EXPECT_EQ(count_items(*database), 0);
  }
  require_commit(*database, {{kInsertItem, {1}}, make_assertion("(SELECT COUNT(*) FROM items) = $1", {1})});
}

TEST_P(DatabaseTest, ReadTransactionCannotWrite) {
  EXPECT_THAT(describe_result(database->run_read({{kAppendItem}})), StartsWith("invalid_argument"));
  EXPECT_EQ(count_items(*database), 0);
}

TEST_P(DatabaseTest, WritersAreSerialAndReadersSeeOneSnapshot) {
  const std::unique_ptr<Database> second = GetParam() == "simulated" ? nullptr : open_again();
  {
    std::vector<std::jthread> threads;
    for (int index = 0; index < 12; ++index) {
      threads.emplace_back([&, &client = second && index % 2 == 0 ? *second : *database] {
        for (int round = 0; round < 10; ++round) {
          require_commit(client, {{kAppendItem}, {kAppendItem}});
          const auto results = require_value(client.run_read(Statements(20, {"SELECT COUNT(*) FROM items"})));
          EXPECT_EQ(results.front().rows, results.back().rows);
          EXPECT_EQ(results.front().rows[0][0].get_integer() % 2, 0);
        }
      });
    }
  }
  EXPECT_EQ(count_items(*database), 240);
}

TEST_P(DatabaseTest, RestartKeepsCommitsAndChangesIncarnation) {
  require_commit(*database, {{kAppendItem}});
  const std::string incarnation = read_incarnation(*database);
  if (GetParam() != "simulated") {
    EXPECT_EQ(read_incarnation(*open_again()), incarnation);
  }
  if (server) {
    server->kill_process();
    const TransactionResult result = database->run_write({{kAppendItem}});
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::Unavailable);
    EXPECT_FALSE(result.error().is_outcome_unknown);
    server->start_process();
  } else {
    disk.lose_power();
    database.reset();
    file_system = disk.mount_file_system();
    database = open_again();
  }
  EXPECT_EQ(count_items(*database), 1);
  EXPECT_NE(read_incarnation(*database), incarnation);
}

TEST_P(DatabaseTest, RefusesOtherSchemaVersion) {
  require_commit(*database, {{"UPDATE catalog_state SET schema_version = 99"}});
  EXPECT_THAT(describe_result(create_schema(*database)), HasSubstr("has schema version 99"));
}

TEST(SimulatedDatabaseTest, OutcomeMatchesTheDiskAfterFaultsAndPowerLoss) {
  int unknown_count = 0;
  for (std::uint64_t seed = 0; seed < get_seed_count(100); ++seed) {
    SimulatedDisk disk(seed);
    auto file_system = disk.mount_file_system();
    auto database = add_tables(open_simulated_database(*file_system, "catalog", "1"));
    disk.set_faults({.write_failure_probability = 0.05, .sync_failure_probability = 0.1});
    std::map<int, bool> known_outcomes;
    for (int number = 0; number < 30; ++number) {
      const TransactionResult result = database->run_write({{kInsertItem, {number}}});
      if (result || !result.error().is_outcome_unknown) known_outcomes[number] = result.has_value();
    }
    unknown_count += 30 - static_cast<int>(known_outcomes.size());
    disk.lose_power();
    disk.set_faults({});
    database.reset();
    file_system = disk.mount_file_system();
    database = open_simulated_database(*file_system, "catalog", "2");
    for (const auto& [number, is_committed] : known_outcomes) {
      const auto rows = require_value(database->read_rows({"SELECT 1 FROM items WHERE number = $1", {number}}));
      ASSERT_EQ(!rows.empty(), is_committed) << "seed " << seed << ", number " << number;
    }
  }
  EXPECT_GT(unknown_count, 0);
}

TEST(SqliteDatabaseTest, OnlyCreateAccessCreatesTheFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/catalog";
  const auto writer = require_value(open_database(path, DatabaseAccess::Write));
  const auto reader = require_value(open_database(path, DatabaseAccess::Read));
  EXPECT_THAT(describe_result(create_schema(*writer)), StartsWith("not_found"));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  create_database(path);
  require_commit(*writer, {{kAppendItem}});
  EXPECT_EQ(count_items(*reader), 1);
  EXPECT_FALSE(reader->run_write({{kAppendItem}}));
}

TEST(SqliteDatabaseTest, NoticesRemovedAndReplacedFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/live/catalog";
  for (const char* name : {"/live", "/backup"}) std::filesystem::create_directory(directory.get_path() + name);
  create_database(directory.get_path() + "/backup/catalog");
  const auto database = create_database(path);
  require_commit(*database, {{kAppendItem}});
  const std::string incarnation = read_incarnation(*database);
  std::filesystem::remove_all(directory.get_path() + "/live");
  EXPECT_FALSE(database->run_write({{kAppendItem}}));
  std::filesystem::rename(directory.get_path() + "/backup", directory.get_path() + "/live");
  EXPECT_EQ(count_items(*database), 0);
  EXPECT_NE(read_incarnation(*database), incarnation);
}

TEST(PostgresDatabaseTest, RefusesSettingsThatLoseCommits) {
  PostgresServer server;
  for (const std::string setting : {"fsync", "synchronous_commit"}) {
    server.kill_process();
    server.start_process("-c " + setting + "=off");
    EXPECT_THAT(describe_result(create_schema(*require_value(open_database(server.get_uri(), DatabaseAccess::Write)))),
                HasSubstr(setting + " = off"));
  }
}

TEST(PostgresDatabaseTest, MessagesOmitThePassword) {
  const PostgresServer server;
  for (const char* format : {"postgresql://absent:secret@{}/db", "postgresql://absent@{}/db?password=secret",
                             "postgresql://absent:secret%@{}/db", "postgresql://absent:a@secret@{}/db",
                             "postgresql://absent:secret/a@{}/db", "mysql://absent:secret@{}/db"}) {
    const auto database = open_database(fmt::format(fmt::runtime(format), server.get_address()), DatabaseAccess::Read);
    const std::string message =
        describe_result(database ? check_schema(**database) : tl::make_unexpected(database.error()));
    EXPECT_THAT(message, HasSubstr("catalog"));
    EXPECT_THAT(message, Not(HasSubstr("secret")));
  }
}

class FailoverTest : public testing::Test {
 protected:
  PostgresServer primary;
  std::unique_ptr<Database> first_client = create_database(primary.get_uri());
  PostgresServer standby{&primary};
  const std::string uri =
      fmt::format("postgresql://crossflow@{},{}/postgres", primary.get_address(), standby.get_address());
  std::unique_ptr<Database> database = create_database(uri);
  const std::string incarnation = read_incarnation(*database);
};

TEST_F(FailoverTest, LeavesSilentPrimaryForPromotedStandby) {
  require_commit(*database, {{kAppendItem}});
  primary.send_signal(SIGSTOP);
  standby.promote_standby();
  const TransactionResult result = database->run_write({{kAppendItem}});
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().is_outcome_unknown);
  EXPECT_THAT(result.error().message, HasSubstr("the primary has changed"));
  require_commit(*database, {{kAppendItem}});
  EXPECT_NE(read_incarnation(*database), incarnation);
}

TEST_F(FailoverTest, WaitsForSlowPrimary) {
  require_commit(*database, {{"SELECT pg_sleep(1.5)"}, {kAppendItem}});
  EXPECT_EQ(read_incarnation(*database), incarnation);
}

TEST_F(FailoverTest, LeavesFormerPrimaryThatStillAnswers) {
  standby.promote_standby();
  const TimePoint deadline = TimePoint::clock::now() + 2min;
  while (database->read_rows({"SELECT get_incarnation()"}).value_or(std::vector<SqlRow>{{incarnation}})[0][0] ==
         incarnation) {
    ASSERT_LT(TimePoint::clock::now(), deadline);
    std::this_thread::sleep_for(100ms);
  }
}

TEST_F(FailoverTest, PrefersTheLaterOfTwoPrimariesAndRefusesStandby) {
  standby.promote_standby();
  const std::string new_incarnation = read_incarnation(*create_database(standby.get_uri()));
  EXPECT_EQ(read_incarnation(*create_database(uri)), new_incarnation);
  database->refresh_primary();
  EXPECT_EQ(read_incarnation(*database), new_incarnation);
  const PostgresServer second_standby(&standby);
  EXPECT_THAT(
      describe_result(check_schema(*require_value(open_database(second_standby.get_uri(), DatabaseAccess::Read)))),
      StartsWith("unavailable"));
}

}  // namespace
}  // namespace crossflow
