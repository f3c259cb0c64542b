#include "satellite/service/satellite_operations.hpp"

#include "api/common/file_reader.hpp"
#include "api/common/trusted_path.hpp"
#include "daemon/configuration/rotated_key.hpp"
#include "daemon/process/operations_environment.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "fleet/telemetry/telemetry_reporter.hpp"
#include "node/satellite/satellite_node.hpp"
#include "satellite/service/command_actions.hpp"
#include "satellite/service/transfer_service.hpp"

namespace crossflow {
namespace {

/// Telemetry lists an acknowledged or cancelled transfer for this long.
constexpr Duration kFinishedListingPeriod = 60s;

/// The descriptor stays open as long as the returned path exists.
Result<std::shared_ptr<const std::string>> pin_canonical_directory(const std::string& path) {
  struct PinnedDirectory {
    std::string path;
    FileDescriptor descriptor;
  };
  ASSIGN_OR_RETURN(FileDescriptor descriptor, open_canonical_directory(path));
  const auto pinned =
      std::make_shared<PinnedDirectory>(PinnedDirectory{get_descriptor_path(descriptor.get()), std::move(descriptor)});
  return std::shared_ptr<const std::string>(pinned, &pinned->path);
}

OperationsEnvironment make_satellite_environment(SatelliteNode& node, const RoleEnvironment& role_environment) {
  OperationsEnvironment environment = make_operations_environment(node, role_environment.node);
  environment.run_with_reserve = [&node](const auto& write) { return node.get_spool().run_with_reserve(write); };
  environment.read_wall_time = [] { return WallTime::clock::now(); };
  if (const auto& directory = role_environment.configuration.operations.upload_directory) {
    environment.pin_upload_directory =
        [configured = std::make_shared<ConfiguredDirectory>(*directory)](const std::string& /*path*/) {
          return configured->resolve_path().and_then(pin_canonical_directory);
        };
  }
  return environment;
}

std::vector<std::shared_ptr<ConfiguredDirectory>> resolve_send_directories(const NodeConfiguration& configuration) {
  std::vector<std::shared_ptr<ConfiguredDirectory>> directories;
  std::ranges::transform(configuration.operations.send_directories, std::back_inserter(directories),
                         [](const std::string& path) { return std::make_shared<ConfiguredDirectory>(path); });
  return directories;
}

}  // namespace

class SatelliteOperations::State {
 public:
  State(SatelliteNode& node, const CommandResources& resources, const OperationsEnvironment& environment)
      : node_(node),
        resources_(resources),
        search_responder_(environment.router, std::bind_front(&State::find_transfers, this)),
        runner_(environment, resources.configuration.operations.upload_directory,
                std::bind_front(&State::start_command, this)) {
    if (runner_.get_journal_id() == 0) return;  // The state directory is unusable.
    if (const Result<> copied = replicate_rotated_key(resources.configuration); !copied)
      environment.on_error(copied.error());
  }

  void add_telemetry(TelemetryInput& input, TimePoint now) {
    input.domain = resources_.configuration.node.domain;
    input.journal_id = runner_.get_journal_id();
    input.command_sequence = runner_.find_latest_sequence();
    const WallTime min_finished_time = WallTime::clock::now() - kFinishedListingPeriod;
    for (TransferStatus& status : node_.get_sender().list_current_transfers(TelemetryReporter::kMaxTransferCount)) {
      if (!has_left_spool(status.state)) {
        input.open_transfers.push_back(resources_.transfers.make_report(std::move(status), now));
      } else if (status.finished_time >= min_finished_time) {
        input.finished_transfers.push_back({std::move(status)});
      }
    }
  }

 private:
  std::vector<TransferReport> find_transfers(const TransferKey& key, bool is_partial, TimePoint now) {
    const Sender& sender = node_.get_sender();
    std::vector<TransferReport> reports;
    if (is_partial) {
      for (TransferStatus& status : sender.search_transfers(key.tenant, key.file_id, SearchResponder::kMaxMatchCount))
        reports.push_back(resources_.transfers.make_report(std::move(status), now));
      return reports;
    }
    // Each step skips to the next tenant that has any transfer.
    for (TransferPage page{.max_count = 1};;) {
      const std::vector<TransferStatus> next = sender.list_transfers({}, page);
      if (next.empty()) return reports;
      const std::string& tenant = next.front().key.tenant;
      page.after = TransferKey{tenant, kLastFileId};
      if (!key.tenant.empty() && key.tenant != tenant) continue;
      if (std::optional<TransferStatus> status = sender.get_status({tenant, key.file_id}))
        reports.push_back(resources_.transfers.make_report(std::move(*status), now));
    }
  }

  void start_command(const CommandAttempt& attempt, CommandCallback callback) {
    const commands::Command& body = attempt.command.body;
    if (!attempt.is_resumed) {
      log_event(LogLevel::Info, "command_started",
                {{"command", fmt::format("{:016x}", attempt.command.id)},
                 {"signer", attempt.command.signer.name},
                 {"action", describe_command(body)}});
    }
    std::optional<WorkerPool>& worker = is_long_running(body) ? file_worker_ : command_worker_;
    try {
      if (!worker) worker.emplace(1, resources_.tasks);
    } catch (const std::system_error&) {
      return callback(std::nullopt);  // The process has reached its thread limit.
    }
    worker->submit_work([this, attempt] { return run_command_action(resources_, attempt); },
                        [finish = std::move(callback)](auto result, TimePoint /*now*/) { finish(std::move(result)); });
  }

  SatelliteNode& node_;
  const CommandResources resources_;
  SearchResponder search_responder_;
  CommandRunner runner_;
  // The actions wait for the node's own workers, so they must not occupy those.
  std::optional<WorkerPool> command_worker_;
  std::optional<WorkerPool> file_worker_;
};

SatelliteOperations::SatelliteOperations(SatelliteNode& node, TransferService& transfers,
                                         ProtectedFiles& protected_files, std::list<DirectoryWatcher>& watchers,
                                         const RoleEnvironment& environment)
    : state_(std::make_unique<State>(
          node,
          CommandResources{environment.configuration, environment.tasks, environment.change_supervisor, transfers,
                           protected_files, watchers, resolve_send_directories(environment.configuration),
                           node.get_spool()},
          make_satellite_environment(node, environment))) {}

SatelliteOperations::~SatelliteOperations() = default;

void SatelliteOperations::add_telemetry(TelemetryInput& input, TimePoint now) const {
  state_->add_telemetry(input, now);
}

}  // namespace crossflow
