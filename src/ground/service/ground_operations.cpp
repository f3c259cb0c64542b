#include "ground/service/ground_operations.hpp"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/json_text.hpp"
#include "base/crypto/secure_random.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/http/request_parameters.hpp"
#include "daemon/process/fleet_routes.hpp"
#include "daemon/process/metrics.hpp"
#include "daemon/process/operations_environment.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "fleet/documents/signed_document.hpp"
#include "fleet/operations/command_queue.hpp"
#include "fleet/operations/operations_json.hpp"
#include "ground/catalog/operations_backup.hpp"
#include "ground/queries/release_api.hpp"
#include "ground/service/catalog_maintenance.hpp"
#include "ground/service/fleet_metrics.hpp"
#include "ground/service/ground_records.hpp"
#include "ground/service/ledger_status.hpp"
#include "ground/service/policy_publisher.hpp"
#include "ground/service/store_caller.hpp"
#include "ground/service/telemetry_backup.hpp"
#include "ground/service/transfer_inventory.hpp"
#include "node/ground/store_supervisor.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxListSize = 100'000;
constexpr std::size_t kMaxSearchTextBytes = 1024;
constexpr Duration kMaxStatusAge = 5s;
/// A satellite that lacks a file does not answer a search, so the ledger is read after a short one.
constexpr Duration kFirstSearchTimeout = 100ms;
constexpr Duration kSearchTimeout = 1500ms;
constexpr Duration kCommandCheckInterval = 20ms;
constexpr Duration kBackupTimeout = 5s;
constexpr Duration kBackupRetryInterval = 200ms;

HttpResponse make_json_response(std::string body) { return {.body = std::move(body)}; }

Result<std::uint64_t> parse_command_id(const HttpRequest& request) {
  const std::string& text = request.path_arguments[0];
  std::uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (fmt::format("{:016x}", id) == text) return id;
  return make_error(ErrorCode::InvalidArgument, "the command ID is \"{}\"; expected 16 hexadecimal digits", text);
}

void cancel_in_ledger(StoreSupervisor& stores, const commands::Command& command,
                      const std::function<void(Result<LedgerState>)>& finish) {
  if (command.has_change_product()) {
    return stores.cancel_product(get_changed_key(command), [finish](const Result<>& result) {
      finish(result.map([] { return LedgerState::Cancelled; }));
    });
  }
  stores.cancel_file(get_changed_key(command), [finish](const Result<LedgerRecord>& record) {
    finish(record.map(
        [](const LedgerRecord& decided) { return decided.release ? LedgerState::Released : LedgerState::Cancelled; }));
  });
}

}  // namespace

/// The handlers run on the connections' threads. They format copies, so that a large response does not stall the node.
struct GroundOperations::State {
  const OperationsEnvironment environment;
  TaskQueue& tasks;
  StoreSupervisor& stores;
  FleetAgent& agent;
  GroundRecords ground_records{stores.get_database(), stores.get_store()};
  CatalogMaintenance maintenance{stores.get_database(), std::to_string(environment.credentials.get_identity().id)};
  OperationsBackup backup{stores.get_database()};
  StoreCaller store_caller{tasks, environment.executor};
  WallClock wall_clock = read_wall_clock();
  FleetTable table{environment, wall_clock, TimePoint::clock::now()};
  const StoreAccess access_store = std::bind_front(&GroundRecords::access_records, &ground_records);
  PolicyPublisher policy_publisher{agent, access_store, store_caller, tasks, environment};
  TelemetryBackup telemetry_backup{table, access_store, environment.executor,
                                   environment.credentials.get_identity().name};
  CommandQueue queue{environment, access_store, std::bind_front(cancel_in_ledger, std::ref(stores)), wall_clock};
  std::set<std::uint64_t> unrecorded_ids;  // The submitted commands that may lack a history event.
  bool is_recording_event = false;

  /// This machine may have the only catalog. A logged change is in force even if this fails.
  Result<> back_up_documents() {
    const TimePoint deadline = TimePoint::clock::now() + kBackupTimeout;
    Result<> result = backup.save_documents();
    while (!result && result.error().code == ErrorCode::Unavailable && TimePoint::clock::now() < deadline) {
      std::this_thread::sleep_for(kBackupRetryInterval);
      result = backup.save_documents();
    }
    if (!result) log_event(LogLevel::Warning, "catalog_backup_failed", {{"error", result.error().message}});
    return result;
  }

