// Lets a station find the ground nodes after all its seeds have been replaced (journal/dialing-review.md).
#pragma once

#include "node/common/node.hpp"

namespace crossflow {

/// The addresses of the ground nodes with which the station has most recently had a session, in a file of its state
/// directory. Runs on the node's thread, and must not move after the first call. `environment` must outlive it.
class SavedAddresses {
 public:
  /// A missing or invalid file only leaves the station with its seeds.
  explicit SavedAddresses(const NodeEnvironment& environment);

  /// Saves those of `addresses` that have a session. While none has, and briefly afterwards, adds the saved ones.
  void merge_addresses(GroundAddresses& addresses, TimePoint now);

 private:
  const NodeEnvironment& environment_;
  std::string path_;
  std::vector<std::string> addresses_;  // The most recent first.
  TimePoint dial_end_time_;
  bool is_saving_ = false;
};

}  // namespace crossflow
