// The JSON bodies of a ground node's fleet API (docs/openapi.yaml). Each encoding is one line with its newline.
#pragma once

#include "fleet/operations/rollout.hpp"

namespace crossflow {

struct FleetTransferFilter {
  std::optional<std::string> node;
  std::optional<std::string> tenant;
  std::optional<std::string> state;
  std::string text;  ///< A part of the file ID or of the name.
  std::size_t max_count = SIZE_MAX;
};

/// How complete a list of transfers is.
struct TransferCoverage {
  struct Satellite {
    std::string name;
    std::optional<WallTime> complete_time;  ///< The catalog has each file that it had accepted by then.
    bool is_silent = false;
  };
  std::vector<Satellite> satellites;
  std::size_t min_match_count = 0;  ///< If the snapshot omits matches.
  std::string catalog_error;
};

/// Includes each node's links, tenants and errors if `has_details`.
std::string encode_fleet_nodes(const FleetSnapshot& snapshot, bool has_details);
Result<std::string> encode_fleet_node(const FleetSnapshot& snapshot, std::string_view name);
std::string encode_fleet_links(const FleetSnapshot& snapshot);
std::string encode_fleet_tenants(const FleetSnapshot& snapshot);
std::string encode_fleet_transfers(const FleetSnapshot& snapshot, const FleetTransferFilter& filter,
                                   const TransferCoverage& coverage = {});
std::string encode_command(const CommandRecord& record);
std::string encode_commands(std::span<const CommandRecord> records);
/// Includes its commands.
std::string encode_rollout(const Rollout& rollout);
std::string encode_rollouts(std::span<const Rollout> rollouts);

}  // namespace crossflow
