#include "prices/mesh_forwarder.hpp"

#include <gtest/gtest.h>

#include <array>

namespace crossflow::prices {
namespace {

constexpr std::size_t kSymbolBytes = 1000;
constexpr BytesPerSecond kCapacity = 1e6;

/// Two links that transmit at kCapacity to peers that forward at once, and flows that never run out.
class MeshForwarderTest : public testing::Test,
                          public Egress,
                          public GroundRoutes,
                          public RoutingPlan,
                          public FlowSource {
 protected:
  struct FakeLink {
    bool is_usable = true;
    bool is_closer = false;
    BytesPerSecond planned_rate = 0;
    std::size_t allowed_symbols = 1000;
    TimePoint ready_time;
    double sent_bytes = 0;
    bool is_peer_stalled = false;
    bool has_planned_inflow = false;
  };

  std::optional<EgressLink> get_egress_link(PortIndex port) const override {
    if (!links[port].is_usable) return std::nullopt;
    const auto queued =
        static_cast<std::size_t>(links[port].is_peer_stalled ? links[port].sent_bytes / kSymbolBytes : 0);
    return EgressLink{Rate::from_bytes_per_second(kCapacity),
                      10ms,
                      queued,
                      links[port].allowed_symbols,
                      links[port].ready_time,
                      queued};
  }
  void send_batch(PortIndex port, SymbolBatch batch, TimePoint time) override {
    const auto bytes = static_cast<double>(batch.get_symbol_count() * kSymbolBytes);
    links[port].ready_time = std::max(links[port].ready_time, time - 1ms) + from_seconds(bytes / kCapacity);
    links[port].sent_bytes += bytes;
    stream_bytes[batch.header.block.stream_id] += bytes;
    sent_headers.push_back(batch.header);
  }
  void release_credit(const std::optional<CreditSource>&, std::size_t count, TimePoint) override {
    released_symbols += count;
  }
  Rate get_planned_rate(PortIndex port) const override { return Rate::from_bytes_per_second(links[port].planned_rate); }
  bool has_planned_inflow(PortIndex port) const override { return links[port].has_planned_inflow; }
  bool is_closer_to_ground(PortIndex port) const override { return links[port].is_closer; }
  Rate get_share(std::size_t flow_index) const override { return Rate::from_bytes_per_second(shares[flow_index]); }
  Duration get_deadline_advance(std::size_t flow_index) const override { return deadline_advances[flow_index]; }
  std::span<const FlowBacklog> get_flows() const override { return flows; }
  Rate get_route_rate(PortIndex) const override { return {}; }
  void visit_files(std::size_t, const FileVisitor&) const override {}
  std::optional<WallTime> find_oldest_file_time(std::size_t, TimePoint) const override { return WallTime{}; }
  SymbolBatch take_batch(std::size_t flow_index, FileChoice file, std::size_t max_symbol_count, TimePoint,
                         TimePoint) override {
    if (file == FileChoice::Oldest) oldest_file_bytes += static_cast<double>(max_symbol_count * kSymbolBytes);
    return {{.block = {.stream_id = flow_index}, .row_mask = make_low_mask(max_symbol_count)}};
  }

  ForwardingContext make_context() { return {{links.size(), kSymbolBytes, 1ms}, *this, *this, *this}; }
  MeshForwarder make_forwarder() { return {make_context(), *this}; }
  void add_flow(BytesPerSecond share, bool is_express = false) {
    flows.push_back({"tenant", 1 << 30, true, is_express});
    shares.push_back(share);
    deadline_advances.emplace_back();
  }
  RelayedBatch make_relayed(std::uint64_t stream_id, Duration time_remaining, std::uint8_t hop_count = 1) const {
    return {
        {{.block = {.stream_id = stream_id}, .row_mask = 1, .deadline = now + time_remaining, .hop_count = hop_count}},
        {},
        now};
  }
  void run_for(Forwarder& forwarder, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) forwarder.poll(now, /*may_send_own_data=*/true);
  }

