// Verifies a satellite's commands, and lets each take effect once (docs/operations.md).
#pragma once

#include <set>

#include "commands/command_journal.hpp"
#include "commands/signed_command.hpp"
#include "fleet_documents/operations_router.hpp"

namespace crossflow {

class Executor;

/// The referenced objects must outlive the endpoint that receives them.
struct OperationsEnvironment {
  OperationsRouter& router;
  const Credentials& credentials;
  FileSystem& file_system;
  Executor& executor;
  std::string state_directory;
  std::uint64_t seed = 0;  ///< Must differ at each start.
  ErrorListener on_error;
};

struct CommandAttempt {
  VerifiedCommand command;
  /// An earlier attempt ended without an outcome, as in a restart. The action must not repeat its effect.
  bool is_resumed = false;
  /// The ground sent the command after it had heard from the current instance of the node.
  bool has_round_trip = false;
};

/// Call it once, on the node's thread. With nullopt, the command is resumed when the ground sends it again.
using CommandCallback = std::function<void(std::optional<Result<std::string>>)>;
using CommandHandler = std::function<void(const CommandAttempt&, CommandCallback)>;

/// A command is durable in the journal before it starts, and its outcome before the ground hears of it. Fetching logs
/// changes nothing, so it bypasses the journal, and works on a node whose disk has failed.
class CommandRunner final : public OperationsEndpoint {
 public:
  /// Blocks while it opens the journal.
  CommandRunner(OperationsEnvironment environment, CommandHandler handler);

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

  /// Returns 0 while the journal cannot be opened.
  [[nodiscard]] std::uint64_t get_journal_id() const { return journal_.id(); }

 private:
  [[nodiscard]] commands::Journal::Entry* find_entry(std::uint64_t command_id);
  [[nodiscard]] Result<> check_new_command(const commands::Command& command) const;
  void admit_attempt(CommandAttempt attempt);
  void start_attempt(const CommandAttempt& attempt);
  void finish_attempt(std::uint64_t command_id, const std::optional<Result<std::string>>& result);
  void start_disk_job();
  void record_disk_result(const Result<>& result, TimePoint now);

  OperationsEnvironment environment_;
  CommandHandler handler_;
  const std::uint64_t new_journal_id_;
  JournalFile file_;
  commands::Journal journal_;
  OptionalTime disk_job_time_;  // Set while the journal is not open, or has changes that no job is storing.
  bool has_disk_job_ = false;
  bool has_disk_failed_ = false;
  std::set<std::uint64_t> active_ids_;
  // These two wait until the journal is durable.
  std::vector<CommandAttempt> admitted_attempts_;
  std::set<std::uint64_t> finished_ids_;
  std::vector<commands::Reply> replies_;
};

}  // namespace crossflow
