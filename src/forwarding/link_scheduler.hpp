// Chooses the link for a satellite's next handoff, and the handoff's size.
#pragma once

#include <vector>

#include "base/modes.hpp"
#include "forwarding/egress.hpp"
#include "forwarding/routing_plan.hpp"

namespace crossflow {

struct ForwardingSettings {
  std::size_t port_count = 0;
  std::size_t symbol_bytes = 0;
  RoutingMode routing = RoutingMode::Bargaining;
  Duration poll_interval{};
};

struct HandoffSlot {
  PortIndex port = 0;
  std::size_t max_symbol_count = 0;
  BytesPerSecond pacing_rate = 0;
  double urgent_rate = 0;
  bool follows_plan = false;
};

/// Spreads bulk handoffs over the links in proportion to their planned rates, and sends express handoffs by fewest
/// hops.
class LinkScheduler {
 public:
  LinkScheduler(const ForwardingSettings& settings, const Egress& egress, const RoutingPlan& plan);

  /// Returns the link on which to start a handoff now. Lowers `retry_time` for each link that only pacing excludes.
  std::optional<HandoffSlot> select_link(bool is_express, bool is_own, TimePoint deadline, TimePoint now,
                                         Deadline& retry_time) const;
  void record_handoff(const HandoffSlot& slot, std::size_t symbol_count, TimePoint deadline, TimePoint now);

 private:
  [[nodiscard]] bool has_planned_link() const;
  [[nodiscard]] std::size_t to_symbol_count(BytesPerSecond rate, double seconds) const;

  ForwardingSettings settings_;
  const Egress& egress_;
  const RoutingPlan& plan_;
  std::vector<TimePoint> paced_until_, urgent_until_;
  std::vector<double> deficit_;
  mutable std::vector<std::pair<TimePoint, std::size_t>> sent_[8];
};

}  // namespace crossflow
