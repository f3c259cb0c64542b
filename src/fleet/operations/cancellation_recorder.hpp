// Proposes each cancellation that a ground node knows to the ledger, until the ledger has decided it.
#pragma once

#include "base/core/backoff.hpp"
#include "fleet/operations/command_table.hpp"

namespace crossflow {

/// Runs on the node's thread.
class CancellationRecorder {
 public:
  /// Proposes the cancellation of the command's file or product, and calls back on the node's thread. Idempotent.
  using CancelFunction = std::function<void(const commands::Command&, std::function<void(Result<LedgerState>)>)>;

  /// `table` must exist during every later call.
  CancellationRecorder(CommandTable& table, CancelFunction cancel) : table_(table), cancel_(std::move(cancel)) {}

  void add_command(std::uint64_t id);
  /// Calls `callback` once each of `ids` has been tried, or once the ledger has been silent for 5 s.
  void wait_for_commands(std::set<std::uint64_t> ids, std::function<void()> callback);

  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

 private:
  struct Proposal {
    OptionalTime start_time = TimePoint::min();  // nullopt during a call.
    Backoff backoff{400ms, 10s};
  };
  struct Waiter {
    std::set<std::uint64_t> ids;
    std::function<void()> callback;
    OptionalTime deadline;  // nullopt until the next poll.
  };

  void start_calls(TimePoint now);
  void apply_result(std::uint64_t id, const Result<LedgerState>& result, TimePoint now);

  CommandTable& table_;
  CancelFunction cancel_;
  std::map<std::uint64_t, Proposal> proposals_;  // By command ID.
  std::size_t call_count_ = 0;
  std::vector<std::pair<std::uint64_t, Result<LedgerState>>> results_;  // Since the last poll.
  std::vector<Waiter> waiters_;
  OptionalTime wake_time_;
};

}  // namespace crossflow
