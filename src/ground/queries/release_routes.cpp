#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <semaphore>

#include "base/core/json_text.hpp"
#include "daemon/http/request_parameters.hpp"
#include "ground/queries/progress_query.hpp"
#include "ground/queries/release_api.hpp"
#include "ground/queries/release_output.hpp"
#include "ground/queries/usage_query.hpp"

namespace crossflow {
namespace {

/// Queries leave most of a ground node's database connections to its receipts.
constexpr std::ptrdiff_t kMaxQueryCount = 3;
constexpr Duration kQueueTimeout = 10s;
constexpr std::string_view kMetadataPrefix = "metadata.";

std::string encode_release(const ListedRelease& release) {
  std::string text = encode_located_record(release.record, release.get_location());
  text.pop_back();
  nlohmann::json copies;
  for (const auto& [location, path] : release.copies) copies.push_back({{"store", location}, {"path", path}});
  if (!copies.empty()) text.insert(1, fmt::format(R"("copies":{},)", dump_json(copies)));
  if (release.is_store_retired) text.insert(1, R"("store_retired":true,)");
  if (release.outcome == FileOutcome::Release)
    return release.is_missing ? text.insert(1, R"("loss":"missing",)") : text;
  return text.insert(1, release.outcome == FileOutcome::Lost ? R"("loss":"lost",)" : R"("loss":"unresolved",)");
}

/// Only an operator may omit the tenant.
Result<std::optional<std::string>> get_authorized_tenant(const HttpRequest& request) {
  if (request.caller.is_operator) return request.find_parameter("tenant");
  ASSIGN_OR_RETURN(std::string tenant, get_required_parameter(request, "tenant"));
  RETURN_IF_ERROR(request.caller.authorize_tenant(tenant));
  return tenant;
}

Result<Period> get_period(const HttpRequest& request) {
  return parse_period(request.find_parameter("since"), request.find_parameter("until"), "");
}

/// Returns whether the parameter `name` is `other_value`.
Result<bool> get_choice(const HttpRequest& request, const char* name, const char* default_value,
                        const char* other_value) {
  const std::string value = request.find_parameter(name).value_or(default_value);
  if (value == default_value || value == other_value) return value == other_value;
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}; expected {} or {}", name, value, default_value,
                    other_value);
}

Result<HttpResponse> list_releases(const std::shared_ptr<OpenCatalog>& catalog, const HttpRequest& request) {
  ReleaseQuery query{
      .filter = {.satellite = request.find_parameter("satellite"), .product = request.find_parameter("product")},
      .cursor = request.find_parameter("cursor").value_or("")};
  ASSIGN_OR_RETURN(query.filter.tenant, get_authorized_tenant(request));
  ASSIGN_OR_RETURN(query.filter.period, get_period(request));
  for (const auto& [name, value] : request.query) {
    if (name.starts_with(kMetadataPrefix)) query.filter.metadata[name.substr(kMetadataPrefix.size())] = value;
  }
  ASSIGN_OR_RETURN(const bool is_log, get_choice(request, "order", "time", "log"));
  if (is_log) query.order = ReleaseOrder::Log;
  ASSIGN_OR_RETURN(query.includes_losses, get_choice(request, "losses", "false", "true"));
  ASSIGN_OR_RETURN(query.max_count, get_number_parameter(request, "limit", kMaxReleasePageSize, kMaxReleasePageSize));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  ASSIGN_OR_RETURN(const ReleasePage page, read_release_page(reader, query));
  std::vector<std::string> releases;
  std::ranges::transform(page.releases, std::back_inserter(releases), encode_release);
  return HttpResponse{.body = fmt::format("{{\"releases\":[{}],\"cursor\":\"{}\",\"has_more\":{}}}\n",
                                          fmt::join(releases, ","), page.cursor, page.has_more)};
}

Result<HttpResponse> get_release(const std::shared_ptr<OpenCatalog>& catalog, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string tenant, get_required_parameter(request, "tenant"));
  RETURN_IF_ERROR(request.caller.authorize_tenant(tenant));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  ASSIGN_OR_RETURN(const ListedRelease release, find_release(reader, {tenant, request.path_arguments[0]}));
  if (request.find_parameter("check") == "true") RETURN_IF_ERROR(catalog->check_store(release));
  return HttpResponse{.body = encode_release(release) + "\n"};
}

Result<HttpResponse> get_progress(const std::shared_ptr<OpenCatalog>& catalog, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string tenant, get_required_parameter(request, "tenant"));
  RETURN_IF_ERROR(request.caller.authorize_tenant(tenant));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  ASSIGN_OR_RETURN(std::string body,
                   query_progress(reader, {tenant, request.path_arguments[0]}, WallTime::clock::now()));
  return HttpResponse{.body = std::move(body)};
}

Result<HttpResponse> get_usage(const std::shared_ptr<OpenCatalog>& catalog, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const auto tenant, get_authorized_tenant(request));
  ASSIGN_OR_RETURN(const Period period, get_period(request));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  ASSIGN_OR_RETURN(const UsageReport report, query_usage(reader, tenant, period, request.caller.is_operator));
  return HttpResponse{.body = encode_usage_response(report)};
}

}  // namespace

std::vector<HttpRoute> make_release_routes(const std::shared_ptr<OpenCatalog>& catalog) {
  const auto query_slots = std::make_shared<std::counting_semaphore<kMaxQueryCount>>(kMaxQueryCount);
  const auto make_route = [&](const char* path, std::vector<std::string> parameters, auto run_query) {
    const auto handler = [=](const HttpRequest& request) -> Result<HttpResponse> {
      RETURN_IF_ERROR(request.reserve_large_response());
      if (!query_slots->try_acquire_for(kQueueTimeout))
        return make_error(ErrorCode::Unavailable, "{} other queries have been running for {} s", kMaxQueryCount,
                          kQueueTimeout / 1s);
      Result<HttpResponse> response = run_query(catalog, request);
      query_slots->release();
      return response;
    };
    return HttpRoute{"GET", path, std::move(parameters), handler, /*admits_tenants=*/true};
  };
  return {make_route(
              "/v1/releases",
              {"tenant", "since", "until", "satellite", "product", "metadata.", "order", "losses", "cursor", "limit"},
              list_releases),
          make_route("/v1/releases/{file_id}", {"tenant", "check"}, get_release),
          make_route("/v1/progress/{id}", {"tenant"}, get_progress),
          make_route("/v1/usage", {"tenant", "since", "until"}, get_usage)};
}

}  // namespace crossflow
