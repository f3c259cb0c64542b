#include "daemon/process/daemon.hpp"

#include <fmt/format.h>

#include <list>

#include "api/common/api_json.hpp"
#include "api/common/node_report.hpp"
#include "base/crypto/secure_random.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/process/api_servers.hpp"
#include "daemon/process/change_logger.hpp"
#include "daemon/process/change_supervisor.hpp"
#include "daemon/process/fleet_routes.hpp"
#include "daemon/process/metrics.hpp"
#include "daemon/process/software_supervisor.hpp"
#include "daemon/process/state_directory.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/event_loop.hpp"
#include "daemon/runtime/periodic_thread.hpp"
#include "daemon/runtime/process_statistics.hpp"
#include "daemon/runtime/resource_limits.hpp"
#include "daemon/runtime/signals.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "daemon/udp/backhaul_dialer.hpp"
#include "daemon/udp/port_connector.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "fleet/telemetry/telemetry_reporter.hpp"
#include "node/common/node.hpp"
#include "node/common/round_executor.hpp"

namespace crossflow {
namespace {

/// The most jobs that run for one delivery store, so a store that hangs cannot occupy the threads of another.
constexpr std::size_t kWorkerCountPerStore = 200;
constexpr std::size_t kOtherWorkerCount = 4;
constexpr Duration kComponentCheckInterval = 1s;
/// Telemetry includes this many of the errors of this period.
constexpr std::size_t kRecentErrorCount = 5;
constexpr Duration kRecentErrorPeriod = 1h;

/// Removes what concerns the tenants that `caller` may not act for.
void restrict_report(NodeReport& report, const ApiCaller& caller) {
  if (caller.is_operator) return;
  const auto is_hidden = [&](const std::string& tenant) { return !caller.authorize_tenant(tenant); };
  std::erase_if(report.tenants, is_hidden);
  std::erase_if(report.watches, [&](const WatchReport& watch) { return is_hidden(watch.tenant); });
  std::erase_if(report.node.flows, [&](const FlowStatistics& flow) { return is_hidden(flow.tenant); });
  std::erase_if(report.node.spool.tenant_bytes, [&](const auto& entry) { return is_hidden(entry.first); });
  // A message can name another tenant's file.
  for (ComponentFault& fault : report.node.faults) fault.message = "the cause is shown to operators only";
}

class Daemon {
 public:
  /// A stop signal sets `is_stopping`.
  Daemon(const DaemonComponents& components, StateDirectory& state_directory, ChangeSupervisor& change_supervisor,
         std::atomic<bool>& is_stopping)
      : configuration_(change_supervisor.get_configuration()),
        credentials_(change_supervisor.get_credentials()),
        components_(components),
        state_directory_(state_directory),
        change_supervisor_(change_supervisor),
        is_stopping_(is_stopping),
        workers_(configuration_.worker_thread_count.value_or(
                     std::max(kOtherWorkerCount, kWorkerCountPerStore * configuration_.store.locations.size())),
                 tasks_) {}

  /// Releases the threads that wait for the node. The members then stop in the reverse order of their declaration.
  ~Daemon() {
    tasks_.close();
    if (role_) role_->close();
    workers_.stop();
    round_worker_.stop();
  }

