#include "fleet/documents/tenant_setting.hpp"

#include "base/naming/names.hpp"

namespace crossflow {
namespace {

struct FieldDescription {
  std::string_view name;
  double min_value;
  double max_value;
};

/// Indexed by SettingField.
constexpr FieldDescription kFields[] = {
    {"weight", 1e-6, 1e6}, {"min_rate_mbps", 0, 1e7}, {"spool_quota_bytes", 0, 9e15}, {"spool_reserve_bytes", 0, 9e15}};

void set_field(TenantTerms& terms, SettingField field, double value) {
  switch (field) {
    case SettingField::Weight:
      terms.weight = value;
      break;
    case SettingField::MinRate:
      terms.min_rate = Rate::from_megabits_per_second(value);
      break;
    case SettingField::SpoolQuota:
      terms.spool_quota_bytes = static_cast<std::uint64_t>(value);
      break;
    case SettingField::SpoolReserve:
      terms.spool_reserve_bytes = static_cast<std::uint64_t>(value);
      break;
  }
}

}  // namespace

std::string_view to_string(SettingField field) { return kFields[static_cast<std::size_t>(field)].name; }

Result<> validate_setting(const TenantSetting& setting) {
  RETURN_IF_ERROR(validate_tenant_name(setting.key.tenant));
  if (!setting.key.domain.empty() && !validate_tenant_name(setting.key.domain)) {
    return make_error(ErrorCode::InvalidArgument, "domain {:?} does not follow the rules for tenant names",
                      setting.key.domain);
  }
  const FieldDescription& field = kFields[static_cast<std::size_t>(setting.key.field)];
  if (setting.value && !(*setting.value >= field.min_value && *setting.value <= field.max_value)) {
    return make_error(ErrorCode::InvalidArgument, "{} is {}, expected {:g} to {:g}", field.name, *setting.value,
                      field.min_value, field.max_value);
  }
  return {};
}

FleetPolicy apply_settings(FleetPolicy policy, std::span<const TenantSetting> settings) {
  for (auto& [name, tenant] : policy) {
    if (tenant.is_domain_only) tenant.fleet_terms.spool_quota_bytes.reset();
  }
  for (const auto& [key, value] : settings) {
    if (!value) continue;
    TenantPolicy& tenant = policy.try_emplace(key.tenant, TenantPolicy{.is_domain_only = true}).first->second;
    if (key.domain.empty()) tenant.is_domain_only = false;
    TenantTerms& terms = key.domain.empty()
                             ? tenant.fleet_terms
                             : tenant.domain_terms.try_emplace(key.domain, tenant.fleet_terms).first->second;
    set_field(terms, key.field, *value);
    if (key.domain.empty() && key.field >= SettingField::SpoolQuota) {
      // A configured domain row that states no quota or reserve must not exempt its domain from the tenant's.
      const auto member =
          key.field == SettingField::SpoolQuota ? &TenantTerms::spool_quota_bytes : &TenantTerms::spool_reserve_bytes;
      for (auto& [domain, domain_terms] : tenant.domain_terms) {
        if (!(domain_terms.*member)) domain_terms.*member = terms.*member;
      }
    }
  }
  // A domain's setting must not admit a tenant to the other domains.
  for (auto& [name, tenant] : policy) {
    if (tenant.is_domain_only) tenant.fleet_terms.spool_quota_bytes = 0;
  }
  return policy;
}

}  // namespace crossflow
