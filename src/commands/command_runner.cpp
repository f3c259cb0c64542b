#include "commands/command_runner.hpp"

#include <utility>

#include "base/executor.hpp"

namespace crossflow {
namespace {

constexpr Duration kDiskRetryInterval = 5s;
/// The ground repeats the commands beyond this number.
constexpr std::size_t kMaxActiveCount = 64;
constexpr TimePoint kImmediately = TimePoint::min();

}  // namespace

CommandRunner::CommandRunner(OperationsEnvironment environment, CommandHandler handler)
    : environment_(std::move(environment)),
      handler_(std::move(handler)),
      new_journal_id_(mix_bits(environment_.seed) | 1),
      file_(environment_.file_system, environment_.state_directory),
      journal_(file_.open_journal(new_journal_id_).value_or(commands::Journal())) {
  if (journal_.id() == 0) disk_job_time_ = kImmediately;
  environment_.router.add_endpoint(*this);
}

void CommandRunner::handle_message(const OperationsMessage& message, TimePoint /*now*/) {
  if (message.topic != OperationsTopic::Command) return;
  Result<VerifiedCommand> command = verify_command(environment_.credentials, as_byte_view(message.payload));
  if (!command) return environment_.on_error({command.error().code, "ignored a command: " + command.error().message});
  if (command->body.node_name() != environment_.credentials.get_identity().name) return;
  admit_attempt(
      {.command = std::move(*command), .has_round_trip = message.route.instance == environment_.router.get_instance()});
}

void CommandRunner::admit_attempt(CommandAttempt attempt) {
  const std::uint64_t id = attempt.command.id;
  const commands::Command& body = attempt.command.body;
  if (active_ids_.contains(id)) {
    if (is_long_running(body)) replies_.emplace_back().set_command_id(id);
    return;
  }
  if (body.has_fetch_logs()) return start_attempt(attempt);
  const commands::Journal::Entry* entry = find_entry(id);
  if (entry != nullptr && entry->has_outcome()) {
    finished_ids_.insert(id);
    return;
  }
  if (journal_.id() == 0 || active_ids_.size() >= kMaxActiveCount) return;
  attempt.is_resumed = entry != nullptr;
  if (!attempt.is_resumed) {
    if (const Result<> valid = check_new_command(body); !valid)
      return replies_.push_back(sign_outcome(environment_.credentials, id, to_outcome(tl::unexpected(valid.error()))));
    commands::Journal::Entry& added = *journal_.add_entries();
    added.set_command_id(id);
    added.set_issue_time_ms(body.issue_time_ms());
    disk_job_time_ = kImmediately;
  }
  active_ids_.insert(id);
  admitted_attempts_.push_back(std::move(attempt));
}

Result<> CommandRunner::check_new_command(const commands::Command& command) const {
  if (command.journal_id() != journal_.id()) {
    return make_error(ErrorCode::Conflict,
                      "the satellite has lost or replaced its state directory since the command was signed; issue the "
                      "command again if it is still needed");
  }
  if (command.issue_time_ms() > journal_.forgotten_time_ms()) return {};
  return make_error(ErrorCode::Conflict,
                    "the command is older than those that the satellite remembers, so it may have run before; check "
                    "the operator's clock, and issue it again if it is still needed");
}

commands::Journal::Entry* CommandRunner::find_entry(std::uint64_t command_id) {
  for (commands::Journal::Entry& entry : *journal_.mutable_entries()) {
    if (entry.command_id() == command_id) return &entry;
  }
  return nullptr;
}

void CommandRunner::start_attempt(const CommandAttempt& attempt) {
  active_ids_.insert(attempt.command.id);
  if (is_long_running(attempt.command.body)) replies_.emplace_back().set_command_id(attempt.command.id);
  handler_(attempt, std::bind_front(&CommandRunner::finish_attempt, this, attempt.command.id));
}

void CommandRunner::finish_attempt(std::uint64_t command_id, const std::optional<Result<std::string>>& result) {
  active_ids_.erase(command_id);
  if (!result) return;
  commands::Journal::Entry* entry = find_entry(command_id);
  if (entry == nullptr)
    return replies_.push_back(sign_outcome(environment_.credentials, command_id, to_outcome(*result)));
  *entry->mutable_outcome() = to_outcome(*result);
  disk_job_time_ = kImmediately;
  finished_ids_.insert(command_id);
}

void CommandRunner::poll(TimePoint now) {
  if (!has_disk_job_ && !disk_job_time_) {
    for (const std::uint64_t id : std::exchange(finished_ids_, {})) {
      if (const commands::Journal::Entry* entry = find_entry(id))
        replies_.push_back(sign_outcome(environment_.credentials, id, entry->outcome()));
    }
    for (const CommandAttempt& attempt : std::exchange(admitted_attempts_, {})) start_attempt(attempt);
  }
  if (!has_disk_job_ && disk_job_time_ && now >= *disk_job_time_) start_disk_job();
  for (const commands::Reply& reply : std::exchange(replies_, {}))
    environment_.router.send_to_ground(OperationsTopic::CommandReply, reply.SerializeAsString(), now);
}

OptionalTime CommandRunner::get_wake_time() const { return has_disk_job_ ? std::nullopt : disk_job_time_; }

void CommandRunner::start_disk_job() {
  has_disk_job_ = true;
  disk_job_time_.reset();
  if (journal_.id() == 0) {
    return environment_.executor.submit_work(
        [this] { return file_.open_journal(new_journal_id_); },
        [this](const Result<commands::Journal>& opened, TimePoint now) {
          record_disk_result(opened.map([this](const commands::Journal& journal) { journal_ = journal; }), now);
        });
  }
  trim_journal(journal_);
  environment_.executor.submit_work([this, journal = journal_] { return file_.store_journal(journal); },
                                    std::bind_front(&CommandRunner::record_disk_result, this));
}

void CommandRunner::record_disk_result(const Result<>& result, TimePoint now) {
  has_disk_job_ = false;
  const bool had_failed = std::exchange(has_disk_failed_, !result);
  if (result) return;
  disk_job_time_ = now + kDiskRetryInterval;
  if (!had_failed)
    environment_.on_error({result.error().code, "commands wait until they can be recorded: " + result.error().message});
}

}  // namespace crossflow
