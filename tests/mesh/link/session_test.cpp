// Discovery, authentication, liveness and draining.
#include <gtest/gtest.h>

#include "base/wire/packet.hpp"
#include "mesh/link/link_session.hpp"
#include "testbed/baselines/baselines.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

bool drop_datagram(ByteView /*datagram*/) { return false; }

/// Returns the rank of what the receiver received and the sender got back.
std::size_t count_surviving_rows(const LinkPair& pair) {
  auto decoders = pair.receiver.received_rows;
  for (const auto& [stream_id, returned] : pair.sender.returned_rows) {
    Decoder& decoder = decoders.try_emplace(stream_id, kMaxGenerationSymbols).first->second;
    for (std::uint64_t mask = returned.get_original_mask(); mask != 0; mask &= mask - 1)
      decoder.add_original(std::countr_zero(mask));
  }
  std::size_t count = 0;
  for (const auto& [stream_id, decoder] : decoders) count += decoder.get_rank();
  return count;
}

TEST(ReplayWindowTest, AcceptsEachNumberInTheWindowOnce) {
  ReplayWindow window;
  std::set<std::uint32_t> seen_numbers{0};
  Random random(1);
  for (std::uint32_t base = 0; base < 200'000; base += random.draw_below(1000) == 0 ? 5000 : 1) {
    const auto number = static_cast<std::uint32_t>(base + random.draw_below(2200));
    const bool is_in_window = number + ReplayWindow::kWindowPackets > *seen_numbers.rbegin();
    ASSERT_EQ(window.accept_number(number), is_in_window && seen_numbers.insert(number).second) << number;
  }
  EXPECT_FALSE(ReplayWindow().accept_number(0));
}

TEST(LinkSessionTest, PlannedAndUnplannedLinksComeUpQuicklyAtTenPercentLoss) {
  for (const bool is_planned : {true, false}) {
    Duration total_time{};
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      LinkPairOptions options{.start = kStartTime + 5s + static_cast<int>(seed) * 10ms, .seed = seed};
      options.conditions.loss = 0.1;
      options.conditions.mean_fade = seed % 2 == 0 ? 0ms : 20ms;
      LinkPair pair(options);
      for (LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) {
        if (is_planned) endpoint->plan.start = options.start;
        endpoint->link->set_plan(endpoint->plan, pair.now);
      }
      pair.run_for(options.start - pair.now);
      ASSERT_TRUE(pair.run_until_usable(2s)) << "seed " << seed;
      total_time += pair.now - options.start;
      EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 2);
      EXPECT_EQ(pair.sender.get_status().peer->name, "receiver");
    }
    EXPECT_LT(total_time / 200 / 1ms, is_planned ? 250 : 500);
  }
}

TEST(LinkSessionTest, RefusesAForeignAuthority) {
  LinkPair pair({});
  pair.receiver.restart_link({2, Role::Satellite, "foreign"}, pair.now, /*authority_id=*/7);
  pair.run_for(20s);
  EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 0);
  const auto failure_count =
      pair.sender.get_counters().handshakes_failed + pair.receiver.get_counters().handshakes_failed;
  EXPECT_GT(failure_count, 0);
  EXPECT_LT(failure_count, 50);
}

TEST(LinkSessionTest, RefusesAnotherSymbolSizeAndNamesBothMtus) {
  LinkPair pair({});
  const auto restart_receiver = [&](std::size_t mtu) {
    pair.receiver.set_mtu(mtu);
    pair.receiver.restart_link({2, Role::Satellite, "receiver"}, pair.now);
  };
  ASSERT_TRUE(pair.run_until_usable());
  restart_receiver(9000);
  pair.run_for(10s);
  EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 2);
  EXPECT_FALSE(pair.sender.get_status().is_usable || pair.receiver.get_status().is_usable);
  EXPECT_EQ(pair.sender.get_status().connection_error, "the peer has mtu 9000, but this node has mtu 1500");
  EXPECT_EQ(pair.receiver.get_status().connection_error, "the peer has mtu 1500, but this node has mtu 9000");

  restart_receiver(1520);  // The same symbol size as at 1500.
  ASSERT_TRUE(pair.run_until_usable());
  EXPECT_EQ(pair.sender.get_status().connection_error, "");
}

