#include "daemon/satellite/command_actions.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "api/guarded_file.hpp"
#include "api/protected_files.hpp"
#include "client/text_table.hpp"
#include "daemon/configuration/rotated_key.hpp"
#include "daemon/process/change_supervisor.hpp"
#include "daemon/process/state_binding.hpp"
#include "daemon/satellite/transfer_service.hpp"
#include "daemon/watch/directory_watcher.hpp"
#include "fleet_documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxDirectoryFileCount = 10'000;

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

Result<> check_ordered_deletion(const commands::Command& command, const std::string& content_name) {
  if (!command.is_unordered()) return {};
  return make_error(ErrorCode::Conflict,
                    "{} was kept, because the command was signed without the command log, which may hold an earlier "
                    "command that copies it; issue this one again once the delivery store is available",
                    content_name);
}

/// Only a transfer that cannot be delivered can be the source of a recovery.
Result<> check_cancellation(const commands::Command& command, const TransferStatus& status) {
  const bool is_undeliverable = status.state == TransferState::Conflict || status.state == TransferState::Failed;
  if (!is_cancellation(command) || !is_undeliverable) return {};
  return check_ordered_deletion(command, fmt::format("{}/{}", status.key.tenant, status.key.file_id));
}

Result<std::string> change_transfer(TransferService& transfers, const commands::Command& command) {
  const commands::ChangeTransfer& request = command.change_transfer();
  if (const Result<TransferReport> current =
          transfers.wait_for_transfer({request.tenant(), request.file_id()}, TimePoint()))
    RETURN_IF_ERROR(check_cancellation(command, current->status));
  ASSIGN_OR_RETURN(const TransferService::Change change, parse_change(request));
  ASSIGN_OR_RETURN(const TransferReport report,
                   transfers.change_transfer({request.tenant(), request.file_id()}, change));
  return describe_transfer(report.status);
}

/// Changes every file of the product that is still open.
Result<std::string> change_product(TransferService& transfers, const commands::Command& command) {
  const commands::ChangeTransfer& request = command.change_product();
  ASSIGN_OR_RETURN(const TransferService::Change change, parse_change(request));
  std::map<std::string_view, std::size_t> state_counts;
  Result<> refusal;
  for (TransferPage page;;) {
    ASSIGN_OR_RETURN(const auto reports,
                     transfers.list_transfers({.tenant = request.tenant(), .product_id = request.file_id()}, page));
    if (reports.empty()) break;
    page.after = reports.back().status.key;
    for (const TransferReport& report : reports) {
      if (Result<> checked = check_cancellation(command, report.status); !checked) {
        refusal = std::move(checked);
        continue;
      }
      Result<TransferReport> changed = transfers.change_transfer(report.status.key, change);
      if (!changed && changed.error().code == ErrorCode::Conflict)
        changed = transfers.wait_for_transfer(report.status.key, TimePoint());
      RETURN_IF_ERROR(changed);
      ++state_counts[to_string(changed->status.state)];
    }
  }
  RETURN_IF_ERROR(refusal);
  std::string text = fmt::format("product {}/{}", request.tenant(), request.file_id());
  if (state_counts.empty()) return make_error(ErrorCode::NotFound, "the satellite has no file of {}", text);
  for (const auto& [state, count] : state_counts) text += fmt::format(", {} {}", count, state);
  return text;
}

/// Returns `path` relative to the allowed directory that contains it.
Result<std::string> find_allowed_name(const CommandResources& resources, const std::filesystem::path& path) {
  std::vector<std::string_view> descriptions;
  for (const Result<std::string>& directory : resources.send_directories) {
    if (directory && is_within_directory(path, *directory)) return path.lexically_relative(*directory).string();
    descriptions.emplace_back(directory ? *directory : directory.error().message);
  }
  return make_error(ErrorCode::InvalidArgument, "the path does not lead into any of operations.send_directories: [{}]",
                    fmt::join(descriptions, ", "));
}

