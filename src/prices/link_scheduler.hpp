// Chooses the link for a satellite's next handoff, and the handoff's size (journal/forwarding.md).
#pragma once

#include <vector>

#include "forwarding/forwarder.hpp"
#include "prices/outstanding_deadlines.hpp"
#include "prices/routing_plan.hpp"

namespace crossflow::prices {

/// Looped and express batches take the fewest hops. Only express batches ignore the windows.
enum class BatchClass : std::uint8_t { Bulk, Looped, Express };

struct HandoffSlot {
  PortIndex port = 0;
  std::size_t max_symbol_count = 0;
  std::size_t outstanding_symbols = 0;
  Rate pacing_rate;
  bool follows_plan = false;
  TimePoint deadline;  ///< The one that the batch carries beyond this link.
};

/// Spreads bulk handoffs over the links in proportion to their planned rates, and sends express handoffs by fewest
/// hops.
class LinkScheduler {
 public:
  LinkScheduler(const ForwardingContext& context, const RoutingPlan& plan);

  /// Returns the link on which a batch can start now. Lowers `retry_time` for each link that only pacing excludes.
  std::optional<HandoffSlot> select_link(BatchClass batch_class, TimePoint deadline, TimePoint now,
                                         OptionalTime& retry_time) const;
  void record_handoff(const HandoffSlot& slot, const SymbolBatch& batch, TimePoint now);

 private:
  struct PortState {
    TimePoint paced_until = TimePoint::min();
    double deficit_symbols = 0;  ///< How far the link is behind its planned proportion.
    OutstandingDeadlines outstanding;
  };

  [[nodiscard]] bool has_planned_link() const;
  [[nodiscard]] Rate get_pacing_rate(PortIndex port, const EgressLink& link, bool is_due) const;
  [[nodiscard]] bool is_window_open(PortIndex port, const EgressLink& link, Rate rate, TimePoint deadline) const;
  [[nodiscard]] double get_preference(PortIndex port, const EgressLink& link, bool follows_plan) const;
  [[nodiscard]] bool is_saturated(PortIndex port, const EgressLink& link) const;
  [[nodiscard]] std::size_t get_handoff_symbols(Rate rate) const;
  [[nodiscard]] double to_symbols(Rate rate, double seconds) const;

  ForwardingSettings settings_;
  const Egress& egress_;
  const GroundRoutes& routes_;
  const RoutingPlan& plan_;
  std::vector<PortState> ports_;
};

}  // namespace crossflow::prices
