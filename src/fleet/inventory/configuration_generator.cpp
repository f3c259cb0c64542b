#include "fleet/inventory/configuration_generator.hpp"

#include <fmt/format.h>

#include "base/file_system/file_system.hpp"
#include "base/text/text_file.hpp"
#include "daemon/configuration/configuration.hpp"
#include "fleet/authority/key_directory.hpp"
#include "fleet/inventory/inventory_reader.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// Compares each configuration with the earlier ones.
class FleetChecker {
 public:
  Result<> add_node(const InventoryNode& node, const NodeConfiguration& configuration) {
    const NodeSettings& settings = configuration.node;
    std::map<std::string, std::string> shared_values{{"mtu", std::to_string(settings.symbol_format.mtu)},
                                                     {"generation_size", std::to_string(settings.generation_size)},
                                                     {"round_period_ms", std::to_string(settings.round_period / 1ns)},
                                                     {"routing", std::string(to_string(settings.routing))},
                                                     {"coding", std::string(to_string(settings.coding))}};
    std::map<std::string, std::string> file_values = configuration.startup_values;
    if (node.role == Role::Satellite) shared_values["tenants"] = file_values["tenants"];
    for (const char* key : {"store.locations", "store.catalog"}) {
      if (node.role == Role::Ground) shared_values[key] = file_values[key];
    }
    for (const auto& [key, value] : shared_values) {
      const auto& [first_name, first_value] = first_values_.try_emplace(key, node.name, value).first->second;
      if (value != first_value)
        return make_error(ErrorCode::InvalidArgument, "{}: it must equal that of {}", key, first_name);
    }
    if (settings.ports.empty() && configuration.backhaul_listen.empty())
      return make_error(ErrorCode::InvalidArgument, "it has neither a link nor a port");
    RETURN_IF_ERROR(check_configured_role(configuration, node.role));
    return node.address.empty() ? Result<>() : add_host_resources(node, configuration);
  }

 private:
  Result<> add_host_resources(const InventoryNode& node, const NodeConfiguration& configuration) {
    const std::string host = node.address.substr(0, node.address.rfind(':'));
    for (const std::string& resource : {configuration.state_directory, configuration.api.socket_path,
                                        configuration.api.metrics_address.value_or("")}) {
      const std::string& user = resource_users_.try_emplace({host, resource}, node.name).first->second;
      if (resource.empty() || user == node.name) continue;
      return make_error(ErrorCode::InvalidArgument, "{} on the same host also uses {}", user, resource);
    }
    return {};
  }

  std::map<std::string, std::pair<std::string, std::string>> first_values_;  // By key: a node and its value.
  std::map<std::pair<std::string, std::string>, std::string> resource_users_;
};

/// A configuration under a hidden name in the output directory, where its relative paths resolve as they will later.
class StagedFile {
 public:
  explicit StagedFile(const fs::path& directory) : path_(directory / ".staged-configuration") {}
  StagedFile(const StagedFile&) = delete;
  ~StagedFile() { std::ignore = get_posix_file_system().remove_path(path_); }

  /// An error omits this file's name and line, which mean nothing to the user.
  Result<NodeConfiguration> load_configuration(const InventoryNode& node, FleetChecker& checker) const {
    RETURN_IF_ERROR(write_text_file(path_, node.configuration));
    Result<NodeConfiguration> configuration = load_node_configuration(path_);
    const Result<> result = configuration.and_then([&](const auto& loaded) { return checker.add_node(node, loaded); });
    if (result) return configuration;
    std::string problem = result.error().message;
    if (problem.starts_with(path_.string())) problem.erase(0, problem.find(' ', path_.string().size()) + 1);
    return make_error(ErrorCode::InvalidArgument, "node {}: {}", node.name, problem);
  }

 private:
  fs::path path_;
};

Result<> check_certificates(std::span<const InventoryNode> nodes, const fs::path& key_directory) {
  ASSIGN_OR_RETURN(const auto subjects, list_issued_subjects(key_directory));
  std::map<std::string, std::string_view> roles;  // Of the newest certificate of each name.
  for (const CertificateSubject& subject : subjects) roles[subject.identity.name] = get_role_name(subject);
  for (const InventoryNode& node : nodes) {
    if (roles[node.name] == to_string(node.role)) continue;
    return make_error(ErrorCode::InvalidArgument,
                      "node {0}: {1} has no {2} of this name; run: crossflow keys issue --role {2} {0}", node.name,
                      key_directory.string(), to_string(node.role));
  }
  return {};
}

/// Returns what the node needs once `path` has been replaced, or an empty text if the file would not change.
Result<std::string> describe_change(const fs::path& path, const InventoryNode& node, const NodeConfiguration& changed) {
  if (!get_posix_file_system().has_path(path).value_or(true)) return "new; start the node";
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  if (text == node.configuration) return "";
  if (!text.starts_with(kGeneratedHeader))
    return make_error(ErrorCode::AlreadyExists, "{} was not generated from an inventory; move it away", path.string());
  const Result<NodeConfiguration> previous = load_node_configuration(path);
  if (!previous) return "restart the node";
  std::vector<std::string> keys = list_restart_keys(*previous, changed);
  if (node.role != Role::Satellite && changed.backhaul_listen.empty() && has_only_appended_ports(*previous, changed))
    std::erase(keys, "ports");
  return keys.empty() ? "reload the node" : fmt::format("restart the node, because of {}", fmt::join(keys, ", "));
}

}  // namespace

Result<std::vector<std::string>> generate_configurations(const InventoryOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<InventoryNode> nodes, read_inventory(options.inventory_path));
  if (options.key_directory) RETURN_IF_ERROR(check_certificates(nodes, *options.key_directory));
  RETURN_IF_ERROR(create_directories(get_posix_file_system(), options.output_directory));
  const StagedFile staged(options.output_directory);
  FleetChecker checker;
  std::vector<std::pair<fs::path, std::string_view>> changed_files;
  std::vector<std::string> lines;
  for (const InventoryNode& node : nodes) {
    const fs::path path = fs::path(options.output_directory) / (node.name + ".toml");
    ASSIGN_OR_RETURN(const NodeConfiguration configuration, staged.load_configuration(node, checker));
    ASSIGN_OR_RETURN(const std::string change, describe_change(path, node, configuration));
    if (change.empty()) continue;
    changed_files.emplace_back(path, node.configuration);
    lines.push_back(fmt::format("{}: {}", path.string(), change));
  }
  for (const auto& [path, text] : changed_files) RETURN_IF_ERROR(write_text_file(path, text));
  return lines;
}

}  // namespace crossflow
