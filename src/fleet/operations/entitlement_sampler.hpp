// Integrates the tenants' bargained shares that the satellites report.
#pragma once

#include <map>
#include <string>

#include "base/core/entitlement_sample.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct FleetSnapshot;

class EntitlementSampler {
 public:
  /// Returns the bytes to which its share has entitled each tenant since the previous call. Call it periodically.
  EntitlementSample sample_bytes(const FleetSnapshot& snapshot);

 private:
  OptionalTime sample_time_;
  /// By tenant and satellite: the bytes of an old report, which count once its successor confirms a share.
  std::map<std::pair<std::string, std::string>, double> unconfirmed_bytes_;
};

}  // namespace crossflow