  std::array<FakeLink, 2> links;
  std::vector<FlowBacklog> flows;
  std::vector<BytesPerSecond> shares;
  std::vector<Duration> deadline_advances;
  std::map<std::uint64_t, double> stream_bytes;
  std::vector<BatchHeader> sent_headers;
  double oldest_file_bytes = 0;
  std::size_t released_symbols = 0;
  TimePoint now{1h};
};

TEST_F(MeshForwarderTest, FlowsDivideASaturatedLinkByTheirShares) {
  links[0].planned_rate = kCapacity;
  add_flow(0.2 * kCapacity);
  add_flow(0.8 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 20s);
  EXPECT_NEAR(stream_bytes[0] / (20 * kCapacity), 0.2, 0.01);
  EXPECT_NEAR(stream_bytes[1] / (20 * kCapacity), 0.8, 0.01);
}

TEST_F(MeshForwarderTest, TheOldestFileGetsATenthOfItsFlow) {
  links[0].planned_rate = kCapacity;
  add_flow(kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 10s);
  EXPECT_NEAR(oldest_file_bytes / stream_bytes[0], 0.1, 0.01);
}

TEST_F(MeshForwarderTest, SmallFilesDoNotBuyALargerShare) {
  links[0] = {.is_closer = true, .planned_rate = kCapacity};
  add_flow(0.5 * kCapacity, /*is_express=*/true);
  add_flow(0.5 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 20s);
  EXPECT_TRUE(sent_headers.front().is_express);
  EXPECT_NEAR(stream_bytes[1] / (20 * kCapacity), 0.5, 0.02);
}

TEST_F(MeshForwarderTest, LinksCarryDataInProportionToThePlan) {
  links[0].planned_rate = 0.2 * kCapacity;
  links[1].planned_rate = 0.4 * kCapacity;
  add_flow(0.6 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 10s);
  EXPECT_NEAR(links[1].sent_bytes / links[0].sent_bytes, 2, 0.2);
}

TEST_F(MeshForwarderTest, AFlowIsAdmittedAtLittleMoreThanItsShare) {
  links[0].planned_rate = kCapacity;
  add_flow(0.1 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 100s);
  EXPECT_NEAR(stream_bytes[0] / (100 * 0.1 * kCapacity), 1.1, 0.05);
}

TEST_F(MeshForwarderTest, DueDataOvertakesLateDataThatFillsTheWindow) {
  links[0] = {.planned_rate = 0.5 * kCapacity, .is_peer_stalled = true};
  MeshForwarder forwarder = make_forwarder();
  for (int count = 0; count < 200; ++count) forwarder.enqueue_batch(make_relayed(1, 8s));
  run_for(forwarder, 1s);
  forwarder.enqueue_batch(make_relayed(2, 0s));
  run_for(forwarder, 1s);
  EXPECT_LT(stream_bytes[1], 100 * kSymbolBytes);
  EXPECT_EQ(stream_bytes[2], kSymbolBytes);
}

TEST_F(MeshForwarderTest, ShortBacklogOvertakesLongBacklogThatIsWithinItsShare) {
  links[0].planned_rate = kCapacity;
  add_flow(1.3 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 10s);
  add_flow(1.3 * kCapacity);
  flows[1].unsent_bytes = 1'000'000;
  run_for(forwarder, 500ms);
  EXPECT_GT(stream_bytes[1], 0.45 * kCapacity);
}

TEST_F(MeshForwarderTest, OnlyDataThatCrossesASaturatedLinkLosesItsLead) {
  MeshForwarder forwarder = make_forwarder();
  const auto forward_batch = [&](double utilization) {
    links[0].planned_rate = utilization * kCapacity;
    forwarder.enqueue_batch(make_relayed(1, 5s));
    run_for(forwarder, 1s);
    return sent_headers.back().deadline - (now - 1s);
  };
  EXPECT_EQ(forward_batch(0.5), 5s);
  EXPECT_EQ(forward_batch(1), 200ms);
}

TEST_F(MeshForwarderTest, OnlyDueDataUsesAnUnplannedLinkTowardTheGround) {
  links[0] = {.planned_rate = 0.5 * kCapacity, .allowed_symbols = 0};
  links[1].is_closer = true;
  MeshForwarder forwarder = make_forwarder();
  forwarder.enqueue_batch(make_relayed(1, 2s));
  run_for(forwarder, 1s);
  EXPECT_EQ(links[1].sent_bytes, 0);
  run_for(forwarder, 1s);
  EXPECT_EQ(links[1].sent_bytes, kSymbolBytes);
}

TEST_F(MeshForwarderTest, DueDataDoesNotReturnAcrossABottleneck) {
  links[0] = {.planned_rate = 0.5 * kCapacity, .allowed_symbols = 0};
  links[1] = {.is_closer = true, .has_planned_inflow = true};
  MeshForwarder forwarder = make_forwarder();
  forwarder.enqueue_batch(make_relayed(1, 0s));
  run_for(forwarder, 1s);
  EXPECT_EQ(links[1].sent_bytes, 0);
}

TEST_F(MeshForwarderTest, AfterAnOutageAShortBacklogPrecedesStrandedDataAndSmallShares) {
  links[0] = {.is_usable = false, .planned_rate = kCapacity};
  add_flow(0.01 * kCapacity);
  add_flow(kCapacity);
  flows[1].unsent_bytes = 1'000'000;
  MeshForwarder forwarder = make_forwarder();
  forwarder.enqueue_batch(make_relayed(2, 0s));
  run_for(forwarder, 10s);
  links[0].is_usable = links[0].is_closer = true;
  run_for(forwarder, 500ms);
  EXPECT_GT(stream_bytes[1], 0.4 * kCapacity);
  EXPECT_EQ(stream_bytes[0] + stream_bytes[2], 0);
  run_for(forwarder, 5s);
  EXPECT_GT(stream_bytes[0], 0);
  EXPECT_EQ(stream_bytes[2], kSymbolBytes);
}

TEST_F(MeshForwarderTest, OnlyRowsThatHaveLoopedLeaveThePlan) {
  links[0].planned_rate = 0.5 * kCapacity;
  links[1].is_closer = true;
  MeshForwarder forwarder = make_forwarder();
  const auto forward_rows = [&](std::uint64_t row_mask, std::uint8_t hop_count) {
    RelayedBatch entry = make_relayed(1, 5s, hop_count);
    entry.batch.header.row_mask = row_mask;
    forwarder.enqueue_batch(std::move(entry));
    run_for(forwarder, 100ms);
  };
  forward_rows(/*row_mask=*/1, /*hop_count=*/1);
  forward_rows(/*row_mask=*/1, /*hop_count=*/2);  // Returned by a failed link.
  forward_rows(/*row_mask=*/2, /*hop_count=*/5);
  EXPECT_EQ(links[1].sent_bytes, 0);
  forward_rows(/*row_mask=*/1, /*hop_count=*/3);
  EXPECT_EQ(links[0].sent_bytes, 3 * kSymbolBytes);
  EXPECT_EQ(links[1].sent_bytes, kSymbolBytes);
}

class OverdueDataTest : public MeshForwarderTest {
 protected:
  /// Returns the part of its share that a local flow gets while relayed data fills the link.
  double measure_share_ratio(Duration lateness_on_arrival) {
    links[0].planned_rate = kCapacity;
    add_flow(0.3 * kCapacity);
    flows[0].unsent_bytes = 100'000;
    MeshForwarder forwarder = make_forwarder();
    for (int count = 0; count < 100; ++count) forwarder.enqueue_batch(make_relayed(1, -lateness_on_arrival));
    for (int step = 0; step < 20'000; ++step) {
      for (; released_symbols > 0; --released_symbols) forwarder.enqueue_batch(make_relayed(1, -lateness_on_arrival));
      run_for(forwarder, 1ms);
    }
    return stream_bytes[0] / (20 * 0.3 * kCapacity);
  }
};

TEST_F(OverdueDataTest, DoesNotStarveALocalFlow) { EXPECT_GT(measure_share_ratio(0s), 0.8); }

TEST_F(OverdueDataTest, DoesNotStopALocalFlowEvenIfItIsSecondsLate) { EXPECT_GT(measure_share_ratio(2s), 0.25); }

TEST_F(MeshForwarderTest, AnIdleFlowAccumulatesNoLag) {
  links[0].planned_rate = 0.5 * kCapacity;
  add_flow(kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 1s);
  const FlowBacklog backlog = std::exchange(flows[0], {"tenant"});
  run_for(forwarder, 20s);
  flows[0] = backlog;
  sent_headers.clear();
  forwarder.poll(now, /*may_send_own_data=*/true);
  EXPECT_EQ(sent_headers.at(0).deadline, now);
}

TEST_F(MeshForwarderTest, AFlowThatMayNotSendAccumulatesNoLag) {
  links[0].planned_rate = 0.5 * kCapacity;
  add_flow(kCapacity);
  MeshForwarder forwarder = make_forwarder();
  forwarder.poll(now, /*may_send_own_data=*/false);
  now += 1s;
  forwarder.poll(now, /*may_send_own_data=*/false);
  forwarder.poll(now, /*may_send_own_data=*/true);
  EXPECT_EQ(sent_headers.at(0).deadline, now);
}

TEST_F(MeshForwarderTest, ADeadlineAdvanceServesAFlowFirstWithoutRaisingItsLongTermRate) {
  links[0].planned_rate = kCapacity;
  add_flow(0.5 * kCapacity);
  add_flow(0.5 * kCapacity);
  deadline_advances[1] = 1500ms;
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 500ms);
  EXPECT_EQ(stream_bytes[0], 0);
  run_for(forwarder, 2500ms);
  deadline_advances[1] = 0s;
  run_for(forwarder, 57s);
  EXPECT_NEAR(stream_bytes[1] / stream_bytes[0], 1, 0.02);
}

