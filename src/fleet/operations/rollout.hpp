// Decides when the commands of a rollout may leave the ground (journal/rollouts.md).
#pragma once

#include "fleet/operations/command_record.hpp"
#include "fleet/operations/fleet_table.hpp"

namespace crossflow {

/// The commands of one submission that have a commands.Rollout.
struct Rollout {
  std::uint64_t id = 0;                 ///< Their common nonce.
  std::vector<CommandRecord> commands;  ///< By satellite. Not empty.

  [[nodiscard]] const commands::Rollout& get_limits() const { return commands.front().command.body.rollout(); }
  [[nodiscard]] std::size_t count_commands(CommandState state) const;
  /// Returns how many have been released, and are not final.
  [[nodiscard]] std::size_t count_active_commands() const;
  /// Returns "" unless the rollout has stopped, or must stop.
  [[nodiscard]] std::string get_stop_reason() const;
  /// Returns "running", "stopped", "succeeded" or "failed".
  [[nodiscard]] std::string_view get_state() const;
};

using CommandRecords = std::map<std::uint64_t, CommandRecord>;

/// Returns the newest first. The records lack `document` and `reply`.
std::vector<Rollout> list_rollouts(const CommandRecords& records);

/// Returns the held commands that may start now, by ID, with their new stages. While their satellites and those of
/// the active commands restart, every satellite in contact keeps a path. A relay without which that is impossible
/// restarts alone.
std::map<std::uint64_t, RolloutStage> select_releases(const CommandRecords& records, std::span<const Rollout> rollouts,
                                                      const FleetSnapshot& snapshot);

}  // namespace crossflow
