#include "fleet/publishing/fleet_commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "api/client/remote_status.hpp"
#include "api/client/text_table.hpp"
#include "base/core/format_units.hpp"
#include "base/core/timestamp.hpp"
#include "fleet/authority/key_directory.hpp"
#include "fleet/documents/plan_amendment.hpp"
#include "fleet/publishing/plan_check.hpp"
#include "fleet/publishing/policy_client.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kChunksPerRequest = 256;

/// Returns the epoch if the ground node `id` has dated no release from `start_time` on, or with a warning if the query
/// fails.
WallTime fetch_latest_release_time(HttpClient& client, NodeId id, WallTime start_time) {
  const Result<Json> response =
      client.send_get(fmt::format("/v1/fleet/latest-release?node_id={}&since={}", id, format_timestamp(start_time)))
          .and_then(parse_json_object);
  const std::string error = response ? response->value("store_error", "") : response.error().message;
  if (!error.empty()) {
    fmt::print(stderr,
               "crossflow: warning: if the clock of ID {0} was ahead, its last releases can count as signed after the "
               "revocation; if 'crossflow releases verify' shows that, correct the revocation's date in ca.crt. Their "
               "dates were not read: {1}\n",
               id, mask_control_characters(error));
  }
  const std::uint64_t time_ms = response ? response->value("time_ms", std::uint64_t{0}) : 0;
  return std::chrono::ceil<std::chrono::seconds>(
      WallTime(std::chrono::milliseconds(std::min(time_ms, kMaxPlanTimeMs))));
}

/// Stops at the first chunk that the node cannot supply.
std::vector<Bytes> fetch_plan_chunks(HttpClient& client) {
  std::vector<Bytes> chunks;
  while (const auto chunk = client.send_get(fmt::format("/v1/fleet/plan-chunks?index={}", chunks.size())))
    chunks.push_back(to_bytes(as_byte_view(*chunk)));
  return chunks;
}

/// Publishes the revocations with new signatures on the revoked keys' settings, and returns those settings.
Result<std::vector<PublishedSetting>> post_revocations(HttpClient& client, const Credentials& signer,
                                                       const Json& report,
                                                       const std::map<NodeId, std::string>& revoked_names,
                                                       std::optional<NodeId> plan_signer_id,
                                                       UnorderedPublication unordered) {
  std::vector<Bytes> documents;
  documents.reserve(revoked_names.size());
  for (const auto& [id, name] : revoked_names) {
    const std::uint64_t min_plan_version = id == plan_signer_id ? get_next_version(0, get_fleet_time(report)) : 0;
    documents.push_back(sign_revocation(signer, {.id = id, .name = name}, min_plan_version));
  }
  ASSIGN_OR_RETURN(PolicyReplica replica, fetch_replica(client, signer));
  ASSIGN_OR_RETURN(auto affected, keep_removed_settings(signer, report, replica, documents));
  RETURN_IF_ERROR(post_policy_documents(client, documents, unordered));
  return affected;
}

/// All chunks of a plan have one signer.
std::optional<NodeId> find_plan_signer(HttpClient& client, const SignatureVerifier& verifier) {
  const auto chunk = client.send_get("/v1/fleet/plan-chunks?index=0").and_then([&](const std::string& document) {
    return verify_plan_chunk(verifier, to_bytes(as_byte_view(document)));
  });
  return chunk ? std::optional(chunk->signer_id) : std::nullopt;
}

void print_table(std::string_view title, const Json& rows, std::initializer_list<const char*> columns) {
  fmt::print("\n{}:{}\n", title, rows.empty() ? " none" : "");
  if (rows.empty()) return;
  TextRows cells(1, {columns.begin(), columns.end()});
  for (const Json& row : rows) {
    cells.emplace_back();
    for (const char* column : columns) cells.back().push_back(format_cell(row.value(column, Json())));
  }
  fmt::print("{}", format_text_table(cells, "  "));
}

/// This is no error, because a whole domain can be out of contact.
void warn_about_unknown_domains(const Json& report, std::span<const TenantSetting> settings) {
  std::set<std::string> known_domains;
  for (const Json& node : report.value("nodes", Json::array())) {
    if (const Json domain = node.value("domain", Json()); domain.is_string()) known_domains.insert(format_cell(domain));
  }
  std::set<std::string> unknown_domains;
  for (const auto& [key, value] : settings) {
    if (!key.domain.empty() && !known_domains.contains(key.domain)) unknown_domains.insert(key.domain);
  }
  for (const std::string& domain : unknown_domains) {
    fmt::print(stderr,
               "crossflow: warning: {} knows no satellite in domain {}, so the change may apply to none; it knows the "
               "domains [{}]\n",
               format_cell(report.at("node")), domain, fmt::join(known_domains, ", "));
  }
}

