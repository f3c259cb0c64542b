#include "ground/database/postgres_connection.hpp"

#include <poll.h>

#include <algorithm>

#include "ground/database/drivers.hpp"

namespace crossflow {
namespace {

// Without enable_seqscan=off, a plan that is prepared on empty tables keeps scanning them as they grow. The timeouts
// free the write lock of a client that has vanished while the server sends to it. set_config() pins the commit mode.
constexpr char kSessionScript[] =
    "SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan; SET jit = off; SET bytea_output = hex;"
    "SET standard_conforming_strings = on; SET default_transaction_isolation = 'read committed';"
    "SET lock_timeout = '10s'; SET tcp_user_timeout = '10s'; SET tcp_keepalives_idle = 60;"
    "SELECT current_setting('fsync'), set_config('synchronous_commit', current_setting('synchronous_commit'), false),"
    " current_setting('server_encoding'), left(pg_walfile_name(pg_current_wal_lsn()), 8),"
    " extract(epoch FROM pg_postmaster_start_time())::text";
// By TransactionMode. The lock is a statement of its own, so that each later statement's snapshot includes the previous
// holder's commit.
constexpr const char* kPrefixes[] = {"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;",
                                     "SET LOCAL synchronous_commit = off;",
                                     "SELECT pg_advisory_xact_lock(7166475985937001583);"};

std::string join_lines(std::string text) {
  while (text.ends_with('\n')) text.pop_back();
  return replace_all(replace_all(std::move(text), "\t", ""), "\n", " ");
}

/// `state` is an SQLSTATE (PostgreSQL manual, appendix A).
ErrorCode convert_state(std::string_view state) {
  if (state.starts_with("23")) return ErrorCode::Conflict;
  if (state == "53100") return ErrorCode::NoSpace;
  if (state == "XX001" || state == "XX002") return ErrorCode::Corrupt;
  if (state == "42P01") return ErrorCode::NotFound;
  if (state == "42501" || state.starts_with("58")) return ErrorCode::Io;
  if (state == "25006" || state.starts_with("22") || state.starts_with("42")) return ErrorCode::InvalidArgument;
  return ErrorCode::Unavailable;
}

std::string_view get_field(const PGresult* reply, int field) {
  const char* text = PQresultErrorField(reply, field);
  return text != nullptr ? text : "";
}

SqlValue read_cell(const PGresult* reply, int row, int column) {
  // The object IDs of built-in types are fixed (pg_type.dat).
  enum : Oid { kBoolean = 16, kBytea = 17, kBigint = 20, kSmallint = 21, kInteger = 23, kNumeric = 1700 };
  if (PQgetisnull(reply, row, column) != 0) return {};
  const std::string_view text(PQgetvalue(reply, row, column), PQgetlength(reply, row, column));
  switch (PQftype(reply, column)) {
    case kBoolean:
      return text == "t";
    case kBytea:
      return parse_hex(text.substr(2)).value_or(Bytes());
    case kBigint:
    case kSmallint:
    case kInteger:
    case kNumeric:
      return std::strtoll(text.data(), nullptr, 10);
    default:
      return text;
  }
}

StatementResult read_result(PGresult* reply) {
  StatementResult result{.rows = std::vector<SqlRow>(PQntuples(reply), SqlRow(PQnfields(reply)))};
  if (!std::string_view(PQcmdStatus(reply)).starts_with("SELECT")) {
    result.changed_row_count = std::strtoll(PQcmdTuples(reply), nullptr, 10);
  }
  for (int row = 0; row < PQntuples(reply); ++row) {
    for (int column = 0; column < PQnfields(reply); ++column) result.rows[row][column] = read_cell(reply, row, column);
  }
  return result;
}

Result<> append_literal(PGconn* connection, const SqlValue& value, std::string& script) {
  if (const auto* text = std::get_if<std::string>(&value.get_variant())) {
    const std::unique_ptr<char, void (*)(void*)> literal(PQescapeLiteral(connection, text->data(), text->size()),
                                                         PQfreemem);
    if (!literal) return make_error(ErrorCode::InvalidArgument, "{}", join_lines(PQerrorMessage(connection)));
    script += literal.get();
  } else if (const auto* bytes = std::get_if<Bytes>(&value.get_variant())) {
    script += "'\\x" + to_hex(*bytes) + "'";
  } else {
    script += value.is_null() ? "NULL" : std::to_string(value.get_integer());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PostgresConnection>> PostgresConnection::open(const PostgresOptions& options) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : options) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  std::unique_ptr<PostgresConnection> connection(new PostgresConnection);
  PGconn* handle = PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/0);
  connection->handle_.reset(handle);
  if (PQstatus(handle) != CONNECTION_OK || PQsetnonblocking(handle, 1) != 0) {
    return make_error(ErrorCode::Unavailable, "{}", join_lines(PQerrorMessage(handle)));
  }
  PQsetNoticeProcessor(handle, [](void*, const char*) {}, nullptr);
  const auto handle_silence = [](Duration silence) -> Result<> {
    return silence < 2s ? Result<>() : make_error(ErrorCode::Unavailable, "a new connection got no reply within 2 s");
  };
  ASSIGN_OR_RETURN(const StatementResults results, connection->run_script(kSessionScript, handle_silence));
  const SqlRow& settings = results.back().rows[0];
  if (settings[0] == "off" || settings[1] == "off") {
    return make_error(ErrorCode::InvalidArgument,
                      "the server has {} = off, so a crash would lose committed transactions",
                      settings[0] == "off" ? "fsync" : "synchronous_commit");
  }
  if (settings[2] != "UTF8") {
    return make_error(ErrorCode::InvalidArgument, "the database has the encoding {}, expected UTF8",
                      settings[2].get_text());
  }
  connection->timeline_ = settings[3].get_text();
  connection->start_time_ = settings[4].get_text();
  return connection;
}

TransactionResult PostgresConnection::run_transaction(const Statements& statements, TransactionMode mode,
                                                      const std::string& script, const SilenceHandler& handle_silence) {
  const Result<std::string> calls = format_calls(statements, handle_silence);
  if (!calls) return make_rollback_error(calls.error());
  TransactionResult results = run_script(kPrefixes[static_cast<std::size_t>(mode)] + script + *calls, handle_silence);
  if (results) results->erase(results->begin(), results->end() - std::ssize(statements));
  return results;
}

bool PostgresConnection::is_usable() {
  // An idle connection receives only the notice of its end, or of a changed setting.
  pollfd request{.fd = PQsocket(handle_.get()), .events = POLLIN};
  return !is_broken_ && ::poll(&request, 1, 0) == 0;
}

Result<std::string> PostgresConnection::format_calls(const Statements& statements,
                                                     const SilenceHandler& handle_silence) {
  RETURN_IF_ERROR(check_text_parameters(statements));
  constexpr std::string_view kTypeNames[] = {"unknown", "bigint", "text", "bytea"};
  std::unordered_map<std::string, std::uint64_t> new_numbers;
  std::string preparations;
  std::string calls;
  for (const Statement& statement : statements) {
    std::string definition;
    std::string arguments;
    for (const SqlValue& parameter : statement.parameters) {
      definition += definition.empty() ? '(' : ',';
      definition += kTypeNames[parameter.get_variant().index()];
      arguments += arguments.empty() ? '(' : ',';
      RETURN_IF_ERROR(append_literal(handle_.get(), parameter, arguments));
    }
    const std::string_view suffix = statement.parameters.empty() ? "" : ")";
    definition.append(suffix).append(" AS ").append(statement.sql);
    auto position = statement_numbers_.find(definition);
    if (position == statement_numbers_.end()) {
      bool is_new = false;
      std::tie(position, is_new) = new_numbers.try_emplace(definition, next_statement_number_);
      if (is_new) preparations += fmt::format("PREPARE s{}{};", next_statement_number_++, definition);
    }
    calls += fmt::format("EXECUTE s{}{}{};", position->second, arguments, suffix);
  }
  if (!preparations.empty()) RETURN_IF_ERROR(run_script(preparations, handle_silence));
  statement_numbers_.merge(new_numbers);
  return calls;
}

TransactionResult PostgresConnection::run_script(const std::string& script, const SilenceHandler& handle_silence) {
  const auto abandon_reply = [&](Error error) {
    is_broken_ = true;
    return tl::make_unexpected(TransactionError{std::move(error), /*is_outcome_unknown=*/true});
  };
  if (PQsendQuery(handle_.get(), script.c_str()) == 0) {
    return abandon_reply({ErrorCode::Unavailable, join_lines(PQerrorMessage(handle_.get()))});
  }
  StatementResults results;
  std::optional<Error> error;
  while (true) {
    if (const Result<> result = wait_for_result(handle_silence); !result) return abandon_reply(result.error());
    const std::unique_ptr<PGresult, void (*)(PGresult*)> reply(PQgetResult(handle_.get()), PQclear);
    if (!reply) break;
    if (PQresultStatus(reply.get()) != PGRES_FATAL_ERROR) {
      results.push_back(read_result(reply.get()));
    } else if (get_field(reply.get(), PG_DIAG_SEVERITY_NONLOCALIZED) == "ERROR") {
      error = {convert_state(get_field(reply.get(), PG_DIAG_SQLSTATE)),
               std::string(get_field(reply.get(), PG_DIAG_MESSAGE_PRIMARY))};
    } else {  // The session has ended, possibly after its commit.
      return abandon_reply({ErrorCode::Unavailable, join_lines(PQresultErrorMessage(reply.get()))});
    }
  }
  if (error) return make_rollback_error(std::move(*error));
  return results;
}

Result<> PostgresConnection::wait_for_result(const SilenceHandler& handle_silence) {
  constexpr int kPollIntervalMs = 200;
  PGconn* handle = handle_.get();
  for (auto progress_time = std::chrono::steady_clock::now(); PQisBusy(handle) != 0;) {
    const int flush_result = PQflush(handle);
    pollfd request{.fd = PQsocket(handle), .events = static_cast<short>(flush_result == 1 ? POLLIN | POLLOUT : POLLIN)};
    // PQflush() also reads, and so may have received the whole reply.
    if (flush_result == 0 && PQisBusy(handle) == 0) break;
    if (flush_result >= 0 && ::poll(&request, 1, kPollIntervalMs) <= 0) {
      RETURN_IF_ERROR(handle_silence(std::chrono::steady_clock::now() - progress_time));
      continue;
    }
    if (flush_result < 0 || PQconsumeInput(handle) == 0) {
      return make_error(ErrorCode::Unavailable, "{}", join_lines(PQerrorMessage(handle)));
    }
    progress_time = std::chrono::steady_clock::now();
  }
  return {};
}

}  // namespace crossflow
