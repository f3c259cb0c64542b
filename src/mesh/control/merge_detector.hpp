// Tells a coordinator when satellites join its group, so that their first round need not wait for timers.
#pragma once

#include <map>
#include <set>

#include "mesh/control/state_codec.hpp"

namespace crossflow {

/// A satellite is remote if the last round did not include it. Each function reports a remote satellite once, because
/// one with another solver version can stay remote for good.
class MergeDetector {
 public:
  /// A remote satellite counts as new again after `timeout` without a message.
  explicit MergeDetector(Duration timeout) : timeout_(timeout) {}

  void record_round(const RoundInput& input, TimePoint now);
  /// Call when the state of `member` arrives. Returns true if it is remote and new.
  bool record_arrival(MemberId member, TimePoint now);
  /// Returns true if a link of `state` leads to a remote satellite to which the previous state had none.
  bool record_links(const DomainState& state);

 private:
  [[nodiscard]] bool is_remote(MemberId member) const { return !std::ranges::binary_search(members_, member); }

  Duration timeout_;
  std::vector<MemberId> members_;  ///< Of the last round, sorted.
  std::map<MemberId, TimePoint> arrival_times_;
  std::set<MemberId> remote_peers_;
};

}  // namespace crossflow
