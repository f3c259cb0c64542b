// One published value of the tenant policy, and its effect on the configured policy.
#pragma once

#include <compare>
#include <span>

#include "base/core/error.hpp"
#include "base/core/policy.hpp"

namespace crossflow {

enum class SettingField : std::uint8_t { Weight, MinRate, SpoolQuota, SpoolReserve };

/// Returns the field's key in configuration files, which states its unit, such as min_rate_mbps.
std::string_view to_string(SettingField field);

struct SettingKey {
  std::string tenant;
  std::string domain;  ///< Empty for the whole fleet.
  SettingField field = SettingField::Weight;

  auto operator<=>(const SettingKey&) const = default;
};

struct TenantSetting {
  SettingKey key;
  std::optional<double> value;  ///< nullopt withdraws an earlier value, so that the configured one applies again.

  bool operator==(const TenantSetting&) const = default;
};

Result<> validate_setting(const TenantSetting& setting);

/// `settings` are ordered by key. A value adds its tenant or domain row if `policy` lacks it, and a new domain row
/// takes its other fields from the tenant's fleet-wide terms.
FleetPolicy apply_settings(FleetPolicy policy, std::span<const TenantSetting> settings);

}  // namespace crossflow
