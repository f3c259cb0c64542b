#include "mesh/control/merge_detector.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"

namespace crossflow {

void MergeDetector::record_round(const RoundInput& input, TimePoint now) {
  members_.clear();
  for (const SatelliteState& satellite : input.satellites) members_.push_back(satellite.id);
  std::erase_if(arrival_times_,
                [&](const auto& entry) { return !is_remote(entry.first) || now >= entry.second + timeout_; });
}

bool MergeDetector::record_arrival(MemberId member, TimePoint now) {
  if (!is_remote(member) || arrival_times_.size() >= kMaxDomainMembers) return false;
  return arrival_times_.insert_or_assign(member, now).second;
}

bool MergeDetector::record_links(const DomainState& state) {
  const std::set<MemberId> previous_peers = std::exchange(remote_peers_, {});
  for (const auto& [id, satellite] : state) {
    for (const LinkState& link : satellite.links) {
      if (link.peer && is_remote(*link.peer)) remote_peers_.insert(*link.peer);
    }
  }
  return !std::ranges::includes(previous_peers, remote_peers_);
}

}  // namespace crossflow
