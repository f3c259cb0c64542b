// Exit routes, the erasure code over paths, and the egress that uses both.
#include <gtest/gtest.h>

#include <deque>

#include "base/core/random.hpp"
#include "mesh/forwarding/multipath_egress.hpp"
#include "mesh/forwarding/path_code.hpp"
#include "transfer/ground/generation_assembly.hpp"

namespace crossflow {
namespace {

constexpr NodeId kFirstStation = 100;
constexpr std::size_t kPortCount = 4;
constexpr std::size_t kSymbolBytes = 1000;
using Paths = std::vector<std::vector<NodeId>>;

/// Satellites have the IDs from 0, and stations those from kFirstStation.
class RouteMesh {
 public:
  explicit RouteMesh(std::size_t satellite_count) : peers_(satellite_count) {
    for (NodeId id = 0; id < satellite_count; ++id) nodes.emplace_back(id, kPortCount, 100'000);
  }

  void add_link(NodeId satellite, NodeId peer, Rate rate = 80_mbps) {
    const auto port = static_cast<PortIndex>(peers_[satellite].size());
    nodes[satellite].set_link(port, ExitLink{peer, 10ms, rate, peer >= kFirstStation});
    peers_[satellite].emplace_back(peer, peer >= kFirstStation ? 0 : peers_[peer].size());
    if (peer < kFirstStation) {
      nodes[peer].set_link(peers_[peer].size(), ExitLink{satellite, 10ms, rate});
      peers_[peer].emplace_back(satellite, port);
    }
    converge_routes();
  }

  void converge_routes() {
    for (std::size_t round = 0; std::ranges::any_of(nodes, &ExitRoutes::has_changes); ++round) {
      ASSERT_LT(round, 2 * kMaxExitRouteHops);
      for (ExitRoutes& node : nodes) node.update_routes();
      for (NodeId id = 0; id < nodes.size(); ++id) {
        for (PortIndex port = 0; port < kPortCount; ++port) {
          const std::optional<Bytes> message = nodes[id].make_message(port);
          if (!message) continue;
          nodes[id].record_sent(port);
          nodes[peers_[id][port].first].handle_message(peers_[id][port].second, *message);
        }
      }
    }
  }

  /// Follows the labels as packets would.
  [[nodiscard]] Paths trace_disjoint_paths(NodeId source) const {
    Paths paths;
    for (const ExitRoute& first : nodes[source].get_disjoint_routes()) {
      paths.emplace_back();
      NodeId id = source;
      for (const ExitRoute* route = &first; route != nullptr;) {
        id = paths.back().emplace_back(peers_[id][route->port].first);
        route = id >= kFirstStation ? nullptr : nodes[id].find_route(route->peer_slot);
      }
    }
    return paths;
  }

  std::deque<ExitRoutes> nodes;

 private:
  std::vector<std::vector<std::pair<NodeId, PortIndex>>> peers_;
};

TEST(ExitRoutesTest, SecondPathAvoidsTheNearestGatewayAndEveryRouteEndsWithTheLastDownlink) {
  RouteMesh mesh(6);
  for (const auto& link : Paths{{0, 1}, {0, 2}, {3, 100}, {5, 101}, {1, 3}, {2, 3}, {2, 4}, {4, 5}})
    mesh.add_link(link[0], link[1]);
  EXPECT_EQ(mesh.trace_disjoint_paths(0), (Paths{{1, 3, 100}, {2, 4, 5, 101}}));

  mesh.nodes[3].set_link(0, std::nullopt);
  mesh.converge_routes();
  EXPECT_EQ(mesh.trace_disjoint_paths(0), (Paths{{2, 4, 5, 101}}));
  mesh.nodes[5].set_link(0, std::nullopt);
  mesh.converge_routes();
  for (NodeId id = 0; id < 6; ++id) EXPECT_EQ(mesh.trace_disjoint_paths(id), Paths{});
}

TEST(ExitRoutesTest, SlowDownlinkRanksBehindALongerPath) {
  RouteMesh mesh(2);
  mesh.add_link(0, 100, 1_mbps);
  mesh.add_link(0, 1);
  mesh.add_link(1, 101);
  EXPECT_EQ(mesh.trace_disjoint_paths(0), (Paths{{1, 101}, {100}}));
  mesh.nodes[0].set_link(1, ExitLink{1, 11ms, 73_mbps});
  EXPECT_FALSE(mesh.nodes[0].has_changes());
}

SymbolBatch make_generation(std::size_t size) {
  SymbolBatch batch{{.block = {size, 0, static_cast<std::uint8_t>(size)},
                     .row_mask = make_low_mask(size),
                     .hop_count = 1,
                     .is_express = true}};
  Random random(size);
  while (batch.symbols.size() < size)
    std::ranges::generate(batch.symbols.emplace_back(64).get_bytes(),
                          [&] { return static_cast<std::uint8_t>(random()); });
  return batch;
}

TEST(PathCodeTest, AllPathsButAnyOneRebuildTheGeneration) {
  for (const std::size_t path_count : {2, 3, 4}) {
    for (const std::size_t size : {3, 17, 64}) {
      for (std::size_t dead_path = 0; dead_path < path_count; ++dead_path) {
        SCOPED_TRACE(testing::Message() << "size " << size << ", path " << dead_path << " of " << path_count);
        auto paths = encode_for_paths(make_generation(size), path_count);
        paths[dead_path].clear();
        GenerationAssembly assembly(size);
        for (; !paths.empty(); paths.pop_back()) {
          for (SymbolBatch& batch : paths.back()) assembly.add_batch(batch);
        }
        ASSERT_TRUE(assembly.is_complete());
        assembly.solve_symbols();
        const SymbolBatch expected = make_generation(size);
        for (std::size_t row = 0; row < size; ++row)
          EXPECT_EQ(to_bytes(assembly.get_symbols()[row].get_bytes()), to_bytes(expected.symbols[row].get_bytes()));
      }
    }
  }
}

/// Satellite 0 reaches a station through each of the satellites 1 and 2. Every link carries 10,000 symbols a second.
class MultipathEgressTest : public testing::Test, protected Egress {
 protected:
  MultipathEgressTest() {
    for (const auto& link : Paths{{1, 100}, {2, 101}, {0, 1}, {0, 2}}) mesh.add_link(link[0], link[1]);
  }

