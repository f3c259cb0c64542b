// The short keys by which control messages name tenants and domains.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/policy.hpp"

namespace crossflow {

std::uint32_t hash_name(std::string_view name);
/// Tenants of `policy` whose hashes collide get consecutive keys.
std::uint32_t compute_tenant_key(const FleetPolicy& policy, std::string_view tenant);

}  // namespace crossflow
