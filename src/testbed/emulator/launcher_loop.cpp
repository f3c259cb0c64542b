#include "testbed/emulator/launcher_loop.hpp"

#include <sys/signalfd.h>

#include <csignal>

#include "daemon/runtime/clock.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxRequestThreads = 16'384;
/// A condition may depend on the time.
constexpr Duration kMaxSleep = 50ms;

FileDescriptor open_signal_descriptor() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the children's exit status.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, number);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaddset(&signals, SIGHUP);  // It stays ignored under nohup.
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  CROSSFLOW_CHECK(descriptor);
  return descriptor;
}

}  // namespace

LauncherLoop::LauncherLoop()
    : signal_descriptor_(open_signal_descriptor()),
      request_workers_(kMaxRequestThreads, completions_),
      disk_workers_(std::max(4U, std::thread::hardware_concurrency()), completions_) {
  set_time_origin(WallTime::clock::now());
  watch_descriptor(signal_descriptor_.get(), [this] { read_signals(); });
}

void LauncherLoop::stop_workers() {
  completions_.close();
  request_workers_.stop();
  disk_workers_.stop();
}

void LauncherLoop::set_time_origin(WallTime time_origin) {
  wall_origin_ = time_origin;
  origin_ = read_wall_clock().to_time_point(time_origin);
}

void LauncherLoop::schedule_task(double time_s, Task task) {
  timers_.emplace(origin_ + from_seconds(time_s), std::move(task));
}

void LauncherLoop::schedule_periodic_task(double first_time_s, double period_s, Task task) {
  schedule_task(first_time_s, [this, first_time_s, period_s, periodic_task = std::move(task)]() mutable {
    periodic_task();
    schedule_periodic_task(std::max(first_time_s + period_s, get_time_s()), period_s, std::move(periodic_task));
  });
}

void LauncherLoop::watch_descriptor(int descriptor, Task handler) {
  descriptors_.push_back(descriptor);
  descriptor_handlers_.push_back(std::move(handler));
}

Result<> LauncherLoop::run_until(const std::function<bool()>& condition) {
  return finish_tasks([&] { return is_interrupted_ || condition(); });
}

Result<> LauncherLoop::finish_tasks(const std::function<bool()>& condition) {
  while (true) {
    for (const Task& handler : descriptor_handlers_) handler();
    const TimePoint now = TimePoint::clock::now();
    completions_.run_tasks(now);
    while (!timers_.empty() && timers_.begin()->first <= now) timers_.extract(timers_.begin()).mapped()();
    if (!status_ || condition()) return status_;
    completions_.wait_for_input(
        descriptors_, get_earliest(now + kMaxSleep, timers_.empty() ? OptionalTime() : timers_.begin()->first));
  }
}

void LauncherLoop::abort_run(Error error) {
  if (status_) status_ = tl::make_unexpected(std::move(error));
}

void LauncherLoop::read_signals() {
  for (signalfd_siginfo signal{}; ::read(signal_descriptor_.get(), &signal, sizeof(signal)) > 0;) {
    if (signal.ssi_signo != SIGCHLD) {
      is_interrupted_ = true;
    } else if (child_exit_handler_) {
      child_exit_handler_();
    }
  }
}

}  // namespace crossflow
