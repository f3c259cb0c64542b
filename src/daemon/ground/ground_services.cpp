#include "daemon/ground/ground_services.hpp"

#include "daemon/ground/store_startup.hpp"
#include "daemon/satellite/transfer_routes.hpp"
#include "node/ground/ground_node.hpp"
#include "node/ground/station_node.hpp"

namespace crossflow {
namespace {

struct GroundService final : RoleService {
  Node& get_node() override { return *node; }
  void add_routes(HttpRouter& router) override { add_transfer_routes(router, /*service=*/nullptr, /*on_refusal=*/{}); }

  // Both are null on a station.
  std::unique_ptr<DeliveryStore> store;
  std::unique_ptr<ReceiverObserver> observer;

  std::unique_ptr<Node> node;
};

}  // namespace

Result<std::unique_ptr<RoleService>> open_station_service(const RoleEnvironment& environment) {
  auto service = std::make_unique<GroundService>();
  ASSIGN_OR_RETURN(service->node,
                   StationNode::open(environment.configuration.node, environment.node, TimePoint::clock::now()));
  return service;
}

Result<std::unique_ptr<RoleService>> open_ground_service(const RoleEnvironment& environment,
                                                         std::unique_ptr<ReceiverObserver> observer) {
  auto service = std::make_unique<GroundService>();
  ASSIGN_OR_RETURN(service->store, wait_for_store(environment.configuration));
  if (!service->store) return nullptr;
  service->observer = std::move(observer);
  ASSIGN_OR_RETURN(service->node, GroundNode::open(environment.configuration.node, environment.node, *service->store,
                                                   service->observer.get(), TimePoint::clock::now()));
  return service;
}

}  // namespace crossflow
