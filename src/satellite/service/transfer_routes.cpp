#include "satellite/service/transfer_routes.hpp"

#include "api/common/api_json.hpp"
#include "api/common/protected_files.hpp"
#include "base/core/enum_names.hpp"
#include "daemon/http/request_parameters.hpp"
#include "daemon/runtime/log.hpp"
#include "satellite/service/attached_file.hpp"
#include "satellite/service/transfer_service.hpp"

namespace crossflow {
namespace {

constexpr int kStatusCreated = 201;
/// A page with more events is a large response.
constexpr std::size_t kMaxUnreservedEvents = 16;

template <typename Value>
Result<HttpResponse> make_response(const Result<Value>& result) {
  return result.map([](const Value& value) { return HttpResponse{.body = encode_json(value)}; });
}

TransferKey get_key(const HttpRequest& request) { return {request.path_arguments[0], request.path_arguments[1]}; }

Result<HttpResponse> submit_file(TransferService& service, ProtectedFiles& protected_files,
                                 const HttpRequest& request) {
  // HTTP gives such a request an empty body, and releasing that would consume the file ID.
  if (!request.body_bytes && !request.is_chunked) {
    return make_error(ErrorCode::InvalidArgument, "a submission needs Content-Length or Transfer-Encoding: chunked");
  }
  SubmitRequest submission{.file_id = request.find_parameter("file_id"),
                           .name = request.find_parameter("name").value_or(""),
                           .size = request.body_bytes};
  ASSIGN_OR_RETURN(submission.tenant, get_required_parameter(request, "tenant"));
  ASSIGN_OR_RETURN(submission.priority, parse_priority(request.find_parameter("priority").value_or("normal")));
  if (request.find_parameter("deadline_s")) {
    ASSIGN_OR_RETURN(const double seconds, get_number_parameter(request, "deadline_s", 0.0, kMaxDeadlineSeconds));
    submission.deadline = WallTime::clock::now() + from_seconds(seconds);
  }
  if (const std::optional<std::string> time = request.find_parameter("deadline")) {
    if (submission.deadline)
      return make_error(ErrorCode::InvalidArgument, "deadline and deadline_s exclude each other");
    ASSIGN_OR_RETURN(submission.deadline, parse_deadline_time("deadline", *time, WallTime::clock::now()));
  }
  static constexpr std::string_view kBooleanNames[] = {"false", "true"};
  ASSIGN_OR_RETURN(const bool is_evictable,
                   parse_enum<bool>("evictable", kBooleanNames, request.find_parameter("evictable").value_or("false")));
  ASSIGN_OR_RETURN(submission.removal, parse_removal_terms(is_evictable, request.find_parameter("expire")));
  for (const auto& [name, value] : request.query) {
    if (name.starts_with(kMetadataParameterPrefix))
      submission.metadata[name.substr(kMetadataParameterPrefix.size())] = value;
  }
  const std::optional<std::string> mode = request.find_parameter("descriptor");
  ASSIGN_OR_RETURN(const SubmitResponse accepted,
                   mode ? submit_attached_file(service, protected_files, request, submission, *mode)
                        : service.submit_file(submission, request.body));
  HttpResponse response{.body = encode_json(accepted)};
  if (!accepted.is_duplicate) response.status = kStatusCreated;
  return response;
}

/// Fills `page` from the tenants that `caller` may act for, one tenant at a time.
Result<std::vector<TransferReport>> list_visible_transfers(TransferService& service, const ApiCaller& caller,
                                                           const TransferFilter& filter, TransferPage page) {
  if (caller.is_operator || filter.tenant) return service.list_transfers(filter, page);
  std::vector<TransferReport> reports;
  while (page.max_count > 0) {
    ASSIGN_OR_RETURN(const auto next, service.list_transfers(filter, {.after = page.after, .max_count = 1}));
    if (next.empty()) break;
    const std::string& tenant = next.front().status.key.tenant;
    if (caller.authorize_tenant(tenant)) {
      ASSIGN_OR_RETURN(auto added, service.list_transfers({tenant, filter.state, filter.product_id}, page));
      page.max_count -= added.size();
      std::ranges::move(added, std::back_inserter(reports));
    }
    page.after = TransferKey{tenant, kLastFileId};
  }
  return reports;
}

Result<HttpResponse> list_transfers(TransferService& service, const HttpRequest& request) {
  TransferFilter filter{.tenant = request.find_parameter("tenant"), .product_id = request.find_parameter("product")};
  if (const std::optional<std::string> state = request.find_parameter("state")) {
    ASSIGN_OR_RETURN(filter.state, parse_transfer_state(*state));
  }
  TransferPage page;
  ASSIGN_OR_RETURN(page.max_count, get_number_parameter(request, "limit", kMaxPageSize, kMaxPageSize));
  if (const std::optional<std::string> after = request.find_parameter("after")) {
    const std::size_t separator = after->find('/');
    if (separator == std::string::npos)
      return make_error(ErrorCode::InvalidArgument, "after is \"{}\"; expected TENANT/FILE_ID", *after);
    page.after = TransferKey{after->substr(0, separator), after->substr(separator + 1)};
  }
  RETURN_IF_ERROR(request.reserve_large_response());
  return make_response(list_visible_transfers(service, request.caller, filter, page));
}

Result<HttpResponse> get_transfer(TransferService& service, const HttpRequest& request) {
  TransferReport report;
  RETURN_IF_ERROR(run_long_poll(request, [&](TimePoint deadline) -> Result<bool> {
    ASSIGN_OR_RETURN(report, service.wait_for_transfer(get_key(request), deadline));
    return is_final(report.status.state);
  }));
  return HttpResponse{.body = encode_json(report)};
}

Result<HttpResponse> read_content(TransferService& service, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const auto offset, get_number_parameter<std::uint64_t>(request, "offset", 0, kMaxFileBytes));
  ASSIGN_OR_RETURN(const auto length,
                   get_number_parameter(request, "length", kMaxContentReadBytes, kMaxContentReadBytes));
  RETURN_IF_ERROR(request.reserve_large_response());
  HttpResponse response{.content_type = "application/octet-stream"};
  ASSIGN_OR_RETURN(response.body, service.read_content(get_key(request), offset, length));
  return response;
}

Result<HttpResponse> set_priority(TransferService& service, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const Priority priority, get_required_parameter(request, "priority").and_then(parse_priority));
  const auto change = [priority](Sender& sender, const TransferKey& key, Sender::ChangeCallback callback,
                                 TimePoint now) { sender.set_priority(key, priority, std::move(callback), now); };
  return make_response(service.change_transfer(get_key(request), change));
}

