#include "transfer/source/ground_steering.hpp"

#include <algorithm>

#include "base/core/random.hpp"
#include "mesh/forwarding/ground_selector.hpp"
#include "transfer/format/status_format.pb.h"

namespace crossflow {
namespace {

/// Half of the working nodes have a full weight, so this many keys fail for one address in 65,000.
constexpr int kMaxKeyCount = 16;
/// With one slow node of three, 99% of the streams take one of this many keys.
constexpr int kLikelyKeyCount = 4;

/// The low half is the next key, and the high half decides whether a weight accepts `address`.
std::uint64_t hash_address(GroundAddress address) { return derive_seed(address.value, /*label=*/0); }

GroundAddress get_next_address(GroundAddress address) { return {static_cast<std::uint32_t>(hash_address(address))}; }

}  // namespace

void GroundSteering::set_weights(const status_format::GroundWeights& weights, TimePoint now) {
  weights_.clear();
  for (int index = 0; index < std::min(weights.nodes_size(), weights.percentages_size()); ++index)
    weights_.emplace_back(weights.nodes(index), std::min(100U, weights.percentages(index)));
  expiry_time_ = weights_.empty() ? TimePoint::min() : now + kGroundWeightLifetime;
}

GroundAddress GroundSteering::steer_address(GroundAddress address, bool is_small_file, TimePoint now) const {
  if (address.is_node_id || now >= expiry_time_) return address;
  GroundAddress candidate = address;
  for (int index = 0; index < kMaxKeyCount; ++index, candidate = get_next_address(candidate)) {
    const std::uint32_t percentage = find_owner(candidate).second;
    if ((hash_address(candidate) >> 32) % 100 < (is_small_file ? percentage * percentage / 100 : percentage))
      return candidate;
  }
  return address;
}

std::vector<GroundAddress> GroundSteering::list_likely_addresses(GroundAddress address, TimePoint now) const {
  std::vector<GroundAddress> addresses{address};
  for (int index = 1; index < kLikelyKeyCount && now < expiry_time_; ++index) {
    address = get_next_address(address);
    const auto has_same_owner = [&](GroundAddress other) { return &find_owner(other) == &find_owner(address); };
    if (std::ranges::none_of(addresses, has_same_owner)) addresses.push_back(address);
  }
  return addresses;
}

bool GroundSteering::is_avoided(GroundAddress address, TimePoint now) const {
  return now < expiry_time_ && find_owner(address).second == 0;
}

bool GroundSteering::is_owner_replaced(GroundAddress address, NodeId reporter, TimePoint now) const {
  return is_avoided(address, now) && find_owner(address).first != reporter;
}

const GroundSteering::Weight& GroundSteering::find_owner(GroundAddress address) const {
  return *std::ranges::max_element(weights_, {},
                                   [&](const Weight& weight) { return score_ground_node(weight.first, address); });
}

}  // namespace crossflow
