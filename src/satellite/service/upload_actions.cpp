#include "satellite/service/upload_actions.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "api/common/file_reader.hpp"
#include "api/common/trusted_path.hpp"
#include "base/core/timestamp.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/process/process_restart.hpp"
#include "daemon/process/software_supervisor.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "satellite/service/transfer_service.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr Duration kInstallerTimeout = 5min;
constexpr Duration kInstallerCheckInterval = 20ms;
constexpr off_t kMaxInstallerOutputBytes = 1024;
constexpr std::string_view kVersionPrefix = "version-";

/// This process is about to end, for the start or the end of a trial.
std::atomic<bool> is_stopping = false;

Result<std::string> resolve_upload_directory(const CommandResources& resources) {
  if (resources.upload_directory) return resources.upload_directory->resolve_path();
  return make_error(ErrorCode::InvalidArgument,
                    "the satellite has no uploads, because operations.upload_directory is not set");
}

Result<std::string> list_uploads(const std::string& directory) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, get_posix_file_system().list_directory(directory));
  std::ranges::sort(names);
  std::string text;
  for (std::size_t index = 0; index < names.size(); ++index) {
    struct stat status{};
    if (!validate_upload_name(names[index]) || lstat((directory + '/' + names[index]).c_str(), &status) != 0) continue;
    if (text.size() + kMaxFileNameBytes > kMaxOutcomeTextBytes)
      return text + fmt::format("and {} more\n", names.size() - index);
    text += fmt::format("{} {} {}\n", format_timestamp(WallTime(to_duration(status.st_mtim))), status.st_size,
                        names[index]);
  }
  return text.empty() ? "the satellite has no uploads\n" : text;
}

