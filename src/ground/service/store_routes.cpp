#include "ground/service/store_routes.hpp"

#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "daemon/http/http_router.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "ground/catalog/archives.hpp"
#include "node/ground/store_supervisor.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kLossPageSize = 1000;

Json to_store_json(const StoreReport& report) {
  Json unresolved_files = Json::array();
  for (const FileKey& key : report.unresolved_files)
    unresolved_files.push_back({{"tenant", key.tenant}, {"file_id", key.file_id}});
  return {{"location", report.location},
          {"state", to_string(report.use)},
          {"id", report.identity ? Json(fmt::format("{:016x}", report.identity->id)) : Json()},
          {"generation", report.identity ? Json(report.identity->generation) : Json()},
          {"fault", report.fault ? Json(report.fault->message) : Json()},
          {"unresolved_files", std::move(unresolved_files)}};
}

Result<HttpResponse> list_stores(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& /*request*/) {
  const auto encode_stores = [&](TimePoint /*now*/) {
    Json stores = Json::array();
    for (const StoreReport& report : supervisor.get_reports()) stores.push_back(to_store_json(report));
    CopyCounts counts = supervisor.get_copy_counts();
    const auto fleet_count = counts.extract("");
    const bool is_current = supervisor.has_copy_report();
    return dump_json(Json{{"catalog", supervisor.get_database()->get_name()},
                          {"stores", std::move(stores)},
                          {"copies", fleet_count  ? Json(fleet_count.mapped())
                                     : is_current ? Json(1)
                                                  : Json()},
                          {"tenant_copies", counts},
                          {"degraded_files", is_current ? Json(supervisor.get_degraded_file_count()) : Json()}});
  };
  ASSIGN_OR_RETURN(const std::string body, tasks.await_result<std::string>(encode_stores));
  return HttpResponse{.body = body + '\n'};
}

Result<std::optional<std::size_t>> parse_number(const HttpRequest& request, const std::string& name) {
  const std::optional<std::string> text = request.find_parameter(name);
  if (!text) return std::nullopt;
  std::size_t number = 0;
  std::from_chars(text->data(), text->data() + text->size(), number);
  if (std::to_string(number) == *text) return number;
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}, expected an unsigned integer", name, *text);
}

Result<bool> parse_flag(const HttpRequest& request, const std::string& name) {
  const std::string text = request.find_parameter(name).value_or("false");
  if (text == "true" || text == "false") return text == "true";
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}, expected true or false", name, text);
}

Result<HttpResponse> add_store(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  std::string location = request.find_parameter("location").value_or("");
  if ((!location.starts_with('/') && location.find("://") == std::string::npos) || location == "/" ||
      !validate_utf8("location", location) || location.find_first_of(std::string("\n\0", 2)) != std::string::npos)
    return make_error(ErrorCode::InvalidArgument, "location is {:?}, expected an absolute path or an s3:// URL",
                      location);
  if (location.starts_with('/')) location = std::filesystem::path(location).lexically_normal();
  ASSIGN_OR_RETURN(const std::size_t index,
                   tasks.await_callback<std::size_t>([&supervisor, location](auto finish, TimePoint /*now*/) {
                     supervisor.add_store(location, finish);
                   }));
  log_event(LogLevel::Info, "store_added", {{"location", location}});
  return HttpResponse{.body = dump_json(Json{{"index", index}}) + '\n'};
}

Result<HttpResponse> retire_store(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const auto index, parse_number(request, "index"));
  ASSIGN_OR_RETURN(const bool is_lost, parse_flag(request, "lost"));
  if (!index) return make_error(ErrorCode::InvalidArgument, "the parameter index is required");
  ASSIGN_OR_RETURN(const Retirement retirement,
                   tasks.await_callback<Retirement>([=, &supervisor](auto finish, TimePoint /*now*/) {
                     supervisor.retire_store(*index, is_lost, finish);
                   }));
  log_event(LogLevel::Warning, "store_retiring", {{"index", *index}, {"state", to_string(retirement.use)}});
  const Json answer{{"state", to_string(retirement.use)},
                    {"uploads", retirement.upload_count},
                    {"copies", retirement.copy_count},
                    {"releases", retirement.release_counts}};
  return HttpResponse{.body = dump_json(answer) + '\n'};
}

Result<HttpResponse> set_copy_count(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  const std::optional<std::string> tenant = request.find_parameter("tenant");
  if (tenant) RETURN_IF_ERROR(validate_tenant_name(*tenant));
  const std::string text = request.find_parameter("count").value_or("");
  if (text != "1" && text != "2" && (text != "default" || !tenant))
    return make_error(ErrorCode::InvalidArgument, "count is {:?}, expected 1, 2, or for a tenant default", text);
  const std::optional<std::uint32_t> count = text == "default" ? std::nullopt : std::optional(text == "1" ? 1U : 2U);
  const Json answer{{"tenant", tenant ? Json(*tenant) : Json()}, {"copies", count ? Json(*count) : Json()}};
  const auto start_call = [=, &supervisor, body = dump_json(answer)](auto finish, TimePoint /*now*/) {
    supervisor.set_copy_count(tenant.value_or(""), count,
                              [=](const Result<>& result) { finish(result.map([&] { return body; })); });
  };
  ASSIGN_OR_RETURN(const std::string body, tasks.await_callback<std::string>(start_call));
  log_event(LogLevel::Info, "copy_count_set", {{"tenant", tenant.value_or("")}, {"count", text}});
  return HttpResponse{.body = body + '\n'};
}

