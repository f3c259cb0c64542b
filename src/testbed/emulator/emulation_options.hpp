// The options of `crossflow emulate` (docs/testbed.md).
#pragma once

#include "testbed/run_record/run_options.hpp"

namespace crossflow {

/// For a run across several hosts. Every member but `index` and `is_resumed` is the same on all of them.
struct HostOptions {
  std::vector<std::string> addresses;  ///< Empty for a run on this host alone.
  std::size_t index = 0;
  double start_time_s = 0;     ///< The Unix time of second 0.
  std::string key_directory;   ///< Holds a copy of the CA that all hosts use.
  std::string placement_path;  ///< Empty selects assign_hosts().
  /// The nodes of one address listen on consecutive UDP ports from this one.
  std::uint16_t first_port = 10'000;
  /// If not 0, packets to another host share datagrams of up to this size, which saves the real network's cost for each
  /// packet. Off because larger datagrams than the path's MTU are fragmented; turn it on if the hosts have a large MTU
  /// (journal/packed-datagrams.md).
  std::size_t pack_bytes = 0;
  bool is_resumed = false;  ///< Continues the run of a launcher that died, on the same disk.

  [[nodiscard]] bool is_distributed() const { return !addresses.empty(); }
};

struct EmulationOptions {
  RunOptions run;
  HostOptions hosts;
  /// Directories, or s3:// URLs, under each of which the run creates a store. Empty selects the output directory.
  std::vector<std::string> store_locations;
  std::string catalog;                        ///< A PostgreSQL URI, or empty for SQLite.
  std::string node_executable;                ///< Empty selects the launcher's own.
  std::vector<std::string> sampled_programs;  ///< Process names whose CPU time is reported beside that of the nodes.
  double warm_up_s = kWarmUpSeconds;
  std::uint16_t report_port = 0;  ///< Of the live report on 127.0.0.1; 0 selects a free port.
  /// Leaves released files in the store for inspection. Off because the store then grows with the whole run
  /// (journal/emulator.md).
  bool keeps_files = false;
  /// Runs until a signal and accepts the user's own files. Off because such a run has no end to score; turn it on to
  /// try the client commands (journal/emulator.md).
  bool keeps_running = false;
};

}  // namespace crossflow
