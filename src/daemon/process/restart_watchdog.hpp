// Bounds the time for which a restart inside the process keeps a node off the mesh.
#pragma once

#include <thread>

#include "base/core/error.hpp"

namespace crossflow {

/// Fails if a thread of this process stays in one uninterruptible wait for 10 s, for which the call blocks. Nothing can
/// end such a thread, so a restart would not complete.
Result<> check_threads_stoppable();

/// Executes the program again with its arguments, unless the result is destroyed within 15 s. That ends a thread that
/// is blocked in a system call, and is otherwise equal to a crash.
[[nodiscard]] std::jthread start_restart_watchdog();

}  // namespace crossflow
