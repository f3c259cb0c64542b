// Gives a station or a ground node a port for each ground node that it learns of, and a ground node one for each node
// that dials it (journal/backhaul.md).
#pragma once

#include <future>
#include <map>
#include <thread>

#include "daemon/runtime/fault_table.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "daemon/udp/saved_addresses.hpp"
#include "daemon/udp/udp_network.hpp"
#include "node/common/node.hpp"

namespace crossflow {

struct DialerSettings {
  BackhaulSettings backhaul;
  /// The socket of the dialed ports. Empty for a ground node without [backhaul], which dials only the other ground
  /// nodes, from the address of the first of `configured_ports`, and accepts no unknown sender.
  std::string listen;
  std::vector<PortEndpoints> configured_ports;
  /// Runs on the node's thread in each round, with the address at which a ground node is dialed.
  std::function<void(const std::string&, TimePoint)> publish_address;
  std::optional<SavedAddresses> saved_addresses;  ///< Only a station needs them, because it has no catalog.
};

/// Its ports follow the configured ones, and share one socket. A port that is no longer needed stays without an
/// address until the next one is.
class BackhaulDialer {
 public:
  /// Construct it on the thread that owns `node`, `network` and `tasks`, and close `tasks` before destroying it.
  BackhaulDialer(DialerSettings settings, Node& node, UdpNetwork& network, TaskQueue& tasks, FaultTable& faults);

  [[nodiscard]] bool has_ports() const { return !ports_.empty(); }

 private:
  struct Port {
    std::optional<SocketAddress> peer;  ///< nullopt while the port is free.
    std::string dialed_address;         ///< Empty if the peer has dialed.
    TimePoint session_time;             ///< When it last had a session, or got its peer.
  };
  using LookupResult = Result<std::vector<SocketAddress>>;
  struct Resolution {
    std::future<LookupResult> lookup;       ///< Valid while a lookup runs.
    std::optional<LookupResult> addresses;  ///< The result of the last lookup that has ended.
    TimePoint lookup_time = TimePoint::min();
  };

  // These five run on thread_, because a resolver can block.
  Result<> open_socket();
  Result<> update_derived_address();
  Result<> set_addresses(const SocketAddress& listen, const std::string& own_address);
  Result<> dial_ground_nodes();
  /// Returns nullopt until the first lookup of `name` has ended.
  std::optional<LookupResult> resolve_name(const std::string& name);

  /// Frees the ports that are no longer needed, and returns the addresses that lack a session.
  std::vector<std::string> release_ports(TimePoint now);
  /// Opens at most one port, so that a name's further addresses are dialed only if the first does not answer at once.
  void dial_name(const std::string& name, const std::vector<SocketAddress>& peers, TimePoint now);
  void accept_sender(const SocketAddress& sender, TimePoint now);
  void open_port(const SocketAddress& peer, std::string dialed_address, TimePoint now);
  void release_port(PortIndex port, TimePoint now);
  [[nodiscard]] bool has_session(PortIndex port) const;

  DialerSettings settings_;  // Constant, except for `saved_addresses`, which only the node's thread uses.
  std::string own_address_;
  Node& node_;
  UdpNetwork& network_;
  TaskQueue& tasks_;
  std::optional<SocketAddress> listen_;  // It changes only while thread_ waits for the node's thread.
  std::map<PortIndex, Port> ports_;
  // Only thread_ uses these three.
  std::map<std::string, Resolution> resolutions_;
  std::optional<PortAddresses> first_port_addresses_;
  SocketAddress derived_address_;
  std::jthread thread_;
};

}  // namespace crossflow
