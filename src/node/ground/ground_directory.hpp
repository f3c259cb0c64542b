// The addresses of the ground nodes that a station or a ground node has learned of (journal/backhaul.md).
#pragma once

#include <map>
#include <string>

#include "node/common/node_settings.hpp"

namespace crossflow {

namespace backhaul {
class GroundReport;
}

class PortSet;

/// Each ground node lists itself and its peers to all its neighbors. A record only causes dialing, and ownership
/// follows from authenticated sessions, so it needs neither a signature nor a version.
class GroundDirectory {
 public:
  GroundDirectory(BackhaulSettings settings, const PortSet& ports) : settings_(std::move(settings)), ports_(ports) {}

  void handle_report(PortIndex port, const backhaul::GroundReport& report);
  void remove_port(PortIndex port) { reported_records_.erase(port); }
  /// Adds the records of this ground node and of those that it has a session with.
  void write_records(backhaul::GroundReport& report) const;
  /// As Node::list_ground_addresses().
  GroundAddresses list_addresses(TimePoint now);

 private:
  struct Record {
    std::string address;
    std::string region;
    TimePoint report_time;
  };

  BackhaulSettings settings_;
  const PortSet& ports_;
  std::map<PortIndex, std::map<NodeId, Record>> reported_records_;
  std::map<NodeId, Record> records_;  ///< Also those that no neighbor lists any more.
  OptionalTime local_session_time_;   ///< When a station last had a session in its region, or first knew of a node.
};

}  // namespace crossflow
