// What the price control reads from its node, and how it sends messages.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "control/control_inputs.hpp"

namespace crossflow::prices {

struct PeerLink {
  NodeId peer = 0;
  bool is_usable = false;  ///< Neither silent nor draining.
};

/// One tenant's data on this satellite. The totals never decrease.
struct FlowDemand {
  std::string_view tenant;
  std::uint64_t unsent_bytes = 0;
  std::uint64_t total_sent_bytes = 0;  ///< Includes total_express_bytes.
  std::uint64_t total_express_bytes = 0;
};

/// Implemented by the node. No function may call back into the PriceController.
class PriceInputs {
 public:
  virtual ~PriceInputs() = default;

  /// Returns nullopt while the port has no session.
  virtual std::optional<PeerLink> get_peer_link(PortIndex port) = 0;
  /// A flow keeps its index. The span must stay valid until the next call.
  virtual std::span<const FlowDemand> get_demands() = 0;
  /// Reliable and ordered within a session. Returns false if the channel's queue is full.
  virtual bool send_message(PortIndex port, Bytes message, TimePoint now) = 0;
};

}  // namespace crossflow::prices
