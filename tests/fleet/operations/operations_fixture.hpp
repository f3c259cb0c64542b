// A small fleet that runs commands in virtual time.
#pragma once

#include <gtest/gtest.h>

#include "testbed/virtual_fleet/operated_fleet.hpp"

namespace crossflow {

/// Satellite 0 reaches the station through satellite 1 or 2, and then 3.
class OperationsTest : public testing::Test, protected OperatedFleet {
 protected:
  static constexpr NodeId kGateway = 3;
  static constexpr NodeId kStation = 4;

  OperationsTest() : OperatedFleet(4, 1) {
    for (const NodeId relay : {1, 2}) {
      mesh.connect_nodes(0, relay, 1000);
      mesh.connect_nodes(relay, kGateway, 1000);
    }
    set_downlink(1000);
    run_for(3s);
  }

  /// A rate of 0 ends the link.
  void set_downlink(double rate_mbps) {
    mesh.disconnect_nodes(kGateway, kStation);
    if (rate_mbps > 0) mesh.connect_nodes(kGateway, kStation, rate_mbps);
    update_routes();
  }

  /// Bypasses the queue and its checks.
  void deliver_document(const Bytes& document) {
    get_ground().router.send_to_node(OperationsTopic::Command, to_field(document), get_ground().routes.at("node-0"),
                                     mesh.now);
    run_for(1s);
  }

  commands::Command make_cancellation(const std::string& file_id) {
    commands::Command command = make_command(0);
    command.mutable_change_transfer()->set_change("cancel");
    command.mutable_change_transfer()->set_tenant("acme");
    command.mutable_change_transfer()->set_file_id(file_id);
    return command;
  }
  bool is_confirmed(std::uint64_t id) { return get_ground().queue->get_command(id).value().is_confirmed(); }

  Bytes make_contents(std::size_t size) {
    Bytes contents(size);
    std::ranges::generate(contents, std::ref(random));
    return contents;
  }
  std::vector<std::string> list_uploads() { return mesh.nodes[0].file_system->list_directory("state/uploads").value(); }
};

}  // namespace crossflow
