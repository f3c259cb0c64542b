#include "testbed/emulator/node_processes.hpp"

#include <fcntl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>

namespace crossflow {
namespace {

constexpr double kRestartDelaySeconds = 1;
constexpr int kExecFailureStatus = 127;
/// With more nodes per core than this, satellites and stations get a lower priority. An equal share of a saturated CPU
/// is far too little for the launcher and the ground nodes, each of which serves the whole fleet.
constexpr std::size_t kMaxEqualPriorityNodesPerCore = 16;
constexpr int kMeshNiceIncrement = 10;

/// posix_spawn() cannot set a parent-death signal, and fork() would copy the page tables of hundreds of threads.
[[gnu::noinline]] pid_t spawn_process(const char* const* arguments, const char* const* environment,
                                      const char* working_directory, int log_descriptor) {
  const pid_t parent_id = ::getpid();
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const pid_t process_id = ::vfork();
  if (process_id != 0) return process_id;
  // In a process group of its own, the node does not receive the terminal's Ctrl-C.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_id && ::setpgid(0, 0) == 0 &&
      ::chdir(working_directory) == 0 && ::dup2(log_descriptor, STDOUT_FILENO) >= 0 &&
      ::dup2(log_descriptor, STDERR_FILENO) >= 0) {
    ::closefrom(STDERR_FILENO + 1);  // libcurl opens its sockets without SOCK_CLOEXEC.
    ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    ::execve(arguments[0], const_cast<char* const*>(arguments), const_cast<char* const*>(environment));
  }
  ::_exit(kExecFailureStatus);
}

Result<pid_t> spawn_node(const std::string& executable_path, const std::filesystem::path& directory,
                         const std::vector<std::string>& environment_entries) {
  std::vector<const char*> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  for (const std::string& entry : environment_entries) environment.push_back(entry.c_str());
  environment.push_back(nullptr);
  const FileDescriptor log(::open((directory / kNodeLogName).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  const std::string configuration_path = directory / kNodeConfigurationName;
  const char* const arguments[] = {executable_path.c_str(), "node", "--config", configuration_path.c_str(), nullptr};
  const pid_t process_id = log ? spawn_process(arguments, environment.data(), directory.c_str(), log.get()) : -1;
  if (process_id < 0) return make_errno_error(ErrorCode::Io, "cannot start a node in {}", directory.string());
  return process_id;
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

NodeProcesses::NodeProcesses(const RunContext& context, const ProgressDisplay& display)
    : context_(context),
      display_(display),
      executable_path_(context.options.node_executable.empty()
                           ? std::filesystem::read_symlink("/proc/self/exe")
                           : std::filesystem::absolute(context.options.node_executable)),
      nodes_(context.scenario.nodes.size()) {
  context_.loop.set_child_exit_handler([this] { reap_processes(WNOHANG); });
}

void NodeProcesses::start_nodes() {
  // Processes with equal addresses share the branch predictor's state, which saves 10% of their CPU time
  // (journal/event-loop.md). Nodes that listen beyond loopback keep their address randomization.
  if (!context_.options.hosts.is_distributed()) ::personality(ADDR_NO_RANDOMIZE);
  for (const NodeIndex node : context_.deployment.local_nodes) start_node_if_due(node);
}

void NodeProcesses::schedule_faults() {
  is_starting_ = false;
  speed_limiter_.schedule_faults();
  for (const ScenarioFault& fault : context_.scenario.faults) {
    // A node's emulated network applies its isolations.
    if (fault.action == FaultAction::Isolate || !context_.deployment.is_local(fault.node)) continue;
    if (context_.options.hosts.is_resumed && fault.get_end_s() < context_.loop.get_time_s()) continue;
    context_.loop.schedule_task(fault.at_s, [this, &fault] { begin_fault(fault); });
  }
}

void NodeProcesses::stop_faults() {
  is_stopped_ = true;
  for (const auto& [process_id, node] : process_nodes_) {
    if (std::exchange(nodes_[node].pause_count, 0) > 0) send_signal(node, SIGCONT);
  }
}

void NodeProcesses::kill_nodes() {
  is_stopped_ = true;
  for (const auto& [process_id, node] : process_nodes_) {
    nodes_[node].is_killed = true;
    send_signal(node, SIGKILL);
  }
  reap_processes(/*wait_options=*/0);
}

std::optional<pid_t> NodeProcesses::find_responsive_process(NodeIndex node) const {
  const NodeState& state = nodes_[node];
  return state.is_killed || state.pause_count > 0 ? std::nullopt : state.process_id;
}

double NodeProcesses::get_cpu_seconds() const {
  double total = 0;
  for (const auto& [role, cpu_s] : get_role_cpu_seconds()) total += cpu_s;
  return total;
}

std::map<Role, double> NodeProcesses::get_role_cpu_seconds() const {
  std::map<Role, double> totals = reaped_cpu_seconds_;
  for (const auto& [process_id, node] : process_nodes_) {
    clockid_t clock{};
    timespec time{};
    if (::clock_getcpuclockid(process_id, &clock) == 0) ::clock_gettime(clock, &time);
    totals[context_.scenario.nodes[node].role] += time.tv_sec + time.tv_nsec * 1e-9;
  }
  return totals;
}

std::vector<std::string> NodeProcesses::get_unexpected_exits() const {
  const std::lock_guard lock(mutex_);
  return unexpected_exits_;
}

void NodeProcesses::begin_fault(const ScenarioFault& fault) {
  if (is_stopped_) return;
  NodeState& state = nodes_[fault.node];
  if (fault.action == FaultAction::Pause) {
    ++state.pause_count;
    send_signal(fault.node, SIGSTOP);
  } else {
    ++state.outage_count;
    state.is_killed = true;
    state.needs_wipe |= fault.action == FaultAction::Wipe;
    send_signal(fault.node, SIGKILL);
  }
  context_.loop.schedule_task(fault.get_end_s(), [this, fault] { end_fault(fault); });
}

void NodeProcesses::end_fault(const ScenarioFault& fault) {
  if (is_stopped_) return;
  NodeState& state = nodes_[fault.node];
  if (fault.action != FaultAction::Pause) {
    --state.outage_count;
    start_node_if_due(fault.node);
  } else if (--state.pause_count == 0) {
    send_signal(fault.node, SIGCONT);
  }
}

void NodeProcesses::send_signal(NodeIndex node, int number) const {
  if (const std::optional<pid_t> process_id = nodes_[node].process_id) ::kill(*process_id, number);
}

void NodeProcesses::start_node_if_due(NodeIndex node) {
  NodeState& state = nodes_[node];
  if (is_stopped_ || state.process_id || state.outage_count > 0) return;
  const std::filesystem::path directory = context_.deployment.get_node_directory(node);
  if (std::exchange(state.needs_wipe, false)) {
    const Result<> result = remove_tree(get_posix_file_system(), directory / kNodeStateName);
    if (!result) return context_.loop.abort_run(result.error());
  }
  const Result<pid_t> process_id =
      spawn_node(executable_path_, directory, speed_limiter_.list_environment_entries(node));
  if (!process_id) return context_.loop.abort_run(process_id.error());
  state.process_id = *process_id;
  state.is_killed = false;
  process_nodes_[*process_id] = node;
  if (context_.scenario.nodes[node].role != Role::Ground &&
      context_.deployment.local_nodes.size() > kMaxEqualPriorityNodesPerCore * std::thread::hardware_concurrency()) {
    ::setpriority(PRIO_PROCESS, *process_id, ::getpriority(PRIO_PROCESS, 0) + kMeshNiceIncrement);
  }
  if (state.pause_count > 0) send_signal(node, SIGSTOP);
}

void NodeProcesses::reap_processes(int wait_options) {
  while (!process_nodes_.empty()) {
    int status = 0;
    rusage usage{};
    const pid_t process_id = ::wait4(-1, &status, wait_options, &usage);
    if (process_id <= 0) return;
    const auto entry = process_nodes_.extract(process_id);
    if (!entry) continue;
    const NodeIndex node = entry.mapped();
    for (const timeval& time : {usage.ru_utime, usage.ru_stime})
      reaped_cpu_seconds_[context_.scenario.nodes[node].role] += time.tv_sec + time.tv_usec * 1e-6;
    nodes_[node].process_id.reset();
    context_.recorder.record_node_exit(node);
    if (!nodes_[node].is_killed) handle_unexpected_exit(node, status);
    start_node_if_due(node);
  }
}

void NodeProcesses::handle_unexpected_exit(NodeIndex node, int status) {
  const double time_s = context_.loop.get_time_s();
  const std::filesystem::path log_path = context_.deployment.get_node_directory(node) / kNodeLogName;
  const std::string message = fmt::format(
      "node {} exited {} with {}; the last line of {} is: {}", context_.scenario.nodes[node].name,
      is_starting_ ? "before the run" : fmt::format("by itself at {:.1f} s", time_s),
      WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status)) : fmt::format("code {}", WEXITSTATUS(status)),
      log_path.string(), read_last_line(log_path));
  if (is_starting_) {
    context_.loop.abort_run({ErrorCode::Io, message});
  } else {
    display_.print_message("Warning: " + message);
    context_.recorder.record_crash({node, time_s, kRestartDelaySeconds});
  }
  begin_fault({time_s, node, FaultAction::Kill, kRestartDelaySeconds});
  const std::lock_guard lock(mutex_);
  unexpected_exits_.push_back(message);
}

}  // namespace crossflow