  /// Clears `logged_rank` in those `records` that only the catalog has, so that a response shows them as unconfirmed.
  void mark_unsaved_commands(std::span<CommandRecord> records) {
    std::uint64_t unsaved_index = UINT64_MAX;  // Limits the reads of the catalog.
    for (CommandRecord& record : records) {
      if (record.command.body.has_fetch_logs()) continue;
      if (record.log_index < unsaved_index && backup.has_command_entry(record.log_index)) continue;
      unsaved_index = std::min(unsaved_index, record.log_index);
      record.logged_rank.reset();
    }
  }

  /// Catches up with the other ground nodes.
  Result<> synchronize_log() {
    return tasks.await_callback<void>(
        [&](auto finish, TimePoint /*now*/) { queue.get_table().synchronize_log(finish); });
  }

  std::function<Result<>()> make_history_call(std::string_view event, std::uint64_t command_id) {
    return std::bind_front(&GroundRecords::record_event, &ground_records, get_event_name(event, command_id));
  }

  /// Records the event of a command that was confirmed after its submission had ended. Runs on the node's thread.
  void record_late_confirmation() {
    CommandTable& commands = queue.get_table();
    if (is_recording_event || !commands.get_log_status()) return;
    std::erase_if(unrecorded_ids, [&](std::uint64_t id) { return commands.find_record(id) == nullptr; });
    std::vector<std::uint64_t> ids;
    std::ranges::copy_if(unrecorded_ids, std::back_inserter(ids),
                         [&](std::uint64_t id) { return commands.find_record(id)->logged_rank.has_value(); });
    if (ids.empty()) return;
    is_recording_event = true;
    // One new event covers every entry that the log has.
    environment.executor.submit_work(make_history_call("confirmation", draw_secure_seed()),
                                     [this, ids](const Result<>& result, TimePoint /*now*/) {
                                       is_recording_event = false;
                                       if (!result) return;
                                       for (const std::uint64_t id : ids) unrecorded_ids.erase(id);
                                     });
  }

  Result<FleetSnapshot> get_snapshot() {
    return tasks.await_result<FleetSnapshot>([this](TimePoint now) { return table.get_snapshot(now); });
  }
  Result<CommandRecord> get_record(std::uint64_t id) {
    return tasks.await_result<CommandRecord>([&](TimePoint /*now*/) { return queue.get_command(id); });
  }

  Result<HttpResponse> get_metrics(const HttpRequest& /*request*/) {
    ASSIGN_OR_RETURN(const FleetSnapshot snapshot, get_snapshot());
    // The telemetry reports a catalog that is down.
    const Result<std::string> tenant_metrics = query_catalog(
        [](const CatalogReader& reader) { return format_tenant_metrics(reader, WallTime::clock::now()); });
    return HttpResponse{.body = format_fleet_metrics(snapshot) + tenant_metrics.value_or(""),
                        .content_type = kMetricsContentType};
  }

  Result<HttpResponse> list_nodes(const HttpRequest& request) {
    const std::string details = request.find_parameter("details").value_or("false");
    if (details != "true" && details != "false")
      return make_error(ErrorCode::InvalidArgument, "details is \"{}\"; expected true or false", details);
    ASSIGN_OR_RETURN(const FleetSnapshot snapshot, get_snapshot());
    return make_json_response(encode_fleet_nodes(snapshot, details == "true"));
  }

