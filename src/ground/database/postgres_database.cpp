// The Database of several machines: a PostgreSQL primary, which is found again after a failover.
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <ranges>
#include <semaphore>

#include "ground/database/drivers.hpp"
#include "ground/database/postgres_connection.hpp"

namespace crossflow {
namespace {

/// After this silence, the servers are asked whether another has become the primary.
constexpr Duration kProbeDelay = 500ms;
/// With one listed server, only a moved address can help, and each probe's connection loads a server that is busy.
constexpr Duration kSingleServerProbeDelay = 2s;
constexpr Duration kReplyTimeout = 30s;
constexpr Duration kSearchInterval = 10s;
/// A server accepts 100 connections by default, which all nodes and commands share.
constexpr std::ptrdiff_t kMaxConnectionCount = 8;

// A restore into the running server recreates the table under another object ID. A promotion and a point-in-time
// recovery start a timeline, which the first eight characters of a log file's name hold.
constexpr char kIdentityFunctions[] = R"(
CREATE OR REPLACE FUNCTION get_incarnation() RETURNS TEXT STABLE LANGUAGE sql AS $$ SELECT
  extract(epoch FROM pg_postmaster_start_time())::text || '/' || COALESCE(to_regclass('catalog_state')::oid, 0) $$;
CREATE OR REPLACE FUNCTION get_history_id() RETURNS TEXT STABLE LANGUAGE sql AS $$ SELECT
  system_identifier || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '/'
  || COALESCE(to_regclass('catalog_state')::oid, 0) FROM pg_control_system() $$;)";

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> items;
  for (const auto item : std::views::split(text, ',')) items.emplace_back(item.begin(), item.end());
  return items;
}

/// Returns the options for each server that `uri` lists.
Result<std::vector<PostgresOptions>> parse_uri(const std::string& uri) {
  // libpq's message would quote the URI, with its password.
  const auto error =
      make_error(ErrorCode::InvalidArgument,
                 "the catalog URI is invalid: expected postgresql://USER@HOST:PORT[,HOST:PORT]/DATABASE, "
                 "with special characters percent-encoded");
  const std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> parsed(PQconninfoParse(uri.c_str(), nullptr),
                                                                              PQconninfoFree);
  if (!parsed) return error;
  PostgresOptions options{{"connect_timeout", "2"}, {"fallback_application_name", "crossflow"}};
  for (const PQconninfoOption* option = parsed.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) options[option->keyword] = option->val;
  }
  options["client_encoding"] = "UTF8";
  options["target_session_attrs"] = "read-write";
  // A password with an unencoded @ or / ends up in these options, which messages name.
  if ((options["host"] + options["dbname"]).find('@') != std::string::npos ||
      options["port"].find_first_not_of("0123456789,") != std::string::npos) {
    return error;
  }
  std::vector<PostgresOptions> servers(std::max<std::size_t>(split_list(options["host"]).size(), 1), options);
  for (const char* keyword : {"host", "hostaddr", "port"}) {
    const std::vector<std::string> values = split_list(options[keyword]);
    if (values.size() <= 1) continue;
    if (values.size() != servers.size()) return error;
    for (std::size_t index = 0; index < servers.size(); ++index) servers[index][keyword] = values[index];
  }
  return servers;
}

class PostgresDatabase final : public Database {
 public:
  PostgresDatabase(std::vector<PostgresOptions> servers, bool is_writable)
      : servers_(std::move(servers)), is_writable_(is_writable) {}

  TransactionResult run_write(const Statements& statements) override {
    return run_transaction(statements, TransactionMode::Write, "");
  }

  TransactionResult run_row_write(const Statements& statements) override {
    return run_transaction(statements, TransactionMode::RowWrite, "");
  }

  [[nodiscard]] bool has_row_locks() const override { return true; }

  Result<StatementResults> run_read(const Statements& statements) override {
    ASSIGN_OR_RETURN(StatementResults results, run_transaction(statements, TransactionMode::Read, ""));
    return results;
  }

  Result<> run_schema_script(std::string_view script) override {
    // Text then compares by bytes, as in SQLite, whatever the database's locale.
    const std::string text = replace_all(std::string(script), " TEXT", " TEXT COLLATE \"C\"");
    RETURN_IF_ERROR(run_transaction({}, TransactionMode::Write, kIdentityFunctions + text));
    return {};
  }

  Result<bool> has_table(std::string_view table) override {
    ASSIGN_OR_RETURN(const auto rows, read_rows({"SELECT 1 WHERE to_regclass($1) IS NOT NULL", {table}}));
    return !rows.empty();
  }

  void refresh_primary() override { std::ignore = find_primary(); }

  [[nodiscard]] std::string get_name() const override {
    std::vector<std::string> addresses;
    for (const PostgresOptions& server : servers_) {
      addresses.push_back(server.at("host") + (server.at("port").empty() ? "" : ":") + server.at("port"));
    }
    return fmt::format("postgresql://{}/{}", fmt::join(addresses, ","), servers_[0].at("dbname"));
  }

 private:
  /// One run of one server. Its connections are dropped together.
  struct Primary {
    std::size_t server_index = 0;
    std::string start_time;
    ConnectionPool<PostgresConnection> pool;
  };

