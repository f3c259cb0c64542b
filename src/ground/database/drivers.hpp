// What the two implementations of Database share.
#pragma once

#include <mutex>

#include "ground/database/database.hpp"

namespace crossflow {

Result<std::unique_ptr<Database>> open_sqlite_database(const std::string& path, DatabaseAccess access);
Result<std::unique_ptr<Database>> open_postgres_database(const std::string& uri, DatabaseAccess access);

/// Fails unless each text parameter is UTF-8 without NUL, which is all that PostgreSQL can store.
Result<> check_text_parameters(const Statements& statements);
std::string replace_all(std::string text, std::string_view pattern, std::string_view replacement);

/// Idle connections.
template <typename Connection>
class ConnectionPool {
 public:
  /// Returns nullptr if there is none.
  std::unique_ptr<Connection> take_connection() {
    const std::lock_guard lock(mutex_);
    if (connections_.empty()) return nullptr;
    auto connection = std::move(connections_.back());
    connections_.pop_back();
    return connection;
  }
  void return_connection(std::unique_ptr<Connection> connection) {
    const std::lock_guard lock(mutex_);
    connections_.push_back(std::move(connection));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

/// For a transaction that has no effect.
inline tl::unexpected<TransactionError> make_rollback_error(Error error) {
  return tl::make_unexpected(TransactionError{std::move(error), /*is_outcome_unknown=*/false});
}

}  // namespace crossflow