TEST(LinkSessionTest, RefusesAPeerWhoseMtuChangesAfterItsDiscoveryPacket) {
  LinkPair pair({});
  pair.run_step();
  pair.receiver.set_mtu(1400);
  pair.receiver.restart_link({3, Role::Satellite, "other"}, pair.now);
  pair.run_for(10s);
  EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 0);
}

TEST(LinkSessionTest, CorruptDiscoveryPacketIsNotAnMtuMismatch) {
  LinkPair pair({});
  Bytes discovery;
  pair.forward.filter = [&](ByteView datagram) {
    discovery = to_bytes(datagram);
    return false;
  };
  pair.run_step();
  ASSERT_FALSE(discovery.empty());
  for (std::size_t bit_index = 0; bit_index < 8 * discovery.size(); ++bit_index) {
    Bytes corrupt = discovery;
    corrupt[bit_index / 8] ^= 1 << bit_index % 8;
    pair.receiver.link->handle_datagram(corrupt, pair.now, pair.now);
  }
  EXPECT_EQ(pair.receiver.get_counters().mtu_mismatches, 0);
  EXPECT_EQ(pair.receiver.get_counters().rejected_packets + pair.receiver.get_counters().unknown_packets,
            8 * discovery.size());
}

TEST(LinkSessionTest, RevokedPeerDoesNotReconnect) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  pair.sender.credentials->add_revoked(2);
  pair.sender.link->close_session(pair.now);
  pair.run_for(10s);
  EXPECT_EQ(pair.sender.up_count, 1);
  EXPECT_EQ(pair.sender.down_count, 1);
  EXPECT_FALSE(pair.receiver.get_status().is_usable);
}

TEST(LinkSessionTest, RevocationAtAnyStepOfTheHandshakeLeavesNoSession) {
  for (const bool is_sender_revoked : {false, true}) {
    for (Duration delay = 0ms; delay < 200ms; delay += 10ms) {
      LinkPair pair({});
      LinkEndpoint& verifier = is_sender_revoked ? pair.receiver : pair.sender;
      pair.run_for(delay);
      verifier.credentials->add_revoked(is_sender_revoked ? 1 : 2);
      verifier.link->close_session(pair.now);
      const std::size_t up_count = verifier.up_count;
      pair.run_for(5s);
      EXPECT_EQ(verifier.up_count, up_count) << "revocation after " << delay / 1ms << " ms";
    }
  }
}

TEST(LinkSessionTest, RestartedOrDifferentPeerReplacesTheSession) {
  for (const NodeIdentity& peer : {NodeIdentity{2, Role::Satellite, "receiver"}, {3, Role::Station, "other"}}) {
    LinkPair pair({});
    pair.measure_efficiency(3s);
    pair.receiver.restart_link(peer, pair.now);
    ASSERT_TRUE(pair.run_until_usable(700ms));
    EXPECT_EQ(pair.sender.get_status().peer, peer);
    EXPECT_EQ(pair.sender.up_count, 2);
    EXPECT_EQ(pair.sender.down_count, 1);
    EXPECT_GT(pair.sender.returned_symbols, 0);
    EXPECT_GT(pair.measure_efficiency(10s), 0.97);
  }
}

TEST(LinkSessionTest, ReplayedAndForgedPacketsChangeNothing) {
  LinkPair pair({.settings = {.poll_interval = 10ms}});
  std::vector<Bytes> captured;
  pair.forward.filter = pair.reverse.filter = [&](ByteView datagram) {
    captured.push_back(to_bytes(datagram));
    return true;
  };
  ASSERT_TRUE(pair.run_until_usable());
  pair.sender.backlog_symbols = 10;
  pair.sender.link->send_message(MessageChannel::Control, Bytes(5), pair.now);
  pair.run_for(300ms);
  pair.forward.filter = pair.reverse.filter = nullptr;
  pair.run_for(100ms);

  Random random(1);
  for (int step = 0; step < 400; ++step) {
    for (const Bytes& replayed : captured) {
      Bytes forged = replayed;
      forged[random.draw_below(forged.size())] ^= static_cast<std::uint8_t>(1 + random.draw_below(255));
      for (LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) {
        endpoint->link->handle_datagram(replayed, pair.now, pair.now);
        endpoint->link->handle_datagram(forged, pair.now, pair.now);
        endpoint->link->handle_datagram(ByteView(replayed).first(random.draw_below(replayed.size())), pair.now,
                                        pair.now);
      }
    }
    pair.run_step();
    ASSERT_TRUE(pair.run_until_usable(0s));
  }
  EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 2);
  EXPECT_EQ(pair.receiver.received_symbols, 10);
  EXPECT_EQ(pair.sender.received_symbols, 0);
  EXPECT_EQ(pair.receiver.messages[0].size(), 1);
  EXPECT_GT(pair.receiver.get_counters().rejected_packets, 400 * captured.size());
}

