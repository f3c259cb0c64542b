#include "daemon/process/daemon.hpp"

#include <sys/resource.h>
#include <sys/stat.h>

#include "api/api_json.hpp"
#include "api/node_report.hpp"
#include "crypto/secure_random.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/http/http_server.hpp"
#include "daemon/process/change_logger.hpp"
#include "daemon/process/fleet_routes.hpp"
#include "daemon/process/metrics.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/event_loop.hpp"
#include "daemon/runtime/process_statistics.hpp"
#include "daemon/runtime/signals.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "node/common/node.hpp"

namespace crossflow {
namespace {

constexpr HttpLimits kApiLimits{.max_connections = 256, .idle_timeout = 10min};
constexpr HttpLimits kMetricsLimits{.max_connections = 16, .idle_timeout = 10s};
/// The most jobs that run for one delivery store, so a store that hangs cannot occupy the threads of another.
constexpr std::size_t kWorkerCountPerStore = 18;
constexpr std::size_t kOtherWorkerCount = 4;

/// Creates a private directory if none exists, and returns its lock.
Result<std::unique_ptr<File>> lock_state_directory(const std::string& directory) {
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(const bool exists, file_system.has_path(directory));
  if (!exists) {
    RETURN_IF_ERROR(create_directories(file_system, directory));
    if (chmod(directory.c_str(), S_IRWXU) != 0)
      return make_errno_error(ErrorCode::Io, "cannot set the mode of {}", directory);
  }
  Result<std::unique_ptr<File>> lock = file_system.open_file(directory + "/node.lock", OpenMode::Lock);
  if (!lock && lock.error().code == ErrorCode::Conflict) {
    return make_error(ErrorCode::Conflict, "another node is running with state_directory {}", directory);
  }
  return lock;
}

/// Each upload holds two descriptors, and the usual soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class Daemon {
 public:
  Daemon(const NodeConfiguration& configuration, Credentials& credentials, const DaemonComponents& components)
      : configuration_(configuration),
        credentials_(credentials),
        components_(components),
        workers_(configuration.worker_thread_count.value_or(
                     std::max(kOtherWorkerCount, kWorkerCountPerStore * configuration.store.locations.size())),
                 tasks_) {}

  /// Releases the threads that wait for the node. The members then stop in the reverse order of their declaration.
  ~Daemon() {
    tasks_.close();
    if (role_) role_->close();
    if (api_server_) unlink(configuration_.api.socket_path.c_str());
    workers_.stop();
  }

  Result<> run() {
    ASSIGN_OR_RETURN(network_, configuration_.is_emulated
                                   ? components_.emulation->open_network(configuration_)
                                   : open_udp_network(configuration_.port_addresses, configuration_.udp));
    const RoleFactory& open_role = components_.role_factories.at(credentials_.get_identity().role);
    ASSIGN_OR_RETURN(role_, open_role({configuration_, environment_, tasks_}));
    if (!role_) return {};
    node_ = &role_->get_node();
    loop_.emplace(*node_, *network_, tasks_, configuration_.node.poll_interval, environment_.wall_clock);
    RETURN_IF_ERROR(start_servers());
    signal_listener_.emplace([this] { tasks_.post_task([this](TimePoint /*now*/) { loop_->stop(); }); },
                             [this] { std::ignore = reload_configuration(); });

    const NodeIdentity& identity = credentials_.get_identity();
    log_event(LogLevel::Info, "node_started",
              {{"node", identity.name},
               {"role", to_string(identity.role)},
               {"version", CROSSFLOW_VERSION},
               {"api_socket", configuration_.api.socket_path}});
    ChangeLogger change_logger;
    loop_->run([&](TimePoint now) {
      role_->finish_step();
      change_logger.log_changes([this] { return get_statistics(); }, now);
    });
    log_event(LogLevel::Info, "node_stopping");
    return {};
  }

 private:
  Result<> start_servers() {
    HttpRouter router;
    router.add_route({"GET", "/metrics", {}, [this](const HttpRequest&) {
                        return get_report().map([](const NodeReport& report) {
                          return HttpResponse{.body = format_metrics(report), .content_type = kMetricsContentType};
                        });
                      }});
    const ApiSettings& settings = configuration_.api;
    if (settings.metrics_address) {
      ASSIGN_OR_RETURN(FileDescriptor listener, listen_on_tcp(*settings.metrics_address));
      metrics_server_.emplace(std::move(listener), router, kMetricsLimits);
    }
    add_private_routes(router);
    ASSIGN_OR_RETURN(FileDescriptor listener,
                     listen_on_unix_socket(settings.socket_path, settings.allows_group ? 0660 : 0600));
    api_server_.emplace(std::move(listener), std::move(router), kApiLimits);
    return {};
  }

