#include "testbed/emulator/launcher.hpp"

#include <cmath>

#include "testbed/emulator/configuration_writer.hpp"
#include "testbed/emulator/disk_budget.hpp"
#include "testbed/emulator/file_submitter.hpp"
#include "testbed/emulator/fleet_monitor.hpp"
#include "testbed/emulator/host_record_file.hpp"
#include "testbed/emulator/host_sampler.hpp"
#include "testbed/emulator/progress_display.hpp"
#include "testbed/emulator/spool_audit.hpp"
#include "testbed/emulator/user_file_tracker.hpp"
#include "testbed/report/live_report.hpp"

namespace crossflow {
namespace {

/// The links stay down while the time origin is this far away.
constexpr Duration kProvisionalOriginDelay = 1000h;
constexpr double kStartTimeoutSeconds = 120;
constexpr double kReportTimeoutSeconds = 10;
/// The time allowed for rewriting and reloading the configurations.
constexpr Duration kReloadAllowance = 100ms;
constexpr Duration kReloadAllowancePerNode = 2ms;
constexpr double kCheckpointPeriodSeconds = 2;
constexpr double kFreeSpacePeriodSeconds = 0.5;
/// The live report ends this far in the past, because the decode logs are read periodically.
constexpr double kLiveReportLagSeconds = 0.5;

class Launcher {
 public:
  Launcher(const Deployment& deployment, const EmulationOptions& options, const HostRecord& history,
           LiveReport& live_report)
      : options_(options),
        history_(history),
        live_report_(live_report),
        scenario_(deployment.scenario),
        recorder_(scenario_),
        context_{options, scenario_, deployment, loop_, recorder_},
        configurations_(deployment, options.run.protocol) {}

  /// A worker that waits for a node returns when the node dies.
  ~Launcher() {
    live_report_.stop_recording();
    processes_.kill_nodes();
    loop_.stop_workers();
  }

  Result<std::optional<HostRecord>> run_phases() {
    for (const auto phase : {&Launcher::start_nodes, &Launcher::submit_onboard_files, &Launcher::start_links}) {
      RETURN_IF_ERROR((this->*phase)());
      if (loop_.is_interrupted()) return std::nullopt;
    }
    setup_cpu_seconds_ = processes_.get_cpu_seconds();
    if (options_.keeps_running) print_send_instructions(context_);
    RETURN_IF_ERROR(loop_.run_until([this] { return has_run_ended(); }));
    const double end_s = std::min(loop_.get_time_s(), options_.keeps_running ? kMaxRunSeconds : scenario_.get_end_s());
    RETURN_IF_ERROR(stop_nodes());
    const bool is_finished = !loop_.is_interrupted();  // Otherwise audit_files() skips the spools.
    RETURN_IF_ERROR(audit_files());
    user_files_.read_unlisted_spools();
    RETURN_IF_ERROR(user_files_.write_tables());
    return make_host_record(end_s, is_finished);
  }

 private:
  Result<> start_nodes() {
    const Deployment& deployment = context_.deployment;
    display_.print_message(fmt::format("Starting {} node processes.", deployment.local_nodes.size()));
    RETURN_IF_ERROR(configurations_.write_files(WallTime::clock::now() + kProvisionalOriginDelay));
    processes_.start_nodes();
    return call_all_nodes([](ApiClient& client) { return client.get_node_report().map([](const NodeReport&) {}); });
  }

  Result<> submit_onboard_files() {
    ASSIGN_OR_RETURN(store_, open_store_observer());
    listener_.emplace(context_, clients_, *store_);
    submitter_.emplace(context_, clients_, *listener_, history_.observations);
    submitter_->submit_onboard_files();
    if (!submitter_->is_idle()) display_.print_message("Submitting the files that are already onboard.");
    return loop_.run_until([this] { return submitter_->is_idle(); });
  }

  Result<std::unique_ptr<StoreObserver>> open_store_observer() {
    if (context_.deployment.has_s3_store) return open_s3_observer(context_);
    if (context_.deployment.has_local_store()) return open_directory_observer(context_);
    return std::make_unique<StoreObserver>();
  }

  [[nodiscard]] WallTime select_time_origin() const {
    if (options_.hosts.is_distributed()) return WallTime(1us * std::llround(options_.hosts.start_time_s * 1e6));
    return WallTime::clock::now() + from_seconds(options_.warm_up_s) + kReloadAllowance +
           kReloadAllowancePerNode * std::ssize(context_.deployment.local_nodes);
  }