Result<NodeIdentity> find_subject(std::span<const CertificateSubject> issued, const std::string& name_or_id) {
  std::vector<NodeIdentity> matches;
  for (const auto& [identity, is_operator] : issued) {
    if (identity.name == name_or_id || fmt::format("id:{}", identity.id) == name_or_id) matches.push_back(identity);
  }
  if (matches.size() == 1) return matches.front();
  return make_error(ErrorCode::InvalidArgument,
                    "{} certificates match '{}', expected 1; give a name or id:ID from 'crossflow keys list'",
                    matches.size(), name_or_id);
}

/// An operator's key directory need not hold the issued certificates.
PortCounts get_port_counts(HttpClient& client, const FleetOptions& options, const Json& report) {
  std::set<NodeId> revoked_ids;
  for (const Json& revoked : report.at("revoked")) revoked_ids.insert(revoked.at("id").get<NodeId>());
  PortCounts port_counts;
  if (const auto issued = list_issued_subjects(options.key_directory)) {
    for (const auto& [identity, is_operator] : *issued) {
      if (!is_operator && !revoked_ids.contains(identity.id)) port_counts.try_emplace(identity.name);
    }
  }
  // A replaced ground node knows a silent satellite only by its stored report. Other roles have no such route, and the
  // report of a station or ground node can omit ports.
  const Json telemetry = client.send_get("/v1/fleet/nodes").and_then(parse_json_object).value_or(Json::object());
  for (const Json& node : telemetry.value("nodes", Json::array())) {
    if (node.at("role") == "satellite" && !revoked_ids.contains(node.at("id")))
      port_counts[node.at("name")] = node.at("port_count").get<std::size_t>();
  }
  for (const Json& node : report.value("nodes", Json::array())) {
    if (!revoked_ids.contains(node.at("id"))) port_counts[node.at("name")] = node.at("port_count").get<std::size_t>();
  }
  return port_counts;
}

/// Prefers the certificate that a station uses, and else its newest. An operator's key directory may have only
/// NAME.crt.
void add_station_certificates(const FleetOptions& options, const Json& report, const SignatureVerifier& verifier,
                              FleetPlan& plan) {
  std::map<std::string, std::map<NodeId, Bytes>> candidates;
  const auto add_candidate = [&](const NodeIdentity& identity, const Bytes& certificate) {
    const auto is_same = [&](const Json& entry) { return entry.at("id") == identity.id; };
    if (identity.role == Role::Station && !verifier.is_revoked(identity.id) && !verifier.is_retired(certificate) &&
        std::ranges::none_of(report.at("revoked"), is_same))
      candidates[identity.name][identity.id] = certificate;
  };
  for (const IssuedKey& key : list_issued_keys(options.key_directory).value_or(std::vector<IssuedKey>()))
    add_candidate(key.subject.identity, key.certificate);
  std::set<NodeId> running_ids;
  for (const Json& node : report.value("nodes", Json::array())) running_ids.insert(node.at("id").get<NodeId>());
  for (const std::string& name : plan.node_names) {
    if (const auto file = load_peer_certificate(get_credential_files(options.key_directory, name).certificate))
      add_candidate(file->first, file->second);
    for (const auto& [id, certificate] : candidates[name]) {
      plan.station_certificates[name] = certificate;
      if (running_ids.contains(id)) break;
    }
  }
  std::set<std::string_view> uncertified_names;
  for (const PlannedLink& link : plan.links) {
    for (const PlannedLink::End& end : link.ends) {
      if (const std::string& name = plan.node_names[end.node_index];
          end.send_rate == 0 && !plan.station_certificates.contains(name))
        uncertified_names.insert(name);
    }
  }
  if (uncertified_names.empty()) return;
  fmt::print(stderr,
             "crossflow: warning: {} has no valid certificate of the receive-only stations [{}], so a satellite sends "
             "open loop to them only with one in its station_certificates\n",
             options.key_directory, fmt::join(uncertified_names, ", "));
}

}  // namespace

