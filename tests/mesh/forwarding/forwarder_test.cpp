#include <gtest/gtest.h>

#include <array>

#include "mesh/allocation/name_hash.hpp"
#include "mesh/forwarding/allocation_forwarder.hpp"
#include "mesh/forwarding/station_forwarder.hpp"
#include "testbed/baselines/fewest_hops_forwarder.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kSymbolBytes = 1000;
constexpr BytesPerSecond kCapacity = 1e6;

Rate scale_capacity(double fraction) { return Rate::from_bytes_per_second(fraction * kCapacity); }
Grant make_grant(std::size_t flow_index, double fraction) {
  return {hash_name(std::to_string(flow_index)), scale_capacity(fraction)};
}

/// Two links that transmit at kCapacity to peers that forward at once, and flows that never run out.
class ForwarderTest : public testing::Test, public Egress, public GroundRoutes, public FlowSource {
 protected:
  struct FakeLink {
    bool is_usable = true;
    bool is_closer = false;
    std::size_t allowed_symbols = 1000;
    TimePoint ready_time;
    double sent_bytes = 0;
    bool is_peer_stalled = false;
    std::size_t express_only_symbols = 0;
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
                      queued,
                      /*is_downlink=*/false,
                      links[port].express_only_symbols};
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
  std::optional<unsigned> get_hop_distance() const override { return 2; }
  bool is_closer_to_ground(PortIndex port) const override { return links[port].is_closer; }
  Rate get_route_rate(PortIndex port) const override { return scale_capacity(links[port].is_closer ? 1 : 0); }
  std::span<const FlowBacklog> get_flows() const override { return flows; }
  void visit_files(std::size_t flow_index, const FileVisitor& visit) const override {
    for (const ByteCount byte_count : first_file_sizes) {
      if (!visit(1, byte_count)) return;
    }
    if (visit(1, flows[flow_index].unsent_bytes - last_file_bytes) && last_file_bytes > 0) visit(1, last_file_bytes);
  }
  std::optional<WallTime> find_oldest_file_time(std::size_t, TimePoint) const override { return std::nullopt; }
  std::vector<FlowUrgency> list_urgencies(TimePoint) const override { return std::vector<FlowUrgency>(flows.size()); }
  SymbolBatch take_batch(std::size_t flow_index, FileChoice, std::size_t max_symbol_count, TimePoint,
                         TimePoint) override {
    return {{.block = {.stream_id = flow_index, .generation_index = 1}, .row_mask = make_low_mask(max_symbol_count)}};
  }

  void return_batches(const ReturnedBatches& batches, TimePoint) override {
    for (const auto& [stream_id, headers] : batches) returned_batch_count += headers.size();
  }

  ForwardingContext make_context() {
    return {{links.size(), kSymbolBytes, 1ms, 10'000'000, 1 << 27}, *this, *this, *this};
  }
  void add_flow(bool is_express = false) { flows.push_back({std::to_string(flows.size()), 1 << 30, true, is_express}); }
  RelayedBatch make_relayed(std::uint64_t stream_id, Duration time_remaining, std::uint8_t hop_count = 1) const {
    return {
        {{.block = {.stream_id = stream_id}, .row_mask = 1, .deadline = now + time_remaining, .hop_count = hop_count}},
        CreditSource{},
        now};
  }
  void run_for(Forwarder& polled, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) polled.poll(now, /*may_send_own_data=*/true);
  }
  void run_rounds(int round_count, SatelliteAllocation allocation) {
    allocation.has_path = true;
    for (int round = 0; round < round_count; ++round) {
      forwarder.add_round({now, 200ms, {}, allocation}, now);
      run_for(forwarder, 200ms);
    }
  }

  std::array<FakeLink, 2> links;
  std::vector<FlowBacklog> flows;
  std::vector<ByteCount> first_file_sizes;
  ByteCount last_file_bytes = 0;  ///< If positive, each flow has a second file.
  std::map<std::uint64_t, double> stream_bytes;
  std::vector<BatchHeader> sent_headers;
  std::size_t released_symbols = 0;
  std::size_t returned_batch_count = 0;
  TimePoint now{1h};
  AllocationForwarder forwarder{make_context(), "domain", 200ms};
};