  std::optional<EgressLink> get_egress_link(PortIndex /*port*/) const override {
    return EgressLink{.capacity = 80_mbps, .allowed_symbols = allowed_symbols, .ready_time = now};
  }
  void send_batch(PortIndex port, SymbolBatch batch, TimePoint /*now*/) override {
    sent_batches[port].push_back(std::move(batch));
  }
  void release_credit(const std::optional<CreditSource>& /*source*/, std::size_t count, TimePoint /*now*/) override {
    released_symbols += count;
  }

  /// Sends one generation each `interval`, and returns how many were protected.
  std::size_t send_generations(int count, Duration interval, bool is_urgent = false) {
    sent_batches[1].clear();
    for (; count > 0; --count, now += interval) {
      SymbolBatch batch = make_generation(64);
      batch.protection = is_urgent ? Protection::Urgent : Protection::Normal;
      source.send_batch(0, std::move(batch), now);
    }
    return sent_batches[1].size();
  }

  TimePoint now{1000s};
  RouteMesh mesh{3};
  std::size_t allowed_symbols = 1000;
  std::size_t released_symbols = 0;
  std::array<std::vector<SymbolBatch>, kPortCount> sent_batches;
  MultipathEgress source{*this, mesh.nodes[0], kPortCount, kSymbolBytes, 2};
  MultipathEgress relay{*this, mesh.nodes[1], kPortCount, kSymbolBytes, 2};
};

TEST_F(MultipathEgressTest, FloodOfSmallFilesGetsNoRedundancyButUrgentFilesStillDo) {
  EXPECT_EQ(send_generations(100, 1280ms), 100);  // 0.5% of the link.
  EXPECT_LT(send_generations(100, 20ms), 20);
  EXPECT_EQ(send_generations(100, 20ms), 0);
  EXPECT_EQ(send_generations(100, 20ms, /*is_urgent=*/true), 100);
  now += 20s;
  EXPECT_EQ(send_generations(10, 0ms), 10);
}

TEST_F(MultipathEgressTest, BulkDataKeepsItsPortAndGetsNoLabel) {
  SymbolBatch batch = make_generation(64);
  batch.protection = Protection::Normal;
  batch.header.is_express = false;
  source.send_batch(1, std::move(batch), now);
  EXPECT_TRUE(sent_batches[0].empty());
  EXPECT_EQ(sent_batches[1].at(0).header.path_label, 0);
}

TEST_F(MultipathEgressTest, UrgentDataOnASpareRouteIsProtectedToo) {
  SymbolBatch batch = make_generation(64);
  batch.protection = Protection::Urgent;
  batch.header.is_express = false;
  source.send_batch(1, std::move(batch), now);
  EXPECT_EQ(sent_batches[0].size() + sent_batches[1].size(), 2);
}

TEST_F(MultipathEgressTest, BlockedRelayDropsRedundancyAndKeepsRows) {
  ASSERT_EQ(send_generations(1, 0ms), 1);
  allowed_symbols = 0;
  const std::optional<RelayedBatch> rows = relay.relay_batch({std::move(sent_batches[0][0]), CreditSource{}}, now);
  ASSERT_TRUE(rows);
  EXPECT_EQ(rows->batch.get_symbol_count(), 64);
  EXPECT_EQ(rows->batch.header.path_label, 0);
  EXPECT_EQ(released_symbols, 0);
  EXPECT_FALSE(relay.relay_batch({std::move(sent_batches[1][0]), CreditSource{}}, now));
  EXPECT_EQ(released_symbols, 64);
}

}  // namespace
}  // namespace crossflow