Result<HttpResponse> list_losses(StoreSupervisor& supervisor, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const auto cursor, parse_number(request, "cursor"));
  ASSIGN_OR_RETURN(const LossReport report, read_losses(*supervisor.get_database(), cursor.value_or(0), kLossPageSize));
  Json files = Json::array();
  for (const LossReport::File& file : report.files) {
    files.push_back({{"tenant", file.key.tenant},
                     {"file_id", file.key.file_id},
                     {"name", file.name},
                     {"size", file.size},
                     {"satellite", file.satellite},
                     {"store", file.store_index}});
  }
  const Json answer{{"files", std::move(files)},
                    {"cursor", report.files.size() == kLossPageSize ? Json(report.files.back().file_number) : Json()},
                    {"journal_gaps", report.journal_gaps},
                    {"unlisted_files", report.unlisted_files},
                    {"is_complete", report.is_complete}};
  return HttpResponse{.body = dump_json(answer) + '\n'};
}

Result<HttpResponse> adopt_stores(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const auto index, parse_number(request, "index"));
  ASSIGN_OR_RETURN(const bool may_create, parse_flag(request, "create"));
  ASSIGN_OR_RETURN(const auto lost_index, parse_number(request, "lost"));
  const auto start_adoption = [=, &supervisor](auto finish, TimePoint /*now*/) {
    supervisor.adopt_stores(index, may_create, finish, lost_index);
  };
  ASSIGN_OR_RETURN(const auto locations, tasks.await_callback<std::vector<std::string>>(start_adoption));
  for (const std::string& location : locations) log_event(LogLevel::Warning, "store_adopted", {{"location", location}});
  return HttpResponse{.body = dump_json(Json{{"adopted", locations}}) + '\n'};
}

Result<HttpResponse> skip_stores(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& /*request*/) {
  const auto start_call = [&supervisor](auto finish, TimePoint /*now*/) { supervisor.skip_failed_stores(finish); };
  ASSIGN_OR_RETURN(const auto locations, tasks.await_callback<std::vector<std::string>>(start_call));
  for (const std::string& location : locations) log_event(LogLevel::Warning, "store_skipped", {{"location", location}});
  return HttpResponse{.body = dump_json(Json{{"skipped", locations}}) + '\n'};
}

Result<HttpResponse> resolve_publication(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  const FileKey key{request.find_parameter("tenant").value_or(""), request.find_parameter("file_id").value_or("")};
  RETURN_IF_ERROR(validate_file_key(key));
  const std::string outcome = request.find_parameter("outcome").value_or("");
  if (outcome != "published" && outcome != "lost")
    return make_error(ErrorCode::InvalidArgument, "outcome is {:?}, expected published or lost", outcome);
  const Json answer{{"tenant", key.tenant}, {"file_id", key.file_id}, {"outcome", outcome}};
  const auto start_resolution = [&supervisor, key, outcome, text = dump_json(answer)](auto finish, TimePoint /*now*/) {
    supervisor.resolve_publication(key, outcome == "published",
                                   [=](const Result<>& result) { finish(result.map([&] { return text; })); });
  };
  ASSIGN_OR_RETURN(const std::string body, tasks.await_callback<std::string>(start_resolution));
  log_event(LogLevel::Warning, "publication_resolved",
            {{"tenant", key.tenant}, {"file_id", key.file_id}, {"outcome", outcome}});
  return HttpResponse{.body = body + '\n'};
}

}  // namespace

void add_store_routes(HttpRouter& router, StoreSupervisor& supervisor, TaskQueue& tasks) {
  const auto add_route = [&](const char* method, const char* path, std::vector<std::string> parameters, auto handler) {
    router.add_route(
        {method, path, std::move(parameters), std::bind_front(handler, std::ref(supervisor), std::ref(tasks))});
  };
  add_route("GET", "/v1/stores", {}, list_stores);
  add_route("POST", "/v1/stores", {"location"}, add_store);
  add_route("POST", "/v1/stores/retire", {"index", "lost"}, retire_store);
  add_route("POST", "/v1/stores/copies", {"count", "tenant"}, set_copy_count);
  add_route("POST", "/v1/stores/adopt", {"index", "create", "lost"}, adopt_stores);
  add_route("POST", "/v1/stores/skip", {}, skip_stores);
  add_route("POST", "/v1/stores/resolve", {"tenant", "file_id", "outcome"}, resolve_publication);
  router.add_route({"GET", "/v1/stores/losses", {"cursor"}, std::bind_front(list_losses, std::ref(supervisor))});
}

}  // namespace crossflow