Result<> publish_settings(const FleetOptions& options, std::span<const TenantSetting> settings, bool may_be_unordered) {
  for (const TenantSetting& setting : settings) RETURN_IF_ERROR(validate_setting(setting));
  ASSIGN_OR_RETURN(const auto signer,
                   load_credentials(get_credential_files(options.key_directory, options.operator_name)));
  HttpClient client(options.socket_path, kPublishingTimeout);
  ASSIGN_OR_RETURN(const Json report, fetch_report(client));
  ASSIGN_OR_RETURN(const PolicyReplica replica, fetch_replica(client, *signer));
  std::vector<Bytes> documents;
  for (const TenantSetting& setting : settings)
    documents.push_back(replica.sign_setting(*signer, setting, report.at("node_id"), WallTime::clock::now()));
  RETURN_IF_ERROR(post_policy_documents(
      client, documents, may_be_unordered ? UnorderedPublication::WithoutStore : UnorderedPublication::Never));

  std::set<std::string> known_tenants;
  for (const Json& terms : report.at("tenants")) known_tenants.insert(format_cell(terms.at("tenant")));
  ResultPrinter printer{options.prints_json};
  for (const TenantSetting& setting : settings) {
    printer.add_setting("settings", "Published for", setting);
    if (known_tenants.insert(setting.key.tenant).second) {
      fmt::print(stderr, "crossflow: note: {} did not list tenant {} before; check its spelling\n",
                 format_cell(report.at("node")), setting.key.tenant);
    }
  }
  warn_about_unknown_domains(report, settings);
  printer.finish(report);
  return {};
}

