// Lets the concurrent write transactions of one process share one commit.
#pragma once

#include <atomic>

#include "base/core/group_commit.hpp"
#include "ground/catalog/store_selector.hpp"
#include "ground/database/database.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class TransactionGroup {
 public:
  TransactionGroup(Database& database, Clock read_clock) : database_(database), read_clock_(std::move(read_clock)) {}

  /// As Database::run_write(). After any error but Conflict, the transaction may have committed.
  Result<StatementResults> run_write(Statements statements);
  /// True if a transaction has lately taken so long that the catalog explains calls that take seconds.
  [[nodiscard]] bool has_recent_delay() const { return read_clock_() < delay_end_time_.load(); }
  [[nodiscard]] Database& get_database() const { return database_; }

 private:
  struct Request {
    Statements statements;
    Result<StatementResults> results;
  };

  void run_group(std::span<Request* const> requests);

  Database& database_;
  const Clock read_clock_;
  GroupCommit<Request*> group_;
  std::atomic<TimePoint> delay_end_time_ = TimePoint::min();
};

}  // namespace crossflow
