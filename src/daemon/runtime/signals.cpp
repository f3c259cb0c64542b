#include "daemon/runtime/signals.hpp"

#include <pthread.h>

#include <csignal>

namespace crossflow {
namespace {

sigset_t make_signal_set(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  return set;
}

const sigset_t kControlSignals = make_signal_set({SIGTERM, SIGINT, SIGHUP});

}  // namespace

void block_control_signals() {
  pthread_sigmask(SIG_BLOCK, &kControlSignals, nullptr);
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
}

SignalListener::SignalListener(std::function<void()> on_stop, std::function<void()> on_reload)
    : thread_([stop = std::move(on_stop), reload = std::move(on_reload)](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), "signals");
        for (int number = 0; sigwait(&kControlSignals, &number) == 0;) {
          if (number != SIGHUP) stop();
          if (stop_token.stop_requested()) return;
          if (number == SIGHUP) reload();
        }
      }) {}

SignalListener::~SignalListener() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGHUP);
}

}  // namespace crossflow