Result<std::string> send_file(const CommandResources& resources, const std::string& path, SubmitRequest submission) {
  RETURN_IF_ERROR(find_allowed_name(resources, resolve_links(path)));
  ASSIGN_OR_RETURN(FileReader file, FileReader::open(path, O_NONBLOCK));
  if (!file.get_version()) return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", path);
  submission.size = file.get_version()->size;
  // The open file decides, because a link may have been replaced since the first check.
  ASSIGN_OR_RETURN(submission.name, find_allowed_name(resources, file.resolve_path()));
  RETURN_IF_ERROR(resources.protected_files.check_sendable(file));
  RETURN_IF_ERROR(resources.transfers.match_failed_transfer(submission));
  GuardedFile guarded_file(file, [] { return WriterState::Unknown; });
  RETURN_IF_ERROR(guarded_file.check_finished());
  ObservedReader contents(guarded_file, [&](ByteView /*bytes*/) {
    return resources.tasks.is_closed() ? make_error(ErrorCode::Unavailable, "the node is shutting down") : Result<>();
  });
  ASSIGN_OR_RETURN(const SubmitResponse response, resources.transfers.submit_file(submission, contents));
  return describe_transfer(response.status);
}

/// Returns everything below `directory` that is no directory.
Result<std::set<std::string>> list_product_files(const std::string& directory) {
  std::set<std::string> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end && paths.size() <= kMaxDirectoryFileCount; entry.increment(error)) {
    if (std::error_code ignored; !std::filesystem::is_directory(entry->symlink_status(ignored)))
      paths.insert(entry->path());
  }
  if (error) return make_error(ErrorCode::Io, "cannot list {}: {}", directory, error.message());
  if (!paths.empty() && paths.size() <= kMaxDirectoryFileCount) return paths;
  return make_error(ErrorCode::InvalidArgument, "{} must contain 1 to {} files", directory, kMaxDirectoryFileCount);
}

/// A directory becomes one product. Its file IDs depend only on the paths, so a resumed command sends no file twice.
Result<std::string> send_path(const CommandResources& resources, const VerifiedCommand& command) {
  const commands::SendFile& request = command.body.send_file();
  if (!request.path().starts_with('/')) return make_error(ErrorCode::InvalidArgument, "the path must be absolute");
  const std::string id = request.file_id().empty() ? format_short_hash(command.id) : request.file_id();
  SubmitRequest submission{.tenant = request.tenant(), .file_id = id};
  ASSIGN_OR_RETURN(submission.priority, parse_priority(request.priority()));
  if (std::error_code error; !std::filesystem::is_directory(request.path(), error))
    return send_file(resources, request.path(), submission);
  RETURN_IF_ERROR(find_allowed_name(resources, resolve_links(request.path())));
  ASSIGN_OR_RETURN(const std::set<std::string> paths, list_product_files(request.path()));
  submission.metadata = {{kProductIdKey, id}, {kProductFileCountKey, std::to_string(paths.size())}};
  for (const std::string& path : paths) {
    submission.file_id = format_short_hash(compute_short_hash(as_byte_view(id))) +
                         format_short_hash(compute_short_hash(as_byte_view(path)));
    RETURN_IF_ERROR(send_file(resources, path, submission));
  }
  return fmt::format("product {}/{} has {} files", request.tenant(), id, paths.size());
}

std::string list_watched_entries(const CommandResources& resources) {
  std::string text;
  for (DirectoryWatcher& watcher : resources.watchers) {
    const WatchReport report = watcher.get_status().get_report();
    text += fmt::format("{} has {} pending, {} blocked and {} ignored entries\n", report.directory,
                        report.pending_count, report.rejected_count, report.ignored_count);
    for (const auto& [name, state, reason] : report.entries)
      text += mask_control_characters(fmt::format("{} {}/{}: {}", state, report.directory, name, reason)) + '\n';
  }
  return text.empty() ? "the satellite watches no directory\n" : text;
}

