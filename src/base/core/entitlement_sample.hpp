// What a ground node has seen of the tenants' bargained shares between two samples.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace crossflow {

using TenantBytes = std::map<std::string, double>;

/// The entitlements in one group of satellites that crosslinks connect.
struct GroupEntitlements {
  /// In `satellite_ids` of a group that may extend to satellites that the ground node does not hear.
  static constexpr std::uint32_t kUnknownSatellite = UINT32_MAX;

  std::set<std::uint32_t> satellite_ids;
  TenantBytes bytes;
};

using EntitlementSample = std::vector<GroupEntitlements>;

}  // namespace crossflow