TEST(LinkSessionTest, FaultyAuthenticatedPeerCannotExceedItsCredit) {
  constexpr std::size_t kReceiveLimit = 100;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const auto draw_value = [&](std::uint32_t bound) {
      return static_cast<std::uint32_t>(random.draw_below(200) == 0 ? random() : random.draw_below(bound));
    };
    LinkPair pair({.settings = {.baseline_repair = kBaselines.get_repair_scheme(static_cast<CodingMode>(seed % 3))}});
    pair.forward.filter = drop_datagram;
    LinkStatus status;
    LinkCounters counters;
    LinkSession session(pair.options.settings, Role::Satellite, {{}, make_packet_cipher({}), make_packet_cipher({})},
                        pair.sender.plan, pair.sender, status, counters, pair.now);
    session.set_receive_limit(kReceiveLimit);
    LinkCounters peer_counters;
    PacketSealer peer(0, make_packet_cipher({}), peer_counters);
    pair.reverse.filter = [&](ByteView datagram) {
      if (parse_packet_type(datagram) == PacketType::Data) {
        session.handle_data_packet(datagram, pair.now, pair.now);
      } else {
        session.handle_control_packet(datagram, pair.now, pair.now);
      }
      return false;
    };

    for (std::uint32_t step = 1; step < 300; ++step, pair.now += 1ms) {
      Bytes plaintext(kDataHeaderBytes + pair.options.settings.symbol_format.get_symbol_bytes());
      const DataHeader header{{.block = {1, 0, 64}, .row_mask = draw_value(16)},
                              draw_value(step),
                              static_cast<std::uint8_t>(draw_value(4)),
                              static_cast<ReportRequest>(draw_value(3)),
                              random() % 4 == 0,
                              random() % 2 == 0,
                              random() % 2 == 0};
      encode_data_header(header, pair.now, plaintext.data());
      peer.send_packet(PacketType::Data, plaintext, pair.reverse);

      Bytes noise(random.draw_below(20));
      std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random()); });
      const Feedback feedback{draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(step),
                              draw_value(1000),
                              draw_value(step),
                              {{{draw_value(4), random()}}},
                              draw_value(step),
                              noise,
                              random() % 2 == 0};
      plaintext.resize(
          encode_control_packet({true, feedback, 1, {{{draw_value(3), draw_value(70), noise}}}}, plaintext.data()));
      peer.send_packet(PacketType::Control, plaintext, pair.reverse);
      pair.reverse.send_appended_datagrams(pair.now);

      if (status.credit_symbols >= 8) session.send_batch(pair.sender.make_batch(0xff, pair.now), pair.now);
      session.send_message(MessageChannel::Control, noise);
      session.poll_transmit(pair.now, pair.forward);
      pair.forward.send_appended_datagrams(pair.now);
      ASSERT_LE(pair.sender.received_symbols + status.receiving_symbols, kReceiveLimit) << "seed " << seed;
    }
    session.flush_batches(pair.now);
    EXPECT_GT(pair.sender.received_symbols, 0);
    EXPECT_GT(counters.received_data_packets, kReceiveLimit);
  }
}