  Result<HttpResponse> get_node(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const FleetSnapshot snapshot, get_snapshot());
    return encode_fleet_node(snapshot, request.path_arguments[0]).map(make_json_response);
  }

  Result<HttpResponse> list_links(const HttpRequest& /*request*/) {
    return get_snapshot().map(encode_fleet_links).map(make_json_response);
  }

  Result<HttpResponse> list_tenants(const HttpRequest& /*request*/) {
    return get_snapshot().map(encode_fleet_tenants).map(make_json_response);
  }

  Result<HttpResponse> get_usage(const HttpRequest& request) {
    const auto query = std::bind_front(&GroundRecords::read_usage, &ground_records, request.find_parameter("since"),
                                       request.find_parameter("until"));
    return store_caller.run_call(query).map(make_json_response);
  }

  Result<HttpResponse> get_latest_release(const HttpRequest& request) {
    RETURN_IF_ERROR(get_required_parameter(request, "node_id"));
    ASSIGN_OR_RETURN(const NodeId id,
                     get_number_parameter(request, "node_id", NodeId{0}, std::numeric_limits<NodeId>::max()));
    ASSIGN_OR_RETURN(const Period period, parse_period(request.find_parameter("since"), std::nullopt, ""));
    nlohmann::json response;
    const Result<WallTime> time = store_caller.run_call(
        std::bind_front(&GroundRecords::find_latest_release_time, &ground_records, id, period.start_time));
    if (!time) response["store_error"] = time.error().message;
    const WallTime latest_time = time.value_or(WallTime());
    response["time_ms"] = std::chrono::ceil<std::chrono::milliseconds>(latest_time.time_since_epoch()).count();
    return make_json_response(dump_json(response) + '\n');
  }

  Result<HttpResponse> list_transfers(const HttpRequest& request) {
    FleetTransferFilter filter{.node = request.find_parameter("node"),
                               .tenant = request.find_parameter("tenant"),
                               .text = request.find_parameter("contains").value_or("")};
    AcceptanceFilter row_filter{.satellite = filter.node, .tenant = filter.tenant, .text = filter.text};
    filter.state = request.find_parameter("state");
    if (filter.state && filter.state != "lost" && filter.state != "missing") {
      ASSIGN_OR_RETURN(const TransferState state, parse_transfer_state(*filter.state));
      filter.state = to_string(state);
      row_filter.includes_ended = is_cancelled(state);
    }
    row_filter.includes_ended |= filter.state == "lost";
    row_filter.state = filter.state;
    ASSIGN_OR_RETURN(filter.max_count, get_number_parameter(request, "limit", kMaxPageSize, kMaxListSize));
    // Newer telemetry can overrule the state of any of these rows.
    row_filter.max_count = filter.state == "sending" ? kMaxListSize : filter.max_count;
    const Result<AcceptanceList> list = read_acceptances(row_filter);
    ASSIGN_OR_RETURN(FleetSnapshot snapshot, get_snapshot());
    if (filter.node && !(list && list->reports.contains(*filter.node)))
      RETURN_IF_ERROR(encode_fleet_node(snapshot, *filter.node));
    if (!list)
      return make_json_response(encode_fleet_transfers(snapshot, filter, {.catalog_error = list.error().message}));
    const TransferCoverage coverage = merge_acceptances(*list, filter.node, WallTime::clock::now(), snapshot);
    return make_json_response(encode_fleet_transfers(snapshot, filter, coverage));
  }

  /// `query` must own what it uses.
  template <typename Query>
  std::invoke_result_t<Query, const CatalogReader&> query_catalog(Query query) {
    return store_caller.run_call(
        [catalog = ground_records.get_catalog(), query] { return catalog->start_query().and_then(query); });
  }
  Result<AcceptanceList> read_acceptances(const AcceptanceFilter& filter) {
    return query_catalog([filter](const CatalogReader& reader) { return list_acceptances(reader, filter); });
  }

  Result<HttpResponse> declare_loss(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const FleetSnapshot snapshot, get_snapshot());
    const std::string name = request.path_arguments[0];
    const auto node = std::ranges::find(snapshot.nodes, name, &NodeTelemetry::name);
    const bool is_heard = node != snapshot.nodes.end() && snapshot.time <= node->stale_time;
    ASSIGN_OR_RETURN(std::string response,
                     query_catalog([=, database = stores.get_database()](const CatalogReader& reader) {
                       return declare_satellite_loss(reader, *database, name, is_heard, WallTime::clock::now());
                     }));
    std::ignore = backup.save_changes(WallTime::clock::now());  // The periodic backup saves any further page.
    return make_json_response(std::move(response));
  }

  Result<HttpResponse> search_transfers(const HttpRequest& request) {
    const std::string tenant = request.find_parameter("tenant").value_or("");
    if (!tenant.empty()) RETURN_IF_ERROR(validate_tenant_name(tenant));
    const std::string text = request.find_parameter("contains").value_or("");
    if (text.empty() || text.size() > kMaxSearchTextBytes) {
      return make_error(ErrorCode::InvalidArgument, "contains has {} bytes, expected 1 to {}", text.size(),
                        kMaxSearchTextBytes);
    }
    FleetTransferFilter filter{.node = request.find_parameter("node")};
    ASSIGN_OR_RETURN(filter.max_count, get_number_parameter(request, "limit", kMaxPageSize, kMaxListSize));
    ASSIGN_OR_RETURN(const FleetSnapshot matches, tasks.await_callback<FleetSnapshot>([&](auto finish, TimePoint now) {
      table.search_transfers(tenant, text, kSearchTimeout, finish, now);
    }));
    return make_json_response(encode_fleet_transfers(matches, filter));
  }

  Result<HttpResponse> find_transfers(const HttpRequest& request) {
    const FileKey key{request.find_parameter("tenant").value_or(""), request.path_arguments[0]};
    RETURN_IF_ERROR(key.tenant.empty() ? validate_file_id(key.file_id) : validate_file_key(key));
    FleetSnapshot matches;
    Result<std::vector<LedgerRecord>> decided;
    for (const Duration timeout : {kFirstSearchTimeout, kSearchTimeout}) {
      ASSIGN_OR_RETURN(matches, tasks.await_callback<FleetSnapshot>([&](auto finish, TimePoint now) {
        table.find_transfers(key, timeout, finish, now);
      }));
      // A satellite in contact knows more, such as a conflict with the ledger's file, and has the receipt at once.
      const auto is_current = [&](const NodeTelemetry& node) {
        // Only the ledger knows whether the release was as late as its receipt.
        return matches.time - node.details_time <= kMaxStatusAge &&
               std::ranges::none_of(node.details->transfers(), &telemetry::TransferEntry::is_late);
      };
      if (std::ranges::any_of(matches.nodes, is_current)) break;
      // A store that has failed the first read must not delay the answer twice.
      if (decided) decided = find_decided_files(key);
      if (!decided || (decided->empty() && timeout != kSearchTimeout)) continue;
      const auto tenant = key.tenant.empty() ? std::nullopt : std::optional(key.tenant);
      const auto list = read_acceptances({.tenant = tenant, .file_id = key.file_id, .includes_ended = true});
      if (list && !list->rows.empty()) merge_acceptances(*list, std::nullopt, WallTime::clock::now(), matches);
      merge_ledger_records(*decided, matches);
      break;
    }
    if (matches.nodes.empty()) RETURN_IF_ERROR(decided);
    return make_json_response(encode_fleet_transfers(matches, {}));
  }

  Result<std::vector<LedgerRecord>> find_decided_files(const FileKey& key) {
    RETURN_IF_ERROR(synchronize_log());  // A volume that has just been unmounted fails here.
    return store_caller.run_call(std::bind_front(&GroundRecords::read_final_records, &ground_records, key));
  }

  Result<HttpResponse> log_policy_change(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::vector<Bytes> documents, read_documents(request.body));
    RETURN_IF_ERROR(policy_publisher.publish_documents(documents));
    nlohmann::json response{{"is_published", true}};
    if (const Result<> saved = back_up_documents(); !saved) response["backup_error"] = saved.error().message;
    return make_json_response(dump_json(response) + '\n');
  }

  Result<HttpResponse> list_targets(const HttpRequest& /*request*/) {
    const Result<> is_current = synchronize_log();
    ASSIGN_OR_RETURN(const auto nodes, tasks.await_result<std::vector<nlohmann::json>>([&](TimePoint now) {
      queue.update_targets(table.get_snapshot(now));
      std::vector<nlohmann::json> targets;
      for (const operations::CommandTarget& target : queue.list_targets()) {
        targets.push_back({{"name", target.name()},
                           {"journal_id", format_short_hash(target.journal_id())},
                           {"next_sequence", target.sequence() + 1},
                           {"needs_deletion_guard", queue.needs_deletion_guard(target.name())}});
      }
      return targets;
    }));
    nlohmann::json response{{"nodes", nodes}};
    if (!is_current) response["log_error"] = is_current.error().message;
    return make_json_response(dump_json(response) + '\n');
  }

  Result<HttpResponse> submit_commands(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::vector<Bytes> documents, read_documents(request.body));
    ASSIGN_OR_RETURN(const std::vector<CommandRecord> records, verify_commands(environment.credentials, documents));
    // If a restore of the catalog lost such a command, an earlier one that it overrides would stay in force.
    const auto needs_order = [](const CommandRecord& record) { return get_resource(record.command.body) != 0; };
    if (const Result<> saved = std::ranges::any_of(records, needs_order) ? back_up_documents() : Result<>(); !saved) {
      return make_error(ErrorCode::Unavailable, "the command was not issued, because no store can record it: {}",
                        saved.error().message);
    }
    ASSIGN_OR_RETURN(auto accepted, tasks.await_callback<std::vector<CommandRecord>>([&](auto finish, TimePoint now) {
      queue.submit_commands(records, finish, now);
    }));
    // The commands will run even if this fails, so a failure must not be reported as a refusal.
    if (!accepted.empty() && !accepted.back().command.body.has_fetch_logs()) {
      const std::uint64_t id = accepted.back().command.id;
      if (!accepted.back().is_confirmed() || !store_caller.run_call(make_history_call("command", id)))
        tasks.post_task([this, id](TimePoint /*now*/) { unrecorded_ids.insert(id); });
      if (accepted.back().is_confirmed()) std::ignore = back_up_documents();
    }
    mark_unsaved_commands(accepted);
    return make_json_response(encode_commands(accepted));
  }

  Result<HttpResponse> list_commands(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::size_t limit, get_number_parameter(request, "limit", kMaxPageSize, kMaxListSize));
    std::ignore = synchronize_log();
    ASSIGN_OR_RETURN(auto records, tasks.await_result<std::vector<CommandRecord>>([&](TimePoint /*now*/) {
      return queue.list_commands(request.find_parameter("node"), limit);
    }));
    mark_unsaved_commands(records);
    return make_json_response(encode_commands(records));
  }

  Result<HttpResponse> get_command(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::uint64_t id, parse_command_id(request));
    ASSIGN_OR_RETURN(CommandRecord record, tasks.await_callback<CommandRecord>([&](auto finish, TimePoint /*now*/) {
      queue.fetch_command(id, finish);
    }));
    RETURN_IF_ERROR(run_long_poll(request, [&](TimePoint deadline) -> Result<bool> {
      if (is_final(record.state) || TimePoint::clock::now() >= deadline) return true;
      std::this_thread::sleep_for(kCommandCheckInterval);
      ASSIGN_OR_RETURN(record, get_record(id));
      return is_final(record.state);
    }));
    mark_unsaved_commands({&record, 1});
    return make_json_response(encode_command(record));
  }

  Result<> record_withdrawal(std::uint64_t id) {
    return store_caller.run_call(make_history_call(kWithdrawalEvent, id)).map_error([](const Error& error) {
      return Error{ErrorCode::Unavailable, "the withdrawal is not confirmed: " + error.message};
    });
  }

  Result<HttpResponse> withdraw_command(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::uint64_t id, parse_command_id(request));
    std::ignore = synchronize_log();
    RETURN_IF_ERROR(
        tasks.await_callback<void>([&](auto finish, TimePoint now) { queue.withdraw_command(id, finish, now); }));
    RETURN_IF_ERROR(record_withdrawal(id));
    return get_record(id).map(encode_command).map(make_json_response);
  }

  Result<std::vector<Rollout>> fetch_rollouts() {
    std::ignore = synchronize_log();
    return tasks.await_result<std::vector<Rollout>>(
        [&](TimePoint /*now*/) { return list_rollouts(queue.get_table().get_records()); });
  }

  Result<HttpResponse> get_rollouts(const HttpRequest& /*request*/) {
    return fetch_rollouts().map(encode_rollouts).map(make_json_response);
  }

  Result<HttpResponse> get_rollout(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::uint64_t id, parse_command_id(request));
    ASSIGN_OR_RETURN(const std::vector<Rollout> rollouts, fetch_rollouts());
    const auto rollout = std::ranges::find(rollouts, id, &Rollout::id);
    if (rollout != rollouts.end()) return make_json_response(encode_rollout(*rollout));
    RETURN_IF_ERROR(synchronize_log());
    return make_error(ErrorCode::NotFound, "the ground has no rollout {:016x}", id);
  }

  Result<HttpResponse> stop_rollout(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const std::uint64_t id, parse_command_id(request));
    RETURN_IF_ERROR(get_rollout(request));
    RETURN_IF_ERROR(
        tasks.await_callback<void>([&](auto finish, TimePoint now) { queue.stop_rollout(id, finish, now); }));
    RETURN_IF_ERROR(record_withdrawal(id));
    return get_rollout(request);
  }

  Result<HttpResponse> add_upload_contents(const HttpRequest& request) {
    ASSIGN_OR_RETURN(const Digest digest,
                     queue.get_table().get_uploads().add_contents(request.body, draw_secure_seed()));
    return make_json_response(fmt::format("{{\"sha256\":\"{}\"}}\n", to_hex(digest)));
  }
};

