#include "fleet/inventory/inventory_reader.hpp"

#include <set>
#include <sstream>

#include "base/crypto/certificate_subject.hpp"
#include "base/text/configuration_table.hpp"
#include "base/text/text_file.hpp"
#include "base/text/toml_text.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxInventoryBytes = 64 << 20;
/// Bounds the backhaul, which joins every station with every ground node.
constexpr std::size_t kMaxGroundNodeCount = 256;
constexpr std::size_t kMaxStationCount = 4096;
constexpr std::string_view kNamePlaceholder = "{name}";
constexpr std::string_view kBuiltInDefaults = R"(
state_directory = "/var/lib/crossflow/{name}"
keys = { ca_certificate = "keys/ca.crt", certificate = "keys/{name}.crt", private_key = "keys/{name}.key" }
)";

struct LinkedPort {
  std::size_t peer_index = 0;
  Rate send_rate;
  Rate receive_rate;
};

struct Topology {
  std::vector<InventoryNode> nodes;
  std::vector<std::vector<LinkedPort>> ports;  ///< By node.
  std::map<std::string, std::size_t> indexes;
  std::set<std::string> addresses;
  std::optional<toml::table> backhaul;  ///< Replaces the ports of the backhaul.

  void add_link(std::size_t first, std::size_t second, Rate rate, Rate reverse_rate) {
    ports[first].push_back({second, rate, reverse_rate});
    ports[second].push_back({first, reverse_rate, rate});
  }
};

void read_node(ConfigurationTable& table, Topology& topology) {
  table.require_keys({"name", "role"});
  InventoryNode node{.name = table.get_string("name").value_or(""),
                     .role = table.get_parsed("role", parse_role).value_or(Role::Satellite),
                     .address = table.get_string("address").value_or("")};
  table.skip_table("settings");
  if (const Result<> valid = check_subject_name(node.name); !valid) table.reject_key("name", valid.error().message);
  if (!topology.indexes.emplace(node.name, topology.nodes.size()).second)
    table.reject_key("name", "an earlier node has this name");
  if (node.role != Role::Satellite) table.require_keys({"address"});
  if (!node.address.empty()) {
    if (const auto valid = SocketAddress::is_numeric(node.address); !valid)
      table.reject_key("address", valid.error().message);
    if (node.address.starts_with("0.0.0.0:") || node.address.starts_with("[::]:"))
      table.reject_key("address", "expected the address that neighbors send to; put a wildcard into settings.listen");
    if (!topology.addresses.insert(node.address).second)
      table.reject_key("address", "an earlier node has this address");
  }
  topology.nodes.push_back(std::move(node));
  topology.ports.emplace_back();
}

void read_link(ConfigurationTable& table, Topology& topology) {
  table.require_keys({"nodes", "rate_mbps"});
  const Rate rate = table.get_rate("rate_mbps").value_or(Rate());
  const Rate reverse_rate = table.get_rate("reverse_rate_mbps", /*min_mbps=*/0).value_or(rate);
  const std::vector<std::string> names = table.get_strings("nodes").value_or(std::vector<std::string>());
  if (names.size() != 2 || names[0] == names[1]) return table.reject_key("nodes", "expected two different names");
  for (const std::string& name : names) {
    if (!topology.indexes.contains(name)) return table.reject_key("nodes", fmt::format("no node is named {}", name));
    const InventoryNode& node = topology.nodes[topology.indexes.at(name)];
    if (node.address.empty()) table.reject_key("nodes", fmt::format("{} needs an address", name));
    if (node.role == Role::Ground || (name == names[0] && node.role != Role::Satellite))
      table.reject_key("nodes", "expected a satellite, then a satellite or a station; the backhaul needs no entry");
  }
  const std::size_t second = topology.indexes.at(names[1]);
  if (reverse_rate.is_zero() && topology.nodes[second].role != Role::Station)
    table.reject_key("reverse_rate_mbps", "only a downlink can be one-way");
  topology.add_link(topology.indexes.at(names[0]), second, rate, reverse_rate);
}

