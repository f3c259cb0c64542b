// What a node's process measures about itself. Counters start at 0 in each process.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/core/time.hpp"

namespace crossflow {

struct ProcessStatistics {
  Duration uptime{};
  Duration cpu_time{};  ///< User and system time of all threads.
  std::uint64_t resident_bytes = 0;
  std::uint64_t max_resident_bytes = 0;
  std::uint64_t open_descriptors = 0;
};

struct LoopStatistics {
  std::uint64_t wakeups = 0;
  std::uint64_t polls = 0;
  std::uint64_t timed_steps = 0;  ///< Steps that a deadline caused. The next three members describe these.
  std::uint64_t late_steps = 0;   ///< Started more than one poll interval after their scheduled time.
  Duration total_lateness{};
  Duration max_lateness{};
};

/// Byte counts are UDP payload bytes.
struct NetworkCounters {
  std::uint64_t sent_datagrams = 0;  ///< Everything that the protocol sent, whether or not it was then dropped.
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_datagrams = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_batches = 0;       ///< Kernel messages: one per datagram without segmentation offload.
  std::uint64_t failed_datagrams = 0;   ///< Refused by the kernel.
  std::uint64_t ignored_datagrams = 0;  ///< Received from an address that belongs to no port.
};

/// What one kind of network counts beyond NetworkCounters, by name.
using DriverCounters = std::map<std::string, std::uint64_t>;

struct IntakeCounters {
  std::uint64_t refused_files = 0;           ///< API submissions that found the spool or a quota full.
  std::uint64_t watch_accepted_files = 0;    ///< Files that watched directories added to the spool.
  std::uint64_t watch_rejected_entries = 0;  ///< Entries of watched directories that cannot be sent.
  std::uint64_t watch_pending_files = 0;     ///< A gauge: found, but unfinished or waiting for spool space.
  std::uint64_t watch_blocked_entries = 0;   ///< A gauge: rejected, and still present.
  std::uint64_t watch_ignored_entries = 0;   ///< A gauge.
};

}  // namespace crossflow
