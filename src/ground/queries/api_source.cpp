#include <boost/json.hpp>

#include "api/client/http_client.hpp"
#include "api/client/progress_text.hpp"
#include "api/common/api_json.hpp"
#include "api/common/url_encoding.hpp"
#include "base/core/timestamp.hpp"
#include "fleet/pages/common/access_token.hpp"
#include "ground/queries/release_api.hpp"
#include "ground/s3/aws_profile.hpp"
#include "ground/s3/curl_pool.hpp"

namespace crossflow {
namespace {

using Json = boost::json::value;
using Requester = std::function<Result<std::string>(const std::string& target)>;

constexpr std::chrono::seconds kTimeout = 60s;

void add_parameter(std::string& target, std::string_view name, const std::optional<std::string>& value) {
  if (!value) return;
  target += fmt::format("{}{}={}", target.find('?') == std::string::npos ? '?' : '&', encode_url_component(name),
                        encode_url_component(*value));
}

std::string make_target(std::string target, const std::optional<std::string>& tenant, Period period = {}) {
  add_parameter(target, "tenant", tenant);
  // The rounding is that of the catalog, whose times have whole microseconds.
  const auto format_time = [](WallTime time) { return format_timestamp(WallTime(to_unix_microseconds(time) * 1us)); };
  if (period.start_time != WallTime()) add_parameter(target, "since", format_time(period.start_time));
  if (period.end_time != WallTime::max()) add_parameter(target, "until", format_time(period.end_time));
  return target;
}

std::string get_text(const Json& json, const char* name) { return std::string(json.at(name).as_string()); }

Result<ListedRelease> parse_release(const Json& json) {
  ListedRelease release{.store_location = get_text(json, "location")};
  ASSIGN_OR_RETURN(release.record, parse_ledger_json(json));
  const std::string suffix = "/" + release.record.path;
  if (!release.record.release || !release.store_location.ends_with(suffix))
    return make_error(ErrorCode::Corrupt, "the API lists {:?}, which is no release", release.store_location);
  release.store_location.resize(release.store_location.size() - suffix.size());
  const boost::json::object& fields = json.as_object();
  if (fields.contains("copies")) {
    for (const Json& copy : json.at("copies").as_array())
      release.copies.emplace_back(get_text(copy, "store"), get_text(copy, "path"));
  }
  const std::string loss = fields.contains("loss") ? get_text(json, "loss") : "";
  release.is_missing = loss == "missing";
  release.is_store_retired = fields.contains("store_retired") && json.at("store_retired").as_bool();
  if (!loss.empty() && !release.is_missing)
    release.outcome = loss == "lost" ? FileOutcome::Lost : FileOutcome::Unresolved;
  return release;
}

Result<ReleasePage> parse_page(const Json& json) {
  ReleasePage page{.cursor = get_text(json, "cursor"), .has_more = json.at("has_more").as_bool()};
  for (const Json& release : json.at("releases").as_array()) {
    ASSIGN_OR_RETURN(page.releases.emplace_back(), parse_release(release));
  }
  return page;
}

class ApiSource final : public ReleaseSource {
 public:
  explicit ApiSource(Requester send_request) : send_request_(std::move(send_request)) {}

  Result<ReleasePage> read_page(const ReleaseQuery& query) override {
    std::string target = make_target("/v1/releases", query.filter.tenant, query.filter.period);
    add_parameter(target, "satellite", query.filter.satellite);
    add_parameter(target, "product", query.filter.product);
    for (const auto& [key, value] : query.filter.metadata) add_parameter(target, "metadata." + key, value);
    add_parameter(target, "order", query.order == ReleaseOrder::Log ? "log" : "time");
    add_parameter(target, "losses", query.includes_losses ? "true" : "false");
    add_parameter(target, "limit", std::to_string(query.max_count));
    add_parameter(target, "cursor", query.cursor);
    return fetch_json(target, parse_page);
  }

  Result<ListedRelease> read_release(const FileKey& key) override {
    RETURN_IF_ERROR(validate_file_key(key));
    return fetch_json(make_target("/v1/releases/" + encode_url_component(key.file_id), key.tenant), parse_release);
  }

  Result<> check_store(const ListedRelease& release) override {
    const FileKey& key = release.record.key.file;
    const std::string target = make_target("/v1/releases/" + encode_url_component(key.file_id), key.tenant);
    return send_request_(target + "&check=true").map([](const std::string&) {});
  }

  Result<std::string> read_usage(const std::optional<std::string>& tenant, Period period) override {
    return send_request_(make_target("/v1/usage", tenant, period));
  }

  Result<std::string> read_progress(const FileKey& key) override {
    RETURN_IF_ERROR(validate_file_key(key));
    return send_request_(make_progress_target(key.tenant, key.file_id));
  }

 private:
  template <typename Value>
  Result<Value> fetch_json(const std::string& target, Result<Value> (*parse)(const Json&)) try {
    ASSIGN_OR_RETURN(const std::string body, send_request_(target));
    return parse(boost::json::parse(body));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::Corrupt, "the API's response is invalid: {}", exception.what());
  }

  const Requester send_request_;
};

Result<Requester> make_url_requester(std::string url, const std::string& token_path) {
  if (get_url_host(url).empty())
    return make_error(ErrorCode::InvalidArgument, "--url is not valid, expected an https:// or http:// URL");
  url.erase(url.find_last_not_of('/') + 1);
  ASSIGN_OR_RETURN(const std::string token, read_token_file(token_path));
  const auto pool = std::make_shared<CurlPool>(get_variable({"SSL_CERT_FILE"}));
  return [=](const std::string& target) -> Result<std::string> {
    const CurlRequest request{
        .url = url + target, .headers = {"Authorization: Bearer " + token}, .stall_timeout = kTimeout};
    ASSIGN_OR_RETURN(CurlResponse response, std::move(pool->perform_requests({&request, 1})[0]));
    if (response.status == 200) return std::move(response.body);
    if (response.body.starts_with('{')) return tl::make_unexpected(decode_error(response.body));
    return make_error(ErrorCode::Unavailable, "{} got HTTP {}", describe_request(request), response.status);
  };
}

}  // namespace

Result<std::unique_ptr<ReleaseSource>> open_api_source(const ReleaseOptions& options) {
  if (options.api_url) {
    ASSIGN_OR_RETURN(Requester requester, make_url_requester(*options.api_url, options.token_path));
    return std::make_unique<ApiSource>(std::move(requester));
  }
  return std::make_unique<ApiSource>([path = options.socket_path.value_or("")](const std::string& target) {
    return HttpClient(path, kTimeout).send_get(target);
  });
}

}  // namespace crossflow
