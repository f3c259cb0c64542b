// Lets the concurrent write transactions of one process share one commit.
#pragma once

#include "ground/database/database.hpp"
#include "ground/store/group_commit.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class TransactionGroup {
 public:
  explicit TransactionGroup(Database& database) : database_(database) {}

  /// As Database::run_write(). After any error but Conflict, the transaction may have committed.
  Result<StatementResults> run_write(Statements statements);
  [[nodiscard]] Database& get_database() const { return database_; }

 private:
  struct Request {
    Statements statements;
    Result<StatementResults> results;
  };

  void run_group(std::span<Request* const> requests);

  Database& database_;
  GroupCommit<Request*> group_;
};

}  // namespace crossflow