TEST_F(ForwarderTest, FlowsSendTheirGrantsEvenBelowOneSymbolARound) {
  add_flow();
  add_flow();
  run_rounds(100, {.ports = {{0, scale_capacity(0.801)}}, .grants = {make_grant(0, 0.001), make_grant(1, 0.8)}});
  EXPECT_NEAR(stream_bytes[0], 20 * 0.001 * kCapacity, kSymbolBytes);
  EXPECT_NEAR(stream_bytes[1] / (20 * kCapacity), 0.8, 0.002);
}

TEST_F(ForwarderTest, AShortFileBehindALongOneHasTheRankOfTheLongOne) {
  add_flow();
  last_file_bytes = 500'000;
  const std::vector<DemandClass> classes = forwarder.sample_load(now).flows.at(0).classes;
  EXPECT_EQ(classes.back().rank, classes.front().rank);
}

TEST_F(ForwarderTest, SmallFilesOfManySizesDoNotGetTheRankOfALargeFile) {
  add_flow();
  first_file_sizes = {10'000, 20'000, 40'000, 80'000, 160'000, 320'000};
  const std::vector<DemandClass> classes = forwarder.sample_load(now).flows.at(0).classes;
  ASSERT_EQ(classes.size(), kMaxDemandClasses);
  EXPECT_EQ(classes[2].rank % kRanksPerPriority, compute_size_rank(320'000));
  EXPECT_NEAR(classes[2].bytes, 600'000, 10'000);
}

TEST_F(ForwarderTest, AGrantedSmallFileOvertakesBulkDataInLaterQueues) {
  add_flow(/*is_express=*/true);
  add_flow();
  run_rounds(10, {.ports = {{0, scale_capacity(0.8)}}, .grants = {make_grant(0, 0.4), make_grant(1, 0.4)}});
  std::array<TimePoint, 2> last_deadlines;
  for (const BatchHeader& header : sent_headers) {
    if (!header.is_express) last_deadlines.at(header.block.stream_id) = header.deadline;
  }
  EXPECT_NEAR(to_seconds(last_deadlines[1] - last_deadlines[0]), to_seconds(kMaxDeadlineAdvance), 0.1);
}

TEST_F(ForwarderTest, LinksCarryTheirQuotas) {
  add_flow();
  run_rounds(50, {.ports = {{0, scale_capacity(0.2)}, {1, scale_capacity(0.4)}}, .grants = {make_grant(0, 0.6)}});
  EXPECT_NEAR(links[0].sent_bytes / (10 * kCapacity), 0.2, 0.005);
  EXPECT_NEAR(links[1].sent_bytes / (10 * kCapacity), 0.4, 0.005);
}

TEST_F(ForwarderTest, LateDataFollowsTheRoundThatAllocatedIt) {
  run_rounds(1, {.ports = {{0, scale_capacity(0.5)}}});
  for (int index = 0; index < 150; ++index) forwarder.enqueue_batch(make_relayed(1, 1s));
  run_rounds(1, {.ports = {{1, scale_capacity(0.25)}}});
  EXPECT_NEAR(links[0].sent_bytes, 100 * kSymbolBytes, 2 * kSymbolBytes);
}

TEST_F(ForwarderTest, ABacklogOfSmallFilesGetsOneSecondOfItsShareAsExpress) {
  links[0].is_closer = true;
  add_flow(/*is_express=*/true);
  run_rounds(50, {.rate_per_weight = scale_capacity(0.05)});
  EXPECT_TRUE(sent_headers.at(0).is_express);
  EXPECT_NEAR(stream_bytes[0], 0.05 * kCapacity, kSymbolBytes);
}

TEST_F(ForwarderTest, OnlyExpressDataUsesTheExpressCredit) {
  links[0] = {.is_closer = true, .allowed_symbols = 100, .express_only_symbols = 100};
  add_flow();
  add_flow(/*is_express=*/true);
  SatelliteAllocation allocation{.ports = {{0, scale_capacity(1)}}, .grants = {make_grant(0, 1)}};
  allocation.rate_per_weight = scale_capacity(0.5);
  run_rounds(1, allocation);
  EXPECT_EQ(stream_bytes[0], 0);
  EXPECT_GT(stream_bytes[1], 0);
}

TEST_F(ForwarderTest, StationSendsExpressDataBeforeOverdueBulkData) {
  GroundSelector selector;
  selector.add_ground_node(0, 641);
  StationForwarder station(links.size(), kSymbolBytes, 1ms, *this, selector);
  station.enqueue_batch(make_relayed(1, -30s));
  RelayedBatch express = make_relayed(2, 100ms);
  express.batch.header.is_express = true;
  station.enqueue_batch(std::move(express));
  station.poll(scale_capacity(1), now);
  EXPECT_EQ(sent_headers.at(0).block.stream_id, 2);
}

TEST_F(ForwarderTest, StationKeepsTheOrderOfDataThatIsNotOverdue) {
  GroundSelector selector;
  selector.add_ground_node(0, 641);
  StationForwarder station(links.size(), kSymbolBytes, 1ms, *this, selector);
  station.enqueue_batch(make_relayed(1, 502ms));
  station.enqueue_batch(make_relayed(2, 500ms));
  station.poll(scale_capacity(1), now);
  EXPECT_EQ(sent_headers.at(0).block.stream_id, 1);
}

TEST_F(ForwarderTest, AFlowWithoutAGrantUsesTheSpareRate) {
  add_flow();
  run_rounds(50, {.ports = {{1, {}, scale_capacity(0.3)}}});
  EXPECT_NEAR(links[1].sent_bytes / (10 * kCapacity), 0.3, 0.01);
}

TEST_F(ForwarderTest, ANewFileTakesTheStartRoutesOnlyUntilARoundCanHaveGrantedIt) {
  add_flow();
  run_rounds(10, {.start_routes = {{0, 3, scale_capacity(0.5), 20ms}, {1, 5, scale_capacity(0.25), 100ms}}});
  EXPECT_NEAR(links[0].sent_bytes / kCapacity, 0.4 * 0.5, 0.02);
  EXPECT_NEAR(links[1].sent_bytes / kCapacity, 0.4 * 0.25, 0.02);
  EXPECT_EQ(find_downlink_label(sent_headers.at(0)), 3);
  EXPECT_EQ(find_downlink_label(sent_headers.at(1)), 5);
}

TEST_F(ForwarderTest, ANewFileOmitsAStartRouteThatWouldDelayIt) {
  add_flow();
  flows[0].unsent_bytes = 20'000'000;
  run_rounds(1, {.start_routes = {{0, 3, scale_capacity(1), 0s}, {1, 5, scale_capacity(1), 21s}}});
  EXPECT_GT(links[0].sent_bytes, 0);
  EXPECT_EQ(links[1].sent_bytes, 0);
}

TEST_F(ForwarderTest, LabeledDataFollowsItsLabelUnlessThatLinkIsBlocked) {
  SatelliteAllocation allocation{.ports = {{0, scale_capacity(1)}}};
  allocation.label_ports[3] = 1;
  run_rounds(1, allocation);
  for (const std::size_t allowed_symbols : {100U, 0U}) {
    links[1].allowed_symbols = allowed_symbols;
    RelayedBatch entry = make_relayed(1, 1s);
    entry.batch.header.path_label = 4;
    forwarder.enqueue_batch(std::move(entry));
    run_rounds(1, allocation);
  }
  EXPECT_EQ(links[0].sent_bytes, kSymbolBytes);
  EXPECT_EQ(links[1].sent_bytes, kSymbolBytes);
  EXPECT_EQ(find_downlink_label(sent_headers.at(0)), 3);
  EXPECT_EQ(find_downlink_label(sent_headers.at(1)), std::nullopt);
}

TEST_F(ForwarderTest, AGrantAdvancesTheDeadlinesOfItsFlow) {
  add_flow();
  Grant grant = make_grant(0, 0.5);
  for (const Duration advance : {0s, 1s}) {
    grant.deadline_advance = advance;
    run_rounds(1, {.ports = {{0, scale_capacity(0.5)}}, .grants = {grant}});
    EXPECT_NEAR(to_seconds(sent_headers.back().deadline - now + advance), 0.7, 0.05);
  }
}

TEST_F(ForwarderTest, AnotherFlowUsesTheGrantOfOneThatHasEnded) {
  add_flow();
  add_flow();
  flows[0] = {"0"};
  run_rounds(5, {.ports = {{0, scale_capacity(0.5)}}, .grants = {make_grant(0, 0.5)}});
  EXPECT_NEAR(stream_bytes[1] / kCapacity, 0.5, 0.01);
}

TEST_F(ForwarderTest, ReportsTheGrantsThatABlockedFlowCouldNotUse) {
  add_flow();
  links[0].allowed_symbols = 0;
  run_rounds(10, {.ports = {{0, scale_capacity(1)}}, .grants = {make_grant(0, 1)}});
  const SatelliteState load = forwarder.sample_load(now);
  EXPECT_GT(load.flows.at(0).unused_bytes, kCapacity);
  EXPECT_EQ(forwarder.sample_load(now).flows.at(0).unused_bytes, 0);
}

TEST_F(ForwarderTest, GrantsThatFillTheLinkDoNotStarveRelayedData) {
  add_flow();
  const SatelliteAllocation allocation{.ports = {{0, scale_capacity(1), {}, /*is_bottleneck=*/true}},
                                       .grants = {make_grant(0, 1.5)}};
  run_rounds(10, allocation);
  forwarder.enqueue_batch(make_relayed(/*stream_id=*/7, 0s));
  run_rounds(6, allocation);
  EXPECT_EQ(stream_bytes[7], kSymbolBytes);
}

TEST_F(ForwarderTest, ALongRelayQueueDoesNotStarveTheGrants) {
  add_flow();
  for (int index = 0; index < 4000; ++index) forwarder.enqueue_batch(make_relayed(/*stream_id=*/7, 0s));
  now += 1s;
  run_rounds(15, {.ports = {{0, scale_capacity(1), {}, /*is_bottleneck=*/true}}, .grants = {make_grant(0, 0.2)}});
  EXPECT_GT(stream_bytes[0], 0.8 * 3 * 0.2 * kCapacity);
}

TEST_F(ForwarderTest, SourceRegainsTheEightSecondsOfDataThatAFailedDownlinkReturns) {
  for (int index = 0; index < 8000; ++index) {
    RelayedBatch entry = make_relayed(/*stream_id=*/7, 0s);
    entry.credit_source.reset();
    forwarder.enqueue_batch(std::move(entry));
  }
  now += 30s;
  run_rounds(1, {.ports = {{0, scale_capacity(1), {}, /*is_bottleneck=*/true}}});
  EXPECT_EQ(returned_batch_count, 8000U);
  EXPECT_EQ(released_symbols, 8000U);
  EXPECT_EQ(forwarder.sample_load(now).queued_bytes, 0);
}

TEST_F(ForwarderTest, OwnDataInAQueueOfUnderASecondIsSentWithoutReturningToItsSource) {
  const SatelliteAllocation allocation{.ports = {{0, scale_capacity(1), {}, /*is_bottleneck=*/true}}};
  run_rounds(1, allocation);
  for (int index = 0; index < 800; ++index) {
    RelayedBatch entry = make_relayed(/*stream_id=*/7, 0s);
    entry.credit_source.reset();
    forwarder.enqueue_batch(std::move(entry));
  }
  run_rounds(5, allocation);
  EXPECT_EQ(returned_batch_count, 0U);
  EXPECT_EQ(stream_bytes[7], 800 * kSymbolBytes);
  EXPECT_EQ(released_symbols, 800U);
}

TEST_F(ForwarderTest, EightSecondsOfAnotherSatellitesDataYieldToTheGrants) {
  for (int index = 0; index < 8000; ++index) forwarder.enqueue_batch(make_relayed(/*stream_id=*/7, 0s));
  now += 30s;
  run_rounds(1, {.ports = {{0, scale_capacity(1), {}, /*is_bottleneck=*/true}}});
  EXPECT_LT(forwarder.sample_load(now).queued_bytes, kCapacity);
}

TEST_F(ForwarderTest, RepeatsTheLastRoundAndThenTakesTheFewestHops) {
  links[1].is_closer = true;
  add_flow();
  run_rounds(1, {.ports = {{0, scale_capacity(0.5)}}, .grants = {make_grant(0, 0.5)}});
  run_for(forwarder, 1400ms);
  EXPECT_NEAR(links[0].sent_bytes / kCapacity, 0.8, 0.05);
  run_for(forwarder, 2s);
  EXPECT_GT(links[1].sent_bytes, 1.4 * kCapacity);
}

TEST_F(ForwarderTest, RepeatsALocalRoundUntilAPlanCanHaveArrived) {
  add_flow();
  const SatelliteAllocation allocation{
      .has_path = true, .ports = {{0, scale_capacity(0.5)}}, .grants = {make_grant(0, 0.5)}};
  forwarder.add_round({.start = now, .period = 200ms, .allocation = allocation, .plan_delay = 4s}, now);
  run_for(forwarder, 8s);
  EXPECT_NEAR(links[0].sent_bytes / kCapacity, 0.5 * 4.2, 0.1);
}

TEST_F(ForwarderTest, ALateRoundReplacesItsRepetition) {
  add_flow();
  const SatelliteAllocation allocation{
      .has_path = true, .ports = {{0, scale_capacity(0.3)}}, .grants = {make_grant(0, 0.3)}};
  for (int round = 0; round < 50; ++round) {
    forwarder.add_round({now - 150ms, 200ms, {}, allocation}, now);
    run_for(forwarder, 200ms);
  }
  EXPECT_NEAR(stream_bytes[0] / (10 * kCapacity), 0.3, 0.04);
}

TEST_F(ForwarderTest, ReportsTheTermsOfANewPolicyForItsDomain) {
  add_flow();
  EXPECT_EQ(forwarder.sample_load(now).flows.at(0).weight, 1);
  forwarder.set_policy(std::make_shared<FleetPolicy>(FleetPolicy{{"0", {{.weight = 2}, {{"domain", {.weight = 5}}}}}}));
  EXPECT_EQ(forwarder.sample_load(now).flows.at(0).weight, 5);
}

TEST_F(ForwarderTest, AQueueOfExpressDataIsReportedToTheRounds) {
  links[0] = {.is_closer = true, .allowed_symbols = 0};
  for (int index = 0; index < 1000; ++index) {
    RelayedBatch entry = make_relayed(1, 0s);
    entry.batch.header.is_express = true;
    forwarder.enqueue_batch(std::move(entry));
  }
  EXPECT_NEAR(forwarder.sample_load(now).queued_bytes, 800 * kSymbolBytes, 2 * kSymbolBytes);
}

TEST_F(ForwarderTest, DataWithoutAnAllocationDoesNotPoolAtAStalledNeighbor) {
  links[0] = {.is_closer = true, .is_peer_stalled = true};
  add_flow();
  run_for(forwarder, 5s);
  EXPECT_GT(links[0].sent_bytes, 0);
  EXPECT_LT(links[0].sent_bytes, 0.2 * kCapacity);
}

TEST_F(ForwarderTest, UsesFewestHopsWhenTheAllocatedLinkIsDown) {
  links[0].is_usable = false;
  links[1].is_closer = true;
  add_flow();
  run_rounds(5, {.ports = {{0, scale_capacity(1)}}, .grants = {make_grant(0, 1)}});
  EXPECT_EQ(links[0].sent_bytes, 0);
  EXPECT_GT(links[1].sent_bytes, 0.9 * kCapacity);
}

TEST_F(ForwarderTest, ShortestPathUsesOneLinkAndEcmpBoth) {
  links[0].is_closer = links[1].is_closer = true;
  add_flow();
  FewestHopsForwarder shortest_path(make_context(), /*is_multipath=*/false);
  run_for(shortest_path, 1s);
  EXPECT_EQ(links[1].sent_bytes, 0);
  FewestHopsForwarder ecmp(make_context(), /*is_multipath=*/true);
  run_for(ecmp, 1s);
  EXPECT_GT(links[1].sent_bytes, 0.9 * kCapacity);
}

TEST_F(ForwarderTest, KeepsBatchesWithoutCreditThenSendsTheEarliestDeadlineFirst) {
  links[0] = {.is_closer = true, .allowed_symbols = 0};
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

TEST_F(ForwarderTest, CountsBatchesPastTheHopAndAgeLimitsAndReleasesTheirCredit) {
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
}  // namespace crossflow
