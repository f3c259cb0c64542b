// Sends a satellite's express data over several disjoint paths with redundancy, and relays such data
// (docs/link-protocol.md).
#pragma once

#include "mesh/forwarding/egress.hpp"
#include "mesh/forwarding/exit_routes.hpp"
#include "mesh/forwarding/forwarder_counters.hpp"
#include "mesh/forwarding/redundancy_budget.hpp"

namespace crossflow {

/// Stands between a forwarder and the links. It has no queue: a redundant batch that cannot follow its path at once is
/// dropped, and any other returns to ordinary forwarding. Protection can thus be lost, but no row of the source.
class MultipathEgress final : public Egress {
 public:
  /// Own data uses at most `path_count` paths. `links` and `routes` must outlive this object.
  MultipathEgress(Egress& links, const ExitRoutes& routes, std::size_t port_count, std::size_t symbol_bytes,
                  std::size_t path_count);

  [[nodiscard]] std::optional<EgressLink> get_egress_link(PortIndex port) const override {
    return links_.get_egress_link(port);
  }
  /// May send a batch that requests protection through other ports than `port`.
  void send_batch(PortIndex port, SymbolBatch batch, TimePoint now) override;
  void release_credit(const std::optional<CreditSource>& source, std::size_t symbol_count, TimePoint now) override {
    links_.release_credit(source, symbol_count, now);
  }

  /// Sends or drops a batch that has a path label. Returns it without the label if the forwarder must take it.
  std::optional<RelayedBatch> relay_batch(RelayedBatch entry, TimePoint now);
  void add_counters(ForwarderCounters& counters) const;

 private:
  /// Returns the link of `route` if it can start `symbol_count` symbols soon.
  [[nodiscard]] std::optional<EgressLink> find_link(const ExitRoute& route, std::size_t symbol_count,
                                                    TimePoint now) const;
  bool admit_redundancy(const ExitRoute& route, std::size_t symbol_count, bool is_urgent, TimePoint now);
  [[nodiscard]] std::vector<const ExitRoute*> select_routes(std::size_t symbol_count, TimePoint now) const;

  Egress& links_;
  const ExitRoutes& routes_;
  std::size_t symbol_bytes_;
  std::size_t path_count_;
  std::vector<std::array<RedundancyBudget, 2>> budgets_;  ///< By port, then by urgency.
  ForwarderCounters counters_;
};

}  // namespace crossflow
