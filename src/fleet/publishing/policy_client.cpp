#include "fleet/publishing/policy_client.hpp"

#include <fmt/format.h>

#include "api/client/remote_status.hpp"
#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kPolicyDocumentsPath = "/v1/fleet/policy-documents";

}  // namespace

Result<Json> fetch_report(HttpClient& client) { return client.send_get("/v1/fleet").and_then(parse_json_object); }

WallTime get_node_time(const Json& report) { return WallTime(report.value("time_ms", std::int64_t{0}) * 1ms); }

WallTime get_fleet_time(const Json& report) {
  return std::max<WallTime>(WallTime::clock::now(), get_node_time(report));
}

Result<PolicyReplica> fetch_replica(HttpClient& client, const SignatureVerifier& verifier) {
  ASSIGN_OR_RETURN(const std::string encoded, client.send_get(kPolicyDocumentsPath));
  ASSIGN_OR_RETURN(const std::vector<Bytes> documents, decode_document_list(as_byte_view(encoded)));
  PolicyReplica replica(verifier);
  replica.merge_documents(documents);  // Skips the settings of operators whose revocation the node lacks.
  return replica;
}

Result<> post_documents(HttpClient& client, const char* path, std::span<const Bytes> documents) {
  RETURN_IF_ERROR(client.send_post(path, as_string_view(encode_document_list(documents))));
  return {};
}

Result<> post_policy_documents(HttpClient& client, std::span<const Bytes> documents, UnorderedPublication unordered) {
  const Result<Json> logged = client.send_post("/v1/fleet/policy-log", as_string_view(encode_document_list(documents)))
                                  .and_then(parse_json_object);
  if (logged && logged->contains("backup_error")) {
    fmt::print(stderr, "crossflow: warning: the change is in force, but only the catalog has recorded it: {}\n",
               logged->value("backup_error", ""));
  }
  if (logged) return {};
  const Error& error = logged.error();
  const bool is_refused = error.code == ErrorCode::InvalidArgument || error.code == ErrorCode::Unauthenticated ||
                          (error.code == ErrorCode::Conflict && unordered != UnorderedPublication::AlsoAfterConflict);
  if (is_refused) return tl::make_unexpected(error);
  const bool has_log = error.code != ErrorCode::NotFound;
  if (unordered == UnorderedPublication::Never && !has_log) {
    return make_error(ErrorCode::InvalidArgument,
                      "the node has no policy log; use the socket of an upgraded ground node, or add --unordered");
  }
  if (unordered == UnorderedPublication::Never) {
    return make_error(error.code,
                      "the change is not confirmed, and applies only if the catalog has recorded it; repeat it "
                      "later, or add --unordered: {}",
                      error.message);
  }
  RETURN_IF_ERROR(post_documents(client, kPolicyDocumentsPath, documents));
  fmt::print(stderr,
             "crossflow: warning: a change through another node can override this one, because the catalog has "
             "not ordered it: {}\n",
             has_log ? error.message : "the node has no policy log");
  return {};
}

std::string format_cell(const Json& value) {
  if (value.is_number_float()) return fmt::to_string(value.get<double>());
  if (value.is_string()) return value;
  return value.is_null() ? "-" : value.dump();
}

void ResultPrinter::add_line(const std::string& line) const {
  if (!prints_json) fmt::print("{}\n", line);
}

void ResultPrinter::add_setting(const char* field, std::string_view action, const TenantSetting& setting) {
  const SettingKey& key = setting.key;
  add_line(fmt::format("{} tenant {}, {}: {} {}", action, key.tenant,
                       key.domain.empty() ? "whole fleet" : "domain " + key.domain, to_string(key.field),
                       setting.value ? fmt::format("= {}", *setting.value) : "as configured"));
  json[field].push_back({{"tenant", key.tenant},
                         {"domain", key.domain.empty() ? Json() : Json(key.domain)},
                         {"field", to_string(key.field)},
                         {"value", setting.value ? Json(*setting.value) : Json()}});
}

void ResultPrinter::add_kept_settings(std::span<const PublishedSetting> settings) {
  json["kept_settings"] = Json::array();
  for (const PublishedSetting& published : settings)
    add_setting("kept_settings", "Kept, please review:", published.setting);
}

void ResultPrinter::finish(const Json& report) const {
  if (prints_json) fmt::print("{}\n", json.dump());
  if (report.at("neighbor_count") != 0) return;
  fmt::print(stderr, "crossflow: warning: {} has no link now; it forwards the change once it has one\n",
             format_cell(report.at("node")));
}

Result<std::vector<PublishedSetting>> keep_removed_settings(const Credentials& signer, const Json& report,
                                                            PolicyReplica& replica, std::vector<Bytes>& documents) {
  std::vector<PublishedSetting> removed = replica.get_settings();
  RETURN_IF_ERROR(replica.publish_documents(documents));  // The removed keys' versions then count for nothing.
  std::set<std::uint64_t> remaining_ids;
  for (const PublishedSetting& published : replica.get_settings()) remaining_ids.insert(published.document_id);
  std::erase_if(removed, [&](const PublishedSetting& published) {
    return published.is_overridden || remaining_ids.contains(published.document_id);
  });
  for (const PublishedSetting& published : removed) {
    // It must still override what the removed setting has replaced, which a node that is cut off can bring back. The
    // limit keeps a stolen key from exhausting the versions.
    const std::uint64_t kept_version = std::min(published.version, kMaxPlanTimeMs);
    const WallTime min_time{std::chrono::milliseconds(kept_version)};
    documents.push_back(replica.sign_setting(signer, published.setting, report.at("node_id"),
                                             std::max(get_fleet_time(report), min_time), kept_version));
  }
  return removed;
}

}  // namespace crossflow
