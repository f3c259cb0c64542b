#include "testbed/emulator/configuration_writer.hpp"

#include <toml++/toml.h>

#include <sstream>

#include "base/core/random.hpp"
#include "base/text/text_file.hpp"
#include "fleet/authority/key_directory.hpp"

namespace crossflow {
namespace {

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }
std::int64_t to_integer(std::uint64_t value) { return static_cast<std::int64_t>(value & INT64_MAX); }

toml::array encode_tenants(const NodeSettings& settings) {
  toml::array tenants;
  for (const auto& [name, policy] : *settings.policy) {
    const auto encode_terms = [&tenant = name](const TenantTerms& terms) {
      return toml::table{
          {"name", tenant}, {"weight", terms.weight}, {"min_rate_mbps", terms.min_rate.to_megabits_per_second()}};
    };
    tenants.push_back(encode_terms(policy.fleet_terms));
    for (const auto& [domain, terms] : policy.domain_terms) {
      tenants.emplace_back<toml::table>(encode_terms(terms)).insert("domain", domain);
    }
  }
  return tenants;
}

toml::table encode_rates(Rate send_rate, Rate receive_rate) {
  return toml::table{{"rate_mbps", send_rate.to_megabits_per_second()},
                     {"receive_rate_mbps", receive_rate.to_megabits_per_second()}};
}

/// The times of `settings` are relative to the Unix epoch.
toml::table encode_settings(const NodeSettings& settings) {
  toml::array ports;
  for (const PortSettings& port : settings.ports) ports.push_back(encode_rates(port.send_rate, port.receive_rate));
  toml::array contacts;
  for (const PlannedContact& contact : settings.contacts) {
    toml::table& entry = contacts.emplace_back<toml::table>(encode_rates(contact.send_rate, contact.receive_rate));
    entry.insert("port", contact.port);
    entry.insert("peer_name", contact.peer_name);
    entry.insert("start", to_seconds(contact.start.time_since_epoch()));
    entry.insert("end", to_seconds(contact.end.time_since_epoch()));
  }
  toml::table root{{"spool_bytes", to_integer(settings.spool_bytes)},
                   {"relay_buffer_bytes", to_integer(settings.relay_buffer_bytes)},
                   {"express_file_bytes", to_integer(settings.express_file_bytes)},
                   {"min_segment_bytes", to_integer(settings.min_segment_bytes)},
                   {"striped_file_bytes", to_integer(settings.striped_file_bytes)},
                   {"poll_interval_ms", to_milliseconds(settings.poll_interval)},
                   {"mtu", to_integer(settings.symbol_format.mtu)},
                   {"path_count", to_integer(settings.path_count)},
                   {"generation_size", to_integer(settings.generation_size)},
                   {"round_period_ms", to_milliseconds(settings.round_period)},
                   {"routing", to_string(settings.routing)},
                   {"coding", to_string(settings.coding)},
                   {"ports", std::move(ports)},
                   {"contacts", std::move(contacts)},
                   {"tenants", encode_tenants(settings)}};
  if (settings.source_rate.is_positive())
    root.insert("source_rate_mbps", settings.source_rate.to_megabits_per_second());
  if (!settings.domain.empty()) root.insert("domain", settings.domain);
  if (settings.transmit_start) root.insert("transmit_start", to_seconds(settings.transmit_start->time_since_epoch()));
  return root;
}

toml::table encode_interval(const PathInterval& interval) {
  const LinkConditions& conditions = interval.conditions;
  toml::table entry{{"start", interval.start_s},
                    {"end", interval.end_s},
                    {"rate_mbps", conditions.rate.to_megabits_per_second()},
                    {"delay_ms", to_milliseconds(conditions.delay)},
                    {"loss", conditions.loss},
                    {"burst_ms", to_milliseconds(conditions.mean_fade)},
                    {"corrupt", conditions.corruption}};
  if (conditions.queue_duration) entry.insert("queue_ms", to_milliseconds(*conditions.queue_duration));
  return entry;
}

/// A key that an earlier release lacks appears only if the scenario needs it, for the sake of --node-executable.
toml::table encode_link(const Deployment& deployment, const PortLink& link) {
  toml::table entry = link.via_port ? toml::table{{"via_port", *link.via_port}}
                                    : encode_interval({link.start_s, link.end_s, link.conditions});
  toml::array path;
  for (const PathInterval& interval : link.path_intervals) path.push_back(encode_interval(interval));
  if (!path.empty()) entry.insert("path", std::move(path));
  entry.insert("port", link.port);
  entry.insert("peer", deployment.addresses[link.peer.node]);
  entry.insert("peer_port", link.peer.terminal);
  if (deployment.pack_bytes > 0 && !deployment.is_local(link.peer.node))
    entry.insert("pack_bytes", to_integer(deployment.pack_bytes));
  return entry;
}

toml::table encode_emulation(const Deployment& deployment, NodeIndex node, std::span<const PortLink> port_links) {
  const Scenario& scenario = deployment.scenario;
  toml::array links;
  for (const PortLink& link : port_links) links.push_back(encode_link(deployment, link));
  toml::array isolations;
  for (const ScenarioFault& fault : scenario.faults) {
    if (fault.node != node || fault.action != FaultAction::Isolate || fault.duration_s == 0) continue;
    isolations.push_back(toml::table{{"start", fault.at_s}, {"end", fault.get_end_s()}});
  }
  toml::table emulation{{"seed", to_integer(derive_seed(scenario.seed, node))},
                        {"links", std::move(links)},
                        {"isolations", std::move(isolations)}};
  if (scenario.nodes[node].role == Role::Ground) emulation.insert("decode_log", kNodeDecodeLogName);
  if (scenario.nodes[node].role == Role::Satellite) emulation.insert("intake_log", kNodeIntakeLogName);
  return emulation;
}

void add_paths(const Deployment& deployment, NodeIndex node, const NodeSettings& settings, toml::table& root) {
  const CredentialFiles keys =
      get_credential_files(std::filesystem::path("..") / kRunKeyDirectoryName, deployment.scenario.nodes[node].name);
  root.insert("state_directory", kNodeStateName);
  root.insert("keys", toml::table{{"ca_certificate", keys.ca_certificate.string()},
                                  {"certificate", keys.certificate.string()},
                                  {"private_key", keys.private_key.string()}});
  toml::array certificates;
  for (const std::string& name : list_receive_only_stations(deployment.scenario, settings))
    certificates.push_back(get_credential_files(keys.certificate.parent_path(), name).certificate.string());
  if (!certificates.empty()) root["keys"].as_table()->insert("station_certificates", std::move(certificates));
  // A path through the node's working directory fits a socket address however long the output path is.
  root.insert("api", toml::table{{"socket", std::string("/proc/self/cwd/") + kNodeSocketName}});
  if (deployment.scenario.nodes[node].role != Role::Ground) return;
  toml::array locations;
  for (const std::string& location : deployment.store_locations) locations.push_back(location);
  root.insert("store", toml::table{{"locations", std::move(locations)}});
  if (!deployment.catalog.empty()) root["store"].as_table()->insert("catalog", deployment.catalog);
}

}  // namespace

