#include "satellite/service/command_actions.hpp"

#include "api/common/control_characters.hpp"
#include "daemon/configuration/rotated_key.hpp"
#include "daemon/process/change_supervisor.hpp"
#include "daemon/process/daemon.hpp"
#include "daemon/process/state_binding.hpp"
#include "daemon/process/state_directory.hpp"
#include "fleet/documents/signed_document.hpp"
#include "satellite/service/change_actions.hpp"
#include "satellite/service/send_action.hpp"
#include "satellite/service/transfer_service.hpp"
#include "satellite/service/upload_actions.hpp"
#include "satellite/watch/directory_watcher.hpp"

namespace crossflow {
namespace {

constexpr const char* kAdoptionFileName = "/adoption-command";

std::string list_watched_entries(const CommandResources& resources) {
  std::string text;
  for (DirectoryWatcher& watcher : resources.watchers) {
    const WatchReport report = watcher.get_status().get_report();
    text += fmt::format("{} has {} pending, {} blocked and {} ignored entries\n", report.directory,
                        report.pending_count, report.rejected_count, report.ignored_count);
    for (const auto& [name, state, reason] : report.entries) {
      watcher.get_status().observations.observe_file(report.directory + '/' + name);
      text += mask_control_characters(fmt::format("{} {}/{}: {}", state, report.directory, name, reason)) + '\n';
    }
  }
  return text.empty() ? "the satellite watches no directory\n" : text;
}

/// Has the IDs of the last `send-watched` commands that have selected a file, because a declared file no longer waits
/// when the command is resumed.
constexpr const char* kDeclarationRecordName = "/send-watched-commands";
constexpr std::size_t kMaxDeclarationRecordBytes = 2048;

/// A command can wait hours for a contact. Its statement cannot cover what is written meanwhile.
Result<std::string> send_watched_files(const CommandResources& resources, const CommandAttempt& attempt) {
  const std::string& path = attempt.command.body.recover_spool().name();
  const std::string record_path = resources.configuration.state_directory + kDeclarationRecordName;
  const std::string line = format_short_hash(attempt.command.id) + '\n';
  const std::string record(as_string_view(read_whole_file(get_posix_file_system(), record_path).value_or(Bytes())));
  const bool has_earlier_files = record.find(line) != std::string::npos;
  bool needs_record = !has_earlier_files;
  std::size_t changed_count = 0;
  const auto is_selected = [&](WatchStatus& status, const std::string& file_path) {
    const std::optional<WallTime> change_time = status.observations.observe_file(file_path);
    if (!change_time) return false;
    if (std::chrono::floor<std::chrono::milliseconds>(*change_time) > attempt.issue_time) {
      ++changed_count;
      return false;
    }
    // The record precedes the first declaration. That takes effect even if this fails, as on a full volume.
    if (std::exchange(needs_record, false)) {
      std::ignore = replace_file(get_posix_file_system(), record_path,
                                 as_byte_view(line + record.substr(0, kMaxDeclarationRecordBytes)));
    }
    return true;
  };
  std::size_t file_count = 0;
  for (DirectoryWatcher& watcher : resources.watchers) {
    WatchStatus& status = watcher.get_status();
    ASSIGN_OR_RETURN(const std::size_t count,
                     status.declare_finished(path, std::bind_front(is_selected, std::ref(status))));
    file_count += count;
  }
  if (file_count + changed_count == 0 && !has_earlier_files) {
    return make_error(ErrorCode::NotFound,
                      "no watched file waits at {}{}; 'crossflow fleet list-watched' shows the paths", path,
                      attempt.is_resumed ? ", but an interrupted attempt may have declared some" : "");
  }
  std::string text = fmt::format("the watch now treats {} files as finished", file_count);
  if (has_earlier_files) text += ", besides those of an interrupted attempt";
  if (changed_count > 0) {
    text += fmt::format(
        ", and omits {} whose change time is after the command's signature; issue it again if they are finished",
        changed_count);
  }
  if (file_count == 0 && !has_earlier_files) return make_error(ErrorCode::Conflict, "{}", text);
  return text;
}

/// An adoption that was signed without a journal has no entry in one, so the adopted state directory records its ID.
Result<> adopt_volumes(const NodeConfiguration& configuration, const CommandAttempt& attempt) {
  const std::string record_path = configuration.state_directory + kAdoptionFileName;
  const std::string id = format_short_hash(attempt.command.id);
  const bool needs_record = attempt.command.body.journal_id() == 0;
  if (needs_record && attempt.is_resumed) {
    if (as_string_view(read_whole_file(get_posix_file_system(), record_path).value_or(Bytes())) == id) return {};
    return make_error(ErrorCode::Conflict,
                      "the satellite has a state directory again since the command was signed; issue the command again "
                      "if it is still needed");
  }
  for (const std::string& mount_point : list_state_mount_points(configuration)) {
    if (has_mounted_volume(mount_point)) continue;
    return make_error(ErrorCode::Conflict,
                      "no adoption can replace the volume at {}, which /etc/fstab or state_mount_point requires",
                      mount_point);
  }
  RETURN_IF_ERROR(request_spool_adoption(configuration.state_directory));
  // The adoption takes effect even if this fails.
  if (needs_record) std::ignore = replace_file(get_posix_file_system(), record_path, as_byte_view(id));
  return {};
}

Result<std::string> recover_spool(const CommandResources& resources, const CommandAttempt& attempt) {
  const VerifiedCommand& command = attempt.command;
  const commands::RecoverSpool& request = command.body.recover_spool();
  const std::string file_id = request.new_file_id().empty() ? format_short_hash(command.id) : request.new_file_id();
  const auto describe_response = [](const SubmitResponse& response) { return describe_transfer(response.status); };
  TransferService& transfers = resources.transfers;
  if (request.step() == "resend") {
    ASSIGN_OR_RETURN(const SubmitResponse copy, transfers.resend_transfer({request.tenant(), request.name()}, file_id));
    return describe_response(copy) + describe_copy_product(copy.status.product.id);
  }
  if (request.step() == "export") {
    ASSIGN_OR_RETURN(const ExportResponse copy, transfers.export_transfer({request.tenant(), request.name()}, file_id));
    return describe_transfer(copy.status) + (copy.losses.empty() ? "" : "; " + copy.losses);
  }
  if (request.step() == "list-watched") return list_watched_entries(resources);
  if (request.step() == "send-watched") return send_watched_files(resources, attempt);
  if (request.step() == "send-unidentified")
    return transfers
        .send_unidentified_file(request.name(),
                                {.tenant = request.tenant(), .file_id = file_id, .name = request.name()})
        .map(describe_response);
  if (request.step() == "remove-unidentified") {
    RETURN_IF_ERROR(check_ordered_deletion(attempt, request.name()));
    return transfers.remove_unidentified_file(request.name()).map([&] { return "removed " + request.name(); });
  }
  if (request.step() != "adopt-spool")
    return make_error(ErrorCode::UnsupportedFormat, "this version has no recovery step \"{}\"", request.step());
  return adopt_volumes(resources.configuration, attempt).map([] {
    return std::string("the satellite adopts the volumes that it has now");
  });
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

Result<> request_change(ChangeSupervisor& change_supervisor, const VerifiedCommand& command) {
  RETURN_IF_ERROR(check_threads_stoppable());
  if (command.body.has_install_certificate()) {
    const commands::InstallCertificate& request = command.body.install_certificate();
    return change_supervisor.request_key_change(command.id, request.certificate(), request.rollback_timeout_s() * 1s);
  }
  const commands::ChangeSettings& request = command.body.change_settings();
  SettingOverrides changes;
  for (const auto& assignment : request.assignments()) changes[assignment.key()] = assignment.value();
  return change_supervisor.request_settings_change(command.id, command.body.sequence(), changes,
                                                   request.rollback_timeout_s() * 1s);
}

/// The first copy of the command starts the change, and a copy that reaches the restarted node confirms it.
std::optional<Result<std::string>> advance_change(ChangeSupervisor& change_supervisor, const CommandAttempt& attempt) {
  const Result<bool> is_confirmed = attempt.is_resumed
                                        ? change_supervisor.confirm_change(attempt.command.id, attempt.has_round_trip)
                                        : request_change(change_supervisor, attempt.command).map([] { return false; });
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
      return defer_if_unavailable(run_transfer_change(resources, attempt));
    case Command::kSendFile:
    case Command::kSendAnnotatedFile:
      return defer_if_unavailable(run_send_action(resources, attempt));
    case Command::kChangeProduct:
      return defer_if_unavailable(run_product_change(resources, attempt));
    case Command::kRecoverSpool:
      return defer_if_unavailable(recover_spool(resources, attempt));
    case Command::kFetchLogs:
      return fetch_logs(body.fetch_logs());
    case Command::kCreateKey:
      return create_pending_key(resources.configuration);
    case Command::kInstallCertificate: {
      // The old key is revoked after a success, so that must wait for the second copy of the new one.
      auto result = advance_change(resources.change_supervisor, attempt);
      const auto replicate_key = [&] { return replicate_rotated_key(resources.configuration); };
      return result && *result && !resources.spool.run_with_reserve(replicate_key) ? std::nullopt : result;
    }
    case Command::kChangeSettings:
      return advance_change(resources.change_supervisor, attempt);
    case Command::kListUploads:
    case Command::kRemoveUpload:
      return manage_uploads(resources, attempt);
    case Command::kActivateSoftware:
      return advance_activation(resources, attempt);
    default:
      return make_error(ErrorCode::UnsupportedFormat, "the satellite's version does not have this command");
  }
}

}  // namespace crossflow
