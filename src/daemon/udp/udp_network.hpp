// Connects each port to a UDP address.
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
  using SenderHandler = std::function<void(const SocketAddress& sender, TimePoint now)>;

  /// Appends an unconnected port.
  virtual void add_port() = 0;
  /// Until this succeeds, the port receives nothing, and its datagrams count as failed. A later call replaces the
  /// addresses.
  virtual Result<> connect_port(PortIndex port, const PortAddresses& addresses) = 0;
  /// The port's datagrams are then discarded.
  virtual void disconnect_port(PortIndex port) = 0;
  /// Opens a socket for ports that are added later. If `handler` is set, receive_datagrams() calls it for each
  /// unknown sender whose address it has validated.
  virtual Result<> open_shared_socket(const SocketAddress& listen, SenderHandler handler) = 0;
  /// While a port with its own socket has no session, it then replies to any validated sender, as a NAT requires.
  virtual void allow_roaming() = 0;

  [[nodiscard]] virtual std::size_t get_port_count() const = 0;
  [[nodiscard]] virtual bool has_port(const PortAddresses& addresses) const = 0;
  [[nodiscard]] virtual bool has_session(PortIndex port) const = 0;
};

std::unique_ptr<UdpNetwork> make_udp_network(std::span<const PortEndpoints> ports, const UdpSettings& settings);

}  // namespace crossflow
