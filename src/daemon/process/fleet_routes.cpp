#include "daemon/process/fleet_routes.hpp"

#include <nlohmann/json.hpp>

#include "daemon/http/request_parameters.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "fleet/agent/node_registry.hpp"
#include "fleet/documents/policy_replica.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxBodyBytes = 8 << 20;

template <typename Value>
Json to_nullable(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json to_domain_json(const std::string& domain) { return domain.empty() ? Json() : Json(domain); }

Json to_terms_json(const std::string& tenant, const std::string& domain, const TenantTerms& terms) {
  Json json{{"tenant", tenant},
            {"domain", to_domain_json(domain)},
            {"weight", terms.weight},
            {"min_rate_mbps", terms.min_rate.to_megabits_per_second()},
            {"spool_quota_bytes", to_nullable(terms.spool_quota_bytes)}};
  if (terms.spool_reserve_bytes) json["spool_reserve_bytes"] = *terms.spool_reserve_bytes;
  return json;
}

Json to_plan_json(const PlanId& plan) {
  if (plan.chunk_count == 0) return {};
  return {{"version", plan.version}, {"hash", format_short_hash(plan.content_hash)}, {"chunk_count", plan.chunk_count}};
}

std::string encode_fleet_report(const NodeIdentity& identity, const FleetAgent& agent) {
  const FleetStatus status = agent.get_status();
  Json report{{"node", identity.name},
              {"node_id", identity.id},
              {"time_ms", WallTime::clock::now().time_since_epoch() / 1ms},
              {"neighbor_count", status.neighbor_count},
              {"policy_hash", format_short_hash(status.policy_hash)},
              {"ca_step", get_authority_step_name(static_cast<std::size_t>(status.authority.step))},
              {"ca_id", format_short_hash(status.authority.newest_id)},
              {"tenants", Json::array()},
              {"settings", Json::array()},
              {"revoked", Json::array()},
              {"active_plan", to_plan_json(status.plan.active_plan)},
              {"contact_count", status.plan.contact_count},
              {"newest_plan", to_plan_json(status.plan.newest_plan)},
              {"stored_chunk_count", status.plan.stored_chunk_count}};
  for (const auto& [tenant, policy] : agent.get_effective_policy()) {
    report["tenants"].push_back(to_terms_json(tenant, "", policy.fleet_terms));
    for (const auto& [domain, terms] : policy.domain_terms)
      report["tenants"].push_back(to_terms_json(tenant, domain, terms));
  }
  for (const PublishedSetting& published : agent.get_policy_replica().get_settings()) {
    const SettingKey& key = published.setting.key;
    report["settings"].push_back({{"tenant", key.tenant},
                                  {"domain", to_domain_json(key.domain)},
                                  {"field", to_string(key.field)},
                                  {"value", to_nullable(published.setting.value)},
                                  {"version", published.version},
                                  {"signer", published.signer.name},
                                  {"is_overridden", published.is_overridden}});
  }
  for (const auto& [id, name] : agent.get_policy_replica().get_revocations())
    report["revoked"].push_back({{"id", id}, {"name", name}});
  for (const RegistryEntry& entry : agent.get_registry().get_entries())
    report["nodes"].push_back({{"id", entry.id},
                               {"name", entry.name},
                               {"port_count", entry.port_count},
                               {"domain", to_domain_json(entry.domain)}});
  return report.dump() + '\n';
}

/// `publish` is a publishing member function of FleetAgent.
template <typename Method>
HttpRoute make_publishing_route(const char* path, Method publish, FleetAgent& agent, TaskQueue& tasks) {
  const auto handler = [publish, &agent, &tasks](const HttpRequest& request) -> Result<HttpResponse> {
    ASSIGN_OR_RETURN(std::vector<Bytes> documents, read_documents(request.body));
    RETURN_IF_ERROR(
        tasks.await_callback<void>([&](auto finish, TimePoint) { (agent.*publish)(std::move(documents), finish); }));
    return HttpResponse{.body = "{}\n"};
  };
  return {"POST", path, {}, handler};
}

}  // namespace

Result<std::vector<Bytes>> read_documents(ContentReader& body) {
  Bytes contents;
  Bytes buffer(64 << 10);
  while (contents.size() <= kMaxBodyBytes) {
    ASSIGN_OR_RETURN(const std::size_t size, body.read_bytes(buffer));
    if (size == 0) return decode_document_list(contents);
    contents.insert(contents.end(), buffer.data(), buffer.data() + size);
  }
  return make_error(ErrorCode::InvalidArgument, "the request body exceeds {} bytes", kMaxBodyBytes);
}

void add_fleet_routes(HttpRouter& router, const NodeIdentity& identity, FleetAgent& agent, TaskQueue& tasks) {
  const auto add_get_route = [&](const char* path, const char* content_type, auto encode_body) {
    const auto handler = [=, &tasks](const HttpRequest&) {
      return tasks.await_result<HttpResponse>(
          [&](TimePoint) { return HttpResponse{.body = encode_body(), .content_type = content_type}; });
    };
    router.add_route({"GET", path, {}, handler});
  };
  add_get_route("/v1/fleet", "application/json", [&] { return encode_fleet_report(identity, agent); });
  add_get_route("/v1/fleet/policy-documents", "application/x-protobuf",
                [&] { return std::string(as_string_view(agent.get_policy_replica().encode_documents())); });
  router.add_route(
      make_publishing_route("/v1/fleet/policy-documents", &FleetAgent::publish_policy_documents, agent, tasks));
  router.add_route(make_publishing_route("/v1/fleet/plan-chunks", &FleetAgent::publish_plan_chunks, agent, tasks));
  const auto get_plan_chunk = [&agent, &tasks](const HttpRequest& request) -> Result<HttpResponse> {
    ASSIGN_OR_RETURN(const auto index, get_number_parameter<std::uint32_t>(request, "index", 0, kMaxPlanChunkCount));
    ASSIGN_OR_RETURN(const Bytes document, tasks.await_callback<Bytes>(
                                               [&](auto finish, TimePoint) { agent.read_plan_chunk(index, finish); }));
    return HttpResponse{.body = std::string(as_string_view(document)), .content_type = "application/x-protobuf"};
  };
  router.add_route({"GET", "/v1/fleet/plan-chunks", {"index"}, get_plan_chunk});
}

}  // namespace crossflow