  void add_private_routes(HttpRouter& router) {
    router.add_route({"GET", "/v1/node", {}, [this](const HttpRequest&) {
                        return get_report().map(
                            [](const NodeReport& report) { return HttpResponse{.body = encode_json(report)}; });
                      }});
    router.add_route({"POST", "/v1/reload", {}, [this](const HttpRequest&) {
                        return reload_configuration().map([] { return HttpResponse{.body = "{}\n"}; });
                      }});
    add_fleet_routes(router, credentials_.get_identity(), node_->get_fleet_agent(), tasks_);
    role_->add_routes(router);
  }

  [[nodiscard]] NodeStatistics get_statistics() const {
    NodeStatistics statistics = node_->get_statistics();
    role_->add_faults(statistics.faults);
    return statistics;
  }

  Result<NodeReport> get_report() {
    NodeReport report{.identity = credentials_.get_identity(), .process = read_process_statistics(start_time_)};
    role_->add_counters(report);
    return tasks_.await_result<NodeReport>([&](TimePoint /*now*/) {
      report.node = get_statistics();
      report.loop = loop_->get_statistics();
      report.network = network_->get_counters();
      return std::move(report);
    });
  }

  Result<> reload_configuration() {
    const std::scoped_lock lock(reload_mutex_);
    Result<> result = load_node_configuration(configuration_.path, components_.emulation)
                          .and_then(std::bind_front(&Daemon::apply_configuration, this));
    if (result) {
      log_event(LogLevel::Info, "configuration_reloaded");
    } else {
      log_event(LogLevel::Error, "reload_failed", {{"error", result.error().message}});
    }
    return result;
  }

  Result<> apply_configuration(NodeConfiguration changed) {
    if (changed.node.ports.size() != configuration_.node.ports.size() ||
        changed.is_emulated != configuration_.is_emulated) {
      return make_error(ErrorCode::InvalidArgument, "{}: the ports have changed; restart the node",
                        changed.path.string());
    }
    return tasks_.await_result<void>([&](TimePoint now) {
      node_->set_configured_contacts(std::move(changed.node.contacts), now);
      role_->apply_configuration(changed);
      if (changed.is_emulated) components_.emulation->apply_settings();
      return Result<>();
    });
  }

  const NodeConfiguration& configuration_;
  Credentials& credentials_;
  const DaemonComponents& components_;
  const TimePoint start_time_ = TimePoint::clock::now();
  std::mutex reload_mutex_;

  TaskQueue tasks_;
  WorkerPool workers_;
  const NodeEnvironment environment_{
      credentials_,       workers_,         get_posix_file_system(), configuration_.state_directory,
      draw_secure_seed(), read_wall_clock()};
  std::unique_ptr<Network> network_;
  std::unique_ptr<RoleService> role_;
  Node* node_ = nullptr;
  std::optional<EventLoop> loop_;
  std::optional<HttpServer> metrics_server_;
  std::optional<HttpServer> api_server_;
  std::optional<SignalListener> signal_listener_;
};

Result<std::unique_ptr<Credentials>> load_supported_credentials(const NodeConfiguration& configuration,
                                                                const DaemonComponents& components) {
  ASSIGN_OR_RETURN(std::unique_ptr<Credentials> credentials, load_node_credentials(configuration));
  if (const Role role = credentials->get_identity().role; !components.role_factories.contains(role)) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}: keys: this executable cannot run the certificate's role {}; run the node with crossflow",
                      configuration.path.string(), to_string(role));
  }
  return credentials;
}

}  // namespace

Result<> run_daemon(const std::filesystem::path& configuration_path, const DaemonComponents& components) {
  block_control_signals();
  raise_descriptor_limit();
  ASSIGN_OR_RETURN(const NodeConfiguration configuration,
                   load_node_configuration(configuration_path, components.emulation));
  configure_log(configuration.log);
  ASSIGN_OR_RETURN(const std::unique_ptr<Credentials> credentials,
                   load_supported_credentials(configuration, components));
  ASSIGN_OR_RETURN(const std::unique_ptr<File> lock, lock_state_directory(configuration.state_directory));
  return Daemon(configuration, *credentials, components).run();
}

Result<std::string> check_daemon_configuration(const std::filesystem::path& configuration_path,
                                               const DaemonComponents& components) {
  ASSIGN_OR_RETURN(const NodeConfiguration configuration,
                   load_node_configuration(configuration_path, components.emulation));
  ASSIGN_OR_RETURN(const std::unique_ptr<Credentials> credentials,
                   load_supported_credentials(configuration, components));
  const NodeIdentity& identity = credentials->get_identity();
  return fmt::format("{} is valid: {} {}, ports: {}, tenants: {}, API socket: {}", configuration_path.string(),
                     to_string(identity.role), identity.name, configuration.node.ports.size(),
                     configuration.node.policy->size(), configuration.api.socket_path);
}

}  // namespace crossflow
