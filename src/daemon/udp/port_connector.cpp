#include "daemon/udp/port_connector.hpp"

#include "daemon/runtime/periodic_thread.hpp"

namespace crossflow {
namespace {

constexpr Duration kConnectInterval = 1s;
constexpr Duration kLookupInterval = 4s;

}  // namespace

PortConnector::PortConnector(std::span<const PortEndpoints> ports, UdpNetwork& network, TaskQueue& tasks,
                             FaultTable& faults, PortIndex first_port)
    : network_(network), tasks_(tasks), faults_(faults) {
  PortIndex port = first_port;
  for (const PortEndpoints& endpoints : ports) {
    const auto connect_port = std::bind_front(&UdpNetwork::connect_port, &network, port);
    if (!endpoints.is_numeric() || !record_attempt(port, endpoints.resolve_addresses().and_then(connect_port)))
      retried_ports_.emplace(port, Port{endpoints});
    ++port;
  }
  if (retried_ports_.empty()) return;
  thread_ = start_periodic_thread(kConnectInterval, [this] {
    for (auto entry = retried_ports_.begin(); entry != retried_ports_.end();)
      entry = tasks_.is_closed() || retry_port(entry->first, entry->second) ? retried_ports_.erase(entry) : ++entry;
    return !retried_ports_.empty();
  });
}

bool PortConnector::record_attempt(PortIndex port, const Result<>& result) {
  faults_.record_result(fmt::format("port {}", port), result);
  return result.has_value();
}

bool PortConnector::retry_port(PortIndex index, Port& port) {
  if (TimePoint::clock::now() < port.attempt_time) return false;
  Result<> result;
  if (tasks_.await_result<bool>([&](TimePoint /*now*/) { return network_.has_session(index); }) == false) {
    result = port.endpoints.resolve_addresses().and_then([&](const PortAddresses& addresses) {
      return tasks_.await_result<void>([&](TimePoint /*now*/) { return network_.connect_port(index, addresses); });
    });
  }
  if (!record_attempt(index, result)) return false;
  port.attempt_time = TimePoint::clock::now() + kLookupInterval;
  return port.endpoints.is_numeric();
}

}  // namespace crossflow
