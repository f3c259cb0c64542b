#include "fleet/operations/rollout.hpp"

#include <deque>

namespace crossflow {
namespace {

using Names = std::set<std::string_view>;

bool is_active(const CommandRecord& record) {
  return record.command.body.has_rollout() && !is_final(record.state) && !record.is_held();
}

/// Returns the leaves of a tree of usable links whose roots are the stations. The tree passes no `active` satellite,
/// and a `held` one only where no other reaches.
Names find_leaves(const FleetSnapshot& snapshot, const Names& active, const Names& held) {
  std::map<NodeId, const NodeTelemetry*> unreached;
  std::deque<const NodeTelemetry*> queue;
  for (const NodeTelemetry& node : snapshot.nodes) {
    if (snapshot.time > node.stale_time) continue;
    if (node.summary->role() == static_cast<std::uint32_t>(Role::Satellite)) {
      unreached.emplace(node.summary->id(), &node);
    } else {
      queue.push_back(&node);
    }
  }
  Names leaves;
  std::deque<const NodeTelemetry*> held_queue;
  while (!queue.empty() || !held_queue.empty()) {
    auto& next = queue.empty() ? held_queue : queue;
    const NodeTelemetry& parent = *next.front();
    next.pop_front();
    for (const telemetry::Summary::Link& link : parent.summary->links()) {
      const auto entry = link.is_usable() ? unreached.find(link.peer_id()) : unreached.end();
      if (entry == unreached.end()) continue;
      const NodeTelemetry* const child = unreached.extract(entry).mapped();
      leaves.erase(parent.name);
      leaves.insert(child->name);
      if (!active.contains(child->name)) (held.contains(child->name) ? held_queue : queue).push_back(child);
    }
  }
  return leaves;
}

/// Returns the oldest unfinished command of each satellite.
std::map<std::string_view, const CommandRecord*> find_next_commands(const CommandRecords& records) {
  std::map<std::string_view, const CommandRecord*> next_commands;
  for (const auto& [id, record] : records) {
    if (is_final(record.state)) continue;
    const CommandRecord*& next = next_commands[record.command.body.node_name()];
    if (next == nullptr || record.get_order_key() < next->get_order_key()) next = &record;
  }
  return next_commands;
}

}  // namespace

std::size_t Rollout::count_commands(CommandState state) const {
  return std::ranges::count(commands, state, &CommandRecord::state);
}

std::size_t Rollout::count_active_commands() const { return std::ranges::count_if(commands, is_active); }

std::string Rollout::get_stop_reason() const {
  for (const CommandRecord& record : commands) {
    if (record.stage == RolloutStage::Canary && record.state == CommandState::Failed)
      return fmt::format("the canary {} has failed", record.command.body.node_name());
  }
  if (const std::size_t count = count_commands(CommandState::Failed); count > get_limits().max_failure_count())
    return fmt::format("{} satellites have failed, and the limit is {}", count, get_limits().max_failure_count());
  return std::ranges::count(commands, RolloutStage::Stopped, &CommandRecord::stage) > 0 ? "an operator has stopped it"
                                                                                        : "";
}

std::string_view Rollout::get_state() const {
  if (!std::ranges::all_of(commands, is_final, &CommandRecord::state)) return "running";
  if (count_commands(CommandState::Succeeded) == commands.size()) return "succeeded";
  return get_stop_reason().empty() ? "failed" : "stopped";
}

std::vector<Rollout> list_rollouts(const CommandRecords& records) {
  std::map<std::uint64_t, std::vector<CommandRecord>> groups;
  for (const auto& [id, record] : records) {
    if (record.command.body.has_rollout()) groups[record.command.body.nonce()].push_back(record.copy_status());
  }
  std::vector<Rollout> rollouts;
  for (auto& [id, group] : groups) {
    std::ranges::sort(group, {}, [](const CommandRecord& record) -> auto& { return record.command.body.node_name(); });
    rollouts.push_back({id, std::move(group)});
  }
  std::ranges::sort(rollouts, std::greater(),
                    [](const Rollout& rollout) { return rollout.commands.front().command.body.issue_time_ms(); });
  return rollouts;
}

std::map<std::uint64_t, RolloutStage> select_releases(const CommandRecords& records, std::span<const Rollout> rollouts,
                                                      const FleetSnapshot& snapshot) {
  auto next_commands = find_next_commands(records);
  Names active;
  Names held;  // Only those in contact.
  for (const auto& [id, record] : records) {
    if (is_active(record)) active.insert(record.command.body.node_name());
  }
  for (const NodeTelemetry& node : snapshot.nodes) {
    const CommandRecord* const next = next_commands[node.name];
    if (next != nullptr && next->is_held() && snapshot.time <= node.stale_time) held.insert(node.name);
  }
  const Names leaves = find_leaves(snapshot, active, held);

  std::map<std::uint64_t, RolloutStage> releases;
  std::optional<std::pair<std::uint64_t, RolloutStage>> relay_release;
  for (const Rollout& rollout : rollouts) {
    if (!rollout.get_stop_reason().empty()) continue;
    const commands::Rollout& limits = rollout.get_limits();
    const std::size_t missing_canary_count =
        limits.canary_count() -
        std::min<std::size_t>(limits.canary_count(), rollout.count_commands(CommandState::Succeeded));
    const bool is_canary_phase = missing_canary_count > 0 || std::ranges::any_of(rollout.commands, [](auto& record) {
                                   return is_active(record) && record.stage == RolloutStage::Canary;
                                 });
    const RolloutStage stage = is_canary_phase ? RolloutStage::Canary : RolloutStage::Released;
    const std::size_t max_count =
        std::min<std::size_t>(limits.max_active_count(), is_canary_phase ? missing_canary_count : SIZE_MAX);
    std::size_t active_count = rollout.count_active_commands();
    for (const CommandRecord& record : rollout.commands) {
      const std::string& name = record.command.body.node_name();
      if (active_count >= max_count) break;
      if (!held.contains(name) || next_commands.at(name)->command.id != record.command.id) continue;
      if (leaves.contains(name)) {
        releases.emplace(record.command.id, stage);
        ++active_count;
      } else if (!relay_release) {
        relay_release.emplace(record.command.id, stage);
      }
    }
  }
  if (releases.empty() && active.empty() && relay_release) releases.insert(*relay_release);
  return releases;
}

}  // namespace crossflow
