// What a forwarder needs of a node's links.
#pragma once

#include "base/core/units.hpp"
#include "mesh/forwarding/relay_queue.hpp"

namespace crossflow {

/// A link on which a handoff may start.
struct EgressLink {
  Rate capacity;
  Duration round_trip{};
  std::size_t outstanding_symbols = 0;  ///< Sent, and not yet forwarded by the peer.
  std::size_t allowed_symbols = 0;      ///< What the peer's credit and this node's send memory allow.
  TimePoint ready_time;
  std::size_t peer_queued_symbols = 0;  ///< Confirmed, and not yet forwarded by the peer.
  bool is_downlink = false;
  std::size_t express_only_symbols = 0;  ///< The part of allowed_symbols that bulk data must leave unused.
};

class Egress {
 public:
  virtual ~Egress() = default;

  /// Returns nullopt unless the port's link is usable.
  [[nodiscard]] virtual std::optional<EgressLink> get_egress_link(PortIndex port) const = 0;
  virtual void send_batch(PortIndex port, SymbolBatch batch, TimePoint now) = 0;
  /// Reports that symbols have left the node's queue, which returns their credit to `source`.
  virtual void release_credit(const std::optional<CreditSource>& source, std::size_t symbol_count, TimePoint now) = 0;
  /// Sends `message` reliably to the peer's Forwarder::handle_message(). Returns false if the link cannot queue it.
  virtual bool send_forwarder_message(PortIndex /*port*/, ByteView /*message*/, TimePoint /*now*/) { return false; }
};

}  // namespace crossflow
