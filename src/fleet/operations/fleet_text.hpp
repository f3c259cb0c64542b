// Describes the responses of a ground node's fleet API for people. Each result ends with a newline.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace crossflow {

std::string format_fleet_nodes(const nlohmann::ordered_json& response);
std::string format_fleet_node(const nlohmann::ordered_json& node);
std::string format_fleet_tenants(const nlohmann::ordered_json& response);
std::string format_fleet_transfers(const nlohmann::ordered_json& response);
std::string format_lost_files(const nlohmann::ordered_json& response);
std::string format_commands(const nlohmann::ordered_json& response);
std::string format_rollouts(const nlohmann::ordered_json& response);
/// Returns one line with the state and the counts.
std::string format_rollout_progress(const nlohmann::ordered_json& rollout);
/// Adds the satellites that have failed or are active.
std::string format_rollout(const nlohmann::ordered_json& rollout);
/// Returns a command's state and output.
std::string format_command_result(const nlohmann::ordered_json& status);

}  // namespace crossflow
