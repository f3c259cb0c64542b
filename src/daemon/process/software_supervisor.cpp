#include "daemon/process/software_supervisor.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/core/json_text.hpp"
#include "base/core/posix.hpp"
#include "base/file_system/file_system.hpp"
#include "daemon/configuration/configuration.hpp"

namespace crossflow {

// NOLINTBEGIN(misc-use-internal-linkage): argument-dependent lookup must find these functions.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SoftwareVersion, name, sha256, directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SoftwareRecord, version, previous, command_id, timeout_s, needs_spool,
                                                supervisor_id, trial_error, trial_output, fault)
// NOLINTEND(misc-use-internal-linkage)

namespace {

constexpr const char* kRecordVariable = "CROSSFLOW_SOFTWARE";
constexpr int kTrialSignal = SIGUSR1;
constexpr int kHeartbeatSignal = SIGUSR2;
/// As in a shell, and in the dynamic loader.
constexpr int kNotExecutedCode = 127;
constexpr Duration kStopTimeout = 30s;
constexpr Duration kReadTimeout = 30s;
constexpr Duration kRestartDelay = 1s;
constexpr std::size_t kMaxTrialOutputBytes = 1024;
/// A confirmed version is given up after this many runs in a row whose heartbeats end within kMinRunTime.
constexpr int kMaxShortRunCount = 3;
constexpr Duration kMinRunTime = 60s;

Result<SoftwareRecord> parse_record(std::string_view text) {
  try {
    return nlohmann::json::parse(text).get<SoftwareRecord>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::Corrupt, "a record of operations.software_directory is damaged: {}", error.what());
  }
}

sigset_t get_handled_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD, kTrialSignal, kHeartbeatSignal})
    sigaddset(&signals, number);
  return signals;
}

