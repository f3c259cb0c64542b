// What a watched directory has not sent, and why.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace crossflow {

struct WatchEntryReport {
  std::string name;   ///< Relative to the watched directory.
  std::string state;  ///< "rejected", "waiting" or "ignored".
  std::string reason;
};

struct WatchReport {
  std::string directory;
  std::string tenant;
  std::uint64_t pending_count = 0;   ///< Files that are unfinished or wait for the spool.
  std::uint64_t rejected_count = 0;  ///< Includes the files for which the node has seen neither a rename nor a marker.
  std::uint64_t ignored_count = 0;
  std::vector<WatchEntryReport> entries;  ///< The first few of each state.
};

}  // namespace crossflow
