#include "ground/service/store_routes.hpp"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "daemon/http/http_router.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "node/ground/store_supervisor.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

Json to_store_json(const StoreReport& report) {
  Json unresolved_files = Json::array();
  for (const FileKey& key : report.unresolved_files)
    unresolved_files.push_back({{"tenant", key.tenant}, {"file_id", key.file_id}});
  return {{"location", report.location},
          {"id", report.identity ? Json(fmt::format("{:016x}", report.identity->id)) : Json()},
          {"generation", report.identity ? Json(report.identity->generation) : Json()},
          {"fault", report.fault ? Json(report.fault->message) : Json()},
          {"unresolved_files", std::move(unresolved_files)}};
}

Result<HttpResponse> list_stores(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& /*request*/) {
  ASSIGN_OR_RETURN(const auto reports, tasks.await_result<std::vector<StoreReport>>(
                                           [&](TimePoint /*now*/) { return supervisor.get_reports(); }));
  Json stores = Json::array();
  for (const StoreReport& report : reports) stores.push_back(to_store_json(report));
  return HttpResponse{.body = dump_json(Json{{"stores", std::move(stores)}}) + '\n'};
}

Result<HttpResponse> adopt_stores(StoreSupervisor& supervisor, TaskQueue& tasks, const HttpRequest& request) {
  std::optional<std::size_t> index;
  if (const auto text = request.find_parameter("index")) {
    std::from_chars(text->data(), text->data() + text->size(), index.emplace());
    if (std::to_string(*index) != *text)
      return make_error(ErrorCode::InvalidArgument, "index is {:?}, expected an unsigned integer", *text);
  }
  const std::string create = request.find_parameter("create").value_or("false");
  if (create != "true" && create != "false")
    return make_error(ErrorCode::InvalidArgument, "create is {:?}, expected true or false", create);
  const auto start_adoption = [&supervisor, index, may_create = create == "true"](auto finish, TimePoint /*now*/) {
    supervisor.adopt_stores(index, may_create, finish);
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
  router.add_route({"GET", "/v1/stores", {}, std::bind_front(list_stores, std::ref(supervisor), std::ref(tasks))});
  router.add_route({"POST",
                    "/v1/stores/adopt",
                    {"index", "create"},
                    std::bind_front(adopt_stores, std::ref(supervisor), std::ref(tasks))});
  router.add_route(
      {"POST", "/v1/stores/skip", {}, std::bind_front(skip_stores, std::ref(supervisor), std::ref(tasks))});
  router.add_route({"POST",
                    "/v1/stores/resolve",
                    {"tenant", "file_id", "outcome"},
                    std::bind_front(resolve_publication, std::ref(supervisor), std::ref(tasks))});
}

}  // namespace crossflow