  /// Returns after a stop signal, or when the state directory has changed.
  Result<> run() {
    RETURN_IF_ERROR(open_network());
    const RoleFactory& open_role = components_.role_factories.at(credentials_.get_identity().role);
    ASSIGN_OR_RETURN(role_, open_role({configuration_, environment_, tasks_, change_supervisor_}));
    node_ = &role_->get_node();
    loop_.emplace(*node_, *network_, tasks_, configuration_.node.poll_interval, environment_.wall_clock);
    start_dialer();
    state_directory_.refresh_binding();
    RETURN_IF_ERROR(start_servers());
    faults_.record_result("state_directory", state_directory_.get_fault());
    faults_.record_result("settings", change_supervisor_.get_status());
    if (const std::optional<SoftwareRecord>& software = get_running_software(); software && !software->fault.empty())
      faults_.record_result("software", make_error(ErrorCode::Io, "{}", software->fault));
    telemetry_.emplace(node_->get_fleet_agent().get_operations_router());
    component_checker_ = start_periodic_thread(kComponentCheckInterval, [this] { return check_components(); });
    const auto stop_daemon = [this] {
      // A second signal does not wait for the drain.
      if (is_stopping_.exchange(true)) return stop_loop();
      tasks_.post_task(std::bind_front(&Daemon::stop_if_drained, this));
    };
    signal_listener_.emplace(stop_daemon, [this] { std::ignore = reload_configuration(); });

    const NodeIdentity& identity = credentials_.get_identity();
    log_event(LogLevel::Info, "node_started",
              {{"node", identity.name},
               {"role", to_string(identity.role)},
               {"version", get_software_version()},
               {"api_socket", configuration_.api.socket_path}});
    ChangeLogger change_logger;
    loop_->run(std::bind_front(&Daemon::send_due_telemetry, this), [&](TimePoint now) {
      role_->finish_step();
      stop_if_drained(now);
      change_logger.log_changes([this] { return get_statistics(); }, now);
    });
    const char* restart_event =
        change_supervisor_.needs_restart(TimePoint::clock::now()) ? "node_restarting" : "state_directory_changed";
    log_event(LogLevel::Info, is_stopping_ ? "node_stopping" : restart_event);
    return {};
  }

 private:
  void stop_loop() {
    tasks_.post_task([this](TimePoint /*now*/) { loop_->stop(); });
  }

  void stop_if_drained(TimePoint now) {
    if (is_stopping_ && node_->drain_work(now)) stop_loop();
  }

  Result<> open_network() {
    ASSIGN_OR_RETURN(network_, components_.network_driver.open_network(configuration_));
    udp_network_ = dynamic_cast<UdpNetwork*>(network_.get());
    if (udp_network_ == nullptr) return {};
    if (credentials_.get_identity().role == Role::Ground) udp_network_->allow_roaming();
    port_connectors_.emplace_back(configuration_.port_endpoints, *udp_network_, tasks_, faults_);
    return {};
  }

  void start_dialer() {
    if (udp_network_ == nullptr) return;
    DialerSettings settings{configuration_.node.backhaul, configuration_.backhaul_listen, configuration_.port_endpoints,
                            std::bind_front(&RoleService::publish_address, role_.get())};
    if (settings.listen.empty()) {
      if (credentials_.get_identity().role != Role::Ground || settings.configured_ports.empty()) return;
      for (const PortSettings& port : configuration_.node.ports)
        settings.backhaul.rate = std::max({settings.backhaul.rate, port.send_rate, port.receive_rate});
    }
    if (credentials_.get_identity().role == Role::Station) settings.saved_addresses.emplace(environment_);
    dialer_.emplace(std::move(settings), *node_, *udp_network_, tasks_, faults_);
  }

  /// Fails only if another process has the API socket, because this node's clients would then send files to that one.
  Result<> start_servers() {
    HttpRouter metrics_router;
    metrics_router.add_route({"GET", "/metrics", {}, [this](const HttpRequest&) {
                                return get_report().map([](const NodeReport& report) {
                                  return HttpResponse{.body = format_metrics(report),
                                                      .content_type = kMetricsContentType};
                                });
                              }});
    role_->add_metrics_routes(metrics_router);
    HttpRouter api_router = metrics_router;
    add_private_routes(api_router);
    const ApiSettings& settings = configuration_.api;
    const bool admits_tenants = credentials_.get_identity().role != Role::Station &&
                                !is_within_directory(settings.socket_path, configuration_.state_directory);
    servers_.emplace(settings, admits_tenants, std::move(api_router), std::move(metrics_router));
    if (settings.metrics_address && SocketAddress::is_numeric(*settings.metrics_address).value_or(false))
      faults_.record_result("metrics", servers_->start_metrics_server());
    const Result<> result = servers_->start_api_server();
    return !result && result.error().code == ErrorCode::Conflict ? result : Result<>();
  }

  /// Retries the components that have failed, and may block. Returns false once the node must load its state again.
  bool check_components() {
    if (change_supervisor_.needs_restart(TimePoint::clock::now()) || state_directory_.refresh_lock()) {
      stop_loop();
      return false;
    }
    faults_.record_result("state_directory", state_directory_.get_fault());
    faults_.record_result("api", servers_->start_api_server());
    faults_.record_result("metrics", servers_->start_metrics_server());
    faults_.record_result("log", check_log_output());
    // A node logs its faults after a poll. Keepalives cause those, unless the node has no ports.
    if (!has_ports_) tasks_.post_task([](TimePoint /*now*/) {});
    return true;
  }

