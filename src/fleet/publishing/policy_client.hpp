// What the publishing commands ask of a node. Internal to this module.
#pragma once

#include <nlohmann/json.hpp>

#include "api/client/http_client.hpp"
#include "fleet/documents/policy_replica.hpp"

namespace crossflow {

inline constexpr Duration kPublishingTimeout = 120s;

/// Returns the `report` that the other functions take: the response to GET /v1/fleet.
Result<nlohmann::ordered_json> fetch_report(HttpClient& client);
/// Returns the epoch if the node's release does not report its time.
WallTime get_node_time(const nlohmann::ordered_json& report);
/// Returns the later of the node's time and the workstation's, so that a slow workstation cannot backdate a revocation.
WallTime get_fleet_time(const nlohmann::ordered_json& report);
Result<PolicyReplica> fetch_replica(HttpClient& client, const SignatureVerifier& verifier);
Result<> post_documents(HttpClient& client, const char* path, std::span<const Bytes> documents);

/// What to do with a change that the catalog has not ordered.
enum class UnorderedPublication : std::uint8_t { Never, WithoutStore, AlsoAfterConflict };
Result<> post_policy_documents(HttpClient& client, std::span<const Bytes> documents, UnorderedPublication unordered);

/// Merges `documents` into `replica`, and appends to them `signer`'s copy of each setting that they remove. Returns
/// those.
Result<std::vector<PublishedSetting>> keep_removed_settings(const Credentials& signer,
                                                            const nlohmann::ordered_json& report,
                                                            PolicyReplica& replica, std::vector<Bytes>& documents);

/// Returns "-" for null.
std::string format_cell(const nlohmann::ordered_json& value);

/// Prints a command's result either as lines or as one JSON object.
struct ResultPrinter {
  void add_line(const std::string& line) const;
  /// Also appends to the array `field`.
  void add_setting(const char* field, std::string_view action, const TenantSetting& setting);
  void add_kept_settings(std::span<const PublishedSetting> settings);
  /// Also warns if the node has no link.
  void finish(const nlohmann::ordered_json& report) const;

  bool prints_json = false;
  nlohmann::ordered_json json;
};

}  // namespace crossflow
