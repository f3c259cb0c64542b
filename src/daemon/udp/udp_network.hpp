// Connects each port to a fixed UDP address.
#pragma once

#include "daemon/runtime/network.hpp"
#include "daemon/udp/udp_socket.hpp"

namespace crossflow {

struct PortAddresses {
  SocketAddress listen;
  SocketAddress peer;
};

/// Ports with one `listen` address share a socket, and the sender's address selects among them. A port with a socket
/// of its own receives from any sender.
Result<std::unique_ptr<Network>> open_udp_network(std::span<const PortAddresses> ports, const UdpSettings& settings);

}  // namespace crossflow
