// Verifies a satellite's commands, and lets each take effect once (docs/operations.md).
#pragma once

#include <map>
#include <set>

#include "fleet/commands/command_journal.hpp"
#include "fleet/commands/upload_receiver.hpp"

namespace crossflow {

struct CommandAttempt {
  VerifiedCommand command;
  /// An earlier attempt ended without an outcome, as in a restart. The action must not repeat its effect.
  bool is_resumed = false;
  /// The ground has seen the command start.
  bool has_start_mark = false;
  /// The ground sent the command after it had heard from the current instance of the node.
  bool has_round_trip = false;
  /// The command is a deletion that passes verify_deletion_guard().
  bool is_guarded = false;
  /// By the satellite's clock, if that is behind the ground's.
  WallTime issue_time;
  WallTime start_time;  ///< Of the first attempt.
  /// The files or products that newer commands have changed. The action must not change their transfers.
  std::set<CommandResource> superseded_resources;
};

using CommandHandler = std::function<void(const CommandAttempt&, CommandCallback)>;

/// A command is durable in the journal before it starts, and its outcome before the ground hears of it. A command is
/// refused if one with a higher sequence number has changed the same state. Fetching logs changes nothing, so it
/// bypasses the journal. A cancellation is idempotent and frees space, so it never waits for the journal. Nor does
/// the adoption of the volume that will hold the journal.
class CommandRunner final : public OperationsEndpoint {
 public:
  /// Blocks while it opens the journal. `handler` runs all commands but uploads.
  CommandRunner(OperationsEnvironment environment, std::optional<std::string> upload_directory, CommandHandler handler);

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

  /// Returns 0 while the journal cannot be opened.
  [[nodiscard]] std::uint64_t get_journal_id() const { return journal_.id(); }
  /// Returns the highest sequence number of a recorded command.
  [[nodiscard]] std::uint64_t find_latest_sequence() const;

 private:
  Result<commands::Journal> open_journal();
  [[nodiscard]] commands::Journal::Entry* find_entry(std::uint64_t command_id);
  [[nodiscard]] Result<> check_new_command(const CommandAttempt& attempt) const;
  /// Fills `attempt.superseded_resources`.
  [[nodiscard]] Result<> check_order(const commands::Journal::Entry& entry, CommandAttempt& attempt) const;
  /// Counts a copy with encode_min_send_time(). Returns true if it must be answered with a reading instead of started.
  bool needs_clock_reading(TimePoint min_send_time, TimePoint creation_time);
  /// Counts a copy of a deletion that needs the guard and lacks it. Returns true while a guarded copy may still follow.
  bool wait_for_guard(std::uint64_t command_id, TimePoint now);
  void admit_attempt(CommandAttempt attempt);
  void start_attempt(const CommandAttempt& attempt);
  void finish_attempt(std::uint64_t command_id, const std::optional<Result<std::string>>& result);
  /// Calls `continuation` from poll() once the journal is durable.
  void store_journal(std::function<void()> continuation);
  /// Asks the ground whether the interrupted uploads have ended there.
  void probe_uploads(TimePoint now);
  void collect_partial_files();
  void start_disk_job();
  void record_disk_result(const Result<>& result, TimePoint now);

  OperationsEnvironment environment_;
  CommandHandler handler_;
  const std::uint64_t new_journal_id_;
  UploadReceiver uploads_;
  JournalFile file_;
  commands::Journal journal_;
  OptionalTime disk_job_time_;  // Set while the journal is not open, or has changes that no job is storing.
  bool has_disk_job_ = false;
  bool has_disk_failed_ = false;
  std::set<std::uint64_t> active_ids_;
  std::set<std::uint64_t> active_copy_ids_;  // Those of `active_ids_` that pass is_recovery_copy().
  struct GuardWait {
    TimePoint start_time;
    unsigned message_count = 0;
  };
  std::map<std::uint64_t, GuardWait> guard_waits_;  // By command ID.
  unsigned delayed_copy_count_ = 0;
  TimePoint delayed_copy_time_;  // The creation time of the latest copy in that count.
  OptionalTime probe_time_ = TimePoint::min();
  unsigned probe_count_ = 0;  // Since an attempt was last interrupted.
  // These three wait until the journal is durable.
  std::vector<std::function<void()>> continuations_;
  bool needs_collection_ = true;
  std::set<std::uint64_t> finished_ids_;
  std::vector<commands::Reply> replies_;
};

}  // namespace crossflow
