// The addresses of the ground nodes that a station or a ground node has learned of (journal/backhaul.md).
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/core/component_fault.hpp"
#include "node/common/node_settings.hpp"

namespace crossflow {

namespace backhaul {
class GroundReport;
class StationReport;
}  // namespace backhaul

class PortSet;

/// Each ground node lists itself and its peers to all its neighbors. A record only causes dialing, and ownership
/// follows from authenticated sessions, so it needs neither a signature nor a version.
class GroundDirectory {
 public:
  GroundDirectory(BackhaulSettings settings, const PortSet& ports) : settings_(std::move(settings)), ports_(ports) {}

  void handle_report(PortIndex port, const backhaul::GroundReport& report);
  void handle_report(PortIndex port, const backhaul::StationReport& report);
  void remove_port(PortIndex port) {
    reported_records_.erase(port);
    station_addresses_.erase(port);
  }
  /// The address at which the other ground nodes dial this one. Unlike `advertise`, it makes no station dial.
  void set_peer_address(const std::string& address) { peer_address_ = address; }
  [[nodiscard]] const std::string& get_peer_address() const { return peer_address_; }
  /// Adds the records of this ground node and of those that it has a session with.
  void write_records(backhaul::GroundReport& report) const;
  /// Adds a ground node that the catalog lists.
  void add_address(NodeId id, std::string address, TimePoint now);
  [[nodiscard]] std::set<NodeId> list_connected_nodes() const;
  /// As Node::list_ground_addresses().
  GroundAddresses list_addresses(TimePoint now);
  /// Reports the addresses that have stayed silent, although another ground node has a session with their node.
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct Record {
    std::string address;
    std::string region;
    TimePoint report_time;
  };

  BackhaulSettings settings_;
  const PortSet& ports_;
  std::map<PortIndex, std::map<NodeId, Record>> reported_records_;
  std::map<PortIndex, std::map<NodeId, std::string>> station_addresses_;
  std::string peer_address_;
  std::map<NodeId, Record> records_;                   ///< Also those that no neighbor lists any more.
  std::map<std::string, TimePoint> dial_start_times_;  ///< By address, while a neighbor lists it and it has no session.
  TimePoint list_time_;
  OptionalTime local_session_time_;  ///< When a station last had a session in its region, or first knew of a node.
};

}  // namespace crossflow
