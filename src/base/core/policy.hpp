// The operator's tenant policy.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/units.hpp"

namespace crossflow {

struct TenantTerms {
  double weight = 1;                             ///< Bargaining power.
  Rate min_rate;                                 ///< Disagreement point.
  std::optional<ByteCount> spool_quota_bytes;    ///< Per satellite; nullopt selects the spool's default quota.
  std::optional<ByteCount> spool_reserve_bytes;  ///< Per satellite: what the other tenants must leave.

  bool operator==(const TenantTerms&) const = default;
};

struct TenantPolicy {
  TenantTerms fleet_terms;
  /// Replaces `fleet_terms` for the flows that start in the named domain.
  std::map<std::string, TenantTerms, std::less<>> domain_terms;
  /// The tenant has no general entry or setting, so the quota in `fleet_terms` is 0, and no domain inherits it.
  bool is_domain_only = false;

  [[nodiscard]] const TenantTerms& get_terms(std::string_view domain) const {
    const auto entry = domain_terms.find(domain);
    return entry == domain_terms.end() ? fleet_terms : entry->second;
  }
  bool operator==(const TenantPolicy&) const = default;
};

/// Keyed by tenant name. A satellite refuses new files of a tenant that is not listed.
using FleetPolicy = std::map<std::string, TenantPolicy, std::less<>>;

}  // namespace crossflow