  TransactionResult run_transaction(const Statements& statements, TransactionMode mode, const std::string& script) {
    if (mode != TransactionMode::Read && !is_writable_)
      return make_rollback_error({ErrorCode::InvalidArgument, get_name() + " is open for reading"});
    start_periodic_search();
    connection_slots_.acquire();
    TransactionResult results = run_on_primary(statements, mode, script);
    connection_slots_.release();
    if (!results) results.error().message = fmt::format("catalog {}: {}", get_name(), results.error().message);
    return results;
  }

  TransactionResult run_on_primary(const Statements& statements, TransactionMode mode, const std::string& script) {
    std::shared_ptr<Primary> primary = get_primary();
    std::unique_ptr<PostgresConnection> connection = primary ? take_connection(*primary) : nullptr;
    if (!connection) {
      if (const Result<> result = find_primary(); !result) return make_rollback_error(result.error());
      primary = get_primary();
      connection = take_connection(*primary);
      if (!connection) return make_rollback_error({ErrorCode::Unavailable, "the primary accepts no connection"});
    }
    const Duration probe_delay = servers_.size() == 1 ? kSingleServerProbeDelay : kProbeDelay;
    Duration next_probe_silence = probe_delay;
    const auto handle_silence = [&](Duration silence) -> Result<> {
      if (silence >= kReplyTimeout)
        return make_error(ErrorCode::Unavailable, "no reply within {} s", kReplyTimeout / 1s);
      if (get_primary() == primary && silence >= next_probe_silence) {
        next_probe_silence = silence + probe_delay;
        std::ignore = find_primary();
      }
      return get_primary() == primary ? Result<>() : make_error(ErrorCode::Unavailable, "the primary has changed");
    };
    TransactionResult results = connection->run_transaction(statements, mode, script, handle_silence);
    if (connection->is_usable()) primary->pool.return_connection(std::move(connection));
    return results;
  }

  /// A former primary that still runs answers every query, with nothing new.
  void start_periodic_search() {
    const std::lock_guard lock(primary_mutex_);
    const TimePoint now = TimePoint::clock::now();
    if (servers_.size() == 1 || now < periodic_search_time_) return;
    if (periodic_search_.valid() && periodic_search_.wait_for(0s) != std::future_status::ready) return;
    periodic_search_time_ = now + kSearchInterval;
    periodic_search_ = std::async(std::launch::async, [this] { std::ignore = find_primary(); });
  }

  std::shared_ptr<Primary> get_primary() {
    const std::lock_guard lock(primary_mutex_);
    return primary_;
  }

  /// Returns nullptr if that run of the server accepts no connection.
  std::unique_ptr<PostgresConnection> take_connection(Primary& primary) {
    while (auto connection = primary.pool.take_connection()) {
      if (connection->is_usable()) return connection;
    }
    auto connection = PostgresConnection::open(servers_[primary.server_index]);
    return connection && (*connection)->get_start_time() == primary.start_time ? std::move(*connection) : nullptr;
  }

  /// Asks all servers at once. Of several writable ones, that with the highest timeline was promoted last.
  Result<> find_primary() {
    const std::uint64_t observed_search_count = search_count_;
    const std::lock_guard search_lock(search_mutex_);
    if (search_count_ == observed_search_count) {  // Otherwise another thread's search has just ended.
      search_result_ = search_servers();
      ++search_count_;
    }
    return search_result_;
  }

  Result<> search_servers() {
    std::vector<std::future<Result<std::unique_ptr<PostgresConnection>>>> attempts;
    for (const PostgresOptions& server : servers_) {
      attempts.push_back(std::async(std::launch::async, PostgresConnection::open, server));
    }
    std::unique_ptr<PostgresConnection> best_connection;
    std::size_t best_index = 0;
    Error error{ErrorCode::Unavailable, ""};
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      if (auto connection = attempts[index].get(); !connection) {
        if (connection.error().code == ErrorCode::InvalidArgument) error.code = ErrorCode::InvalidArgument;
        error.message += (error.message.empty() ? "" : "; ") + connection.error().message;
      } else if (!best_connection || (*connection)->get_timeline() > best_connection->get_timeline()) {
        best_connection = std::move(*connection);
        best_index = index;
      }
    }
    if (!best_connection) return tl::make_unexpected(error);
    const std::lock_guard lock(primary_mutex_);
    if (!primary_ || primary_->server_index != best_index ||
        primary_->start_time != best_connection->get_start_time()) {
      primary_ = std::make_shared<Primary>();
      primary_->server_index = best_index;
      primary_->start_time = best_connection->get_start_time();
      primary_->pool.return_connection(std::move(best_connection));
    }
    return {};
  }

  const std::vector<PostgresOptions> servers_;
  const bool is_writable_;
  std::counting_semaphore<kMaxConnectionCount> connection_slots_{kMaxConnectionCount};
  std::mutex primary_mutex_;
  std::shared_ptr<Primary> primary_;
  std::mutex search_mutex_;
  std::atomic<std::uint64_t> search_count_ = 0;
  Result<> search_result_;
  // Guarded by primary_mutex_. The destructor of the last member waits for the search, which uses the others.
  TimePoint periodic_search_time_ = TimePoint::clock::now() + kSearchInterval;
  std::future<void> periodic_search_;
};

}  // namespace

Result<std::unique_ptr<Database>> open_postgres_database(const std::string& uri, DatabaseAccess access) {
  ASSIGN_OR_RETURN(auto servers, parse_uri(uri));
  return std::make_unique<PostgresDatabase>(std::move(servers), access != DatabaseAccess::Read);
}

}  // namespace crossflow
