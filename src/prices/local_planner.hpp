// A satellite's one-node problem: its current links and demand, against one boundary price per crosslink.
//
// With the boundary prices of a plan, the solution is that plan, corrected for what has changed here since the report.
// Without a plan the boundary prices come from the neighbors, and the satellites converge by ADMM among themselves.
#pragma once

#include "prices/fleet_scales.hpp"
#include "prices/neighbor_view.hpp"
#include "prices/share_level.hpp"

namespace crossflow::prices {

/// A smaller change of a boundary price is not worth a message.
inline constexpr double kBoundaryPriceTolerance = 0.003;

/// Such a rise means new demand or lost capacity. Its report, exchange and round do not wait for the round period.
constexpr bool is_price_jump(double previous_price, double price) { return price > previous_price + 0.1; }

/// Such a change of a boundary price does not wait for the round period either.
inline constexpr double kBoundaryPriceJump = 0.25;

class LocalPlanner {
 public:
  explicit LocalPlanner(const NeighborView& neighbors);

  void reset_session(PortIndex port) { ports_[port] = {}; }
  void reset_sent_state(PortIndex port) { ports_[port].sent_price.reset(); }
  /// Returns whether `price` is a surge: a jump above the plan, which applies at once and until the next plan.
  bool handle_boundary_price(PortIndex port, double price);
  /// `is_interior` states that the same plan covers the peer, so that the two need no exchange.
  void set_planned_price(PortIndex port, double price, bool is_interior);
  void discard_plan();
  /// Restarts from `price`, also at the boundaries unless it is 0. Prices grow without bound while there is no path.
  void reset_prices(double price);

  void solve_rates(std::span<const FlowClaim> claims, const FleetScales& scales);
  /// Sends the last solution's boundary prices over the border links. Returns whether any had changed.
  bool send_boundary_prices(double price_decrement, ControlOutbox& outbox);
  /// Records the last solution as the one that the neighbors expect.
  void record_planned_solution();
  /// Sends the last solution's boundary price over each crosslink whose outflow has jumped above what the peer expects.
  void send_surges(ControlOutbox& outbox);

  [[nodiscard]] double get_price() const { return price_; }
  [[nodiscard]] BytesPerSecond get_rate(PortIndex port) const { return ports_[port].rate; }
  [[nodiscard]] BytesPerSecond sum_downlink_rates() const;
  [[nodiscard]] bool has_planned_inflow(PortIndex port) const { return ports_[port].has_planned_inflow; }
  /// Returns the boundary price that applies to `port` as a border link.
  [[nodiscard]] double get_border_price(PortIndex port) const { return ports_[port].received_price.value_or(price_); }

 private:
  struct Port {
    std::optional<double> received_price;
    std::optional<double> planned_price;
    std::optional<double> sent_price;
    std::optional<double> peer_price;  ///< The boundary price that the last solution implies for the peer.
    double expected_peer_price = 0;
    bool is_interior = false;
    bool has_planned_inflow = false;
    BytesPerSecond rate = 0;
  };

  const NeighborView& neighbors_;
  std::vector<Port> ports_;
  double price_ = 0;
};

}  // namespace crossflow::prices