TEST_F(MeshForwarderTest, AfterAnOutageAFlowDoesNotSendItsWholeLeadAtOnce) {
  links[0] = {.is_usable = false, .planned_rate = kCapacity};
  add_flow(0.25 * kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 10s);
  links[0].is_usable = links[0].is_closer = true;
  run_for(forwarder, 1s);
  EXPECT_NEAR(stream_bytes[0] / (0.25 * kCapacity), 1.4, 0.4);
}

TEST_F(MeshForwarderTest, LoopedDataReturnsToThePlanWhenTheCloserNeighborIsStalled) {
  links[0].planned_rate = 0.5 * kCapacity;
  links[1] = {.is_closer = true, .is_peer_stalled = true};
  MeshForwarder forwarder = make_forwarder();
  for (int count = 0; count < 500; ++count) {
    forwarder.enqueue_batch(make_relayed(1, 5s, /*hop_count=*/count == 0 ? 1 : 5));
    run_for(forwarder, 10ms);
  }
  EXPECT_GT(links[1].sent_bytes, 0);
  EXPECT_GT(links[0].sent_bytes, 400 * kSymbolBytes);
}

TEST_F(MeshForwarderTest, UsesFewestHopsWhenThePlannedLinkIsDown) {
  links[0] = {.is_usable = false, .planned_rate = kCapacity};
  links[1].is_closer = true;
  add_flow(kCapacity);
  MeshForwarder forwarder = make_forwarder();
  run_for(forwarder, 1s);
  EXPECT_EQ(links[0].sent_bytes, 0);
  EXPECT_GT(links[1].sent_bytes, 0.9 * kCapacity);
}

