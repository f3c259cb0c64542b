#include "daemon/satellite/satellite_service.hpp"

#include <sys/stat.h>

#include <atomic>

#include "api/node_report.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/satellite/transfer_routes.hpp"
#include "daemon/satellite/transfer_service.hpp"
#include "daemon/watch/directory_watcher.hpp"
#include "node/satellite/satellite_node.hpp"

namespace crossflow {
namespace {

class SatelliteService final : public RoleService {
 public:
  SatelliteService(std::unique_ptr<SatelliteNode> node, TaskQueue& tasks)
      : node_(std::move(node)), transfers_(*node_, tasks) {}

  Result<> start_watchers(const RoleEnvironment& environment) {
    const WatchEnvironment watch_environment{environment.node.credentials.get_identity().name,
                                             environment.node.state_directory + "/watch",
                                             std::bind_front(&TransferService::submit_file, &transfers_)};
    for (const WatchSettings& settings : environment.configuration.watches) {
      ASSIGN_OR_RETURN(watchers_.emplace_back(), DirectoryWatcher::start(settings, watch_environment));
    }
    return {};
  }

  Node& get_node() override { return *node_; }
  void add_routes(HttpRouter& router) override {
    add_transfer_routes(router, &transfers_, [this] { ++refused_file_count_; });
  }
  void add_counters(NodeReport& report) const override {
    report.intake.refused_files = refused_file_count_;
    for (const std::unique_ptr<DirectoryWatcher>& watcher : watchers_) watcher->add_counters(report.intake);
  }
  void finish_step() override { transfers_.get_events().notify_readers(); }
  void apply_configuration(const NodeConfiguration& changed) override {
    node_->set_transmit_start(changed.node.transmit_start);
  }
  void close() override { transfers_.get_events().close(); }

 private:
  std::unique_ptr<SatelliteNode> node_;
  TransferService transfers_;
  std::atomic<std::uint64_t> refused_file_count_ = 0;
  std::vector<std::unique_ptr<DirectoryWatcher>> watchers_;
};

}  // namespace

Result<std::unique_ptr<RoleService>> open_satellite_service(const RoleEnvironment& environment) {
  // The spool holds every tenant's files, and an operator may have created the state directory with any mode.
  umask(S_IRWXG | S_IRWXO);
  chmod(get_spool_directory(environment.node.state_directory).c_str(), S_IRWXU);
  ASSIGN_OR_RETURN(std::unique_ptr<SatelliteNode> node,
                   SatelliteNode::open(environment.configuration.node, environment.node, TimePoint::clock::now()));
  auto service = std::make_unique<SatelliteService>(std::move(node), environment.tasks);
  RETURN_IF_ERROR(service->start_watchers(environment));
  return service;
}

}  // namespace crossflow
