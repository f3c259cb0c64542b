#include "base/core/enum_names.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"

namespace crossflow {
namespace {

struct PolicyOptions {
  FleetOptions fleet;
  std::string tenant;
  std::string domain;
  std::map<SettingField, std::optional<double>> values;
  /// Publishes without the catalog. It is off because a concurrent change can then override this one; use it for an
  /// urgent change during an outage (journal/bugs/bug-322-unordered-policy-change.md).
  bool may_be_unordered = false;
};

struct FieldOption {
  SettingField field;
  const char* name;
  const char* description;
};

constexpr FieldOption kFieldOptions[] = {
    {SettingField::Weight, "--weight", "The tenant's bargaining power"},
    {SettingField::MinRate, "--min-rate-mbps", "The rate that is granted before the surplus is shared"},
    {SettingField::SpoolQuota, "--spool-quota", "The spool bytes that the tenant may use on each satellite"},
    {SettingField::SpoolReserve, "--spool-reserve",
     "The spool bytes that other tenants must leave it on each satellite"},
};

/// CLI11's own converters refuse a fraction or round to six digits.
std::string convert_size_to_bytes(const std::string& text) {
  static constexpr std::string_view kUnits[] = {"B", "kB", "MB", "GB", "TB", "KiB", "MiB", "GiB", "TiB"};
  static constexpr double kUnitBytes[] = {1, 1e3, 1e6, 1e9, 1e12, 0x1p10, 0x1p20, 0x1p30, 0x1p40};
  char* unit = nullptr;
  const double number = std::strtod(text.c_str(), &unit);
  if (unit == text.c_str()) throw CLI::ValidationError("expected a size such as 50GB");
  while (*unit == ' ') ++unit;
  const Result<std::size_t> unit_index = find_name_index("unit", kUnits, *unit == '\0' ? "B" : unit);
  if (!unit_index) throw CLI::ValidationError(unit_index.error().message);
  return fmt::format("{:.0f}", number * kUnitBytes[*unit_index]);
}

Result<> change_policy(const PolicyOptions& options) {
  if (options.values.empty())
    return make_error(ErrorCode::InvalidArgument,
                      "give at least one of --weight, --min-rate-mbps, --spool-quota and --spool-reserve");
  std::vector<TenantSetting> settings;
  for (const auto& [field, value] : options.values)
    settings.push_back({{options.tenant, options.domain, field}, value});
  return publish_settings(options.fleet, settings, options.may_be_unordered);
}

}  // namespace

void add_policy_commands(CLI::App& app, int& exit_code) {
  CLI::App* const policy =
      app.add_subcommand("policy", "Change or show the fleet's tenant policy")->require_subcommand(1);
  const auto options = std::make_shared<PolicyOptions>();
  CLI::App* const set = policy->add_subcommand("set", "Sign new terms for a tenant, and spread them to every node");
  CLI::App* const unset =
      policy->add_subcommand("unset", "Withdraw published terms, so that the configured ones apply");
  for (const auto& [field, name, description] : kFieldOptions) {
    const auto set_value = [options, key = field](std::optional<double> value) { options->values[key] = value; };
    set->add_option_function<double>(name, set_value, description);
    unset->add_flag_callback(name, [set_value] { set_value(std::nullopt); }, description);
  }
  for (const char* name : {"--spool-quota", "--spool-reserve"})
    set->get_option(name)->transform(convert_size_to_bytes)->type_name("SIZE (50GB)");
  for (CLI::App* const command : {set, unset}) {
    command->add_option("tenant", options->tenant, "The tenant")->required();
    command->add_option("--domain", options->domain, "Limit the change to the satellites of this domain");
    command->add_flag("--unordered", options->may_be_unordered,
                      "Publish even without the catalog, at the risk of overriding a concurrent change");
    add_publishing_options(*command, options->fleet);
    add_json_option(*command, options->fleet);
    command->callback([options, &exit_code] { exit_code = report_result(change_policy(*options)); });
  }

  CLI::App* const show = policy->add_subcommand("show", "Show a node's tenants, published settings and revocations");
  add_showing_options(*show, options->fleet);
  show->callback([options, &exit_code] { exit_code = report_result(show_policy(options->fleet)); });
}

}  // namespace crossflow
