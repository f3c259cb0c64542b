// Lets the concurrent write transactions of one process share one commit.
#pragma once

#include <mutex>
#include <set>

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
  /// As Database::run_row_write().
  Result<StatementResults> run_row_write(Statements statements);
  /// Does not block. Returns the highest latency of the running transactions and of those of the last seconds.
  [[nodiscard]] Duration get_recent_latency() const;
  [[nodiscard]] Database& get_database() const { return database_; }

 private:
  struct Request {
    Statements statements;
    Result<StatementResults> results;
  };

  Result<StatementResults> measure_latency(const std::function<Result<StatementResults>()>& run_transaction);
  void run_group(std::span<Request* const> requests);

  Database& database_;
  const Clock read_clock_;
  GroupCommit<Request*> group_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::multiset<TimePoint> start_times_;
  Duration peak_latency_{};
  TimePoint peak_end_time_ = TimePoint::min();
};

}  // namespace crossflow
