// Finds a satellite's transfer through a ground node.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/client/transfer_commands.hpp"

namespace crossflow {

class HttpClient;

/// Returns the JSON object in a node's response.
Result<nlohmann::ordered_json> parse_json_object(const std::string& text);
/// `text` is FILE_ID or TENANT/FILE_ID. Returns the array of matches, or NotFound.
Result<nlohmann::ordered_json> find_remote_transfers(HttpClient& client, const std::string& default_tenant,
                                                     const std::string& text);
/// `crossflow status FILE...` on a ground node.
void print_remote_status(const ClientOptions& client_options, const TransferOptions& options, CommandOutput& output);

}  // namespace crossflow