/// A command can wait hours for a contact. Its statement cannot cover what is written meanwhile.
Result<std::string> send_watched_files(const CommandResources& resources, const commands::Command& command) {
  const std::string& path = command.recover_spool().name();
  std::size_t changed_count = 0;
  const auto is_selected = [&](const std::string& file_path) {
    struct stat status{};
    if (lstat(file_path.c_str(), &status) != 0) return false;
    const auto change_time_ms = status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000;
    const bool has_changed = std::cmp_greater(change_time_ms, command.issue_time_ms());
    if (has_changed) ++changed_count;
    return !has_changed;
  };
  std::size_t file_count = 0;
  for (DirectoryWatcher& watcher : resources.watchers)
    file_count += watcher.get_status().declare_finished(path, is_selected);
  if (file_count + changed_count == 0) {
    return make_error(ErrorCode::NotFound,
                      "no watched file waits at {}; 'crossflow fleet list-watched' shows the paths", path);
  }
  std::string text = fmt::format("the watch now treats {} files as finished", file_count);
  if (changed_count > 0) text += fmt::format(", and omits {} that changed after the command was signed", changed_count);
  if (file_count == 0) return make_error(ErrorCode::Conflict, "{}", text);
  return text;
}

Result<std::string> recover_spool(const CommandResources& resources, const VerifiedCommand& command) {
  const commands::RecoverSpool& request = command.body.recover_spool();
  const std::string file_id = request.new_file_id().empty() ? format_short_hash(command.id) : request.new_file_id();
  const auto describe_response = [](const SubmitResponse& response) { return describe_transfer(response.status); };
  TransferService& transfers = resources.transfers;
  if (request.step() == "resend")
    return transfers.resend_transfer({request.tenant(), request.name()}, file_id).map(describe_response);
  if (request.step() == "export")
    return transfers.export_transfer({request.tenant(), request.name()}, file_id).map(describe_response);
  if (request.step() == "list-watched") return list_watched_entries(resources);
  if (request.step() == "send-watched") return send_watched_files(resources, command.body);
  if (request.step() == "send-unidentified")
    return transfers
        .send_unidentified_file(request.name(),
                                {.tenant = request.tenant(), .file_id = file_id, .name = request.name()})
        .map(describe_response);
  if (request.step() == "remove-unidentified") {
    RETURN_IF_ERROR(check_ordered_deletion(command.body, request.name()));
    return transfers.remove_unidentified_file(request.name()).map([&] { return "removed " + request.name(); });
  }
  if (request.step() != "adopt-spool")
    return make_error(ErrorCode::UnsupportedFormat, "this version has no recovery step \"{}\"", request.step());
  RETURN_IF_ERROR(request_spool_adoption(resources.configuration.state_directory));
  return "the satellite adopts the volumes that it has now";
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
  if (command.body.has_install_certificate()) {
    const commands::InstallCertificate& request = command.body.install_certificate();
    return change_supervisor.request_key_change(command.id, request.certificate(), request.rollback_timeout_s() * 1s);
  }
  const commands::ChangeSettings& request = command.body.change_settings();
  SettingOverrides changes;
  for (const auto& assignment : request.assignments()) changes[assignment.key()] = assignment.value();
  return change_supervisor.request_settings_change(command.id, changes, request.rollback_timeout_s() * 1s);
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
      return defer_if_unavailable(change_transfer(resources.transfers, body));
    case Command::kSendFile:
      return defer_if_unavailable(send_path(resources, attempt.command));
    case Command::kChangeProduct:
      return defer_if_unavailable(change_product(resources.transfers, body));
    case Command::kRecoverSpool:
      return defer_if_unavailable(recover_spool(resources, attempt.command));
    case Command::kFetchLogs:
      return fetch_logs(body.fetch_logs());
    case Command::kCreateKey:
      return create_pending_key(resources.configuration);
    case Command::kInstallCertificate: {
      // The old key is revoked after a success, so that must wait for the second copy of the new one.
      auto result = advance_change(resources.change_supervisor, attempt);
      return result && *result && !replicate_rotated_key(resources.configuration) ? std::nullopt : result;
    }
    case Command::kChangeSettings:
      return advance_change(resources.change_supervisor, attempt);
    default:
      return make_error(ErrorCode::UnsupportedFormat, "the satellite's version does not have this command");
  }
}

}  // namespace crossflow
