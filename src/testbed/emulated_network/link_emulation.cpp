#include "testbed/emulated_network/link_emulation.hpp"

#include "daemon/configuration/node_settings_reader.hpp"
#include "testbed/emulated_network/decode_log.hpp"
#include "testbed/emulated_network/emulated_network.hpp"
#include "testbed/emulated_network/intake_log.hpp"

namespace crossflow {
namespace {

constexpr double kMaxMilliseconds = 1e8;

std::pair<WallTime, WallTime> read_interval(ConfigurationTable& table, WallTime origin) {
  return {table.get_time("start", origin).value_or(WallTime()),
          table.get_time("end", origin).value_or(WallTime::max())};
}

LinkConditions read_conditions(ConfigurationTable& table) {
  table.require_keys({"rate_mbps"});
  return {.rate = table.get_rate("rate_mbps").value_or(Rate()),
          .delay = table.get_duration("delay_ms", 1ms, 0, kMaxMilliseconds).value_or(0ms),
          .loss = table.get_number("loss", 0, 1).value_or(0),
          .mean_fade = table.get_duration("burst_ms", 1ms, 0, kMaxMilliseconds).value_or(0ms),
          .corruption = table.get_number("corrupt", 0, 1).value_or(0),
          .queue_duration = table.get_duration("queue_ms", 1ms, 0, kMaxMilliseconds)};
}

void read_link(ConfigurationTable& table, const NodeConfiguration& configuration,
               const std::optional<SocketAddress>& listen, PortIntervals& intervals, PortIntervals& path_intervals,
               EmulatedLinks& links) {
  table.require_keys({"peer", "peer_port"});
  const std::optional<PortIndex> port = read_port_index(table, "port", links.ports.size());
  const std::uint64_t destination = links.destinations.size();
  const auto parse_peer = [&](std::string_view text) {
    return SocketAddress::parse_for_family(text, listen ? listen->get_family() : AF_UNSPEC);
  };
  links.destinations.push_back({table.get_parsed("peer", parse_peer).value_or(SocketAddress()),
                                static_cast<PortIndex>(table.get_integer("peer_port", 0, UINT32_MAX).value_or(0)),
                                table.get_integer("pack_bytes", 0, kMaxBatchBytes).value_or(0)});
  if (table.has_key("via_port")) {
    const std::optional<PortIndex> shared_port = read_port_index(table, "via_port", links.ports.size());
    if (port) links.ports[*port] = {.shared_port = shared_port, .shared_destination = destination};
  }
  const auto read_link_interval = [&](ConfigurationTable& entry, PortIntervals& earlier_intervals,
                                      auto EmulatedPort::* list) {
    const auto [start, end] = read_interval(entry, configuration.time_origin);
    const LinkConditions conditions = read_conditions(entry);
    if (!port) return;
    earlier_intervals.add_interval(entry, *port, start, end);
    (links.ports[*port].*list).push_back({to_model_time(start), to_model_time(end), destination, conditions});
  };
  if (!table.has_key("via_port")) read_link_interval(table, intervals, &EmulatedPort::intervals);
  table.read_tables("path", [&](ConfigurationTable& entry) {
    read_link_interval(entry, path_intervals, &EmulatedPort::path_intervals);
  });
}

class ConfiguredEmulation final : public LinkEmulation {
 public:
  void read_settings(ConfigurationTable& root, NodeConfiguration& configuration) override {
    if (!root.has_key("emulation")) return NetworkDriver::read_settings(root, configuration);
    root.read_tables("ports",
                     [&](ConfigurationTable& table) { configuration.node.ports.push_back(read_port_rates(table)); });
    read_node_settings(root, configuration.time_origin, configuration.node);
    // A reload applies the section's keys, but cannot add or remove the section.
    std::erase_if(configuration.startup_values,
                  [](const auto& entry) { return entry.first.starts_with("emulation."); });
    configuration.startup_values["emulation"] = "";
    configuration.store.may_create_directories = true;
    root.require_keys({"listen"});
    listen_ = root.get_parsed("listen", SocketAddress::parse);
    root.read_table("emulation", [&](ConfigurationTable& section) { read_section(section, configuration); });
  }

  Result<std::unique_ptr<Network>> open_network(const NodeConfiguration& configuration) override {
    network_ = nullptr;
    if (!configuration.startup_values.contains("emulation")) return NetworkDriver::open_network(configuration);
    ASSIGN_OR_RETURN(std::unique_ptr<EmulatedNetwork> network,
                     EmulatedNetwork::open(*listen_, configuration.udp, links_));
    network_ = network.get();
    return network;
  }

  Result<std::unique_ptr<ReceiverObserver>> open_observer() override {
    if (!decode_log_path_) return nullptr;
    return open_decode_log(*decode_log_path_);
  }

  Result<std::unique_ptr<IntakeObserver>> open_intake_observer(std::uint64_t spool_bytes) override {
    if (!intake_log_path_) return nullptr;
    return open_intake_log(*intake_log_path_, spool_bytes);
  }

  void apply_settings() override {
    if (network_ != nullptr) network_->set_links(links_);
  }

 private:
  void read_section(ConfigurationTable& section, const NodeConfiguration& configuration) {
    decode_log_path_ = section.get_path("decode_log");
    intake_log_path_ = section.get_path("intake_log");
    links_ = {section.get_integer("seed", 0).value_or(0), std::vector<EmulatedPort>(configuration.node.ports.size())};
    PortIntervals intervals;
    PortIntervals path_intervals;
    section.read_tables("links", [&](ConfigurationTable& table) {
      read_link(table, configuration, listen_, intervals, path_intervals, links_);
    });
    section.read_tables("isolations", [&](ConfigurationTable& table) {
      const auto [start, end] = read_interval(table, configuration.time_origin);
      links_.isolations.emplace_back(to_model_time(start), to_model_time(end));
    });
  }

  std::optional<SocketAddress> listen_;
  std::optional<std::string> decode_log_path_;
  std::optional<std::string> intake_log_path_;
  EmulatedLinks links_;
  EmulatedNetwork* network_ = nullptr;
};

}  // namespace

std::unique_ptr<LinkEmulation> make_link_emulation() { return std::make_unique<ConfiguredEmulation>(); }

}  // namespace crossflow
