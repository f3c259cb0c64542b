#include "mesh/allocation/name_hash.hpp"

#include <boost/crc.hpp>

namespace crossflow {

std::uint32_t hash_name(std::string_view name) {
  boost::crc_32_type checksum;
  checksum.process_bytes(name.data(), name.size());
  return checksum.checksum();
}

std::uint32_t compute_tenant_key(const FleetPolicy& policy, std::string_view tenant) {
  const std::uint32_t hash = hash_name(tenant);
  const auto collides = [hash](const auto& entry) { return hash_name(entry.first) == hash; };
  return hash + static_cast<std::uint32_t>(std::count_if(policy.begin(), policy.lower_bound(tenant), collides));
}

}  // namespace crossflow
