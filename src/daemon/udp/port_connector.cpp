#include "daemon/udp/port_connector.hpp"

#include "daemon/runtime/periodic_thread.hpp"

namespace crossflow {
namespace {

constexpr Duration kConnectInterval = 1s;

}  // namespace

PortConnector::PortConnector(std::span<const PortEndpoints> ports, UdpNetwork& network, TaskQueue& tasks,
                             FaultTable& faults, PortIndex first_port)
    : network_(network), tasks_(tasks), faults_(faults) {
  for (PortIndex port = first_port; port < ports.size(); ++port) {
    const auto connect_port = std::bind_front(&UdpNetwork::connect_port, &network, port);
    if (!ports[port].is_numeric() || !record_attempt(port, ports[port].resolve_addresses().and_then(connect_port)))
      unconnected_ports_.emplace(port, ports[port]);
  }
  if (unconnected_ports_.empty()) return;
  thread_ = start_periodic_thread(kConnectInterval, [this] {
    std::erase_if(unconnected_ports_, [this](const auto& entry) {
      return tasks_.is_closed() || record_attempt(entry.first, connect_from_other_thread(entry.first, entry.second));
    });
    return !unconnected_ports_.empty();
  });
}

bool PortConnector::record_attempt(PortIndex port, const Result<>& result) {
  faults_.record_result(fmt::format("port {}", port), result);
  return result.has_value();
}

Result<> PortConnector::connect_from_other_thread(PortIndex port, const PortEndpoints& endpoints) {
  ASSIGN_OR_RETURN(const PortAddresses addresses, endpoints.resolve_addresses());
  return tasks_.await_result<void>([&](TimePoint /*now*/) { return network_.connect_port(port, addresses); });
}

}  // namespace crossflow
