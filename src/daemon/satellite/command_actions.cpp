#include "daemon/satellite/command_actions.hpp"

#include <fcntl.h>

#include "api/guarded_file.hpp"
#include "api/protected_files.hpp"
#include "daemon/configuration/rotated_key.hpp"
#include "daemon/process/trial_supervisor.hpp"
#include "daemon/satellite/transfer_service.hpp"

namespace crossflow {
namespace {

/// Ends a long read when the node stops.
class InterruptibleReader final : public ContentReader {
 public:
  InterruptibleReader(ContentReader& reader, const TaskQueue& tasks) : reader_(reader), tasks_(tasks) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    if (tasks_.is_closed()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
    return reader_.read_bytes(buffer);
  }

 private:
  ContentReader& reader_;
  const TaskQueue& tasks_;
};

std::string describe_transfer(const TransferStatus& status) {
  return fmt::format("{}/{} is {}, priority {}", status.key.tenant, status.key.file_id, to_string(status.state),
                     to_string(status.priority));
}

Result<TransferService::Change> parse_change(const commands::ChangeTransfer& request) {
  using Change = TransferService::Change;
  if (request.change() == "pause") return Change(&Sender::pause_transfer);
  if (request.change() == "resume") return Change(&Sender::resume_transfer);
  if (request.change() == "cancel") return Change(&Sender::cancel_transfer);
  if (request.change() == "discard") return Change(&Sender::discard_transfer);
  if (request.change() != "priority")
    return make_error(ErrorCode::UnsupportedFormat, "this version has no change \"{}\"", request.change());
  ASSIGN_OR_RETURN(const Priority priority, parse_priority(request.priority()));
  return Change([priority](Sender& sender, const TransferKey& key, Sender::ChangeCallback callback, TimePoint now) {
    sender.set_priority(key, priority, std::move(callback), now);
  });
}

Result<std::string> change_transfer(TransferService& transfers, const commands::ChangeTransfer& request) {
  ASSIGN_OR_RETURN(const TransferService::Change change, parse_change(request));
  ASSIGN_OR_RETURN(const TransferReport report,
                   transfers.change_transfer({request.tenant(), request.file_id()}, change));
  return describe_transfer(report.status);
}

/// Returns `path` relative to the allowed directory that contains it.
Result<std::string> find_allowed_name(const NodeConfiguration& configuration, const std::filesystem::path& path) {
  for (const std::string& directory : configuration.operations.send_directories) {
    const std::filesystem::path resolved = resolve_links(directory);
    if (is_within_directory(path, resolved)) return path.lexically_relative(resolved).string();
  }
  return make_error(ErrorCode::InvalidArgument, "the path does not lead into any of operations.send_directories");
}

Result<std::string> send_file(const CommandResources& resources, const VerifiedCommand& command) {
  const commands::SendFile& request = command.body.send_file();
  if (!request.path().starts_with('/')) return make_error(ErrorCode::InvalidArgument, "the path must be absolute");
  RETURN_IF_ERROR(find_allowed_name(resources.configuration, resolve_links(request.path())));
  ASSIGN_OR_RETURN(FileReader file, FileReader::open(request.path(), O_NONBLOCK));
  if (!file.get_version()) return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", request.path());
  SubmitRequest submission{
      .tenant = request.tenant(),
      .file_id = request.file_id().empty() ? fmt::format("{:016x}", command.id) : request.file_id(),
      .size = file.get_version()->size};
  // The open file decides, because a link may have been replaced since the first check.
  ASSIGN_OR_RETURN(submission.name, find_allowed_name(resources.configuration, file.resolve_path()));
  ASSIGN_OR_RETURN(submission.priority, parse_priority(request.priority()));
  RETURN_IF_ERROR(resources.protected_files.check_sendable(file));
  GuardedFile guarded_file(file, [] { return WriterState::Unknown; });
  RETURN_IF_ERROR(guarded_file.check_finished());
  InterruptibleReader contents(guarded_file, resources.tasks);
  ASSIGN_OR_RETURN(const SubmitResponse response, resources.transfers.submit_file(submission, contents));
  return describe_transfer(response.status);
}

Result<std::string> fetch_logs(const commands::FetchLogs& request) {
  ASSIGN_OR_RETURN(const LogLevel level, parse_log_level(request.min_level()));
  std::string text;
  for (const std::string& line : list_recent_log_lines(level, request.line_count(), TimePoint::min())) {
    if (text.size() + line.size() >= kMaxOutcomeTextBytes) break;
    text.insert(0, line + '\n');
  }
  return text;
}

Result<> request_trial(TrialSupervisor& trials, const VerifiedCommand& command) {
  if (command.body.has_install_certificate()) {
    const commands::InstallCertificate& request = command.body.install_certificate();
    return trials.request_key_trial(command.id, request.certificate(), request.rollback_timeout_s() * 1s);
  }
  const commands::ChangeSettings& request = command.body.change_settings();
  SettingOverrides changes;
  for (const auto& assignment : request.assignments()) changes[assignment.key()] = assignment.value();
  return trials.request_settings_trial(command.id, changes, request.rollback_timeout_s() * 1s);
}

/// The first copy of the command starts the trial, and a copy that reaches the restarted node confirms it.
std::optional<Result<std::string>> advance_trial(TrialSupervisor& trials, const CommandAttempt& attempt) {
  const Result<bool> is_confirmed = attempt.is_resumed
                                        ? trials.confirm_trial(attempt.command.id, attempt.has_round_trip)
                                        : request_trial(trials, attempt.command).map([] { return false; });
  if (is_confirmed && !*is_confirmed) return std::nullopt;
  return is_confirmed.map(
      [](bool) { return std::string("the satellite has restarted with the change, and keeps it"); });
}

}  // namespace

std::optional<Result<std::string>> run_command_action(const CommandResources& resources,
                                                      const CommandAttempt& attempt) {
  using commands::Command;
  const Command& body = attempt.command.body;
  // While the spool is still loading, or the node is stopping, the command waits for its next copy.
  const auto defer_if_unavailable = [](Result<std::string> result) {
    return !result && result.error().code == ErrorCode::Unavailable ? std::nullopt : std::optional(std::move(result));
  };
  switch (body.action_case()) {
    case Command::kChangeTransfer:
      return defer_if_unavailable(change_transfer(resources.transfers, body.change_transfer()));
    case Command::kSendFile:
      return defer_if_unavailable(send_file(resources, attempt.command));
    case Command::kFetchLogs:
      return fetch_logs(body.fetch_logs());
    case Command::kCreateKey:
      return create_pending_key(resources.configuration);
    case Command::kChangeSettings:
    case Command::kInstallCertificate:
      return advance_trial(resources.trials, attempt);
    default:
      return make_error(ErrorCode::UnsupportedFormat, "the satellite's version does not have this command");
  }
}

}  // namespace crossflow
