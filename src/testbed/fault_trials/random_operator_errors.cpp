#include "testbed/fault_trials/random_operator_errors.hpp"

namespace crossflow {
namespace {

constexpr double kOperatorErrorProbability = 0.65;

class OperatorErrorGenerator {
 public:
  OperatorErrorGenerator(const Scenario& scenario, SimulationSetup& setup)
      : scenario_(scenario), setup_(setup), random_(derive_seed(scenario.seed, 2)) {}

  std::vector<OperatorErrorSetup> generate_operator_errors() && {
    using enum OperatorErrorKind;
    setup_.store_count = random_.draw_element<std::size_t>({1, 1, 2, 3});
    // The refusal check does not know of the files that a backup or a repeated submission adds to a small spool.
    if (scenario_.spool_bytes < Scenario().spool_bytes || !random_.draw_event(kOperatorErrorProbability)) return {};
    if (random_.draw_event(0.8)) add_spool_operator_error(draw_kind(SpoolEmpty, StateWrong));
    if (random_.draw_event(0.7)) add_operator_error(draw_kind(StoreEmpty, CatalogLost), draw_node());
    if (random_.draw_event(0.5)) add_operator_error(CatalogOutage, draw_node());
    for (const OperatorErrorKind kind : {StagingDeleted, StagingDamaged, StateDamaged, StateDamaged}) {
      if (random_.draw_event(0.25)) add_operator_error(kind, draw_node());
    }
    if (const NodeIndex node = draw_node(); random_.draw_event(0.15) && !list_peers(node).empty())
      add_operator_error(KeyCloned, node);
    return std::move(operator_errors_);
  }

 private:
  OperatorErrorKind draw_kind(OperatorErrorKind first, OperatorErrorKind last) {
    return static_cast<OperatorErrorKind>(
        random_.draw_integer(static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last)));
  }

  NodeIndex draw_node() { return random_.draw_below(scenario_.nodes.size()); }

  /// Returns the other nodes with the role of `node`.
  [[nodiscard]] std::vector<NodeIndex> list_peers(NodeIndex node) const {
    std::vector<NodeIndex> peers = scenario_.list_nodes(scenario_.nodes[node].role);
    std::erase(peers, node);
    return peers;
  }

  /// Prefers busy satellites, and omits those whose spool a fault replaces or damages.
  void add_spool_operator_error(OperatorErrorKind kind) {
    std::vector<NodeIndex> sources;
    for (const ScenarioTransfer& transfer : scenario_.transfers) sources.push_back(transfer.node);
    for (const SimulatedFault& fault : setup_.faults) {
      if (fault.kind == FaultKind::OldDisk || fault.kind == FaultKind::SpoolBitFlip)
        std::erase(sources, fault.node_index);
    }
    if (!sources.empty()) add_operator_error(kind, random_.draw_element(sources));
  }

  /// Starts soon after a submission, and before the last file of each satellite.
  void add_operator_error(OperatorErrorKind kind, NodeIndex node) {
    OperatorErrorSetup& operator_error = operator_errors_.emplace_back(OperatorErrorSetup{kind, node});
    if (const std::vector<NodeIndex> peers = list_peers(node); !peers.empty())
      operator_error.other_node = random_.draw_element(peers);
    operator_error.store_index = random_.draw_below(setup_.store_count);
    operator_error.store_count = setup_.store_count;
    std::vector<double> submission_times_s;
    for (const ScenarioTransfer& transfer : scenario_.transfers) {
      if (kind > OperatorErrorKind::StateWrong || transfer.node == node)
        submission_times_s.push_back(std::max(0.0, transfer.start_s));
    }
    const double submission_s = random_.draw_element(submission_times_s);
    const double start_s = std::min(scenario_.duration_s - 0.5, submission_s + random_.draw_log_uniform(0.05, 3));
    operator_error.start = to_virtual_time(start_s);
    operator_error.backup_time = to_virtual_time(start_s - random_.draw_log_uniform(0.05, 1) * (start_s + 1));
    operator_error.end = to_virtual_time(std::min(scenario_.duration_s, start_s + random_.draw_log_uniform(0.2, 8)));
    operator_error.restarts_nodes = random_.draw_event(0.5);
    operator_error.is_permanent = random_.draw_event(0.5);
    operator_error.seed = random_();
  }

  const Scenario& scenario_;
  SimulationSetup& setup_;
  RandomChoices random_;
  std::vector<OperatorErrorSetup> operator_errors_;
};

}  // namespace

std::vector<OperatorErrorSetup> draw_operator_errors(const Scenario& scenario, SimulationSetup& setup) {
  return OperatorErrorGenerator(scenario, setup).generate_operator_errors();
}

}  // namespace crossflow
