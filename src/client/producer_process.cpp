#include "client/producer_process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <csignal>
#include <fstream>
#include <iterator>
#include <map>
#include <sstream>

#include "api/file_identity.hpp"

namespace crossflow {
namespace {

/// A process closes its descriptors before its exit status exists. One that runs for longer has closed them on purpose.
constexpr int kExitTimeoutMilliseconds = 2000;
/// The numbers of fields of /proc/PID/stat, as in proc(5).
constexpr int kStateField = 3;
constexpr int kParentIdField = 4;
constexpr int kExitCodeField = 52;

/// The first version of `struct pidfd_info`, which the headers of older kernels lack.
struct PidfdInfo {
  std::uint64_t mask = 0;
  std::array<std::uint32_t, 13> unused{};
  std::int32_t exit_code = 0;
};
static_assert(sizeof(PidfdInfo) == 64);
constexpr auto kPidfdGetInfo = _IOWR(0xFF, 11, PidfdInfo);
constexpr std::uint64_t kPidfdInfoExit = 1 << 3;

std::optional<int> read_process_field(pid_t process_id, int field_number) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/stat", process_id)).rdbuf();
  // The name before the state can contain any character.
  std::istringstream fields(text.str().substr(text.str().rfind(')') + 1));
  std::string skipped;
  for (int number = kStateField; number < field_number; ++number) fields >> skipped;
  int value = 0;
  return fields >> value ? std::optional(value) : std::nullopt;
}

Result<> check_wait_status(int status) {
  if (status == 0) return {};
  return make_error(ErrorCode::Io, "its producer {} {}, so the output may be incomplete and is not accepted",
                    WIFEXITED(status) ? "exited with code" : "was killed by signal",
                    WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
}

}  // namespace

Result<ProducerProcess> ProducerProcess::spawn_command(std::vector<std::string> arguments, FileDescriptor& output) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_errno_error(ErrorCode::Io, "cannot create a pipe");
  output = FileDescriptor(ends[0]);
  const FileDescriptor write_end(ends[1]);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
  pid_t process_id = 0;
  const auto previous_handler = std::signal(SIGPIPE, SIG_DFL);  // Ends the command if its file is refused.
  const int error_number = posix_spawnp(&process_id, pointers[0], &actions, nullptr, pointers.data(), environ);
  std::signal(SIGPIPE, previous_handler);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return ProducerProcess(process_id, {});
  return make_error(ErrorCode::InvalidArgument, "cannot run it: {}", std::generic_category().message(error_number));
}

std::vector<ProducerProcess> ProducerProcess::find_pipe_writers(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || !S_ISFIFO(status.st_mode)) return {};
  std::vector<ProducerProcess> writers;
  std::map<pid_t, pid_t> parent_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    pid_t process_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), process_id);
    if (process_id == 0 || find_file_identity(entry->path() / "fd/1") != FileIdentity::from_status(status)) continue;
    parent_ids[process_id] = read_process_field(process_id, kParentIdField).value_or(process_id);
    // A script that sends its own log with `exec > >(crossflow send -)` needs it most after a failure.
    if (process_id == getppid()) continue;
    if (FileDescriptor handle{static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))})
      writers.push_back({process_id, std::move(handle)});
  }
  std::erase_if(writers,
                [&](const ProducerProcess& writer) { return parent_ids.contains(parent_ids.at(writer.process_id_)); });
  return writers;
}

Result<> ProducerProcess::check_success() const {
  if (process_descriptor_) return check_wait_status(find_foreign_wait_status().value_or(0));
  siginfo_t details{};
  // WNOWAIT keeps the status for a retry of an empty output.
  if (TEMP_FAILURE_RETRY(waitid(P_PID, process_id_, &details, WEXITED | WNOWAIT)) != 0)
    return make_errno_error(ErrorCode::Io, "cannot wait for its producer");
  return check_wait_status(details.si_code == CLD_EXITED ? W_EXITCODE(details.si_status, 0) : details.si_status);
}

std::optional<int> ProducerProcess::find_foreign_wait_status() const {
  pollfd exit_event{.fd = process_descriptor_.get(), .events = POLLIN, .revents = 0};
  if (TEMP_FAILURE_RETRY(poll(&exit_event, 1, kExitTimeoutMilliseconds)) != 1) return std::nullopt;
  // /proc has the status until the parent collects it. The null signal proves that the ID was not reused by then.
  const std::optional<int> status = read_process_field(process_id_, kExitCodeField);
  if (syscall(SYS_pidfd_send_signal, process_descriptor_.get(), 0, nullptr, 0) == 0) return status;
  PidfdInfo info{.mask = kPidfdInfoExit};
  const bool is_known =
      ioctl(process_descriptor_.get(), kPidfdGetInfo, &info) == 0 && (info.mask & kPidfdInfoExit) != 0;
  return is_known ? std::optional(info.exit_code) : std::nullopt;
}

Result<std::size_t> ProducerOutput::read_bytes(MutableByteView buffer) {
  ASSIGN_OR_RETURN(const std::size_t count, source_.read_bytes(buffer));
  if (count > 0) return count;
  for (const ProducerProcess& producer : producers_) RETURN_IF_ERROR(producer.check_success());
  return 0;
}

}  // namespace crossflow