  /// Reports from the node's own thread, so that a disk that hangs does not silence the node.
  void send_due_telemetry(TimePoint now) {
    if (now < telemetry_time_) return;
    send_software_heartbeat();
    // Nodes that share a clock report together, so that their snapshots share packets and acknowledgements.
    telemetry_time_ = now - now.time_since_epoch() % TelemetryReporter::kInterval + TelemetryReporter::kInterval;
    NodeReport report{.identity = credentials_.get_identity(),
                      .node = get_statistics(),
                      .process = {.uptime = now - start_time_},
                      .loop = loop_->get_statistics()};
    role_->add_counters(report);
    TelemetryInput input{.version = get_software_version(),
                         .errors = list_recent_log_lines(LogLevel::Error, kRecentErrorCount, now - kRecentErrorPeriod)};
    role_->prepare_telemetry(input, now);
    telemetry_->send_report(report, input, now);
  }

  void add_private_routes(HttpRouter& router) {
    const auto describe_node = [this](const HttpRequest& request) {
      return get_report().map([&](NodeReport report) {
        restrict_report(report, request.caller);
        return HttpResponse{.body = encode_json(report)};
      });
    };
    router.add_route({.method = "GET", .path = "/v1/node", .handler = describe_node, .admits_tenants = true});
    router.add_route({"POST", "/v1/reload", {}, [this](const HttpRequest&) {
                        return reload_configuration().map([] { return HttpResponse{.body = "{}\n"}; });
                      }});
    add_fleet_routes(router, credentials_.get_identity(), node_->get_fleet_agent(), tasks_);
    role_->add_routes(router);
  }

  [[nodiscard]] NodeStatistics get_statistics() const {
    NodeStatistics statistics = node_->get_statistics();
    role_->add_faults(statistics.faults);
    faults_.add_faults(statistics.faults);
    return statistics;
  }

  Result<NodeReport> get_report() {
    NodeReport report{.identity = credentials_.get_identity(), .process = read_process_statistics(start_time_)};
    role_->add_counters(report);
    return tasks_.await_result<NodeReport>([&](TimePoint /*now*/) {
      report.node = get_statistics();
      report.loop = loop_->get_statistics();
      report.network = network_->get_counters();
      report.driver = network_->get_driver_counters();
      for (const auto& [tenant, policy] : node_->get_fleet_agent().get_effective_policy())
        report.tenants.push_back(tenant);
      return std::move(report);
    });
  }

  /// A failure remains a fault until the next reload, because the file no longer describes the running node.
  Result<> reload_configuration() {
    const std::scoped_lock lock(reload_mutex_);
    Result<> result =
        change_supervisor_.load_configuration().and_then(std::bind_front(&Daemon::apply_configuration, this));
    if (result) {
      log_event(LogLevel::Info, "configuration_reloaded");
    } else {
      log_event(LogLevel::Error, "reload_failed", {{"error", result.error().message}});
    }
    faults_.record_result("configuration", result);
    return result;
  }

  Result<> append_ports(const NodeConfiguration& changed, TimePoint now) {
    // Dialed ports have the next indices, and a station's contacts refer to those of the file.
    if (credentials_.get_identity().role == Role::Station && dialer_ && dialer_->has_ports()) return {};
    const std::size_t previous_count = configuration_.node.ports.size();
    const auto first_port = static_cast<PortIndex>(udp_network_->get_port_count());
    for (const PortSettings& port : std::span(changed.node.ports).subspan(previous_count)) {
      udp_network_->add_port();
      node_->add_port(port, now);
    }
    configuration_.node.ports = changed.node.ports;
    configuration_.port_endpoints = changed.port_endpoints;
    configuration_.startup_values["ports"] = changed.startup_values.at("ports");
    port_connectors_.emplace_back(std::span(changed.port_endpoints).subspan(previous_count), *udp_network_, tasks_,
                                  faults_, first_port);
    return {};
  }

