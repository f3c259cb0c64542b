// Keeps a station's ground nodes informed of each other, of the terminals that it detects and of its bypasses.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "mesh/forwarding/ground_selector.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {

class StationReporter {
 public:
  StationReporter(NodeId id, PortSet& ports, const GroundSelector& selector)
      : id_(id), ports_(ports), selector_(selector), sent_reports_(ports.size()) {}

  void add_port() { sent_reports_.emplace_back(); }
  /// Call it when a session starts or ends. Calls no link.
  void handle_session_change(PortIndex port) {
    sent_reports_[port].clear();
    peer_addresses_.erase(port);
    long_delay_times_.erase(port);
  }
  void set_peer_address(PortIndex port, std::string address) { peer_addresses_[port] = std::move(address); }
  /// The ground node of `port` has a long delay at `now`.
  void record_long_delay(PortIndex port, TimePoint now) { long_delay_times_[port] = now; }
  /// Makes the next poll() report without a delay.
  void request_report() { next_report_time_ = TimePoint::min(); }
  /// Sends the report to each ground node that lacks it. Needs no timer, because keepalives poll the node.
  void poll(TimePoint now);

  /// Returns what each ground node may send through the uplink of `port`.
  [[nodiscard]] UplinkShare get_uplink_share(PortIndex port) const;

 private:
  NodeId id_;
  PortSet& ports_;
  const GroundSelector& selector_;
  std::vector<Bytes> sent_reports_;  ///< By port.
  std::map<PortIndex, std::string> peer_addresses_;
  std::map<PortIndex, TimePoint> long_delay_times_;  ///< The latest of each port.
  std::size_t ground_node_count_ = 1;
  TimePoint next_report_time_;
};

}  // namespace crossflow