GroundOperations::GroundOperations(Node& node, StoreSupervisor& stores, const RoleEnvironment& environment)
    : state_(new State{make_operations_environment(node, environment.node), environment.tasks, stores,
                       node.get_fleet_agent()}) {
  state_->table.set_rotation_check(std::bind_front(&CommandQueue::has_rotated_key, &state_->queue));
  state_->queue.update_targets(state_->table.get_snapshot(TimePoint::clock::now()));  // Before any command expires.
}

GroundOperations::~GroundOperations() = default;

void GroundOperations::add_routes(HttpRouter& router) {
  const auto add_route = [&](const char* method, const char* path, std::vector<std::string> parameters, auto handler) {
    router.add_route({method, path, std::move(parameters), std::bind_front(handler, state_.get())});
  };
  add_route("GET", "/v1/fleet/nodes", {"details"}, &State::list_nodes);
  add_route("GET", "/v1/fleet/nodes/{name}", {}, &State::get_node);
  add_route("POST", "/v1/fleet/nodes/{name}/declare-lost", {}, &State::declare_loss);
  add_route("GET", "/v1/fleet/links", {}, &State::list_links);
  add_route("GET", "/v1/fleet/tenants", {}, &State::list_tenants);
  add_route("GET", "/v1/fleet/usage", {"since", "until"}, &State::get_usage);
  add_route("GET", "/v1/fleet/latest-release", {"node_id", "since"}, &State::get_latest_release);
  add_route("GET", "/v1/fleet/transfers", {"node", "tenant", "state", "contains", "limit"}, &State::list_transfers);
  add_route("GET", "/v1/fleet/transfers/{file_id}", {"tenant"}, &State::find_transfers);
  add_route("GET", "/v1/fleet/search", {"node", "tenant", "contains", "limit"}, &State::search_transfers);
  add_route("GET", "/v1/fleet/command-targets", {}, &State::list_targets);
  add_route("POST", "/v1/fleet/commands", {}, &State::submit_commands);
  add_route("GET", "/v1/fleet/commands", {"node", "limit"}, &State::list_commands);
  add_route("GET", "/v1/fleet/commands/{id}", {"timeout_s"}, &State::get_command);
  add_route("POST", "/v1/fleet/commands/{id}/withdraw", {}, &State::withdraw_command);
  add_route("GET", "/v1/fleet/rollouts", {}, &State::get_rollouts);
  add_route("GET", "/v1/fleet/rollouts/{id}", {}, &State::get_rollout);
  add_route("POST", "/v1/fleet/rollouts/{id}/stop", {}, &State::stop_rollout);
  add_route("POST", "/v1/fleet/policy-log", {}, &State::log_policy_change);
  add_route("POST", "/v1/fleet/uploads", {}, &State::add_upload_contents);
  for (HttpRoute& route : make_release_routes(state_->ground_records.get_catalog())) router.add_route(std::move(route));
}

void GroundOperations::add_metrics_routes(HttpRouter& router) {
  router.add_route({"GET", "/metrics/fleet", {}, std::bind_front(&State::get_metrics, state_.get())});
}

const StoreAccess& GroundOperations::get_store_access() const { return state_->access_store; }

void GroundOperations::add_faults(std::vector<ComponentFault>& faults) const {
  state_->policy_publisher.add_faults(faults);
}

void GroundOperations::refresh_state() {
  state_->wall_clock = read_wall_clock();
  const FleetSnapshot snapshot = state_->table.get_snapshot(TimePoint::clock::now());
  state_->queue.update_targets(snapshot);
  state_->queue.advance_rollouts(snapshot);
  state_->record_late_confirmation();
  state_->policy_publisher.poll(snapshot.time);
  state_->telemetry_backup.poll(snapshot, state_->wall_clock);
  state_->maintenance.add_sample(state_->table.sample_entitlements(snapshot.time), WallTime::clock::now());
}

}  // namespace crossflow