Result<EventPage> wait_for_visible_events(TransferService& service, const ApiCaller& caller, const std::string& cursor,
                                          TimePoint deadline) {
  ASSIGN_OR_RETURN(EventPage page, service.get_events().wait_for_events(cursor, deadline));
  std::erase_if(page.events, [&](const TransferStatus& status) { return !caller.authorize_tenant(status.key.tenant); });
  return page;
}

Result<HttpResponse> poll_events(TransferService& service, const HttpRequest& request) {
  EventPage page{.cursor = request.find_parameter("cursor").value_or("")};
  std::string cursor;
  RETURN_IF_ERROR(run_long_poll(request, [&](TimePoint deadline) -> Result<bool> {
    cursor = std::exchange(page, {}).cursor;
    ASSIGN_OR_RETURN(page, wait_for_visible_events(service, request.caller, cursor, deadline));
    return page.has_gap || !page.events.empty();
  }));
  if (page.events.size() > kMaxUnreservedEvents) {
    page = {};  // A request holds no memory while it waits for its reservation.
    RETURN_IF_ERROR(request.reserve_large_response());
    ASSIGN_OR_RETURN(page, wait_for_visible_events(service, request.caller, cursor, TimePoint()));
  }
  return HttpResponse{.body = encode_json(page)};
}

using TransferHandler = std::function<Result<HttpResponse>(TransferService&, const HttpRequest&)>;

TransferHandler make_change_handler(const TransferService::Change& change) {
  return [change](TransferService& service, const HttpRequest& request) {
    return make_response(service.change_transfer(get_key(request), change));
  };
}

TransferHandler make_submit_handler(const std::function<void()>& on_refusal) {
  // It recognizes each node's state directory and spool by their entries.
  const auto protected_files = std::make_shared<ProtectedFiles>(ProtectedPaths());
  return [on_refusal, protected_files](TransferService& service, const HttpRequest& request) {
    Result<HttpResponse> response = submit_file(service, *protected_files, request);
    if (!response && response.error().code == ErrorCode::NoSpace) {
      on_refusal();
      log_event(LogLevel::Warning, "transfer_refused", {{"reason", response.error().message}});
    }
    return response;
  };
}

}  // namespace

void add_transfer_routes(HttpRouter& router, TransferService* service, const std::function<void()>& on_refusal) {
  const auto add_route = [&](const char* method, const char* path, std::vector<std::string> parameters,
                             const TransferHandler& handler) {
    const auto checked_handler = [service, handler](const HttpRequest& request) -> Result<HttpResponse> {
      if (service == nullptr)
        return make_error(ErrorCode::InvalidArgument, "this node has no transfers, because it is not a satellite");
      // A route names its tenant in the path or in the query, or else its handler filters the response.
      if (!request.path_arguments.empty()) RETURN_IF_ERROR(request.caller.authorize_tenant(request.path_arguments[0]));
      if (const auto tenant = request.find_parameter("tenant"))
        RETURN_IF_ERROR(request.caller.authorize_tenant(*tenant));
      return handler(*service, request);
    };
    router.add_route({method, path, std::move(parameters), checked_handler, /*admits_tenants=*/true});
  };
  add_route("POST", "/v1/transfers",
            {"tenant", "file_id", "name", "priority", "deadline", "deadline_s", "evictable", "expire", "descriptor",
             std::string(kMetadataParameterPrefix)},
            make_submit_handler(on_refusal));
  add_route("GET", "/v1/transfers", {"tenant", "state", "product", "after", "limit"}, list_transfers);
  add_route("GET", "/v1/transfers/{tenant}/{file_id}", {"timeout_s"}, get_transfer);
  add_route("GET", "/v1/transfers/{tenant}/{file_id}/content", {"offset", "length"}, read_content);
  add_route("POST", "/v1/transfers/{tenant}/{file_id}/cancel", {}, make_change_handler(&Sender::cancel_transfer));
  add_route("POST", "/v1/transfers/{tenant}/{file_id}/discard", {}, make_change_handler(&Sender::discard_transfer));
  add_route("POST", "/v1/transfers/{tenant}/{file_id}/pause", {}, make_change_handler(&Sender::pause_transfer));
  add_route("POST", "/v1/transfers/{tenant}/{file_id}/resume", {}, make_change_handler(&Sender::resume_transfer));
  add_route("POST", "/v1/transfers/{tenant}/{file_id}/priority", {"priority"}, set_priority);
  add_route("GET", "/v1/events", {"cursor", "timeout_s"}, poll_events);
}

}  // namespace crossflow
