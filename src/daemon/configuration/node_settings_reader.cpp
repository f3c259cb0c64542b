#include "daemon/configuration/node_settings_reader.hpp"

#include <set>

#include "base/crypto/x509_credentials.hpp"
#include "base/naming/names.hpp"
#include "base/wire/symbol_batch.hpp"
#include "mesh/link/link_types.hpp"

namespace crossflow {
namespace {

void read_contacts(ConfigurationTable& root, WallTime time_origin, NodeSettings& settings) {
  PortIntervals intervals;
  root.read_tables("contacts", [&](ConfigurationTable& table) {
    table.require_keys({"peer_name", "start", "end"});
    const std::optional<PortIndex> port = read_port_index(table, "port", settings.ports.size());
    const PortSettings defaults = port ? settings.ports[*port] : PortSettings();
    const PlannedContact contact{
        .port = port.value_or(0),
        .peer_name = table.get_string("peer_name").value_or(""),
        .start = table.get_time("start", time_origin).value_or(WallTime()),
        .end = table.get_time("end", time_origin).value_or(WallTime()),
        .send_rate = table.get_rate("rate_mbps", /*min_mbps=*/0).value_or(defaults.send_rate),
        .receive_rate = table.get_rate("receive_rate_mbps", /*min_mbps=*/0).value_or(defaults.receive_rate)};
    if (port && contact.send_rate.is_zero() && contact.receive_rate.is_zero())
      table.reject_key("rate_mbps", "rate_mbps and receive_rate_mbps are both 0");
    intervals.add_interval(table, contact.port, contact.start, contact.end);
    settings.contacts.push_back(contact);
  });
}

/// At a 20 ms round trip and 5% loss, a relayed symbol occupies credit for 45 ms and send memory for up to 65 ms, and
/// three quarters of the buffer are usable (journal/relay-buffer-sizing.md).
ByteCount get_default_relay_buffer_bytes(const NodeSettings& settings) {
  constexpr Duration kBufferTime = 150ms;
  constexpr ByteCount kMaxDefaultBytes = 512 << 20;
  ByteCount byte_count = std::max<ByteCount>(settings.relay_buffer_bytes, settings.backhaul.rate * kBufferTime);
  for (const PortSettings& port : settings.ports)
    byte_count = std::max<ByteCount>(byte_count, std::max(port.send_rate, port.receive_rate) * kBufferTime);
  return std::min(byte_count, kMaxDefaultBytes);
}

FleetPolicy read_tenants(ConfigurationTable& root) {
  FleetPolicy policy;
  std::set<std::pair<std::string, std::optional<std::string>>> seen_entries;
  root.read_tables("tenants", [&](ConfigurationTable& table) {
    table.require_keys({"name"});
    const std::string name = table.get_string("name").value_or("");
    if (const Result<> valid = validate_tenant_name(name); !valid) table.reject_key("name", valid.error().message);
    const std::optional<std::string> domain = table.get_string("domain");
    if (!seen_entries.emplace(name, domain).second)
      table.reject_key("name", "an earlier entry has the same name and domain; remove one of them");
    TenantTerms& terms = domain ? policy[name].domain_terms[*domain] : policy[name].fleet_terms;
    terms = {.weight = table.get_number("weight", 1e-9, 1e9).value_or(terms.weight),
             .min_rate = Rate::from_megabits_per_second(table.get_number("min_rate_mbps", 0, 1e9).value_or(0)),
             .spool_quota_bytes = table.get_integer("spool_quota_bytes", 0),
             .spool_reserve_bytes = table.get_integer("spool_reserve_bytes", 0)};
  });
  // A domain's entry must not admit its tenant to the other domains.
  for (auto& [name, tenant] : policy) {
    tenant.is_domain_only = !seen_entries.contains({name, std::nullopt});
    if (tenant.is_domain_only) tenant.fleet_terms.spool_quota_bytes = 0;
  }
  return policy;
}

}  // namespace

PortSettings read_port_rates(ConfigurationTable& table) {
  table.require_keys({"rate_mbps"});
  const Rate rate = table.get_rate("rate_mbps", /*min_mbps=*/0).value_or(Rate());
  return {rate, table.get_rate("receive_rate_mbps", /*min_mbps=*/0).value_or(rate)};
}

void read_node_settings(ConfigurationTable& root, WallTime time_origin, NodeSettings& settings) {
  if (settings.ports.size() > kMaxPortCount)
    root.reject_key("ports", fmt::format("a node has at most {} ports", kMaxPortCount));
  settings.domain = root.get_string("domain").value_or("default");
  settings.spool_bytes = root.get_integer("spool_bytes", 0).value_or(settings.spool_bytes);
  settings.relay_buffer_bytes = root.get_integer("relay_buffer_bytes", 64 << 10, std::uint64_t{1} << 40)
                                    .value_or(get_default_relay_buffer_bytes(settings));
  settings.source_rate = root.get_rate("source_rate_mbps").value_or(Rate());
  settings.max_assembly_bytes = root.get_integer("assembly_bytes", 1 << 20).value_or(settings.max_assembly_bytes);
  settings.max_store_queue_bytes = root.get_integer("store_queue_bytes", 0);
  settings.express_file_bytes = root.get_integer("express_file_bytes", 0).value_or(settings.express_file_bytes);
  settings.striped_file_bytes = root.get_integer("striped_file_bytes", 0).value_or(settings.striped_file_bytes);
  settings.min_segment_bytes =
      root.get_integer("min_segment_bytes", 64 << 10, 16 << 20).value_or(settings.min_segment_bytes);
  // One poll may queue 40 ms of data in a terminal, so a longer interval would leave every link idle after a late poll.
  constexpr Duration kMaxPollInterval = 20ms;
  settings.poll_interval =
      std::min(root.get_duration("poll_interval_ms", 1ms, 0.1, 100).value_or(settings.poll_interval), kMaxPollInterval);
  settings.transmit_start = root.get_time("transmit_start", time_origin);
  settings.symbol_format.mtu = root.get_integer("mtu", kMinMtu, kMaxMtu).value_or(settings.symbol_format.mtu);
  settings.path_count = root.get_integer("path_count", 1, kMaxPathCount).value_or(settings.path_count);
  settings.generation_size =
      root.get_integer("generation_size", 1, kMaxGenerationSymbols).value_or(settings.generation_size);
  settings.round_period = root.get_duration("round_period_ms", 1ms, 10, 60'000).value_or(settings.round_period);
  settings.routing = root.get_parsed("routing", parse_routing_mode).value_or(settings.routing);
  settings.coding = root.get_parsed("coding", parse_coding_mode).value_or(settings.coding);
  settings.open_loop_loss = root.get_number("open_loop_loss", 0, 0.25).value_or(settings.open_loop_loss);
  for (const std::string& name : root.get_strings("disabled_features").value_or(std::vector<std::string>())) {
    if (name == "operations") {
      settings.disabled_features |= kOperationsFeature;
    } else if (name == "encryption") {
      // This saves the two ends 0.35 CPU s/GB. It is off because relays can then read the files; list it only while
      // the ground nodes run version 0.3.0, which cannot decrypt (journal/end-to-end-encryption.md).
      settings.encrypts_streams = false;
    } else {
      root.reject_key("disabled_features", R"(the optional features are "operations" and "encryption")");
    }
  }
  settings.policy = std::make_shared<const FleetPolicy>(read_tenants(root));
  read_contacts(root, time_origin, settings);
}

void read_station_certificates(ConfigurationTable& keys, NodeSettings& settings) {
  constexpr std::string_view kKey = "station_certificates";
  for (const std::string& path : keys.get_strings(kKey).value_or(std::vector<std::string>())) {
    const auto certificate = load_peer_certificate(keys.resolve_path(path));
    if (!certificate) {
      keys.reject_key(kKey, certificate.error().message);
    } else if (certificate->first.role != Role::Station) {
      keys.reject_key(kKey,
                      fmt::format("{} has the role {}, expected station", path, to_string(certificate->first.role)));
    } else if (!settings.station_certificates.emplace(certificate->first.name, certificate->second).second) {
      keys.reject_key(kKey, fmt::format("{} is the second certificate of {}", path, certificate->first.name));
    }
  }
}

std::optional<PortIndex> read_port_index(ConfigurationTable& table, std::string_view key, std::size_t port_count) {
  table.require_keys({key});
  const std::optional<std::uint64_t> index = table.get_integer(key, 0);
  if (index && *index < port_count) return static_cast<PortIndex>(*index);
  table.reject_key(key, fmt::format("no such port; the file has {} [[ports]], numbered from 0", port_count));
  return std::nullopt;
}

void PortIntervals::add_interval(ConfigurationTable& table, PortIndex port, WallTime start, WallTime end) {
  if (end <= start) table.reject_key("end", "expected a time after start");
  const auto next = starts_.upper_bound({port, start});
  if (next != starts_.end() && next->first.first == port && next->second < end) {
    table.reject_key("start",
                     fmt::format("the interval overlaps an earlier one of port {}; shorten one of them", port));
  }
  starts_[{port, end}] = start;
}

}  // namespace crossflow