/// Unlike the future of std::async, the result does not wait for a `function` that blocks.
template <typename Function>
auto run_detached(Function function) {
  std::packaged_task task(std::move(function));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

Result<SoftwareRecord> read_record_with_timeout(const NodeConfiguration& configuration, const char* name) {
  auto record = run_detached([&configuration, name] { return read_software_record(configuration, name); });
  if (record.wait_for(kReadTimeout) == std::future_status::ready) return record.get();
  return make_error(ErrorCode::Io, "operations.software_directory has not answered for {} s", kReadTimeout / 1s);
}

/// Copies `descriptor` to standard error until its end, closes it, and returns the last bytes as one line.
std::string forward_output(int descriptor) {
  const FileDescriptor input(descriptor);
  std::string tail;
  std::array<char, PIPE_BUF> buffer{};
  for (ssize_t count = 0; (count = read(input.get(), buffer.data(), buffer.size())) > 0;) {
    std::ignore = write(STDERR_FILENO, buffer.data(), count);
    tail.append(buffer.data(), count);
    tail.erase(0, tail.size() - std::min(tail.size(), kMaxTrialOutputBytes));
  }
  std::ranges::replace(tail, '\n', ' ');
  return tail.substr(0, tail.find_last_not_of(' ') + 1);
}

std::set<pid_t> list_children() {
  std::ifstream file(fmt::format("/proc/self/task/{}/children", getpid()));
  return {std::istream_iterator<pid_t>(file), {}};
}

/// A descendant could keep the node's ports and locks from the next child. This process is a subreaper, so it inherits
/// those that have left the child's process group. One in an uninterruptible wait is abandoned after kStopTimeout.
void kill_descendants(pid_t child_id, const std::set<pid_t>& unrelated_ids) {
  const TimePoint deadline = TimePoint::clock::now() + kStopTimeout;
  for (bool has_descendant = true; has_descendant && TimePoint::clock::now() < deadline;) {
    has_descendant = kill(-child_id, SIGKILL) == 0;
    for (const pid_t id : list_children()) has_descendant |= !unrelated_ids.contains(id) && kill(id, SIGKILL) == 0;
    if (has_descendant && waitpid(-1, nullptr, WNOHANG) <= 0) std::this_thread::sleep_for(10ms);
  }
}

/// The child has its own process group, so it gets a terminal's signal once.
pid_t start_child(const NodeConfiguration& configuration, const SoftwareRecord& record, int error_descriptor) {
  const pid_t child_id = fork();
  if (child_id < 0) std::exit(EXIT_FAILURE);  // The service manager repeats the start.
  setpgid(child_id, 0);
  if (child_id > 0) return child_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(error_descriptor, STDERR_FILENO);
  setenv(kRecordVariable, dump_json(nlohmann::json(record)).c_str(), /*replace=*/1);
  const std::filesystem::path path = record.version.directory.empty()
                                         ? "/proc/self/exe"
                                         : std::filesystem::path(configuration.operations.software_directory) /
                                               record.version.directory / kSoftwareExecutableName;
  // The resolved path gives the process its name. Only the link reaches an executable that a package has replaced.
  std::error_code ignored;
  for (const std::filesystem::path& candidate : {std::filesystem::canonical(path, ignored), path}) {
    if (getppid() == record.supervisor_id)
      execl(candidate.c_str(), candidate.c_str(), "node", "--config", configuration.path.c_str(), nullptr);
  }
  _exit(kNotExecutedCode);
}

bool is_stored_as(const NodeConfiguration& configuration, const char* name, const SoftwareRecord& record) {
  return read_record_with_timeout(configuration, name).value_or(SoftwareRecord()).command_id == record.command_id;
}

void signal_supervisor(int number) {
  const std::optional<SoftwareRecord>& running = get_running_software();
  if (!running || running->supervisor_id <= 0) return;
  // PR_SET_PDEATHSIG misses a node below two wrappers. It would keep its locks, and signal the next process of that ID.
  if (kill(running->supervisor_id, number) != 0 && errno == ESRCH) std::raise(SIGKILL);
}

struct ChildResult {
  int status = SIGKILL;
  bool is_stopping = false;
  bool has_trial_request = false;
  bool has_timed_out = false;
  TimePoint heartbeat_time = TimePoint::clock::now();
  std::string output;  ///< The end of a trial's standard error.
};

ChildResult run_child(const NodeConfiguration& configuration, const SoftwareRecord& record, bool is_trial) {
  static const std::set<pid_t> unrelated_ids = list_children();  // Such as a shell's process substitution.
  const sigset_t signals = get_handled_signals();
  int pipe_ends[2] = {};
  const bool has_pipe = is_trial && pipe2(pipe_ends, O_CLOEXEC) == 0;
  const pid_t child_id = start_child(configuration, record, has_pipe ? pipe_ends[1] : STDERR_FILENO);
  std::future<std::string> output;
  if (has_pipe) {
    close(pipe_ends[1]);
    output = run_detached([descriptor = pipe_ends[0]] { return forward_output(descriptor); });
  }
  TimePoint trial_deadline = is_trial ? TimePoint::clock::now() + record.timeout_s * 1s : TimePoint::max();
  TimePoint stop_deadline = TimePoint::max();
  ChildResult result;
  for (bool must_kill = false; !must_kill;) {
    int status = 0;
    const pid_t exited_id = waitpid(-1, &status, WNOHANG);
    if (exited_id == child_id) {
      result.status = status;
      break;
    }
    if (exited_id > 0) continue;
    const timespec interval{.tv_sec = 1, .tv_nsec = 0};
    const int number = sigtimedwait(&signals, nullptr, &interval);
    const bool is_idle = number < 0 && errno == EAGAIN;
    const TimePoint now = TimePoint::clock::now();
    if (number == kHeartbeatSignal) result.heartbeat_time = now;
    if (number == SIGHUP) kill(child_id, SIGHUP);
    // A version must not repeat its own trial, which would never end.
    if (number == SIGTERM || number == SIGINT ||
        (number == kTrialSignal && !(is_trial && is_stored_as(configuration, kTrialRecordName, record)))) {
      (number == kTrialSignal ? result.has_trial_request : result.is_stopping) = true;
      kill(child_id, SIGTERM);
      stop_deadline = std::min(stop_deadline, now + kStopTimeout);
    }
    if (now >= trial_deadline) {
      trial_deadline = TimePoint::max();
      result.has_timed_out = !is_stored_as(configuration, kConfirmedRecordName, record);
    }
    // If this process was stopped too, the timeout of the wait shows that no heartbeat is pending.
    const bool is_hung =
        !record.version.directory.empty() && is_idle && now - result.heartbeat_time > record.timeout_s * 1s;
    must_kill = result.has_timed_out || is_hung || now >= stop_deadline;
  }
  kill_descendants(child_id, unrelated_ids);
  if (has_pipe && output.wait_for(kRestartDelay) == std::future_status::ready) result.output = output.get();
  return result;
}

}  // namespace

