#include "api/client/api_client.hpp"

#include "api/client/http_client.hpp"
#include "api/common/api_json.hpp"
#include "api/common/file_reader.hpp"
#include "api/common/node_report.hpp"
#include "api/common/url_encoding.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

void add_parameter(std::string& target, std::string_view name, std::string_view value) {
  const char separator = target.find('?') == std::string::npos ? '?' : '&';
  target += fmt::format("{}{}={}", separator, encode_url_component(name), encode_url_component(value));
}

std::string get_transfer_path(const TransferKey& key) {
  return fmt::format("/v1/transfers/{}/{}", encode_url_component(key.tenant), encode_url_component(key.file_id));
}

void add_timeout_parameter(std::string& target, Duration timeout) {
  add_parameter(target, "timeout_s", fmt::format("{:.3f}", to_seconds(std::clamp(timeout, 0ns, kMaxLongPollTimeout))));
}

std::string make_submit_target(const SubmitRequest& request) {
  std::string target = "/v1/transfers";
  add_parameter(target, "tenant", request.tenant);
  if (request.file_id) add_parameter(target, "file_id", *request.file_id);
  if (!request.name.empty()) add_parameter(target, "name", request.name);
  add_parameter(target, "priority", to_string(request.priority));
  if (request.deadline && request.is_deadline_absolute) {
    add_parameter(target, "deadline", format_timestamp(*request.deadline));
  } else if (request.deadline) {
    const double seconds = to_seconds(*request.deadline - WallTime::clock::now());
    add_parameter(target, "deadline_s", fmt::format("{:.3f}", std::max(seconds, 0.0)));
  }
  if (request.removal.is_evictable) add_parameter(target, "evictable", "true");
  if (request.removal.has_expiry()) add_parameter(target, "expire", format_expiry(request.removal));
  for (const auto& [key, value] : request.metadata)
    add_parameter(target, std::string(kMetadataParameterPrefix) + key, value);
  return target;
}

}  // namespace

Result<SubmitResponse> ApiClient::submit_file(const SubmitRequest& request, ContentReader& contents) {
  return http_.stream_post(make_submit_target(request), contents, request.size).and_then(decode_submit_response);
}

Result<SubmitResponse> ApiClient::submit_descriptor(const SubmitRequest& request, const AttachedFile& file,
                                                    bool may_move) {
  std::string target = make_submit_target(request);
  add_parameter(target, "descriptor", may_move ? "move" : "copy");
  return http_.post_file(target, file).and_then(decode_submit_response);
}

Result<TransferReport> ApiClient::get_transfer(const TransferKey& key, Duration timeout) {
  std::string target = get_transfer_path(key);
  add_timeout_parameter(target, timeout);
  return http_.send_get(target, timeout).and_then(decode_transfer_report);
}

Result<std::vector<TransferReport>> ApiClient::list_transfers(const TransferFilter& filter, const TransferPage& page) {
  std::string target = "/v1/transfers";
  add_parameter(target, "limit", std::to_string(page.max_count));
  if (filter.tenant) add_parameter(target, "tenant", *filter.tenant);
  if (filter.state) add_parameter(target, "state", to_string(*filter.state));
  if (filter.product_id) add_parameter(target, "product", *filter.product_id);
  if (page.after) add_parameter(target, "after", page.after->tenant + '/' + page.after->file_id);
  return http_.send_get(target).and_then(decode_transfer_reports);
}

Result<std::vector<TransferReport>> ApiClient::list_all_transfers(const TransferFilter& filter) {
  std::vector<TransferReport> reports;
  for (TransferPage page{.max_count = kMaxPageSize};; page.after = reports.back().status.key) {
    ASSIGN_OR_RETURN(std::vector<TransferReport> added, list_transfers(filter, page));
    std::ranges::move(added, std::back_inserter(reports));
    if (added.size() < page.max_count) return reports;
  }
}

Result<EventPage> ApiClient::poll_events(const std::string& cursor, Duration timeout) {
  std::string target = "/v1/events";
  add_parameter(target, "cursor", cursor);
  add_timeout_parameter(target, timeout);
  return http_.send_get(target, timeout).and_then(decode_event_page);
}

Result<std::string> ApiClient::read_content(const TransferKey& key, std::uint64_t offset, std::size_t length) {
  return http_.send_get(fmt::format("{}/content?offset={}&length={}", get_transfer_path(key), offset, length));
}

Result<TransferReport> ApiClient::change_transfer(const TransferKey& key, std::string_view change) {
  return http_.send_post(fmt::format("{}/{}", get_transfer_path(key), change)).and_then(decode_transfer_report);
}

Result<TransferReport> ApiClient::set_priority(const TransferKey& key, Priority priority) {
  return change_transfer(key, fmt::format("priority?priority={}", to_string(priority)));
}

Result<ProtectedPaths> ApiClient::list_protected_paths() {
  return http_.send_get("/v1/local-files/protected").and_then(decode_paths);
}

Result<WriterState> ApiClient::detect_writer(const FileReader& file) {
  std::string target = "/v1/local-files/writer";
  add_parameter(target, "path", file.resolve_path());
  add_parameter(target, "version", format_file_version(file.read_status()));
  return http_.send_get(target).and_then(decode_writer_state);
}

Result<NodeReport> ApiClient::get_node_report() { return http_.send_get("/v1/node").and_then(decode_node_report); }

Result<> ApiClient::reload_configuration() {
  RETURN_IF_ERROR(http_.send_post("/v1/reload"));
  return {};
}

}  // namespace crossflow
