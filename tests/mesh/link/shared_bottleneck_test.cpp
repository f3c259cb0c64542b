// Links that cross one drop-tail queue, alone and beside TCP.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/link/backhaul_group.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

constexpr ByteCount kPacketBytes = 1472;
constexpr ByteCount kSymbolBytes = 1408;
constexpr Duration kBackhaulDelay = 2ms;

struct DropTailQueue {
  Rate rate;
  ByteCount limit_bytes = 0;
  TimePoint busy_until = kStartTime;

  [[nodiscard]] bool is_full(TimePoint now) const { return busy_until > now + limit_bytes / rate; }
  /// Returns the packet's delay.
  Duration add_packet(ByteCount byte_count, TimePoint now) {
    busy_until = std::max(busy_until, now) + byte_count / rate;
    return busy_until - now;
  }
};

using NextHop = decltype(ImpairedChannel::next_hop);

NextHop make_policer(Rate rate, ByteCount bucket_bytes) {
  return [bucket = DropTailQueue{rate, bucket_bytes}](ByteCount byte_count, TimePoint now) mutable {
    if (bucket.is_full(now)) return OptionalTime();
    bucket.add_packet(byte_count, now);
    return OptionalTime(now);
  };
}

/// TCP Reno with selective acknowledgements.
class RenoFlow {
 public:
  ByteCount delivered_bytes = 0;

  void run_step(DropTailQueue& queue, TimePoint now) {
    for (; !in_flight_.empty() && in_flight_.front().report_time <= now; in_flight_.pop_front()) {
      if (!in_flight_.front().is_lost) {
        delivered_bytes += kPacketBytes;
        window_ += decrease_time_ ? 1 / window_ : 1;
      } else if (in_flight_.front().send_time > decrease_time_) {
        window_ = std::max(2.0, window_ / 2);
        decrease_time_ = now;
      }
    }
    while (static_cast<double>(in_flight_.size()) < window_) {
      const bool is_lost = queue.is_full(now);
      in_flight_.push_back(
          {now, now + 2 * kBackhaulDelay + queue.add_packet(is_lost ? 0 : kPacketBytes, now), is_lost});
    }
  }

 private:
  struct Packet {
    TimePoint send_time;
    TimePoint report_time;
    bool is_lost;
  };

  std::deque<Packet> in_flight_;
  double window_ = 10;
  OptionalTime decrease_time_;
};

/// Each value but `overflow` is a fraction of the bottleneck's rate.
struct Measurement {
  double goodput = 0;
  double min_link_goodput = 1;
  double tcp_goodput = 0;
  double mean_capacity = 0;  ///< Of the links' estimates.
  double overflow = 0;       ///< Of the links' packets.
};

class SharedBottleneck {
 public:
  explicit SharedBottleneck(const DropTailQueue& initial_queue) : queue(initial_queue) {}

  DropTailQueue queue;
  std::optional<RenoFlow> tcp;
  std::uint64_t first_seed = 1;

  /// The queue accepts or drops up to `packed_count` packets of one step together.
  void add_link(LinkPairOptions options, int packed_count = 1) {
    options.settings.poll_interval = 1ms;
    options.seed = first_seed + pairs_.size();
    LinkPair& pair = *pairs_.emplace_back(std::make_unique<LinkPair>(options));
    pair.sender.backlog_symbols = std::numeric_limits<std::size_t>::max();
    pair.forward.next_hop = [this, packed_count, delay = options.conditions.delay, index = 0, step = TimePoint(),
                             is_dropped = false](ByteCount byte_count, TimePoint now) mutable {
      if (std::exchange(step, now) != now) index = 0;
      if (index++ % packed_count == 0) is_dropped = queue.is_full(now);
      ++packet_count_;
      dropped_count_ += is_dropped ? 1 : 0;
      return is_dropped ? std::nullopt : std::optional(now + delay + queue.add_packet(byte_count, now));
    };
  }