Result<SoftwareRecord> read_software_record(const NodeConfiguration& configuration, const char* name) {
  const Result<Bytes> contents =
      read_whole_file(get_posix_file_system(), configuration.operations.software_directory + '/' + name);
  if (!contents && contents.error().code == ErrorCode::NotFound) return SoftwareRecord();
  return contents.and_then([](const Bytes& bytes) { return parse_record(as_string_view(bytes)); });
}

Result<> write_software_record(const NodeConfiguration& configuration, const char* name, const SoftwareRecord& record) {
  return replace_file(get_posix_file_system(), configuration.operations.software_directory + '/' + name,
                      as_byte_view(dump_json(nlohmann::json(record))));
}

const std::optional<SoftwareRecord>& get_running_software() {
  static const std::optional<SoftwareRecord> record = []() -> std::optional<SoftwareRecord> {
    const char* const text = std::getenv(kRecordVariable);
    if (text == nullptr) return std::nullopt;
    prctl(PR_SET_PDEATHSIG, SIGKILL);  // A restart by another thread than the first has cleared it.
    return parse_record(text).value_or(SoftwareRecord());
  }();
  return record;
}

std::string get_software_version() {
  const std::optional<SoftwareRecord>& running = get_running_software();
  return running && !running->version.name.empty() ? CROSSFLOW_VERSION "+" + running->version.name : CROSSFLOW_VERSION;
}

void request_software_trial() { signal_supervisor(kTrialSignal); }

void send_software_heartbeat() { signal_supervisor(kHeartbeatSignal); }

std::string describe_exit_status(int status) {
  if (WIFSIGNALED(status)) return fmt::format("was killed by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) == kNotExecutedCode) return "cannot be executed, or lacks a library";
  return fmt::format("exited with code {}", WEXITSTATUS(status));
}

void supervise_software(const NodeConfiguration& configuration) {
  const sigset_t signals = get_handled_signals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  ChildResult last;
  std::string trial_error;
  int confirmed_status = 0;  // Of the last exit of the confirmed version.
  for (int short_run_count = 0;;) {
    const bool is_trial = last.has_trial_request;
    Result<SoftwareRecord> stored =
        read_record_with_timeout(configuration, is_trial ? kTrialRecordName : kConfirmedRecordName);
    if (stored && !is_trial && short_run_count >= kMaxShortRunCount)
      stored = make_error(ErrorCode::Io, "{} {}", stored->version.name, describe_exit_status(confirmed_status));
    SoftwareRecord record = stored.value_or(SoftwareRecord());
    record.supervisor_id = getpid();
    record.trial_error = std::exchange(trial_error, "");
    record.trial_output = record.trial_error.empty() ? "" : last.output;
    record.fault =
        stored ? "" : "the node runs the version that was installed before launch, because " + stored.error().message;

    const TimePoint start_time = TimePoint::clock::now();
    last = run_child(configuration, record, is_trial);
    const bool is_kept = is_trial && is_stored_as(configuration, kConfirmedRecordName, record);
    if (is_kept) short_run_count = 0;
    if (!last.is_stopping && last.has_trial_request) continue;
    if (!last.is_stopping && is_trial && !is_kept) {
      trial_error = last.has_timed_out ? fmt::format("was not confirmed within {} s", record.timeout_s)
                                       : describe_exit_status(last.status);
      continue;
    }
    if (last.is_stopping || record.version.directory.empty())
      std::exit(WIFEXITED(last.status) ? WEXITSTATUS(last.status) : EXIT_FAILURE);
    confirmed_status = last.status;
    short_run_count = last.heartbeat_time - start_time >= kMinRunTime ? 0 : short_run_count + 1;
    std::this_thread::sleep_for(kRestartDelay);
  }
}

}  // namespace crossflow
