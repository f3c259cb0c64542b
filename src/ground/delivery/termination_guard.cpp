#include "ground/delivery/termination_guard.hpp"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

namespace crossflow {
namespace {

// A signal handler can use only static state.
sem_t wakeup_semaphore;
std::atomic<int> received_signal = 0;

void handle_signal(int number) {
  received_signal = number;
  ::sem_post(&wakeup_semaphore);
}

}  // namespace

TerminationGuard::TerminationGuard(std::function<void()> prepare_exit) {
  ::sem_init(&wakeup_semaphore, 0, 0);
  thread_ = std::thread([prepare_exit = std::move(prepare_exit)] {
    TEMP_FAILURE_RETRY(::sem_wait(&wakeup_semaphore));
    if (received_signal == 0) return;
    prepare_exit();
    std::raise(received_signal);
    ::_exit(128 + received_signal);  // The first process of a container has no default action.
  });
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    struct sigaction action{};
    if (::sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = handle_signal;
    action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
    ::sigaction(number, &action, nullptr);
    handled_signals_.push_back(number);
  }
}

TerminationGuard::~TerminationGuard() {
  for (const int number : handled_signals_) std::signal(number, SIG_DFL);
  ::sem_post(&wakeup_semaphore);
  thread_.join();
}

}  // namespace crossflow