  Result<> start_links() {
    const WallTime time_origin = select_time_origin();
    loop_.set_time_origin(time_origin);
    if (const double lateness_s = loop_.get_time_s();
        lateness_s > 0 && options_.hosts.is_distributed() && !options_.hosts.is_resumed) {
      return make_error(ErrorCode::InvalidArgument,
                        "this host was ready {:.1f} s after --start-time; choose a later time", lateness_s);
    }
    RETURN_IF_ERROR(start_live_report());
    display_.print_message(
        fmt::format("Establishing links. The run starts in {:.0f} s.", std::max(0.0, -loop_.get_time_s())));
    RETURN_IF_ERROR(configurations_.write_files(time_origin));
    RETURN_IF_ERROR(call_all_nodes([](ApiClient& client) { return client.reload_configuration(); }));
    store_->start_observing();
    submitter_->start_schedule();
    monitor_.start_sampling();
    start_host_sampling(context_, processes_);
    user_files_.start_polling();
    processes_.schedule_faults();
    display_.start_updates();
    if (options_.hosts.is_distributed()) write_checkpoints();
    loop_.schedule_periodic_task(0, kFreeSpacePeriodSeconds, [this] {
      if (const Result<> result = check_free_space(context_.deployment.output_directory, 0); !result)
        loop_.abort_run(result.error());
    });
    bool has_started = false;
    loop_.schedule_task(0, [&has_started] { has_started = true; });
    return loop_.run_until([&has_started] { return has_started; });
  }

  Result<> start_live_report() {
    if (options_.hosts.is_distributed()) return {};
    const std::filesystem::path& directory = context_.deployment.output_directory;
    const auto write_record = [this, &directory]() -> Result<> {
      RETURN_IF_ERROR(user_files_.write_tables());
      const RunDescription description{.command = "emulate",
                                       .protocol = options_.run.protocol,
                                       .end_s = std::max(0.0, loop_.get_time_s() - kLiveReportLagSeconds),
                                       .is_finished = false,
                                       .process_count = scenario_.nodes.size(),
                                       .warnings = processes_.get_unexpected_exits()};
      return write_run_record(evaluate_run(scenario_, description, get_settled_observations()), directory);
    };
    ASSIGN_OR_RETURN(const std::string url, live_report_.start_serving(options_.report_port, write_record));
    display_.print_message(fmt::format("Live report: {}", url));
    return {};
  }

  [[nodiscard]] RunObservations get_observations() {
    RunObservations observations = recorder_.get_observations();
    user_files_.add_observations(observations);
    return observations;
  }

  /// Omits each acknowledgement whose file is still being hashed, which would look like a violation.
  [[nodiscard]] RunObservations get_settled_observations() {
    RunObservations observations = get_observations();
    const std::vector<Delivery> deliveries = tabulate_deliveries(scenario_, observations);
    std::erase_if(observations.outcomes, [&deliveries](const ObservedOutcome& outcome) {
      return outcome.is_acknowledged && !deliveries[outcome.row].released_s;
    });
    return observations;
  }

  /// A host cannot know whether the others have finished, and it relays their data.
  [[nodiscard]] bool has_run_ended() const {
    if (options_.keeps_running) return false;
    return loop_.get_time_s() >= scenario_.get_end_s() ||
           (!options_.hosts.is_distributed() && loop_.get_time_s() >= min_end_s_ &&
            recorder_.get_progress().is_complete());
  }

  /// SIGKILL makes the end of every run a crash, after which the audit must still find every unacknowledged file.
  Result<> stop_nodes() {
    display_.stop_updates();
    display_.print_message("Stopping the nodes, and checking their spools and the store.");
    submitter_->stop_submitting();
    listener_->stop_listening();
    processes_.stop_faults();
    monitor_.stop_sampling();
    monitor_.read_decode_logs();
    user_files_.stop_polling();
    const double timeout_s = loop_.get_time_s() + kReportTimeoutSeconds;
    RETURN_IF_ERROR(loop_.finish_tasks(
        [&] { return (monitor_.is_idle() && user_files_.is_idle()) || loop_.get_time_s() > timeout_s; }));
    processes_.kill_nodes();
    monitor_.read_decode_logs();
    store_->scan_store();
    return loop_.finish_tasks([this] { return submitter_->is_idle() && store_->is_idle(); });
  }

