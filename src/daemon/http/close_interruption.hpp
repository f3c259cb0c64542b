// Limits the time that a client can make the server spend in close(2).
//
// A client of a Unix socket can attach a socket that has SO_LINGER and unsent data. Whoever releases its last reference
// waits for as long as the client chose, even if it only closes a connection or listener that has the unread message.
// Only a signal ends that wait.
#pragma once

#include <thread>

#include "base/core/posix.hpp"

namespace crossflow {

/// Ends such a wait of `thread`, if there is one now. Other system calls behave as under SA_RESTART.
void interrupt_close(std::jthread& thread);
void close_without_lingering(FileDescriptor descriptor);

}  // namespace crossflow
