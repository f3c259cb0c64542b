#include "ground/service/ground_services.hpp"

#include "fleet/telemetry/telemetry_reporter.hpp"
#include "ground/service/address_exchange.hpp"
#include "ground/service/ground_operations.hpp"
#include "ground/service/migration_command.hpp"
#include "ground/service/store_locations.hpp"
#include "ground/service/store_routes.hpp"
#include "node/ground/ground_node.hpp"
#include "node/ground/station_node.hpp"
#include "satellite/service/transfer_routes.hpp"

namespace crossflow {
namespace {

struct GroundService final : RoleService {
  explicit GroundService(TaskQueue& task_queue) : tasks(task_queue) {}

  Node& get_node() override { return *node; }
  void add_routes(HttpRouter& router) override {
    add_transfer_routes(router, /*service=*/nullptr, /*on_refusal=*/{});
    if (supervisor != nullptr) add_store_routes(router, *supervisor, tasks);
    if (operations) operations->add_routes(router);
  }
  void add_metrics_routes(HttpRouter& router) override {
    if (operations) operations->add_metrics_routes(router);
  }
  void add_faults(std::vector<ComponentFault>& faults) const override {
    if (operations) operations->add_faults(faults);
  }
  void prepare_telemetry(TelemetryInput& input, TimePoint /*now*/) override {
    input.wall_time = WallTime::clock::now();
    if (operations) operations->refresh_state();
  }
  void publish_address(const std::string& address, TimePoint now) override { address_exchange->poll(address, now); }
  void close() override { stop_source.request_stop(); }

  TaskQueue& tasks;
  std::stop_source stop_source;
  // Both are null on a station.
  StoreSupervisor* supervisor = nullptr;
  std::unique_ptr<ReceiverObserver> observer;

  std::unique_ptr<Node> node;
  std::optional<GroundOperations> operations;  // nullopt on a station.
  std::optional<AddressExchange> address_exchange;
};

}  // namespace

Result<std::unique_ptr<RoleService>> open_station_service(const RoleEnvironment& environment) {
  auto service = std::make_unique<GroundService>(environment.tasks);
  ASSIGN_OR_RETURN(service->node,
                   StationNode::open(environment.configuration.node, environment.node, TimePoint::clock::now()));
  return service;
}

Result<std::unique_ptr<RoleService>> open_ground_service(const RoleEnvironment& environment,
                                                         std::unique_ptr<ReceiverObserver> observer) {
  auto service = std::make_unique<GroundService>(environment.tasks);
  ASSIGN_OR_RETURN(GroundStores stores, configure_stores(environment.configuration, service->stop_source.get_token()));
  enable_migration(stores.catalog, environment.configuration, environment.node.credentials);
  service->observer = std::move(observer);
  ASSIGN_OR_RETURN(auto node, GroundNode::open(environment.configuration.node, environment.node, stores,
                                               service->observer.get(), TimePoint::clock::now()));
  service->supervisor = &node->get_store_supervisor();
  GroundDirectory& directory = node->get_directory();
  service->node = std::move(node);
  service->operations.emplace(*service->node, *service->supervisor, environment);
  service->address_exchange.emplace(environment.node.credentials.get_identity().id, directory,
                                    service->operations->get_store_access(), environment.node.executor);
  return service;
}

}  // namespace crossflow