  void add_laser_links(int link_count, Rate rate) {
    for (int index = 0; index < link_count; ++index) {
      const Duration mean_fade = std::array{0ms, 2ms, 20ms}[index % 3];
      add_link({.conditions = {rate, 4ms + index * 2ms, 0.1 - 0.01 * index, mean_fade}}, /*packed_count=*/39);
    }
  }

  /// With a `slow_path`, the last link takes that hop instead.
  void add_backhaul_links(double loss = 0, NextHop slow_path = nullptr) {
    LinkPairOptions options{.conditions = {1000_mbps, kBackhaulDelay, loss}, .receiver_role = Role::Ground};
    options.settings.backhaul_group = std::make_shared<BackhaulGroup>(kPacketBytes, 1ms, kStartTime);
    for (int index = 0; index < 4; ++index) add_link(options);
    if (slow_path) pairs_.back()->forward.next_hop = std::move(slow_path);
  }

  Measurement run_for(Duration duration) {
    Measurement result;
    packet_count_ = dropped_count_ = 0;
    for (const auto& pair : pairs_) pair->receiver.received_symbols = 0;
    const auto step_count = static_cast<std::size_t>(duration / 1ms);
    for (std::size_t step = 0; step < step_count; ++step) {
      // The senders of one step reach the queue in a random order.
      for (std::size_t index = 1; index < pairs_.size(); ++index)
        std::swap(pairs_[index], pairs_[random_.draw_below(index + 1)]);
      const TimePoint now = pairs_.front()->now + 1ms;
      const bool is_tcp_first = random_.draw_below(2) == 0;
      if (tcp && is_tcp_first) tcp->run_step(queue, now);
      for (const auto& pair : pairs_) {
        pair->run_step();
        result.mean_capacity += pair->sender.get_status().capacity / queue.rate;
      }
      if (tcp && !is_tcp_first) tcp->run_step(queue, now);
    }
    const auto to_fraction = [&](ByteCount bytes) {
      return Rate::from_bytes_and_duration(bytes, duration) / queue.rate;
    };
    for (const auto& pair : pairs_) {
      const double goodput = to_fraction(pair->receiver.received_symbols * kSymbolBytes);
      result.goodput += goodput;
      result.min_link_goodput = std::min(result.min_link_goodput, goodput);
    }
    if (tcp) result.tcp_goodput = to_fraction(std::exchange(tcp->delivered_bytes, 0));
    result.mean_capacity /= static_cast<double>(step_count * pairs_.size());
    result.overflow = dropped_count_ / packet_count_;
    return result;
  }

 private:
  std::vector<std::unique_ptr<LinkPair>> pairs_;
  Random random_{1};
  double packet_count_ = 0;
  double dropped_count_ = 0;
};

TEST(SharedBottleneckTest, BackhaulLinksFillTheBottleneckAndLeaveRoomForTcp) {
  for (const ByteCount queue_bytes : {64'000, 500'000, 4'000'000}) {
    SCOPED_TRACE(queue_bytes);
    SharedBottleneck network({200_mbps, queue_bytes});
    network.add_backhaul_links();
    network.run_for(3s);
    const Measurement alone = network.run_for(10s);
    EXPECT_GT(alone.goodput, 0.9);
    EXPECT_LT(alone.overflow, 0.01);
    EXPECT_NEAR(alone.mean_capacity, alone.goodput, 0.1);

    network.tcp.emplace();
    const Measurement shared = network.run_for(30s);
    EXPECT_GT(shared.tcp_goodput, 0.1);
    EXPECT_LT(shared.tcp_goodput, 0.8);
    EXPECT_GT(shared.goodput, 0.25);
    EXPECT_LT(shared.overflow, 0.01);
    EXPECT_NEAR(shared.mean_capacity, shared.goodput, 0.1);
  }
}