  Result<> audit_files() {
    for (const NodeIndex node : context_.deployment.local_nodes) {
      const std::set<RowIndex>& rows = listener_->get_open_rows(node);
      if (rows.empty() || loop_.is_interrupted()) continue;
      const auto audit_node = [this, node, &rows, time_s = loop_.get_time_s()] {
        return audit_spool(scenario_, context_.deployment.get_node_directory(node) / kNodeStateName, rows, time_s);
      };
      ++pending_count_;
      loop_.get_disk_executor().submit_work(audit_node,
                                            [this](const std::vector<ObservedOutcome>& outcomes, TimePoint /*now*/) {
                                              --pending_count_;
                                              for (const ObservedOutcome& outcome : outcomes)
                                                recorder_.record_outcome(outcome);
                                            });
    }
    return loop_.finish_tasks([this] { return pending_count_ == 0; });
  }

  [[nodiscard]] HostRecord make_host_record(double end_s, bool is_finished) {
    HostRecord record = history_;
    record.end_s = end_s;
    record.is_finished = is_finished;
    record.process_count = context_.deployment.local_nodes.size();
    accumulate_host_record(record, {.cpu_seconds = processes_.get_cpu_seconds(),
                                    .setup_cpu_seconds = setup_cpu_seconds_,
                                    .launcher_cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
                                    .late_timer_fraction = monitor_.get_late_fraction(),
                                    .unexpected_exits = processes_.get_unexpected_exits(),
                                    .observations = get_observations()});
    return record;
  }

  /// Saves what the clients have been told, so that a resumed run can check the promises across a power loss.
  void write_checkpoints() {
    const auto write_record = [this,
                               record = make_host_record(std::max(0.0, loop_.get_time_s()), /*is_finished=*/false)] {
      return write_host_record(record, context_.deployment.output_directory);
    };
    loop_.get_disk_executor().submit_work(write_record, [this](const Result<>& result, TimePoint /*now*/) {
      if (!result) return loop_.abort_run(result.error());
      loop_.schedule_task(loop_.get_time_s() + kCheckpointPeriodSeconds, [this] { write_checkpoints(); });
    });
  }

  using Request = Result<> (*)(ApiClient&);

  /// Returns once `request` has succeeded on every local node.
  Result<> call_all_nodes(Request request) {
    pending_count_ = context_.deployment.local_nodes.size();
    for (const NodeIndex node : context_.deployment.local_nodes)
      repeat_request(node, request, loop_.get_time_s() + kStartTimeoutSeconds);
    return loop_.run_until([this] { return pending_count_ == 0; });
  }

  void repeat_request(NodeIndex node, Request request, double timeout_s) {
    clients_.call_node(node, request, [=, this](const Result<>& result) {
      if (result) {
        --pending_count_;
      } else if (result.error().code == ErrorCode::Unavailable && loop_.get_time_s() < timeout_s) {
        loop_.schedule_task(loop_.get_time_s() + kReconnectDelaySeconds,
                            [=, this] { repeat_request(node, request, timeout_s); });
      } else {
        loop_.abort_run(
            {ErrorCode::Io,
             fmt::format("node {} did not start: {}; see {}", scenario_.nodes[node].name, result.error().message,
                         (context_.deployment.get_node_directory(node) / kNodeLogName).string())});
      }
    });
  }

  const EmulationOptions& options_;
  const HostRecord& history_;
  LiveReport& live_report_;
  const Scenario& scenario_;
  LauncherLoop loop_;
  RunRecorder recorder_;
  RunContext context_;
  ConfigurationWriter configurations_;
  ProgressDisplay display_{context_};
  NodeProcesses processes_{context_, display_};
  NodeClients clients_{context_};
  UserFileTracker user_files_{context_, clients_};
  FleetMonitor monitor_{context_, processes_, clients_, user_files_};
  std::unique_ptr<StoreObserver> store_;
  std::optional<ReceiptListener> listener_;
  std::optional<FileSubmitter> submitter_;
  std::size_t pending_count_ = 0;
  double setup_cpu_seconds_ = 0;
  double min_end_s_ =
      scenario_.transfers.empty() ? scenario_.duration_s : 0;  // A run without files measures idle nodes.
};

}  // namespace

Result<std::optional<HostRecord>> run_local_nodes(const Deployment& deployment, const EmulationOptions& options,
                                                  const HostRecord& history, LiveReport& live_report) {
  const std::uint64_t required_bytes = options.hosts.is_resumed ? 0 : estimate_disk_bytes(deployment, options);
  RETURN_IF_ERROR(check_free_space(deployment.output_directory, required_bytes));
  return Launcher(deployment, options, history, live_report).run_phases();
}

}  // namespace crossflow
