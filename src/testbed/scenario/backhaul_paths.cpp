#include "testbed/scenario/backhaul_paths.hpp"

namespace crossflow {
namespace {

constexpr double kBackhaulEndSeconds = 1e9;

bool share_region(const ScenarioNode& node, const ScenarioNode& ground_node) {
  return node.region == ground_node.region || node.region.empty() || ground_node.region.empty();
}

bool is_rule_of(const BackhaulRule& rule, const ScenarioNode& first, const ScenarioNode& second) {
  const auto names = [](const std::string& end, const ScenarioNode& node) {
    return end == node.name || end == node.region;
  };
  return (names(rule.end_a, first) && names(rule.end_b, second)) ||
         (names(rule.end_a, second) && names(rule.end_b, first));
}

/// A rule that starts at or before time 0 covers the warm-up.
std::pair<double, double> get_rule_interval(const BackhaulRule& rule) {
  return {rule.start_s > 0 ? *rule.start_s : -kWarmUpSeconds,
          std::clamp(rule.end_s.value_or(kBackhaulEndSeconds), -kWarmUpSeconds, kBackhaulEndSeconds)};
}

std::vector<PathInterval> apply_rules(const Scenario& scenario, std::span<const BackhaulRule* const> rules) {
  std::set<double> times_s{-kWarmUpSeconds, kBackhaulEndSeconds};
  for (const BackhaulRule* rule : rules)
    times_s.insert({get_rule_interval(*rule).first, get_rule_interval(*rule).second});
  std::vector<PathInterval> intervals;
  for (auto time = times_s.begin(); std::next(time) != times_s.end(); ++time) {
    LinkConditions conditions{.rate = scenario.backhaul_rate, .delay = scenario.backhaul_delay};
    for (const BackhaulRule* rule : rules) {
      if (const auto [start_s, end_s] = get_rule_interval(*rule); *time < start_s || *time >= end_s) continue;
      conditions.rate = rule->rate.value_or(conditions.rate);
      conditions.delay = rule->delay.value_or(conditions.delay);
      conditions.loss = rule->loss.value_or(conditions.loss);
      if (rule->queue_duration) conditions.queue_duration = rule->queue_duration;
    }
    intervals.push_back({*time, *std::next(time), conditions});
  }
  return intervals;
}

}  // namespace

std::vector<BackhaulPath> list_backhaul_paths(const Scenario& scenario) {
  const std::vector<NodeIndex> ground_nodes = scenario.list_nodes(Role::Ground);
  std::vector<BackhaulPath> paths;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].role == Role::Satellite) continue;
    for (const NodeIndex ground_node : ground_nodes) {
      if (ground_node <= node) continue;
      const ScenarioNode& first = scenario.nodes[node];
      const ScenarioNode& second = scenario.nodes[ground_node];
      bool is_linked = first.role == Role::Ground ? scenario.has_ground_links : share_region(first, second);
      std::vector<const BackhaulRule*> rules;
      for (const BackhaulRule& rule : scenario.backhaul_rules) {
        if (!is_rule_of(rule, first, second)) continue;
        rules.push_back(&rule);
        const auto is_named = [&](const ScenarioNode& end) { return rule.end_a == end.name || rule.end_b == end.name; };
        is_linked |= is_named(first) && (first.role == Role::Station || is_named(second));
      }
      if (is_linked) paths.push_back({node, ground_node, !rules.empty(), apply_rules(scenario, rules)});
    }
  }
  return paths;
}

}  // namespace crossflow
