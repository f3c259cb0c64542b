// One interface to SQLite and PostgreSQL. A transaction is a list of statements that is complete before it starts, and
// all that decide anything take one lock, so both databases produce the same serial histories from the same SQL.
#pragma once

#include <concepts>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/error.hpp"

namespace crossflow {

class FileSystem;

/// NULL, BIGINT, TEXT (UTF-8 without NUL) or BYTEA. A getter returns zero or an empty value for any other type.
class SqlValue {
 public:
  using Variant = std::variant<std::monostate, std::int64_t, std::string, Bytes>;

  // NOLINTBEGIN(google-explicit-constructor): parameter lists are written as {tenant, size, digest}.
  SqlValue() = default;
  /// An unsigned value above INT64_MAX becomes negative, and get_unsigned() restores it.
  SqlValue(std::integral auto number) : value_(static_cast<std::int64_t>(number)) {}
  SqlValue(std::string text) : value_(std::move(text)) {}
  SqlValue(std::string_view text) : value_(std::string(text)) {}
  SqlValue(const char* text) : value_(std::string(text)) {}
  SqlValue(Bytes bytes) : value_(std::move(bytes)) {}
  SqlValue(ByteView bytes) : value_(to_bytes(bytes)) {}
  SqlValue(const Digest& digest) : value_(to_bytes(digest)) {}
  template <typename Value>
  SqlValue(const std::optional<Value>& value) : SqlValue(value ? SqlValue(*value) : SqlValue()) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] bool is_null() const { return value_.index() == 0; }
  [[nodiscard]] std::int64_t get_integer() const { return get_or_default<std::int64_t>(); }
  [[nodiscard]] std::uint64_t get_unsigned() const { return static_cast<std::uint64_t>(get_integer()); }
  [[nodiscard]] const std::string& get_text() const { return get_or_default<std::string>(); }
  [[nodiscard]] const Bytes& get_bytes() const { return get_or_default<Bytes>(); }
  [[nodiscard]] const Variant& get_variant() const { return value_; }
  bool operator==(const SqlValue&) const = default;

 private:
  template <typename Value>
  [[nodiscard]] const Value& get_or_default() const {
    static const Value kDefault{};
    const Value* value = std::get_if<Value>(&value_);
    return value != nullptr ? *value : kDefault;
  }

  Variant value_;
};

using SqlRow = std::vector<SqlValue>;

struct Statement {
  /// One SELECT, INSERT, UPDATE or DELETE, with the parameters $1, $2 and so on. Each connection prepares each distinct
  /// text once and keeps it, so the text must not contain values. It may call get_incarnation(), whose TEXT value
  /// differs after each start, restore or promotion of the database, and get_history_id(), which a mere start keeps.
  std::string sql;
  std::vector<SqlValue> parameters = {};
};

struct StatementResult {
  std::int64_t changed_row_count = 0;  ///< Zero for a SELECT.
  std::vector<SqlRow> rows;
};

using Statements = std::vector<Statement>;
using StatementResults = std::vector<StatementResult>;

/// Conflict: a constraint failed. InvalidArgument: a statement or parameter is invalid. Unavailable: no server answers,
/// or the lock timed out. Otherwise NotFound (no such database file), NoSpace, Io or Corrupt.
struct TransactionError : Error {
  /// If false, the transaction has no effect. If true, it may have committed, and may still commit later.
  bool is_outcome_unknown = false;
};

/// Converts to a Result in RETURN_IF_ERROR and ASSIGN_OR_RETURN.
using TransactionResult = tl::expected<StatementResults, TransactionError>;

/// Blocking and thread-safe. It connects on demand, so any call may follow an error.
class Database {
 public:
  virtual ~Database() = default;

  /// Runs the statements atomically under the write lock. On success they are durable.
  virtual TransactionResult run_write(const Statements& statements) = 0;
  /// As run_write(), for state whose loss only costs time. With has_row_locks(), it waits for neither the write lock
  /// nor a sync, so a crash of the server can undo it until a later run_write() returns. The first statement must write
  /// one row, which every writer of the other affected rows writes first too.
  virtual TransactionResult run_row_write(const Statements& statements) { return run_write(statements); }
  [[nodiscard]] virtual bool has_row_locks() const { return false; }
  /// Runs the statements on one snapshot, which includes every write that has returned.
  virtual Result<StatementResults> run_read(const Statements& statements) = 0;
  /// Runs the data definition statements of `script` atomically under the write lock.
  virtual Result<> run_schema_script(std::string_view script) = 0;
  virtual Result<bool> has_table(std::string_view table) = 0;
  /// Asks the listed servers again which one was promoted last, for a caller that has found its catalog superseded.
  virtual void refresh_primary() {}
  /// The location for messages. It contains no password.
  [[nodiscard]] virtual std::string get_name() const = 0;

  /// As run_read(), for one statement.
  Result<std::vector<SqlRow>> read_rows(Statement statement);
};

enum class DatabaseAccess : std::uint8_t {
  Read,   ///< Needs no write permission. With SQLite, get_incarnation() is empty.
  Write,  ///< Never creates an SQLite file.
  Create  ///< As Write, but open_database() creates an absent SQLite file in an existing directory.
};

bool is_postgres_uri(std::string_view location);
/// `location` is a PostgreSQL URI, which may list several servers, or the path of an SQLite file on a local volume.
/// Succeeds while the database is down or absent; its transactions then fail.
Result<std::unique_ptr<Database>> open_database(const std::string& location, DatabaseAccess access);
/// SQLite on `file_system`, for a simulation. It has one connection and no file locks, so all simulated processes share
/// the returned object, and an operation hook of `file_system` must not call it. Creates an absent file.
/// If `incarnation` contains '#', the rest is the history's ID.
std::unique_ptr<Database> open_simulated_database(FileSystem& file_system, std::string path, std::string incarnation);

}  // namespace crossflow