TEST(SharedBottleneckTest, SlowPathDoesNotSlowSeparateBackhauls) {
  SharedBottleneck network({3300_mbps, 4'000'000});
  network.add_backhaul_links(/*loss=*/0, [path = DropTailQueue{100_mbps, 20'000}](ByteCount byte_count,
                                                                                  TimePoint now) mutable {
    return path.is_full(now) ? std::nullopt : std::optional(now + kBackhaulDelay + path.add_packet(byte_count, now));
  });
  network.run_for(1s);
  const Measurement measurement = network.run_for(1s);
  EXPECT_GT(measurement.goodput - measurement.min_link_goodput, 0.9 * 3000 / 3300);
  EXPECT_GT(measurement.min_link_goodput, 0.5 * 100 / 3300);
}

TEST(SharedBottleneckTest, PolicedPathDoesNotSlowSeparateBackhauls) {
  SharedBottleneck network({3300_mbps, 4'000'000});
  network.add_backhaul_links(/*loss=*/0, make_policer(100_mbps, 20'000));
  network.run_for(1s);
  const Measurement measurement = network.run_for(1s);
  EXPECT_GT(measurement.goodput - measurement.min_link_goodput, 0.9 * 3000 / 3300);
  EXPECT_GT(measurement.min_link_goodput, 0.5 * 100 / 3300);
}

/// Two backhauls of 20 Mbit/s with one congestion controller, which carry one file at a time.
struct AlternatingBackhauls {
  AlternatingBackhauls() { policed.forward.next_hop = std::ref(policer); }

  static LinkPairOptions make_options() {
    LinkPairOptions options{.conditions = {20_mbps, 30ms}, .receiver_role = Role::Ground};
    options.settings.poll_interval = 1ms;
    options.settings.backhaul_group = std::make_shared<BackhaulGroup>(kPacketBytes, 1ms, kStartTime);
    return options;
  }

  void send_files(LinkPair& even_file_pair, LinkPair& odd_file_pair, Duration duration) {
    for (const TimePoint end = policed.now + duration; policed.now < end; other.run_step(), policed.run_step()) {
      if (other.sender.backlog_symbols + policed.sender.backlog_symbols == 0)
        (file_count++ % 2 == 0 ? even_file_pair : odd_file_pair).sender.backlog_symbols = 3'000'000 / kSymbolBytes;
    }
  }

  NextHop policer = make_policer(2_mbps, 250'000);
  LinkPair other{make_options()};
  LinkPair policed{other.options};
  int file_count = 0;
};

double get_capacity_mbps(const LinkPair& pair) { return pair.sender.get_status().capacity / 1_mbps; }

TEST(SharedBottleneckTest, PolicedPathIsFoundAmongBackhaulsThatSendInTurns) {
  AlternatingBackhauls backhauls;
  backhauls.send_files(backhauls.other, backhauls.policed, 25s);
  EXPECT_LT(get_capacity_mbps(backhauls.policed), 5);
  EXPECT_GT(get_capacity_mbps(backhauls.other), 15);
}

TEST(SharedBottleneckTest, PolicedPathIsFoundWhileTheOtherBackhaulIsIdle) {
  AlternatingBackhauls backhauls;
  backhauls.send_files(backhauls.policed, backhauls.policed, 25s);
  EXPECT_LT(get_capacity_mbps(backhauls.policed), 5);
  EXPECT_GT(get_capacity_mbps(backhauls.other), 15);
}

TEST(SharedBottleneckTest, BackhaulsThatSendInTurnsFillACommonPolicerWithoutFloodingIt) {
  AlternatingBackhauls backhauls;
  backhauls.other.forward.next_hop = std::ref(backhauls.policer);
  backhauls.send_files(backhauls.other, backhauls.policed, 300s);
  const ByteCount received_bytes =
      (backhauls.other.receiver.received_symbols + backhauls.policed.receiver.received_symbols) * kPacketBytes;
  EXPECT_GT(received_bytes, 0.9 * 2_mbps * 300s);
  EXPECT_LT(backhauls.other.sender.get_counters().sent_bytes + backhauls.policed.sender.get_counters().sent_bytes,
            1.5 * 2_mbps * 300s);
}

// A station bypasses a ground node whose link has a queue of its own.
TEST(SharedBottleneckTest, CommonPolicerSeparatesNoBackhaulsThatSendInTurns) {
  for (const auto& [rate, bucket_bytes] : {std::pair(2_mbps, 250'000), std::pair(0.5_mbps, 25'000)}) {
    AlternatingBackhauls backhauls;
    backhauls.policer = make_policer(rate, bucket_bytes);
    backhauls.other.forward.next_hop = std::ref(backhauls.policer);
    int own_queue_count = 0;
    for (int step = 0; step < 3000; ++step) {
      backhauls.send_files(backhauls.other, backhauls.policed, 100ms);
      for (const LinkPair* pair : {&backhauls.other, &backhauls.policed})
        own_queue_count += pair->sender.get_status().has_own_queue ? 1 : 0;
    }
    EXPECT_EQ(own_queue_count, 0) << rate / 1_mbps;
  }
}

TEST(SharedBottleneckTest, CommonPolicerBelowTheSmallestWindowSeparatesNoBackhauls) {
  AlternatingBackhauls backhauls;
  backhauls.policer = make_policer(0.5_mbps, 25'000);
  backhauls.other.forward.next_hop = std::ref(backhauls.policer);
  backhauls.send_files(backhauls.other, backhauls.policed, 15s);
  const double rate_ratio = get_capacity_mbps(backhauls.other) / get_capacity_mbps(backhauls.policed);
  EXPECT_GE(rate_ratio, 0.25);
  EXPECT_LE(rate_ratio, 4);

  // The idle link regains most of its rate with the busy one, so it does not look slow.
  backhauls.policer = make_policer(100_mbps, 250'000);
  backhauls.send_files(backhauls.other, backhauls.other, 20s);
  EXPECT_GT(get_capacity_mbps(backhauls.policed), 10);
}

TEST(SharedBottleneckTest, PolicerOfOnePathBelowTheSmallestWindowLeavesAnIdleBackhaulItsRate) {
  AlternatingBackhauls backhauls;
  backhauls.policer = make_policer(0.5_mbps, 25'000);
  backhauls.send_files(backhauls.policed, backhauls.policed, 25s);
  EXPECT_LT(get_capacity_mbps(backhauls.policed), 1.5);
  EXPECT_GT(get_capacity_mbps(backhauls.other), 15);
}

TEST(SharedBottleneckTest, DeepQueueOnOnePathHoldsLittleDataAndSlowsNoOtherBackhaul) {
  SharedBottleneck network({3300_mbps, 4'000'000});
  // Like a shaper that passes bursts whole, it spreads no pair.
  DropTailQueue path{20_mbps, 100'000'000};
  network.add_backhaul_links(/*loss=*/0, [&](ByteCount byte_count, TimePoint now) {
    const Duration delay = path.add_packet(byte_count, now);
    return std::optional(kStartTime + (now + delay - kStartTime) / 20ms * 20ms + 20ms);
  });
  network.run_for(8s);
  const Measurement measurement = network.run_for(1s);
  EXPECT_GT(measurement.goodput - measurement.min_link_goodput, 0.9 * 3000 / 3300);
  EXPECT_GT(measurement.min_link_goodput, 0.8 * 20 / 3300);
  EXPECT_LT(path.busy_until, kStartTime + 9s + 400ms);
}

// The minimum round trip includes a queue that outlasts its period, and the congestion window starts during that time.
TEST(SharedBottleneckTest, BackhaulRegainsItsRateAfterALongQueueDrains) {
  for (const Duration max_queueing_delay : {1s, 5s, 20s}) {
    for (const std::uint64_t seed : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << max_queueing_delay / 1s << " s, seed " << seed);
      LinkPair pair({.conditions = {10_mbps, 15ms}, .receiver_role = Role::Ground, .seed = seed});
      pair.measure_efficiency(5s);
      Duration queueing_delay{};
      TimePoint last_arrival = kStartTime;
      pair.forward.next_hop = [&](ByteCount /*byte_count*/, TimePoint now) {
        return std::optional(last_arrival = std::max(last_arrival, now + queueing_delay));
      };
      pair.sender.backlog_symbols = 0;
      for (; queueing_delay < max_queueing_delay; queueing_delay += 10ms) pair.run_for(100ms);
      pair.run_for(max_queueing_delay + 10s);
      pair.forward.filter = [random = Random(seed)](ByteView /*datagram*/) mutable {
        return random.draw_fraction() < 0.7;
      };
      pair.measure_efficiency(3 * max_queueing_delay);
      pair.forward.filter = nullptr;
      queueing_delay = 0s;
      pair.run_for(max_queueing_delay + 15s);
      EXPECT_GT(pair.measure_efficiency(5s), 0.9);
    }
  }
}

// Expected to fail: the minimum round trip follows a queue that grows for longer than its period.
TEST(SharedBottleneckTest, InFlightLimitOfABackhaulDoesNotGrowWithAQueue) {
  LinkPair pair({.conditions = {10_mbps, 15ms}, .receiver_role = Role::Ground});
  pair.measure_efficiency(5s);
  Duration queueing_delay{};
  pair.forward.next_hop = [&](ByteCount /*byte_count*/, TimePoint now) { return std::optional(now + queueing_delay); };
  for (; queueing_delay < 3s; queueing_delay += 5ms) pair.measure_efficiency(100ms);
  const double queued_data_s = pair.measure_efficiency(5s) * to_seconds(queueing_delay);  // At the link's rate.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(queued_data_s, 0.5), "queued_data_s");
}

TEST(SharedBottleneckTest, BackhaulRegainsItsRateAfterItsDelayRises) {
  LinkPairOptions options{.conditions = {40_mbps, 20ms}, .receiver_role = Role::Ground};
  options.settings.poll_interval = 1ms;
  LinkPair pair(options);
  pair.measure_efficiency(5s);
  pair.forward.next_hop = [link = DropTailQueue{40_mbps}, random = Random(1), last = kStartTime](
                              ByteCount byte_count, TimePoint now) mutable {
    last =
        std::max(last, now + link.add_packet(byte_count, now) + 280ms + from_seconds(0.004 * random.draw_fraction()));
    return std::optional(last);
  };
  pair.measure_efficiency(12s);
  EXPECT_GT(pair.measure_efficiency(10s), 0.9);
}

TEST(SharedBottleneckTest, JitterThatReordersLowersNeitherTheEstimateNorTheRate) {
  for (const Rate rate : {100_mbps, 20_mbps}) {
    SCOPED_TRACE(rate / 1_mbps);
    LinkPairOptions options{.conditions = {100_mbps, 10ms}};
    options.settings.poll_interval = 1ms;
    LinkPair pair(options);
    pair.forward.next_hop = [link = DropTailQueue{rate, 500'000}, random = Random(1)](ByteCount byte_count,
                                                                                      TimePoint now) mutable {
      if (link.is_full(now)) return OptionalTime();
      return OptionalTime(now + link.add_packet(byte_count, now) + 10ms + from_seconds(0.01 * random.draw_fraction()));
    };
    for (int file = 0; file < 20; ++file) {
      pair.sender.backlog_symbols = 22;
      pair.run_for(500ms);
    }
    EXPECT_GT(pair.sender.get_status().capacity / rate, 0.85);
    EXPECT_GT(pair.measure_efficiency(5s) * (100_mbps / rate), 0.9);
    EXPECT_LT(pair.sender.get_status().capacity / rate, 1.2);
  }
}

TEST(SharedBottleneckTest, BackhaulTellsOverflowFromRandomLoss) {
  for (const double loss : {0.001, 0.01, 0.1}) {
    SCOPED_TRACE(loss);
    SharedBottleneck network({200_mbps, 64'000});
    network.add_backhaul_links(loss);
    network.run_for(3s);
    const Measurement result = network.run_for(10s);
    EXPECT_GT(result.goodput, 0.85);
    EXPECT_LT(result.overflow, 0.02);
  }
}

TEST(SharedBottleneckTest, BackhaulWithRandomLossStartsAtItsFullRate) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(seed);
    LinkPairOptions options{.conditions = {1000_mbps, 10ms, 0.05}, .receiver_role = Role::Ground};
    options.seed = seed;
    LinkPair pair(options);
    pair.sender.backlog_symbols = std::numeric_limits<std::size_t>::max();
    for (int step = 0; step < 100; ++step) {
      pair.run_for(10ms);
      if (pair.receiver.received_symbols == 0) continue;
      ASSERT_GT(pair.sender.get_status().capacity / 1000_mbps, 0.8) << step;
    }
    EXPECT_GT(pair.receiver.received_symbols * kSymbolBytes, 1000_mbps * 600ms);
  }
}

TEST(SharedBottleneckTest, ShortPauseOfBackhaulIsNotOverflow) {
  SharedBottleneck network({1500_mbps, 80'000'000});
  network.add_link({.conditions = {1000_mbps, 20ms}, .receiver_role = Role::Ground});
  network.run_for(1s);
  const double initial_goodput = network.run_for(300ms).goodput;
  for (const Duration pause : {20ms, 30ms, 40ms}) {
    SCOPED_TRACE(pause / 1ms);
    network.queue.busy_until += pause;
    network.run_for(200ms);
    EXPECT_GT(network.run_for(300ms).goodput, 0.98 * initial_goodput);
  }
}

/// The backhaul loses 5% of its packets from its third second on. `early_percent` of its bursts arrive 4 ms early.
double measure_lossy_backhaul_efficiency(std::uint64_t early_percent) {
  LinkPairOptions options{.conditions = {400_mbps, 200us}, .receiver_role = Role::Ground};
  options.settings.poll_interval = 1ms;
  options.settings.backhaul_group = std::make_shared<BackhaulGroup>(kPacketBytes, 1ms, kStartTime);
  LinkPair pair(options);
  pair.forward.next_hop = [=, random = Random(1), burst_time = TimePoint(), delay = Duration()](ByteCount,
                                                                                                TimePoint now) mutable {
    if (std::exchange(burst_time, now) != now) delay = random.draw_below(100) < early_percent ? 0ms : 4ms;
    return now > kStartTime + 2s && random.draw_below(100) < 5 ? std::nullopt : OptionalTime(now + delay);
  };
  pair.measure_efficiency(15s);
  return pair.measure_efficiency(2s);
}

TEST(SharedBottleneckTest, RareEarlyPacketsDoNotSlowALossyBackhaul) {
  for (const std::uint64_t early_percent : {0, 1, 3, 10, 30})
    EXPECT_GT(measure_lossy_backhaul_efficiency(early_percent), 0.9) << early_percent;
}

TEST(SharedBottleneckTest, JitterDoesNotLowerTheCapacity) {
  LinkPairOptions options{.conditions = {400_mbps, kBackhaulDelay}};
  options.settings.poll_interval = 1ms;
  LinkPair pair(options);
  // A faster router pauses for 4 ms before one packet in a hundred, and then catches up.
  pair.forward.next_hop = [random = Random(1), router = DropTailQueue{2000_mbps}](ByteCount byte_count,
                                                                                  TimePoint now) mutable {
    if (random.draw_below(100) == 0) router.busy_until = std::max(router.busy_until, now + 4ms);
    return std::optional(now + kBackhaulDelay + router.add_packet(byte_count, now));
  };
  pair.measure_efficiency(1s);
  Rate min_capacity = 400_mbps;
  for (int step = 0; step < 5000; ++step) {
    pair.sender.backlog_symbols = 8;
    pair.run_step();
    min_capacity = std::min(min_capacity, pair.sender.get_status().capacity);
  }
  EXPECT_GT(min_capacity.to_megabits_per_second(), 150);
}

TEST(SharedBottleneckTest, PolicerBelowTheSmallestWindowIsNotFlooded) {
  for (const Role role : {Role::Ground, Role::Station}) {
    for (const ByteCount bucket_bytes : {10'000, 250'000}) {
      SCOPED_TRACE(testing::Message() << to_string(role) << ", " << bucket_bytes << " bytes");
      LinkPairOptions options{.conditions = {20_mbps, 5ms}, .receiver_role = role};
      options.settings.poll_interval = 1ms;
      LinkPair pair(options);
      pair.forward.next_hop = make_policer(2_mbps, bucket_bytes);
      pair.measure_efficiency(5s);
      const ByteCount initial_bytes = pair.sender.get_counters().sent_bytes;
      EXPECT_GT(pair.measure_efficiency(30s), 0.09);
      EXPECT_LT(pair.sender.get_counters().sent_bytes - initial_bytes, 3_mbps * 30s);
      pair.forward.next_hop = nullptr;
      pair.run_for(10s);
      EXPECT_GT(pair.measure_efficiency(5s), 0.9);
    }
  }
}

TEST(SharedBottleneckTest, SlowChannelThatLosesMostPacketsKeepsItsRate) {
  LinkPair pair({.conditions = {4_mbps, 10ms}, .receiver_role = Role::Station});
  ASSERT_TRUE(pair.run_until_usable());
  pair.forward.filter = [random = Random(1)](ByteView /*datagram*/) mutable { return random.draw_fraction() < 0.4; };
  pair.measure_efficiency(20s);
  EXPECT_GT(pair.measure_efficiency(120s), 0.85 * 0.4);
}

TEST(SharedBottleneckTest, BurstOfLossLeavesNoLimitOnALossyLink) {
  LinkPairOptions options{.conditions = {10_mbps, 5ms, 0.1}, .receiver_role = Role::Station};
  options.settings.poll_interval = 1ms;
  LinkPair pair(options);
  pair.measure_efficiency(5s);
  pair.forward.filter = [random = Random(1)](ByteView /*datagram*/) mutable { return random.draw_fraction() < 0.15; };
  ASSERT_TRUE(pair.run_until([&] { return pair.sender.get_status().capacity < 2_mbps; }, 4s));
  pair.forward.filter = nullptr;
  EXPECT_GT(pair.measure_efficiency(60s), 0.88);
}

TEST(SharedBottleneckTest, ShortOutageOfALossyLinkIsNotOverflow) {
  for (const std::uint64_t seed : {1, 2, 3, 4}) {
    LinkPair pair({.conditions = {100_mbps, 10ms}, .receiver_role = Role::Station, .seed = seed});
    pair.forward = ImpairedChannel({{kStartTime, kStartTime + 5s, 0, {100_mbps, 10ms, 0.03}},
                                    {kStartTime + 5125ms, kEndOfTime, 0, {100_mbps, 10ms, 0.13}}},
                                   seed);
    pair.measure_efficiency(5200ms);
    EXPECT_GT(pair.measure_efficiency(8s), 0.95 * 0.87) << seed;
  }
}

TEST(SharedBottleneckTest, FadesAreNotOverflow) {
  for (const double loss : {0.01, 0.1, 0.3}) {
    for (const Duration mean_fade : {0ms, 2ms, 20ms, 200ms}) {
      SCOPED_TRACE(testing::Message() << loss << " loss, " << mean_fade / 1ms << " ms");
      LinkPair pair({.conditions = {100_mbps, 10ms, loss, mean_fade}});
      pair.measure_efficiency(loss > kMaxLaserLoss ? 40s : 1s);
      int slowed_count = 0;
      for (int step = 0; step < 400; ++step) {
        pair.run_for(100ms);
        const LinkStatus& status = pair.sender.get_status();
        if (status.capacity < 0.95 * 100_mbps * (1 - status.loss)) ++slowed_count;
      }
      EXPECT_EQ(slowed_count, 0);
    }
  }
}

TEST(SharedBottleneckTest, LaserLinkWithHighRandomLossStartsAtItsFullRate) {
  for (const double loss : {0.13, 0.16, 0.25}) {
    LinkPair pair({.conditions = {30_mbps, 20ms, loss}});
    ASSERT_TRUE(pair.run_until_usable());
    EXPECT_GT(pair.measure_efficiency(20s), 0.94) << loss;
  }
}

TEST(SharedBottleneckTest, LossInFadesThatDoesNotFallWithTheRateRaisesTheBound) {
  for (const Rate rate : {10_mbps, 40_mbps}) {
    LinkPair pair({.conditions = {rate, 10ms, 0.18, 7ms}});
    pair.measure_efficiency(40s);
    EXPECT_GT(pair.measure_efficiency(60s), 0.97) << rate / 1_mbps;
  }
}

TEST(SharedBottleneckTest, HigherLossOfTheNextContactInOneSessionIsNotOverflow) {
  LinkPair pair({.conditions = {100_mbps, 10ms, 0.014}});
  const LinkConditions next_conditions{100_mbps, 18ms, 0.06};
  for (ImpairedChannel* channel : {&pair.forward, &pair.reverse}) {
    *channel = ImpairedChannel({{kStartTime, kStartTime + 10s, 0, pair.options.conditions},
                                {kStartTime + 14s, kEndOfTime, 0, next_conditions}},
                               /*seed=*/1);
  }
  pair.measure_efficiency(14s);
  for (int step = 0; step < 300; ++step) {
    pair.run_step();
    ASSERT_GT(pair.sender.get_status().capacity / 100_mbps, 0.8) << step;
  }
  EXPECT_EQ(pair.sender.get_counters().sessions_established, 1);
}

TEST(SharedBottleneckTest, LastingMildOverloadDoesNotKeepRaisingTheBounds) {
  constexpr int kLinkCount = 9;
  SharedBottleneck network({1000_mbps, 250'000});
  network.add_laser_links(kLinkCount, 100_mbps);
  network.run_for(3s);
  network.queue.rate = 600_mbps;
  network.run_for(40s);
  const Measurement result = network.run_for(20s);
  EXPECT_GT(result.goodput, 0.9);
  EXPECT_LT(result.overflow, 0.065);
}

TEST(SharedBottleneckTest, LaserLinksOfSeveralNodesShareAnUplinkThatDropsPackedDatagrams) {
  constexpr int kLinkCount = 9;
  SharedBottleneck network({1000_mbps, 250'000});
  network.add_laser_links(kLinkCount, 400_mbps);
  network.run_for(5s);
  const Measurement result = network.run_for(20s);
  EXPECT_GT(result.goodput, 0.92);
  EXPECT_GT(result.min_link_goodput, 0.1 / kLinkCount);
  // Expected to fail: each link takes a different part of the overflow for the loss of its own channel.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(result.min_link_goodput, 0.8 / kLinkCount), "min_link_goodput");
  EXPECT_LT(result.overflow, 0.065);
  EXPECT_NEAR(result.mean_capacity * kLinkCount, result.goodput, 0.15);

  network.queue = {kLinkCount * 400_mbps, 4'000'000};
  network.run_for(12s);
  EXPECT_GT(network.run_for(2s).goodput, 0.87);
}

TEST(SharedBottleneckTest, LaserLinksLimitTheirOverflowWithAnySeed) {
  double max_overflow = 0;
  for (std::uint64_t seed = 10; seed <= 80 && max_overflow < 0.065; seed += 10) {
    SharedBottleneck network({1000_mbps, 250'000});
    network.first_seed = seed;
    network.add_laser_links(/*link_count=*/9, 400_mbps);
    network.run_for(5s);
    max_overflow = std::max(max_overflow, network.run_for(20s).overflow);
  }
  EXPECT_LT(max_overflow, 0.065);
}

}  // namespace
}  // namespace crossflow