TEST(LinkSessionTest, RecoversFromAnySequenceOfOutagesPausesAndRestarts) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    LinkPair pair({.conditions = {.rate = 2_mbps,
                                  .delay = seed % 5 == 0 ? 250ms : 5ms,
                                  .loss = 0.1,
                                  .corruption = 0.02,
                                  .duplication = 0.05,
                                  .reordering = 0.05,
                                  .max_extra_delay = 100ms},
                   .seed = seed});
    pair.sender.backlog_symbols = std::numeric_limits<std::size_t>::max();
    for (int fault_index = 0; fault_index < 20; ++fault_index) {
      pair.forward.filter = random() % 3 == 0 ? drop_datagram : nullptr;
      pair.reverse.filter = random() % 3 == 0 ? drop_datagram : nullptr;
      for (LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) {
        endpoint->is_paused = random() % 5 == 0;
        if (random() % 5 == 0) endpoint->restart_link(NodeIdentity(endpoint->credentials->get_identity()), pair.now);
      }
      pair.run_for(from_seconds(random.draw_fraction() * (random() % 2 == 0 ? 0.1 : 3)));
    }
    pair.forward.filter = pair.reverse.filter = nullptr;
    pair.sender.is_paused = pair.receiver.is_paused = false;
    pair.sender.backlog_symbols = 0;
    pair.run_for(10s);

    const std::size_t expected_symbols = pair.receiver.received_symbols + 100;
    pair.sender.backlog_symbols = 100;
    pair.run_for(10s);
    ASSERT_EQ(pair.receiver.received_symbols, expected_symbols) << "seed " << seed;
    ASSERT_EQ(pair.receiver.invalid_symbols, 0) << "seed " << seed;
    ASSERT_EQ(pair.sender.get_status().outstanding_symbols, 0) << "seed " << seed;
  }
}

TEST(LinkSessionTest, IdleLinkSendsTwoPacketsASecond) {
  for (const TimePoint start : {kStartTime, kEndOfTime}) {
    LinkPair pair({.start = start});
    pair.run_for(5s);
    const std::uint64_t initial_packet_count = pair.sender.get_counters().sent_packets;
    pair.sender.wakeup_count = 0;
    pair.run_for(100s);
    EXPECT_EQ(pair.sender.get_counters().sent_packets - initial_packet_count, 200);
    EXPECT_LE(pair.sender.wakeup_count, 400);
  }
}

TEST(LinkSessionTest, StandbyLinkSendsOnePacketInTwoSecondsEvenWithoutCredit) {
  LinkPair pair({});
  pair.receiver.link->set_receive_limit(0);
  ASSERT_TRUE(pair.run_until_usable());
  for (LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) endpoint->link->set_standby(true, pair.now);
  pair.run_for(5s);
  const std::uint64_t initial_packet_count = pair.sender.get_counters().sent_packets;
  pair.run_for(100s);
  EXPECT_EQ(pair.sender.get_counters().sent_packets - initial_packet_count, 50);
  pair.receiver.is_paused = true;
  EXPECT_TRUE(pair.run_until([&] { return pair.sender.get_status().is_silent; }, 4500ms));
}

TEST(LinkLivenessTest, StandbyOfThePeerDoesNotDelayTheDetectionOfItsFailure) {
  for (Duration lifetime = 10s; lifetime < 12s; lifetime += 100ms) {
    LinkPair pair({});
    ASSERT_TRUE(pair.run_until_usable());
    pair.receiver.link->set_standby(true, pair.now);
    const auto is_unusable = [&] { return !pair.sender.get_status().is_usable; };
    EXPECT_FALSE(pair.run_until(is_unusable, lifetime));
    pair.receiver.is_paused = true;
    EXPECT_TRUE(pair.run_until(is_unusable, 1500ms));
  }
}

TEST(LinkLivenessTest, EndOfStandbyProbesAPeerWithoutRecentKeepalives) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  pair.sender.link->set_standby(true, pair.now);
  pair.run_for(10s);
  pair.receiver.is_paused = true;
  pair.run_for(2s);
  ASSERT_TRUE(pair.sender.get_status().is_usable);
  pair.sender.link->set_standby(false, pair.now);
  EXPECT_TRUE(pair.run_until([&] { return pair.sender.get_status().is_silent; }, 400ms));
}

TEST(LinkLivenessTest, LongFadeStopsHandoffsButKeepsTheSession) {
  LinkPair pair({});
  pair.measure_efficiency(3s);
  pair.forward.filter = pair.reverse.filter = drop_datagram;
  pair.run_for(400ms);
  EXPECT_TRUE(pair.sender.get_status().is_silent);
  EXPECT_FALSE(pair.sender.get_status().is_usable);
  pair.run_for(1s);
  pair.forward.filter = pair.reverse.filter = nullptr;
  EXPECT_TRUE(pair.run_until_usable(100ms));
  pair.sender.backlog_symbols = 0;
  pair.run_for(1s);
  EXPECT_EQ(pair.sender.down_count + pair.receiver.down_count, 0);
  EXPECT_EQ(pair.receiver.received_symbols, pair.sender.sent_symbols);
  EXPECT_LT(pair.sender.get_status().loss, 0.01);
}

