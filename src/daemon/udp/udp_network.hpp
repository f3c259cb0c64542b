// Connects each port to a fixed UDP address.
#pragma once

#include "daemon/runtime/network.hpp"
#include "daemon/udp/udp_socket.hpp"

namespace crossflow {

struct PortAddresses {
  SocketAddress listen;
  SocketAddress peer;
};

/// A port's addresses as the configuration gives them. Each host may be a name.
struct PortEndpoints {
  std::string listen;
  std::string peer;

  [[nodiscard]] bool is_numeric() const;
  /// May block unless is_numeric().
  [[nodiscard]] Result<PortAddresses> resolve_addresses() const;
};

/// Ports with one `listen` address share a socket, and the sender's address selects among them. A port with a socket
/// of its own receives from any sender.
class UdpNetwork : public Network {
 public:
  /// Appends an unconnected port.
  virtual void add_port() = 0;
  /// Until this succeeds, the port receives nothing, and its datagrams count as failed.
  virtual Result<> connect_port(PortIndex port, const PortAddresses& addresses) = 0;
};

std::unique_ptr<UdpNetwork> make_udp_network(std::span<const PortEndpoints> ports, const UdpSettings& settings);

}  // namespace crossflow
