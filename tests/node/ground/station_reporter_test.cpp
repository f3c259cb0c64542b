#include "node/ground/station_reporter.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/wire/protobuf_bytes.hpp"
#include "node/ground/backhaul.pb.h"
#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

/// The ports of one node, with its pending datagrams and the latest station report that it has received.
struct BackhaulNode final : PortObserver, DatagramSink {
  BackhaulNode(NodeId id, Role role, std::size_t port_count)
      : credentials(make_simulated_credentials({.id = id, .role = role})),
        ports({.ports = std::vector<PortSettings>(port_count, {100_mbps, 100_mbps})}, *credentials, *this, nullptr,
              /*seed=*/id, TimePoint()) {
    ports.set_wall_clock(WallClock(), TimePoint());
  }

  void on_batch(RelayedBatch /*entry*/, TimePoint /*now*/) override {}
  void on_message(PortIndex /*port*/, MessageChannel /*channel*/, ByteView message, TimePoint /*now*/) override {
    report = parse_protobuf<backhaul::Message>(message).value().station_report();
  }
  MutableByteView append_datagram(PortIndex port, std::size_t size) override {
    return datagrams.emplace_back(port, Bytes(size)).second;
  }

  std::deque<std::pair<PortIndex, Bytes>> take_datagrams(TimePoint now) {
    ports.update_links(now);
    ports.transmit_datagrams(now, *this);
    return std::exchange(datagrams, {});
  }

  std::unique_ptr<Credentials> credentials;
  PortSet ports;
  std::deque<std::pair<PortIndex, Bytes>> datagrams;
  backhaul::StationReport report;
};

TEST(StationReporterTest, ReportsAsBypassedOnlyTheGroundNodesThatItAvoidsAsSlow) {
  BackhaulNode station(9, Role::Station, 3);
  std::deque<BackhaulNode> ground_nodes;
  for (const NodeId id : {1, 2, 3}) ground_nodes.emplace_back(id, Role::Ground, 1);
  GroundSelector selector;
  StationReporter reporter(9, station.ports, selector);
  TimePoint now;
  const auto run_for_one_second = [&] {
    for (const TimePoint end = now + 1s; now < end; now += 1ms) {
      reporter.poll(now);
      for (const auto& [port, datagram] : station.take_datagrams(now))
        ground_nodes[port].ports.handle_datagram(0, datagram, now, now);
      for (const PortIndex port : {0, 1, 2}) {
        for (const auto& entry : ground_nodes[port].take_datagrams(now))
          station.ports.handle_datagram(port, entry.second, now, now);
      }
    }
  };
  run_for_one_second();
  for (const PortIndex port : {0, 1, 2}) {
    ASSERT_TRUE(station.ports.get_status(port).peer);
    selector.add_ground_node(port, port + 1);
  }
  selector.set_path_state(1, PathState::Slow);
  selector.set_fault_level(2, 1);
  run_for_one_second();
  const auto list_ids = [](const auto& ids) { return std::vector<NodeId>(ids.begin(), ids.end()); };
  for (const BackhaulNode& node : ground_nodes) {
    EXPECT_EQ(list_ids(node.report.bypassed_nodes()), std::vector<NodeId>{2});
  }
}

}  // namespace
}  // namespace crossflow
