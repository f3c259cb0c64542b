#include "daemon/http/close_interruption.hpp"

#include <pthread.h>

#include <csignal>
#include <ctime>
#include <mutex>

namespace crossflow {
namespace {

constexpr int kInterruptionSignal = SIGURG;
constexpr timespec kInterruptionInterval{.tv_nsec = 1'000'000};

void install_signal_handler() {
  static std::once_flag installation;
  std::call_once(installation, [] {
    struct sigaction action{};
    action.sa_handler = [](int /*signal_number*/) {};
    action.sa_flags = SA_RESTART;
    sigaction(kInterruptionSignal, &action, nullptr);
  });
}

}  // namespace

void interrupt_close(std::jthread& thread) {
  install_signal_handler();
  pthread_kill(thread.native_handle(), kInterruptionSignal);
}

void close_without_lingering(FileDescriptor descriptor) {
  install_signal_handler();
  sigevent event{.sigev_signo = kInterruptionSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();  // Older versions of glibc do not define sigev_notify_thread_id.
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  const itimerspec schedule{.it_interval = kInterruptionInterval, .it_value = kInterruptionInterval};
  timer_settime(timer, 0, &schedule, nullptr);
  descriptor = FileDescriptor();
  timer_delete(timer);
}

}  // namespace crossflow
