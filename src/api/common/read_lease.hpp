// Asks the kernel whether a file has a writer (journal/unfinished-files.md).
#pragma once

#include <cstdint>

#include "base/core/posix.hpp"

namespace crossflow {

/// A writer is any descriptor or shared mapping that can write to the file, through any of its links.
enum class WriterState : std::uint8_t { Absent, Present, Unknown };

/// Returns true if this kernel sees each writer of the volume of `descriptor`.
bool has_local_volume(int descriptor);
/// Takes a read lease on `descriptor` if the result is Absent. The lease ends when the descriptor closes, or as soon as
/// a writer opens or truncates the file. The kernel answers only the owner of a local file, or a process with
/// CAP_LEASE.
WriterState acquire_read_lease(int descriptor);
/// As acquire_read_lease(), but keeps no lease.
WriterState detect_writer(int descriptor);
void release_read_lease(int descriptor);
/// Returns true if no writer has appeared since acquire_read_lease().
bool has_read_lease(int descriptor);

/// Returns true if a write through a shared mapping can leave all of the file's timestamps unchanged.
bool has_untimed_mappings(int descriptor);

}  // namespace crossflow