TEST_F(MeshForwarderTest, KeepsBatchesWithoutCreditThenSendsTheEarliestDeadlineFirst) {
  links[0] = {.planned_rate = kCapacity, .allowed_symbols = 0};
  MeshForwarder forwarder = make_forwarder();
  forwarder.enqueue_batch(make_relayed(1, 5s));
  forwarder.enqueue_batch(make_relayed(2, 1s));
  run_for(forwarder, 1s);
  EXPECT_EQ(released_symbols, 0);
  links[0].allowed_symbols = 10;
  run_for(forwarder, 1s);
  ASSERT_EQ(sent_headers.size(), 2);
  EXPECT_EQ(sent_headers[0].block.stream_id, 2);
  EXPECT_EQ(sent_headers[0].hop_count, 2);
  EXPECT_EQ(released_symbols, 2);
}

TEST_F(MeshForwarderTest, CountsBatchesPastTheHopAndAgeLimitsAndReleasesTheirCredit) {
  MeshForwarder forwarder = make_forwarder();
  forwarder.enqueue_batch(make_relayed(1, 0s, kMaxHopCount));
  forwarder.enqueue_batch(make_relayed(2, 0s));
  run_for(forwarder, kMaxRelayAge);
  EXPECT_EQ(forwarder.get_counters().hop_limit_dropped_symbols, 1);
  EXPECT_EQ(forwarder.get_counters().age_limit_dropped_symbols, 0);
  run_for(forwarder, kMaxRelayAge / 5);
  EXPECT_EQ(forwarder.get_counters().age_limit_dropped_symbols, 1);
  EXPECT_EQ(released_symbols, 2);
}

}  // namespace
}  // namespace crossflow::prices
