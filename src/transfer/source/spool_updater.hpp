// Makes changes of transfer states durable, in order and in shared transactions.
#pragma once

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

class SpoolUpdater {
 public:
  /// Edits the status as the earlier changes have left it, or refuses.
  using StatusEdit = std::function<Result<>(SpoolStatus&)>;

  SpoolUpdater(SendContext& context, Spool& spool, Executor& executor, TransferTable& table, TransferListener& events,
               TimePoint now)
      : context_(context),
        spool_(spool),
        executor_(executor),
        table_(table),
        events_(events),
        earliest_start_time_(now) {}

  /// A change without a `callback` is retried until it is durable. With one, the callback receives the error.
  void add_change(TransferKey key, StatusEdit edit, Sender::ChangeCallback callback);
  /// Removes a replaced transfer from the running transaction, and returns its status there. The requests of clients
  /// are then repeated for its replacement.
  std::optional<SpoolStatus> take_running_status(const TransferKey& key);

  /// Reports the evictions, which the spool has made durable by itself. poll() does that too.
  void report_evictions(TimePoint now);

  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return changes_.empty() ? std::nullopt : earliest_start_time_; }

 private:
  struct Change {
    TransferKey key;
    StatusEdit edit;
    Sender::ChangeCallback callback;
    std::int64_t sequence = 0;  ///< Of the key's record when the change was added or last applied.
  };
  struct Transaction {
    std::vector<Change> changes;
    std::map<TransferKey, SpoolStatus> statuses;
  };

  Result<> apply_edit(Change& change, Transaction& transaction, TimePoint now) const;
  void report_replacements(TimePoint now);
  void start_reclaim();
  void finish_transaction(const Result<>& result, TimePoint now);

  SendContext& context_;
  Spool& spool_;
  Executor& executor_;
  TransferTable& table_;
  TransferListener& events_;
  std::deque<Change> changes_;        ///< At most one for each open transfer and each waiting client.
  OptionalTime earliest_start_time_;  ///< nullopt while a transaction runs.
  Transaction running_transaction_;
  bool needs_reclaim_ = false;
  bool is_reclaiming_ = false;
};

}  // namespace crossflow