Result<> publish_revocations(const FleetOptions& options, std::span<const std::string> subjects,
                             const std::optional<NodeIdentity>& replacement) {
  ASSIGN_OR_RETURN(const auto issued, list_issued_subjects(options.key_directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_key_directory(options.key_directory, /*is_exclusive=*/false));
  ASSIGN_OR_RETURN(const KeyDirectory keys, KeyDirectory::open(options.key_directory));
  ASSIGN_OR_RETURN(const auto signer, keys.get_authority().issue_revocation_signer());
  std::map<NodeId, std::string> revoked_names;
  std::set<NodeId> ground_ids;
  for (const std::string& subject : subjects) {
    ASSIGN_OR_RETURN(const NodeIdentity identity, find_subject(issued, subject));
    revoked_names.emplace(identity.id, identity.name);
    if (identity.role == Role::Ground) ground_ids.insert(identity.id);
  }

  ResultPrinter printer{options.prints_json};
  if (replacement) {
    printer.add_line(fmt::format("{} uses a new key with ID {}", replacement->name, replacement->id));
    printer.json = {{"node", replacement->name}, {"id", replacement->id}};
  }
  HttpClient client(options.socket_path, kPublishingTimeout);
  ASSIGN_OR_RETURN(const Json report, fetch_report(client));
  const std::optional<NodeId> plan_signer_id = find_plan_signer(client, *signer);
  // After a conflict, the node has the settings that it lacked. Neither the catalog nor further changes by the revoked
  // key may prevent a revocation.
  using enum UnorderedPublication;
  Result<std::vector<PublishedSetting>> affected;
  for (const UnorderedPublication unordered : {WithoutStore, WithoutStore, WithoutStore, AlsoAfterConflict}) {
    affected = post_revocations(client, *signer, report, revoked_names, plan_signer_id, unordered);
    if (affected || affected.error().code != ErrorCode::Conflict) break;
  }
  RETURN_IF_ERROR(affected);

  const Result<> key_replacement = keys.replace_installation_key(ground_ids);  // An error must not stop the records.
  const WallTime revocation_time = get_fleet_time(fetch_report(client).value_or(report));
  for (const auto& [id, name] : revoked_names) {
    // A ground node whose clock was ahead has dated its releases in the future.
    const WallTime release_time =
        ground_ids.contains(id) ? fetch_latest_release_time(client, id, revocation_time - 1s) : WallTime();
    RETURN_IF_ERROR(keys.record_revocation({.id = id, .name = name}, std::max(revocation_time, release_time)));
    printer.add_line(fmt::format("Revoked {} (ID {})", name, id));
    printer.json["revoked"].push_back({{"id", id}, {"name", name}});
  }
  fmt::print(
      stderr,
      "crossflow: note: ca.crt now lists this; give the new file to tenants and to each node that you install\n");
  RETURN_IF_ERROR(key_replacement);
  printer.add_kept_settings(*affected);
  if (plan_signer_id && revoked_names.contains(*plan_signer_id)) {
    fmt::print(
        stderr,
        "crossflow: warning: {} signed the contact plan; nodes keep its contacts until 'crossflow plan publish'\n",
        revoked_names.at(*plan_signer_id));
  }
  printer.finish(report);
  return {};
}

Result<> publish_plan(const FleetOptions& options, const std::function<Result<FleetPlan>()>& read_plan,
                      bool is_forced) {
  ASSIGN_OR_RETURN(const auto signer,
                   load_credentials(get_credential_files(options.key_directory, options.operator_name)));
  HttpClient client(options.socket_path, kPublishingTimeout);
  ASSIGN_OR_RETURN(const Json report, fetch_report(client));
  ASSIGN_OR_RETURN(FleetPlan plan, read_plan());
  add_station_certificates(options, report, *signer, plan);
  ASSIGN_OR_RETURN(const std::size_t unchecked_count,
                   is_forced ? 0 : check_plan_nodes(plan, get_port_counts(client, options, report)));
  if (unchecked_count > 0) {
    fmt::print(
        stderr,
        "crossflow: warning: {} does not know the terminals of {} of the plan's nodes, so they are not checked\n",
        format_cell(report.at("node")), unchecked_count);
  }
  const Json& newest_plan = report.at("newest_plan");
  ASSIGN_OR_RETURN(const PolicyReplica replica, fetch_replica(client, *signer));
  const std::uint64_t latest_version = std::max(
      replica.get_min_plan_version(), newest_plan.is_null() ? 0 : newest_plan.at("version").get<std::uint64_t>());
  const WallTime now = WallTime::clock::now();
  // An amendment does not remove the links that have ended, which one fast clock must not decide.
  const WallTime earliest_time = std::min(now, get_node_time(report));
  ASSIGN_OR_RETURN(const SignedPlan signed_plan, sign_plan_change(*signer, plan, get_next_version(latest_version, now),
                                                                  fetch_plan_chunks(client), earliest_time));

  for (std::span<const Bytes> chunks = signed_plan.chunks; !chunks.empty();) {
    const std::size_t count = std::min(chunks.size(), kChunksPerRequest);
    RETURN_IF_ERROR(post_documents(client, "/v1/fleet/plan-chunks", chunks.first(count)));
    chunks = chunks.subspan(count);
  }
  std::uint64_t plan_bytes = 0;
  for (const Bytes& chunk : signed_plan.chunks) plan_bytes += chunk.size();
  const bool is_amendment = signed_plan.chunks.size() < signed_plan.id.chunk_count;
  const ResultPrinter printer{options.prints_json,
                              {{"version", signed_plan.id.version},
                               {"link_count", plan.links.size()},
                               {"node_count", plan.node_names.size()},
                               {"station_certificate_count", plan.station_certificates.size()},
                               {"sent_bytes", plan_bytes},
                               {"is_amendment", is_amendment}}};
  printer.add_line(fmt::format("Published plan {}: {} links of {} nodes, {}{}", signed_plan.id.version,
                               plan.links.size(), plan.node_names.size(), format_bytes(plan_bytes),
                               is_amendment ? " of differences" : ""));
  printer.finish(report);
  return {};
}

Result<> show_policy(const FleetOptions& options) {
  HttpClient client(options.socket_path, kPublishingTimeout);
  ASSIGN_OR_RETURN(const Json report, fetch_report(client));
  if (options.prints_json) {
    fmt::print("{}\n", report.dump());
    return {};
  }
  fmt::print("Policy {} on {}\n", format_cell(report.at("policy_hash")), format_cell(report.at("node")));
  print_table("In effect (this node's configuration, then the published settings)", report.at("tenants"),
              {"tenant", "domain", "weight", "min_rate_mbps", "spool_quota_bytes", "spool_reserve_bytes"});
  Json applied;
  Json overridden;
  for (const Json& setting : report.at("settings"))
    (setting.at("is_overridden") ? overridden : applied).push_back(setting);
  const auto setting_columns = {"tenant", "domain", "field", "value", "version", "signer"};
  print_table("Published settings", applied, setting_columns);
  if (!overridden.empty())
    print_table("Overridden by a concurrent change (set the field again to resolve)", overridden, setting_columns);
  print_table("Revoked certificates", report.at("revoked"), {"id", "name"});
  return {};
}

Result<> show_plan(const FleetOptions& options) {
  if (options.prints_json) return show_policy(options);  // One report covers both.
  HttpClient client(options.socket_path, kPublishingTimeout);
  ASSIGN_OR_RETURN(const Json report, fetch_report(client));
  const std::string node = report.at("node");
  const Json& active = report.at("active_plan");
  const Json& newest = report.at("newest_plan");
  if (active.is_null()) {
    fmt::print("{} uses the contacts of its configuration\n", node);
  } else {
    fmt::print("{} uses plan {}, which gives it {} contacts\n", node, format_cell(active.at("version")),
               format_cell(report.at("contact_count")));
  }
  // After the revocation of the active plan's signer, the node can hold an older plan that it does not use.
  const bool is_obsolete = !newest.is_null() && !active.is_null() && newest.at("version") < active.at("version") &&
                           report.at("stored_chunk_count") == newest.at("chunk_count");
  if (newest.is_null() || newest == active || is_obsolete) return {};
  if (report.at("stored_chunk_count") == newest.at("chunk_count")) {
    fmt::print("Plan {} is complete, but not in use; if that lasts, see the node's faults\n",
               format_cell(newest.at("version")));
  } else {
    fmt::print("Plan {} is arriving: {} of {} chunks\n", format_cell(newest.at("version")),
               format_cell(report.at("stored_chunk_count")), format_cell(newest.at("chunk_count")));
  }
  return {};
}

}  // namespace crossflow