TEST(LinkLivenessTest, PauseOfBothNodesKeepsTheSession) {
  LinkPair pair({});
  pair.measure_efficiency(3s);
  pair.now += 30s;
  pair.run_for(1s);
  EXPECT_GT(pair.measure_efficiency(5s), 0.98);
  EXPECT_EQ(pair.sender.down_count + pair.receiver.down_count, 0);
}

TEST(LinkLivenessTest, ResumesAfterAPauseOfOneNode) {
  LinkPair pair({});
  pair.measure_efficiency(3s);
  pair.receiver.is_paused = true;
  pair.run_for(10s);
  EXPECT_FALSE(pair.sender.get_status().is_usable);
  EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 0);
  pair.receiver.is_paused = false;
  EXPECT_TRUE(pair.run_until_usable(1s));
  EXPECT_GT(pair.measure_efficiency(10s), 0.97);
  EXPECT_EQ(pair.sender.down_count, 0);
}

TEST(LinkLivenessTest, FailureLosesNoRow) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    LinkPairOptions options{.end = kStartTime + 2s + static_cast<int>(seed) * 7ms, .seed = seed};
    options.settings.symbol_format.has_payload = true;
    options.conditions.loss = 0.1;
    LinkPair pair(options);
    pair.sender.batch_row_mask = Random(seed)();
    pair.measure_efficiency(6s);
    EXPECT_EQ(count_surviving_rows(pair), pair.sender.sent_symbols);
    EXPECT_LT(pair.receiver.received_symbols + pair.sender.returned_symbols - pair.sender.sent_symbols, 100);
    EXPECT_EQ(pair.sender.invalid_symbols + pair.receiver.invalid_symbols, 0);
    EXPECT_LT(pair.forward.link_down_bytes, 0.45 * options.conditions.rate.to_bytes_per_second());
    EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 0);
    pair.run_for(30s);
    EXPECT_EQ(pair.sender.down_count, 1);
    EXPECT_EQ(pair.receiver.down_count, 1);
  }
}

TEST(LinkLivenessTest, OneWayLinkFailsAtBothEndsAndRecovers) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  pair.reverse.filter = drop_datagram;
  pair.run_for(4s);
  EXPECT_FALSE(pair.sender.get_status().is_usable || pair.receiver.get_status().is_usable);
  pair.run_for(30s);
  EXPECT_FALSE(pair.sender.get_status().peer);
  EXPECT_FALSE(pair.receiver.get_status().peer);
  pair.run_for(20s);
  EXPECT_EQ(pair.sender.up_count + pair.receiver.up_count, 2);
  pair.reverse.filter = nullptr;
  EXPECT_TRUE(pair.run_until_usable(1500ms));
}

TEST(LinkDrainTest, ConfirmsEverythingBeforeThePlannedEnd) {
  LinkPairOptions options{.end = kStartTime + 5s};
  options.conditions.loss = 0.05;
  LinkPair pair(options);
  LinkPlan plan = pair.sender.plan;
  plan.end = options.end;
  pair.sender.link->set_plan(plan, pair.now);
  pair.measure_efficiency(4700ms);
  EXPECT_TRUE(pair.sender.get_status().is_usable);
  pair.run_for(300ms);
  pair.sender.link->set_plan(pair.sender.plan, pair.now);  // The node moves on from the contact that has ended.
  pair.run_for(500ms);
  EXPECT_EQ(pair.sender.down_count, 1);
  EXPECT_EQ(pair.sender.returned_symbols, 0);
  EXPECT_EQ(pair.receiver.received_symbols, pair.sender.sent_symbols);
  EXPECT_LT(pair.forward.link_down_bytes, 1472);
}

TEST(LinkDrainTest, ResumesIfTheLinkOutlivesItsPlan) {
  LinkPair pair({});
  pair.sender.plan.end = kStartTime + 5s;
  pair.sender.link->set_plan(pair.sender.plan, pair.now);
  pair.measure_efficiency(5s);
  EXPECT_FALSE(pair.sender.get_status().is_usable);
  EXPECT_TRUE(pair.run_until_usable(100ms));
  pair.sender.link->set_plan(pair.sender.plan, pair.now);
  EXPECT_GT(pair.measure_efficiency(10s), 0.99);
  EXPECT_EQ(pair.sender.down_count, 0);
}

}  // namespace
}  // namespace crossflow
