// A system call on a hung volume has no timeout, so another thread watches the threads of the process through /proc.
#pragma once

#include <functional>
#include <thread>

#include "base/core/time.hpp"

namespace crossflow {

/// `is_sync` is true if the call is a sync, which a working disk can make slow too.
using HangHandler = std::function<void(int interval_count, bool is_sync)>;

/// After each `interval`, calls `handle_hang` for each file system call whose thread has not run for one or more whole
/// intervals. Does nothing without /proc. The monitor stops when the result is destroyed.
[[nodiscard]] std::jthread start_hang_monitor(Duration interval, HangHandler handle_hang);

}  // namespace crossflow