/// Runs the installer without a shell. An error has the end of its output.
Result<> run_installer(const CommandResources& resources, std::string upload_path, std::string directory) {
  std::string program = resources.configuration.operations.software_installer;
  const FileDescriptor output(memfd_create("installer-output", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output.get(), descriptor);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  char* const arguments[] = {program.data(), upload_path.data(), directory.data(), nullptr};
  pid_t child_id = 0;
  errno = posix_spawn(&child_id, program.c_str(), &actions, &attributes, arguments, environ);
  const Result<> spawned = errno == 0 ? Result<>() : make_errno_error(ErrorCode::Io, "cannot run {}", program);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  RETURN_IF_ERROR(spawned);

  const TimePoint deadline = TimePoint::clock::now() + kInstallerTimeout;
  int status = -1;
  while (waitpid(child_id, &status, WNOHANG) == 0) {
    if (resources.tasks.is_closed() || TimePoint::clock::now() >= deadline) kill(-child_id, SIGKILL);
    std::this_thread::sleep_for(kInstallerCheckInterval);
  }
  if (status == 0) return {};
  if (resources.tasks.is_closed()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
  std::string text(kMaxInstallerOutputBytes, '\0');
  const off_t offset = std::max<off_t>(0, lseek(output.get(), 0, SEEK_END) - kMaxInstallerOutputBytes);
  text.resize(std::max<ssize_t>(0, pread(output.get(), text.data(), text.size(), offset)));
  return make_error(ErrorCode::Io, "{} {}: {}", program,
                    TimePoint::clock::now() >= deadline
                        ? fmt::format("has not ended within {} s", kInstallerTimeout / 1s)
                        : describe_exit_status(status),
                    text.substr(0, text.find_last_not_of('\n') + 1));
}

/// Returns the name of a new, durable directory. It first removes those that `confirmed` does not name.
Result<std::string> install_version(const CommandResources& resources, const std::string& upload_path,
                                    const SoftwareRecord& confirmed) {
  FileSystem& file_system = get_posix_file_system();
  const std::string& root = resources.configuration.operations.software_directory;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(root));
  for (const std::string& name : names) {
    std::error_code ignored;
    if (name.starts_with(kVersionPrefix) && name != confirmed.version.directory && name != confirmed.previous.directory)
      fs::remove_all(fs::path(root) / name, ignored);
  }
  std::string directory = fmt::format("{}/{}XXXXXX", root, kVersionPrefix);
  if (mkdtemp(directory.data()) == nullptr) return make_errno_error(ErrorCode::Io, "cannot create {}", directory);
  if (const Result<> installed = run_installer(resources, upload_path, directory); !installed) {
    std::error_code ignored;
    fs::remove_all(directory, ignored);  // It may have filled the volume.
    return tl::make_unexpected(installed.error());
  }
  const std::string executable = directory + '/' + kSoftwareExecutableName;
  const FileDescriptor file(open(executable.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file || syncfs(file.get()) != 0)
    return make_errno_error(ErrorCode::Io, "the installer has not left a durable {}", executable);
  return fs::path(directory).filename().string();
}

bool has_usable_spool(const CommandResources& resources) {
  return resources.transfers.list_transfers({}, {.max_count = 1}).has_value();
}

std::string describe_version(const SoftwareVersion& version) {
  return version.name.empty() ? "the version that was installed before launch"
                              : fmt::format("{} with the SHA-256 {}", version.name, version.sha256);
}

/// Returns the outcome if no trial is needed.
Result<std::optional<std::string>> start_trial(const CommandResources& resources, const VerifiedCommand& command,
                                               const SoftwareRecord& running, const SoftwareRecord& confirmed) {
  const commands::ActivateSoftware& request = command.body.activate_software();
  RETURN_IF_ERROR(validate_activation(request));
  const bool runs_confirmed = running.command_id == confirmed.command_id;
  if (!runs_confirmed && running.command_id != 0) {
    // This command supersedes the running trial. The confirmed version gets its next copy.
    is_stopping = true;
    kill(getpid(), SIGTERM);
    return std::nullopt;
  }
  SoftwareRecord trial{
      .version = confirmed.previous, .command_id = command.id, .timeout_s = request.rollback_timeout_s()};
  if (request.is_rollback() && confirmed.version.name != request.name())
    return "nothing has changed: the satellite runs " + describe_version(running.version);
  if (!request.is_rollback()) {
    ASSIGN_OR_RETURN(const std::string directory, resolve_upload_directory(resources));
    ASSIGN_OR_RETURN(FileReader upload, FileReader::open(directory + '/' + request.name(), O_NOFOLLOW | O_NONBLOCK));
    if (!upload.get_version())
      return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", upload.get_path());
    ASSIGN_OR_RETURN(const Digest hash, hash_contents(upload));
    trial.version = {request.name(), to_hex(hash)};
    if (running.version.name == trial.version.name && running.version.sha256 == trial.version.sha256)
      return "nothing has changed: the satellite runs " + describe_version(running.version);
    ASSIGN_OR_RETURN(trial.version.directory, install_version(resources, upload.get_path(), confirmed));
    trial.previous = runs_confirmed ? confirmed.version : confirmed.previous;
  }
  RETURN_IF_ERROR(check_threads_stoppable());
  trial.needs_spool = has_usable_spool(resources);
  RETURN_IF_ERROR(write_software_record(resources.configuration, kTrialRecordName, trial));
  is_stopping = true;
  request_software_trial();
  return std::nullopt;
}

Result<std::optional<std::string>> run_activation(const CommandResources& resources, const CommandAttempt& attempt) {
  const NodeConfiguration& configuration = resources.configuration;
  const std::optional<SoftwareRecord>& running = get_running_software();
  if (!running)
    return make_error(
        ErrorCode::InvalidArgument,
        "the satellite activates no software, because it has started without operations.software_installer");
  if (is_stopping) return std::nullopt;
  const std::uint64_t id = attempt.command.id;
  const Result<SoftwareRecord> confirmed = read_software_record(configuration, kConfirmedRecordName);
  if (confirmed && confirmed->command_id == id)
    return "the satellite runs " + describe_version(confirmed->version) + ", and keeps it";
  if (running->command_id == id) {
    const Duration min_time = attempt.command.body.activate_software().soak_s() * 1s;
    if (!attempt.has_round_trip || TimePoint::clock::now() - resources.start_time < min_time ||
        (running->needs_spool && !has_usable_spool(resources)))
      return std::nullopt;
    const Result<> written = write_software_record(configuration, kConfirmedRecordName, *running);
    if (written) return run_activation(resources, attempt);
    log_event(LogLevel::Error, "software_not_confirmed", {{"error", written.error().message}});
    return std::nullopt;  // The next copy of the command repeats the write.
  }
  // An activation replaces a damaged record.
  if (read_software_record(configuration, kTrialRecordName).value_or(SoftwareRecord()).command_id != id)
    return start_trial(resources, attempt.command, *running, confirmed.value_or(*running));
  return make_error(
      ErrorCode::Io, "the activation was rolled back, because {}; the satellite runs {}{}{}",
      running->trial_error.empty() ? "the satellite restarted during the trial"
                                   : "the new version " + running->trial_error,
      describe_version(running->version),
      running->trial_output.empty() ? "" : "; the new version's last output was: ", running->trial_output);
}

}  // namespace

Result<std::string> manage_uploads(const CommandResources& resources, const CommandAttempt& attempt) {
  ASSIGN_OR_RETURN(const FileDescriptor directory,
                   resolve_upload_directory(resources).and_then(open_canonical_directory));
  const std::string path = get_descriptor_path(directory.get());
  if (attempt.command.body.has_list_uploads()) return list_uploads(path);
  const std::string& name = attempt.command.body.remove_upload().name();
  RETURN_IF_ERROR(validate_upload_name(name));
  const bool is_removed = unlinkat(directory.get(), name.c_str(), 0) == 0;
  if (!is_removed && errno == ENOENT && !attempt.is_resumed)
    return make_error(ErrorCode::NotFound, "the satellite has no upload {:?}", name);
  if (!is_removed && errno != ENOENT) return make_errno_error(ErrorCode::Io, "cannot remove the upload {:?}", name);
  return get_posix_file_system().sync_directory(path).map([&] { return "removed " + name; });
}

std::optional<Result<std::string>> advance_activation(const CommandResources& resources,
                                                      const CommandAttempt& attempt) {
  const Result<std::optional<std::string>> outcome = run_activation(resources, attempt);
  if (outcome ? !outcome->has_value() : outcome.error().code == ErrorCode::Unavailable) return std::nullopt;
  return outcome.map([](const std::optional<std::string>& text) { return text.value_or(""); });
}

}  // namespace crossflow
