#include "satellite/service/satellite_service.hpp"

#include <sys/stat.h>

#include <atomic>
#include <list>

#include "api/common/node_report.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/process/state_binding.hpp"
#include "daemon/runtime/log.hpp"
#include "node/satellite/satellite_node.hpp"
#include "satellite/service/local_file_routes.hpp"
#include "satellite/service/satellite_operations.hpp"
#include "satellite/service/transfer_routes.hpp"
#include "satellite/service/transfer_service.hpp"
#include "satellite/service/upload_journal.hpp"
#include "satellite/watch/directory_watcher.hpp"

namespace crossflow {
namespace {

ProtectedPaths list_protected_paths(const NodeConfiguration& configuration) {
  // The files of the CA and of the host's other nodes are usually beside this node's.
  const auto add_with_siblings = [](std::vector<std::string>& paths, const std::filesystem::path& path) {
    paths.push_back(path);
    if (path.has_extension()) paths.push_back(path.parent_path() / ('*' + path.extension().string()));
  };
  const CredentialFiles& keys = configuration.credential_files;
  const std::string binding_path = get_state_binding_path(configuration.path);
  ProtectedPaths result{.nameable_paths = {binding_path, binding_path + kStartTimeSuffix}};
  for (const auto& path : {std::filesystem::absolute(configuration.path), keys.ca_certificate, keys.certificate})
    add_with_siblings(result.nameable_paths, path);
  // The packaged units read their secrets from the last two.
  result.paths = {configuration.state_directory, get_spool_directory(configuration.state_directory),
                  keys.ca_certificate.parent_path() / "issued", "/etc/crossflow/*.env", "/etc/crossflow/tenants"};
  const std::string& rotated_path = configuration.operations.rotated_key_file;
  for (const std::string& path : {keys.private_key.string(), rotated_path, rotated_path + ".pending"})
    add_with_siblings(result.paths, path);
  std::ranges::copy(configuration.protected_paths, std::back_inserter(result.paths));
  // A key can share its file or its extension with a certificate.
  std::erase_if(result.nameable_paths, [&](const auto& path) { return std::ranges::count(result.paths, path) != 0; });
  std::ranges::copy(result.nameable_paths, std::back_inserter(result.paths));
  return result;
}

class SatelliteService final : public RoleService {
 public:
  SatelliteService(std::unique_ptr<SatelliteNode> node, const RoleEnvironment& environment)
      : node_(std::move(node)),
        uploads_(environment.node.file_system, environment.node.state_directory, environment.node.executor),
        transfers_(*node_, environment.tasks, uploads_),
        protected_paths_(list_protected_paths(environment.configuration)),
        watch_environment_{environment.node.credentials.get_identity().name,
                           environment.node.state_directory + "/watch",
                           protected_files_,
                           [this](const TransferKey& key) { return transfers_.wait_for_transfer(key, TimePoint()); },
                           std::bind_front(&TransferService::submit_file, &transfers_),
                           std::bind_front(&Spool::list_records, &node_->get_spool()),
                           std::bind_front(&Spool::find_record, &node_->get_spool())},
        operations_(*node_, transfers_, protected_files_, watchers_, environment) {
    for (const WatchSettings& settings : environment.configuration.watches)
      watchers_.emplace_back(settings, watch_environment_);
  }

  Node& get_node() override { return *node_; }
  void add_routes(HttpRouter& router) override {
    add_transfer_routes(router, &transfers_, [this] { ++refused_file_count_; });
    add_local_file_routes(router, protected_paths_);
  }
  void add_counters(NodeReport& report) const override {
    report.intake.refused_files = refused_file_count_;
    for (const DirectoryWatcher& watcher : watchers_) watcher.add_report(report);
  }
  void add_faults(std::vector<ComponentFault>& faults) const override {
    for (const DirectoryWatcher& watcher : watchers_) watcher.add_faults(faults);
  }
  void prepare_telemetry(TelemetryInput& input, TimePoint now) override { operations_.add_telemetry(input, now); }
  void finish_step() override {
    for (const std::string& warning : node_->get_spool().take_warnings())
      log_event(LogLevel::Warning, "spool_repaired", {{"repair", warning}});
    transfers_.get_events().notify_readers();
    if (node_->get_source().check_loaded()) uploads_.poll(node_->get_sender(), TimePoint::clock::now());
  }
  void apply_configuration(const NodeConfiguration& changed) override {
    node_->set_transmit_start(changed.node.transmit_start);
  }
  void close() override { transfers_.get_events().close(); }

 private:
  std::unique_ptr<SatelliteNode> node_;
  UploadJournal uploads_;
  TransferService transfers_;
  std::atomic<std::uint64_t> refused_file_count_ = 0;
  const ProtectedPaths protected_paths_;
  ProtectedFiles protected_files_{protected_paths_};
  const WatchEnvironment watch_environment_;
  std::list<DirectoryWatcher> watchers_;
  SatelliteOperations operations_;
};

}  // namespace

Result<std::unique_ptr<RoleService>> open_satellite_service(const RoleEnvironment& environment) {
  return open_observed_satellite_service(environment, nullptr);
}

Result<std::unique_ptr<RoleService>> open_observed_satellite_service(const RoleEnvironment& environment,
                                                                     std::unique_ptr<IntakeObserver> observer) {
  // The spool holds every tenant's files, and an operator may have created the state directory with any mode.
  umask(S_IRWXG | S_IRWXO);
  chmod(get_spool_directory(environment.node.state_directory).c_str(), S_IRWXU);
  ASSIGN_OR_RETURN(std::unique_ptr<SatelliteNode> node,
                   SatelliteNode::open(environment.configuration.node, environment.node, TimePoint::clock::now()));
  node->get_intake().set_observer(std::move(observer));
  return std::make_unique<SatelliteService>(std::move(node), environment);
}

}  // namespace crossflow