  Result<> apply_configuration(const NodeConfiguration& changed) {
    if (credentials_.get_identity().role != Role::Satellite && udp_network_ != nullptr &&
        has_only_appended_ports(configuration_, changed))
      RETURN_IF_ERROR(tasks_.await_result<void>([&](TimePoint now) { return append_ports(changed, now); }));
    if (changed.node.ports.size() != configuration_.node.ports.size() ||
        changed.port_endpoints.size() != configuration_.port_endpoints.size()) {
      return make_error(ErrorCode::InvalidArgument, "{}: the ports have changed; restart the node",
                        changed.path.string());
    }
    const std::vector<PlannedContact> contacts = transfer_contacts(changed, configuration_);
    RETURN_IF_ERROR(tasks_.await_result<void>([&](TimePoint now) {
      configuration_.node.contacts = contacts;
      configuration_.node.transmit_start = changed.node.transmit_start;
      node_->set_configured_contacts(contacts, now);
      role_->apply_configuration(changed);
      components_.network_driver.apply_settings();
      return Result<>();
    }));
    std::vector<std::string> keys = list_restart_keys(configuration_, changed);
    if (!can_transfer_all_contacts(changed, configuration_)) keys.emplace_back("contacts");
    change_supervisor_.record_reload(changed, /*is_complete=*/keys.empty());
    if (keys.empty()) return {};
    return make_error(ErrorCode::Conflict, "{}: restart the node to apply {}; all other keys are in effect",
                      changed.path.string(), fmt::join(keys, ", "));
  }

  NodeConfiguration& configuration_;
  Credentials& credentials_;
  const DaemonComponents& components_;
  StateDirectory& state_directory_;
  ChangeSupervisor& change_supervisor_;
  std::atomic<bool>& is_stopping_;
  const TimePoint start_time_ = TimePoint::clock::now();
  const bool has_ports_ = !configuration_.node.ports.empty();
  std::mutex reload_mutex_;
  FaultTable faults_;

  TaskQueue tasks_;
  WorkerPool workers_;
  WorkerPool round_worker_{1, tasks_};
  JobRoundExecutor round_executor_{round_worker_};
  const NodeEnvironment environment_{credentials_,
                                     workers_,
                                     get_posix_file_system(),
                                     state_directory_.get_access_path(),
                                     draw_secure_seed(),
                                     read_wall_clock(),
                                     /*control_timer=*/nullptr,
                                     &round_executor_,
                                     read_memory_limit_bytes(),
                                     components_.baselines};
  std::unique_ptr<Network> network_;
  UdpNetwork* udp_network_ = nullptr;  // Null unless the ports have endpoints.
  std::list<PortConnector> port_connectors_;
  std::unique_ptr<RoleService> role_;
  Node* node_ = nullptr;
  std::optional<BackhaulDialer> dialer_;
  std::optional<EventLoop> loop_;
  std::optional<TelemetryReporter> telemetry_;
  TimePoint telemetry_time_ = start_time_;
  std::optional<ApiServers> servers_;
  std::jthread component_checker_;
  std::optional<SignalListener> signal_listener_;
};

/// Restarts whenever the state directory changes, so that the node never mixes the state of two directories, and at the
/// start and the rollback of each change.
Result<> run_node(ChangeSupervisor& change_supervisor, const DaemonComponents& components,
                  const std::optional<RestartState>& restart) {
  const NodeConfiguration& configuration = change_supervisor.get_configuration();
  std::optional<StateBinding> binding;
  if (change_supervisor.get_credentials().get_identity().role == Role::Satellite)
    binding.emplace(get_state_binding_path(configuration.path), configuration.state_directory);
  StateDirectory state_directory(configuration.state_directory, list_state_mount_points(configuration),
                                 std::move(binding), restart && restart->has_locked_state_directory);
  if (const Result<>& status = state_directory.get_status();
      !restart && !status && status.error().code == ErrorCode::Conflict)
    return status;
  change_supervisor.prepare_start(state_directory.get_access_path(), TimePoint::clock::now());
  configure_log(configuration.log);
  if (restart && restart->rolled_back_command_id != 0) {
    log_event(LogLevel::Error, "change_rolled_back",
              {{"command", fmt::format("{:016x}", restart->rolled_back_command_id)},
               {"trial_warnings", fmt::format("{}", fmt::join(restart->trial_warnings, "; "))}});
  }
  const auto restart_process = [&] {
    RestartState state = change_supervisor.prepare_restart();
    state.has_locked_state_directory = state_directory.was_locked();
    return execute_restart(state);
  };
  std::atomic<bool> is_stopping = false;
  {
    std::jthread watchdog;  // Outlives the daemon, whose destructor waits for its threads.
    Daemon daemon(components, state_directory, change_supervisor, is_stopping);
    Result<> result = daemon.run();
    if (!result && !change_supervisor.handle_start_failure(result.error())) return result;
    if (!is_stopping) watchdog = start_restart_watchdog(restart_process);
    // A call into a slow store can take minutes. Other nodes finish or undo it, as after a crash.
    if (is_stopping && change_supervisor.get_credentials().get_identity().role == Role::Ground)
      watchdog = start_stop_watchdog();
  }
  return is_stopping ? Result<>() : tl::make_unexpected(restart_process());
}

Result<> check_supported(const NodeConfiguration& configuration, Role role, const DaemonComponents& components) {
  if (!components.role_factories.contains(role)) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}: keys: this executable cannot run the certificate's role {}; run the node with crossflow",
                      configuration.path.string(), to_string(role));
  }
  if (components.baselines == nullptr &&
      (configuration.node.routing != RoutingMode::Bargaining || configuration.node.coding != CodingMode::Recode)) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}: this executable runs no baselines; remove the keys routing and coding",
                      configuration.path.string());
  }
  return {};
}

}  // namespace