void add_backhaul(ConfigurationTable& root, Topology& topology) {
  const Rate rate = root.get_rate("backhaul_rate_mbps").value_or(Rate());
  std::map<Role, std::vector<std::size_t>> indexes;
  for (std::size_t index = 0; index < topology.nodes.size(); ++index)
    indexes[topology.nodes[index].role].push_back(index);
  if (indexes.size() < 3) return root.reject_key("nodes", "expected a satellite, a station and a ground node");
  if (indexes[Role::Ground].size() > kMaxGroundNodeCount || indexes[Role::Station].size() > kMaxStationCount) {
    return root.reject_key("nodes", fmt::format("expected at most {} stations and {} ground nodes", kMaxStationCount,
                                                kMaxGroundNodeCount));
  }
  if (const std::optional<std::vector<std::string>> names = root.get_strings("backhaul_seeds")) {
    toml::array seeds;
    for (const std::string& name : *names) {
      const auto entry = topology.indexes.find(name);
      if (entry == topology.indexes.end() || topology.nodes[entry->second].role != Role::Ground)
        return root.reject_key("backhaul_seeds", fmt::format("no ground node is named {}", name));
      seeds.push_back(topology.nodes[entry->second].address);
    }
    topology.backhaul = toml::table{{"seeds", seeds}, {"rate_mbps", rate.to_megabits_per_second()}};
    return;
  }
  for (const std::size_t station : indexes[Role::Station]) {
    for (const std::size_t ground : indexes[Role::Ground]) topology.add_link(station, ground, rate, rate);
  }
}

void read_topology(ConfigurationTable& root, Topology& topology) {
  root.require_keys({"nodes", "backhaul_rate_mbps"});
  root.read_table("defaults", [](ConfigurationTable& table) {
    for (const char* group : {"all", "satellite", "station", "ground"}) table.skip_table(group);
  });
  root.read_tables("nodes", [&](ConfigurationTable& table) { read_node(table, topology); });
  root.read_tables("links", [&](ConfigurationTable& table) { read_link(table, topology); });
  add_backhaul(root, topology);
}

void insert_node_name(toml::node& node, const std::string& name) {
  if (toml::table* table = node.as_table()) {
    for (auto&& [key, child] : *table) insert_node_name(child, name);
  } else if (toml::array* array = node.as_array()) {
    for (toml::node& child : *array) insert_node_name(child, name);
  } else if (node.is_string()) {
    std::string& text = node.as_string()->get();
    for (std::size_t position = 0; (position = text.find(kNamePlaceholder, position)) != std::string::npos;)
      text.replace(position, kNamePlaceholder.size(), name);
  }
}

Result<std::string> format_configuration(const toml::table& inventory, const Topology& topology, std::size_t index) {
  const InventoryNode& node = topology.nodes[index];
  ASSIGN_OR_RETURN(toml::table configuration, parse_toml_text("defaults", kBuiltInDefaults));
  if (!node.address.empty()) configuration.insert("listen", node.address);
  if (topology.backhaul && node.role != Role::Satellite) {
    toml::table backhaul = *topology.backhaul;
    if (node.role == Role::Ground) backhaul.insert("advertise", node.address);
    configuration.insert("backhaul", backhaul);
  }
  for (const auto& layer : {inventory["defaults"]["all"], inventory["defaults"][to_string(node.role)],
                            inventory["nodes"][index]["settings"]}) {
    if (const toml::table* table = layer.as_table()) merge_toml_table(configuration, *table);
  }
  insert_node_name(configuration, node.name);

  toml::array* ports = configuration.insert("ports", toml::array()).first->second.as_array();
  if (ports == nullptr) return make_error(ErrorCode::InvalidArgument, "node {}: ports: expected a list", node.name);
  std::ostringstream text;
  text << kGeneratedHeader;
  for (const LinkedPort& port : topology.ports[index]) {
    const InventoryNode& peer = topology.nodes[port.peer_index];
    text << "# Port " << ports->size() << " leads to " << peer.name << ".\n";
    ports->push_back(toml::table{{"peer", peer.address},
                                 {"rate_mbps", port.send_rate.to_megabits_per_second()},
                                 {"receive_rate_mbps", port.receive_rate.to_megabits_per_second()}});
  }
  text << configuration << '\n';
  return text.str();
}

}  // namespace

Result<std::vector<InventoryNode>> read_inventory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxInventoryBytes));
  ASSIGN_OR_RETURN(const toml::table inventory, parse_toml_text(path.string(), text));
  Topology topology;
  RETURN_IF_ERROR(
      ConfigurationTable::read_file(path, [&](ConfigurationTable& root) { read_topology(root, topology); }));
  for (std::size_t index = 0; index < topology.nodes.size(); ++index) {
    ASSIGN_OR_RETURN(topology.nodes[index].configuration, format_configuration(inventory, topology, index));
  }
  return std::move(topology.nodes);
}

}  // namespace crossflow
