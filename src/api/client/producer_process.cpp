#include "api/client/producer_process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace crossflow {

Result<pid_t> spawn_producer(std::vector<std::string> arguments, FileDescriptor& output) {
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
  if (error_number == 0) return process_id;
  return make_error(ErrorCode::InvalidArgument, "cannot run it: {}", std::generic_category().message(error_number));
}

Result<std::size_t> ProducerOutput::read_bytes(MutableByteView buffer) {
  ASSIGN_OR_RETURN(const std::size_t count, source_.read_bytes(buffer));
  if (count > 0) return count;
  siginfo_t details{};
  // WNOWAIT keeps the status for a retry of an empty output.
  if (TEMP_FAILURE_RETRY(waitid(P_PID, process_id_, &details, WEXITED | WNOWAIT)) != 0)
    return make_errno_error(ErrorCode::Io, "cannot wait for its producer");
  if (details.si_code == CLD_EXITED && details.si_status == 0) return 0;
  return make_error(ErrorCode::Io, "its producer {} {}, so the output may be incomplete and is not accepted",
                    details.si_code == CLD_EXITED ? "exited with code" : "was killed by signal", details.si_status);
}

}  // namespace crossflow