ConfigurationWriter::ConfigurationWriter(const Deployment& deployment, const ProtocolOptions& protocol)
    : deployment_(deployment) {
  ProtocolOptions options = protocol;
  // Only a scaled run gives up a real node's timing to save CPU time (journal/late-polls.md).
  if (deployment.scenario.scale >= 1 && !options.poll_interval) options.poll_interval = NodeSettings{}.poll_interval;
  std::vector<NodeSettings> settings = derive_node_settings(deployment.scenario, options, WallTime());
  const std::vector<std::vector<PortLink>> port_links = derive_port_links(deployment.scenario);
  for (const NodeIndex node : deployment.local_nodes) {
    // The minimum size of an S3 part does not scale.
    if (deployment.has_s3_store) settings[node].min_segment_bytes = NodeSettings{}.min_segment_bytes;
    toml::table root = encode_settings(settings[node]);
    root.insert("listen", deployment.addresses[node]);
    root.insert("emulation", encode_emulation(deployment, node, port_links[node]));
    add_paths(deployment, node, settings[node], root);
    texts_[node] = (std::ostringstream() << root).str();
  }
}

Result<> ConfigurationWriter::write_files(WallTime time_origin) const {
  for (const auto& [node, text] : texts_) {
    RETURN_IF_ERROR(
        write_text_file(deployment_.get_node_directory(node) / kNodeConfigurationName,
                        fmt::format("time_origin = {:.6f}\n{}\n", to_seconds(time_origin.time_since_epoch()), text)));
  }
  return {};
}

}  // namespace crossflow
