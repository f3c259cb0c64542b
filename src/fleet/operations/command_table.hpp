// A ground node's copy of the command log.
#pragma once

#include <map>

#include "base/core/random.hpp"
#include "base/core/serial_executor.hpp"
#include "fleet/commands/operations_environment.hpp"
#include "fleet/operations/upload_store.hpp"

namespace crossflow {

/// Runs on the node's thread. A change applies at once, and is appended to the log as soon as the catalog allows.
class CommandTable {
 public:
  using Callback = std::function<void(Result<>)>;
  /// Runs when a command is added, when its rollout releases it, and when it becomes final.
  using Listener = std::function<void(const CommandRecord&)>;

  /// Blocks while it loads the commands that an earlier release kept in the state directory.
  CommandTable(OperationsEnvironment environment, StoreAccess access_store, Listener listener);

  /// `callback` succeeds once the table has all that the log had at this call, and the log has the table's changes. It
  /// fails within a few seconds if the catalog does not answer.
  void synchronize_log(Callback callback);
  /// Returns the result of the latest synchronization.
  [[nodiscard]] const Result<>& get_log_status() const { return log_status_; }

  /// Ignores `record` unless it is new or has a higher rank.
  void merge_record(CommandRecord record);
  /// Raises the stages only if no other node appends to the log first. Call it from a callback of synchronize_log().
  void propose_stages(std::map<std::uint64_t, RolloutStage> stages) { proposed_stages_ = std::move(stages); }
  /// The record must not be final. It returns if the log turns out to have it.
  void erase_record(std::uint64_t id);
  /// Only the members that are not stored may be changed, and Waiting to Running. Returns null for an unknown `id`.
  [[nodiscard]] CommandRecord* find_record(std::uint64_t id);
  [[nodiscard]] const std::map<std::uint64_t, CommandRecord>& get_records() const { return records_; }
  [[nodiscard]] std::size_t count_pending_records() const {
    return records_.size() - finished_.size() - retained_ids_.size();
  }
  /// Fails if the records that are never evicted would exceed their limits with those of `added` that are new.
  [[nodiscard]] Result<> check_capacity(std::span<const CommandRecord> added) const;

  /// Raises the satellite's sequence number. Takes the other fields if `is_current`, or if they are unknown.
  void merge_target(const operations::CommandTarget& target, bool is_current);
  [[nodiscard]] const std::map<std::string, operations::CommandTarget>& get_targets() const { return targets_; }

  /// Any thread may use the result.
  [[nodiscard]] const UploadStore& get_uploads() const { return uploads_; }
  /// Runs `work` after the earlier work on the uploads, so a catalog that hangs occupies one worker.
  void submit_upload_work(std::function<Result<>()> work, std::function<void(Result<>, TimePoint)> completion);

  void poll(TimePoint now, WallTime wall_time);
  [[nodiscard]] TimePoint get_wake_time() const { return exchange_time_; }

 private:
  struct Exchange;

  void load_local_records();
  [[nodiscard]] bool has_unlogged_changes() const;
  [[nodiscard]] std::optional<operations::LogEntry> make_entry();
  Result<> run_exchange(Exchange& exchange) const;
  void apply_exchange(Exchange& exchange);
  void set_log_status(const Result<>& status);
  void retire_record(const CommandRecord& record);
  /// Removes those of `names` that no command needs.
  void remove_contents(std::set<std::string> names);
  void collect_contents();

  OperationsEnvironment environment_;
  StoreAccess access_store_;
  Listener listener_;
  UploadStore uploads_;
  SerialExecutor upload_executor_;
  Random random_;
  WallTime wall_time_;

  std::map<std::uint64_t, CommandRecord> records_;  // By ID.
  std::map<std::string, operations::CommandTarget> targets_;
  std::set<std::uint64_t> unlogged_ids_;
  std::set<std::string> unlogged_targets_;
  std::map<std::uint64_t, RolloutStage> proposed_stages_;  // By ID. Only the next entry has them.
  std::vector<CommandRecord> local_records_;               // Until the log has them.
  std::vector<std::string> local_paths_;  // The files that the import replaces. Constant after the construction.
  std::deque<std::pair<std::uint64_t, std::size_t>> finished_;  // IDs and sizes, oldest first.
  std::size_t finished_bytes_ = 0;
  // The finished copy commands on which a deletion can depend. They are not in `finished_`, and are never evicted.
  std::set<std::uint64_t> retained_ids_;
  std::set<std::pair<std::string, FileKey>> retained_contents_;  // Their satellites and sources.
  std::uint64_t next_arrival_index_ = 0;

  CommandLog log_{"commands/log.1"};
  Result<> log_status_ = make_error(ErrorCode::Unavailable, "the command log has not been read yet");
  bool is_exchanging_ = false;
  bool is_overdue_ = false;
  TimePoint exchange_time_ = TimePoint::min();  // When the next exchange starts, or the running one times out.
  std::vector<Callback> served_callbacks_;      // Those that the running exchange answers.
  std::vector<Callback> waiting_callbacks_;
  TimePoint collection_time_ = TimePoint::min();
  std::set<std::string> listed_contents_;  // At the previous collection.
};

}  // namespace crossflow