std::vector<std::string> list_state_mount_points(const NodeConfiguration& configuration) {
  if (configuration.state_mount_point) return {*configuration.state_mount_point};
  return list_required_mount_points("/etc/fstab", configuration.state_directory);
}

Result<> run_daemon(const std::filesystem::path& configuration_path, const DaemonComponents& components) {
  block_control_signals();
  adapt_to_resource_limits();
  const std::optional<RestartState> restart = take_restart_state();
  const std::optional<SoftwareRecord>& software = get_running_software();
  if (!restart && !software) {
    // The supervisor needs only this file. A later version may store keys or state in a format that it cannot read.
    ASSIGN_OR_RETURN(const NodeConfiguration file,
                     load_node_configuration(configuration_path, components.network_driver));
    if (!file.operations.software_installer.empty()) supervise_software(file);
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<ChangeSupervisor> change_supervisor,
                   ChangeSupervisor::open(configuration_path, components.network_driver, restart));
  const NodeConfiguration& configuration = change_supervisor->get_configuration();
  configure_log(configuration.log);
  if (!restart)
    RETURN_IF_ERROR(
        check_supported(configuration, change_supervisor->get_credentials().get_identity().role, components));
  if (!restart && software && !software->trial_error.empty())
    log_event(LogLevel::Error, "software_rolled_back",
              {{"reason", "the new version " + software->trial_error}, {"output", software->trial_output}});
  start_log_thread();
  Result<> result = run_node(*change_supervisor, components, restart);
  flush_log();
  return result;
}

Result<std::string> check_daemon_configuration(const std::filesystem::path& configuration_path,
                                               const DaemonComponents& components) {
  ASSIGN_OR_RETURN(const NodeConfiguration configuration,
                   load_node_configuration(configuration_path, components.network_driver));
  ASSIGN_OR_RETURN(const std::unique_ptr<Credentials> credentials, load_node_credentials(configuration));
  RETURN_IF_ERROR(check_supported(configuration, credentials->get_identity().role, components));
  RETURN_IF_ERROR(check_configured_resources(configuration));
  if (components.check_stores != nullptr) RETURN_IF_ERROR(components.check_stores(configuration));
  const NodeIdentity& identity = credentials->get_identity();
  std::string warnings;
  for (const WatchSettings& watch : configuration.watches) {
    if (const Result<> result = watch.check_completion(); !result) warnings += "\nwarning: " + result.error().message;
  }
  return fmt::format("{} is valid: {} {}, ports: {}, tenants: {}, API socket: {}{}", configuration_path.string(),
                     to_string(identity.role), identity.name, configuration.node.ports.size(),
                     configuration.node.policy->size(), configuration.api.socket_path, warnings);
}

}  // namespace crossflow
