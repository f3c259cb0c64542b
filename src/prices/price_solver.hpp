// Solves the dual of the Nash bargaining problem: one price per satellite, at which the rate that the satellite admits
// equals its net outflow. The ground has price 0.
#pragma once

#include <span>
#include <vector>

#include "prices/share_level.hpp"

namespace crossflow::prices {

/// The bound on a price's magnitude. A satellite reaches it if its supply has no outlet.
inline constexpr double kMaxPrice = 30;

/// Nodes are indexes into the price vector.
struct PriceProblem {
  struct Source {
    std::size_t node = 0;
    std::span<const FlowClaim> claims;
  };
  /// A link between two different nodes.
  struct Edge {
    std::size_t from = 0;
    std::size_t to = 0;
    LinkLaw law;
  };
  /// A link to a fixed price: a downlink, or half of a border link.
  struct Boundary {
    std::size_t node = 0;
    double price = 0;
    LinkLaw law;
  };

  BytesPerSecond reference_level = 1;
  double price_offset = 0;
  std::vector<Source> sources;
  std::vector<Edge> edges;
  std::vector<Boundary> boundaries;
};

struct SolverOutcome {
  unsigned iteration_count = 0;
  bool has_converged = false;
};

/// Refines `prices` by a bounded number of damped Newton steps. The prices are finite even without convergence.
SolverOutcome solve_prices(const PriceProblem& problem, std::span<double> prices);

}  // namespace crossflow::prices
