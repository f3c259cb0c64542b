#include "testbed/fault_trials/random_mistakes.hpp"

namespace crossflow {
namespace {

constexpr double kMistakeProbability = 0.65;

class MistakeGenerator {
 public:
  MistakeGenerator(const Scenario& scenario, SimulationSetup& setup)
      : scenario_(scenario), setup_(setup), random_(derive_seed(scenario.seed, 2)) {}

  std::vector<MistakeSetup> generate_mistakes() && {
    using enum MistakeKind;
    setup_.store_count = random_.draw_element<std::size_t>({1, 1, 2, 3});
    // The refusal check does not know of the files that a backup or a repeated submission adds to a small spool.
    if (scenario_.spool_bytes < Scenario().spool_bytes || !random_.draw_event(kMistakeProbability)) return {};
    if (random_.draw_event(0.8)) add_spool_mistake(draw_kind(SpoolEmpty, StateWrong));
    if (random_.draw_event(0.7)) add_mistake(draw_kind(StoreEmpty, StoreRecordDeleted), draw_node());
    for (const MistakeKind kind : {StagingDeleted, StagingDamaged, StateDamaged, StateDamaged}) {
      if (random_.draw_event(0.25)) add_mistake(kind, draw_node());
    }
    if (const NodeIndex node = draw_node(); random_.draw_event(0.15) && !list_peers(node).empty())
      add_mistake(KeyCloned, node);
    return std::move(mistakes_);
  }

 private:
  MistakeKind draw_kind(MistakeKind first, MistakeKind last) {
    return static_cast<MistakeKind>(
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
  void add_spool_mistake(MistakeKind kind) {
    std::vector<NodeIndex> sources;
    for (const ScenarioTransfer& transfer : scenario_.transfers) sources.push_back(transfer.node);
    for (const SimulatedFault& fault : setup_.faults) {
      if (fault.kind == FaultKind::OldDisk || fault.kind == FaultKind::SpoolBitFlip)
        std::erase(sources, fault.node_index);
    }
    if (!sources.empty()) add_mistake(kind, random_.draw_element(sources));
  }

  /// Starts soon after a submission, and before the last file of each satellite.
  void add_mistake(MistakeKind kind, NodeIndex node) {
    MistakeSetup& mistake = mistakes_.emplace_back(MistakeSetup{kind, node});
    if (const std::vector<NodeIndex> peers = list_peers(node); !peers.empty())
      mistake.other_node = random_.draw_element(peers);
    mistake.store_index = random_.draw_below(setup_.store_count);
    mistake.store_count = setup_.store_count;
    std::vector<double> submission_times_s;
    for (const ScenarioTransfer& transfer : scenario_.transfers) {
      if (kind > MistakeKind::StateWrong || transfer.node == node)
        submission_times_s.push_back(std::max(0.0, transfer.start_s));
    }
    const double submission_s = random_.draw_element(submission_times_s);
    const double start_s = std::min(scenario_.duration_s - 0.5, submission_s + random_.draw_log_uniform(0.05, 3));
    mistake.start = to_virtual_time(start_s);
    mistake.backup_time = to_virtual_time(start_s - random_.draw_log_uniform(0.05, 1) * (start_s + 1));
    mistake.end = to_virtual_time(std::min(scenario_.duration_s, start_s + random_.draw_log_uniform(0.2, 8)));
    mistake.restarts_nodes = random_.draw_event(0.5);
    mistake.is_permanent = random_.draw_event(0.5);
    mistake.seed = random_();
  }

  const Scenario& scenario_;
  SimulationSetup& setup_;
  RandomChoices random_;
  std::vector<MistakeSetup> mistakes_;
};

}  // namespace

std::vector<MistakeSetup> draw_mistakes(const Scenario& scenario, SimulationSetup& setup) {
  return MistakeGenerator(scenario, setup).generate_mistakes();
}

}  // namespace crossflow
