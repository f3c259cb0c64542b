// What a link sends to replace lost packets: the product's mixtures, or a baseline's choice.
#pragma once

#include <cstdint>

#include "base/wire/packet.hpp"
#include "mesh/link/proactive_repair.hpp"

namespace crossflow {

/// What the peer lacks of a handoff. Bit i of a mask is symbol i of the handoff.
struct HandoffDeficit {
  std::size_t symbol_count = 0;
  std::size_t missing_rank = 0;
  std::uint64_t unconfirmed_mask = 0;  ///< The symbols that are not known to have arrived as they are.
  bool is_express = false;
};

struct Round {
  std::uint64_t unmixed_mask = 0;  ///< The symbols to send as they are.
  std::size_t mixture_count = 0;
  std::size_t proactive_count = 0;  ///< Further mixtures, for the losses of this round.
};

/// Stateless.
class RepairScheme {
 public:
  virtual ~RepairScheme() = default;

  [[nodiscard]] virtual ReportRequest get_report_request() const = 0;
  /// Also selects the first round, in which the peer lacks everything.
  [[nodiscard]] virtual Round select_round(const HandoffDeficit& deficit, const ProactiveRepair& proactive) const = 0;
};

const RepairScheme& get_recoding_scheme();

}  // namespace crossflow
