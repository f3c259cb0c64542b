// With any number of threads, a network must send and accept exactly what the links would on their own.
#include <gtest/gtest.h>
#include <poll.h>

#include <filesystem>

#include "base/core/random.hpp"
#include "base/crypto/key_update.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/cooperative_pool.hpp"
#include "daemon/udp/udp_network.hpp"
#include "mesh/link/handoff_sender.hpp"
#include "mesh/link/packet_opener.hpp"

namespace crossflow {
namespace {

constexpr unsigned kTestPacketsPerKeyLog2 = 12;
constexpr std::size_t kMaxBurstHandoffs = 24;
/// Enough for two key updates.
constexpr std::size_t kTotalPackets = 9000;

std::unique_ptr<PacketCipher> make_cipher() { return make_updating_cipher({1}, kTestPacketsPerKeyLog2); }

std::ptrdiff_t count_threads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

struct RecordingSink final : DatagramSink {
  std::vector<Bytes> datagrams;

  MutableByteView append_datagram(PortIndex /*port*/, std::size_t size) override {
    return datagrams.emplace_back(size);
  }
};

/// Every instance produces the same packets.
class PacketSource {
 public:
  bool is_express = false;
  ProactiveRepair proactive{.loss_event_rate = 0.1, .min_margin = 1};  ///< These mixtures do not depend on the load.

  /// Sends originals, a padded original, more mixtures than one group has, and three short control packets.
  void send_burst(std::size_t handoff_count, DatagramSink& sink) {
    for (std::size_t index = 0; index < handoff_count; ++index) sender_.add_batch(make_batch(), proactive);
    sender_.send_packets(sender_.get_queued_packets(), TimePoint(), sink);
    for (int index = 0; index < 3; ++index) sealer_.send_packet(PacketType::Control, Bytes(1000), 0, sink);
  }

  void overwrite_sent_symbols() {
    std::vector<SymbolBatch> batches = sender_.take_unconfirmed_batches();
    for (; !batches.empty(); batches.pop_back()) {
      for (const Symbol& symbol : batches.back().symbols) std::ranges::fill(symbol.get_bytes(), 0xff);
    }
  }

  PacketSource() {
    Feedback feedback;
    feedback.receive_limit = 1 << 20;
    sender_.handle_feedback(feedback, 0, {});
  }

 private:
  SymbolBatch make_batch() {
    SymbolBatch batch{{.block = {random_(), 0, 64}, .row_mask = make_low_mask(64), .padding_bytes = 500}};
    batch.header.is_express = is_express;
    batch.header.is_ciphertext = batch_count_++ / 20 % 3 != 0;  // The receiver changes between its two modes.
    for (std::size_t row = 0; row < 64; ++row) {
      const Symbol& symbol = batch.symbols.emplace_back(SymbolFormat().get_symbol_bytes());
      std::ranges::fill(symbol.get_bytes(), static_cast<std::uint8_t>(random_()));
    }
    return batch;
  }

  Random random_{1};
  std::size_t batch_count_ = 0;
  LinkCounters counters_;
  PacketSealer sealer_{1, make_cipher(), counters_};
  HandoffSender sender_{{}, sealer_, counters_};
};

/// Records the number of each accepted packet, and the symbol of a data packet.
struct PacketRecorder final : DecryptionTarget {
  PacketOpener opener{make_cipher()};
  std::vector<std::pair<std::uint64_t, Bytes>> accepted;
  std::size_t datagram_count = 0;
  std::size_t decrypted_count = 0;

  void handle_datagram(ByteView datagram) {
    ++datagram_count;
    if (parse_packet_type(datagram) == PacketType::Control) {
      Bytes plaintext(datagram.size());
      if (const auto number = opener.open_packet(datagram, plaintext.data())) accepted.emplace_back(*number, Bytes());
    } else if (const auto packet = opener.open_data_packet(datagram, {}, TimePoint())) {
      accepted.emplace_back(packet->number, to_bytes(packet->symbol.get_bytes()));
    }
  }
  [[nodiscard]] ReceiveKey get_receive_key(PortIndex /*port*/) const override { return {opener.get_current_key(), {}}; }
  void handle_decrypted_packets(PortIndex /*port*/, const DecryptedPackets& decrypted, TimePoint /*now*/) override {
    datagram_count += decrypted.packets.size();
    decrypted_count += decrypted.packets.size();
    for (const DataPacket& packet : decrypted.packets) {
      if (opener.accept_number(decrypted.key, packet.number))
        accepted.emplace_back(packet.number, to_bytes(packet.symbol.get_bytes()));
    }
  }
};

/// Port 1 sends to port 0. The parameter is the thread count. Any load justifies all threads.
class PipelineTest : public testing::TestWithParam<UdpSettings> {
 protected:
  void SetUp() override {
    SocketAddress listen = *SocketAddress::parse("127.0.0.1:1");
    listen.storage.sin6_port = 0;
    ASSERT_TRUE(network->connect_port(0, {listen, listen}));
    input = {network->get_descriptors()[0], POLLIN, 0};
    SocketAddress peer;
    socklen_t size = sizeof(peer.storage);
    ASSERT_EQ(getsockname(input.fd, reinterpret_cast<sockaddr*>(&peer.storage), &size), 0);
    listen = *SocketAddress::parse("127.0.0.2:1");
    listen.storage.sin6_port = 0;
    ASSERT_TRUE(network->connect_port(1, {listen, peer}));

    int buffer_bytes = 0;
    size = sizeof(buffer_bytes);
    ASSERT_EQ(getsockopt(input.fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size), 0);
    burst_handoffs = std::clamp<std::size_t>(buffer_bytes / 200'000, 1, kMaxBurstHandoffs);
  }

  void receive_until(const std::function<bool()>& condition, const std::function<void(ByteView)>& handle_datagram) {
    while (!condition() && poll(&input, 1, 60'000) > 0) {
      network->receive_datagrams(
          read_wall_clock(), [&](PortIndex, ByteView datagram, TimePoint, TimePoint) { handle_datagram(datagram); });
    }
  }

  std::vector<Bytes> receive_datagrams(std::size_t count) {
    std::vector<Bytes> datagrams;
    receive_until([&] { return datagrams.size() >= count; },
                  [&](ByteView datagram) { datagrams.push_back(to_bytes(datagram)); });
    return datagrams;
  }

  const std::unique_ptr<UdpNetwork> network =
      make_udp_network(std::array{PortEndpoints{"first"}, PortEndpoints{"second"}}, GetParam());
  pollfd input{};
  std::size_t burst_handoffs = 0;  ///< A burst of this size fits in the socket's buffer.
  PacketSource source;
  PacketSource reference_source;
};

TEST_P(PipelineTest, SendsTheSameBytesInTheSameOrderAcrossKeyUpdates) {
  for (int burst_index = 0; network->get_counters().sent_datagrams < kTotalPackets; ++burst_index) {
    RecordingSink expected;
    reference_source.send_burst(burst_handoffs, expected);
    source.send_burst(burst_handoffs, network->get_sink({}));
    if (burst_index % 2 == 0) source.overwrite_sent_symbols();
    network->flush_datagrams();
    ASSERT_TRUE(receive_datagrams(expected.datagrams.size()) == expected.datagrams) << "burst " << burst_index;
  }
}

TEST_P(PipelineTest, AcceptsTheSamePacketsDespiteCorruptionReplaysAndKeyUpdates) {
  PacketRecorder expected;
  PacketRecorder actual;
  network->set_decryption_target(actual);
  while (expected.datagram_count < kTotalPackets) {
    RecordingSink sink;
    source.send_burst(burst_handoffs, sink);
    sink.datagrams[10].back() ^= 1;
    sink.datagrams[20] = sink.datagrams[19];
    sink.datagrams[30].resize(3);
    for (const Bytes& datagram : sink.datagrams) {
      expected.handle_datagram(datagram);
      std::ranges::copy(datagram, network->get_sink({}).append_datagram(1, datagram.size()).begin());
    }
    network->flush_datagrams();
    receive_until([&] { return actual.datagram_count >= expected.datagram_count; },
                  [&](ByteView datagram) { actual.handle_datagram(datagram); });
    EXPECT_EQ(expected.accepted.size(), sink.datagrams.size() - 3);
    ASSERT_TRUE(std::exchange(actual.accepted, {}) == std::exchange(expected.accepted, {}));
  }
  EXPECT_GT(actual.decrypted_count, kTotalPackets / 2);
}

/// With another `max_utilization`, the thread count depends on the machine's load.
class EagerPipelineTest : public PipelineTest {};

TEST_P(EagerPipelineTest, StartsThreadsOnlyForALargeBurst) {
  const std::ptrdiff_t initial_count = count_threads();
  for (int step = 0; step < 20; ++step) {
    source.send_burst(1, network->get_sink({}));
    network->flush_datagrams();
    receive_datagrams(1);
  }
  EXPECT_LE(count_threads(), initial_count);
  source.send_burst(4 * kMaxBurstHandoffs, network->get_sink({}));
  EXPECT_EQ(count_threads() > initial_count, GetParam().thread_count > 1U);
}

constexpr UdpSettings kEagerSettings[] = {{.thread_count = 1, .max_utilization = 0},
                                          {.thread_count = 4, .max_utilization = 0}};

std::string format_thread_count(const testing::TestParamInfo<UdpSettings>& test) {
  return std::to_string(test.param.thread_count.value_or(0));
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, PipelineTest, testing::ValuesIn(kEagerSettings), format_thread_count);
INSTANTIATE_TEST_SUITE_P(ThreadCounts, EagerPipelineTest, testing::ValuesIn(kEagerSettings), format_thread_count);
INSTANTIATE_TEST_SUITE_P(DefaultUtilization, PipelineTest, testing::Values(UdpSettings{.thread_count = 4}),
                         format_thread_count);

/// A pool without jobs, whose owner requests threads once a millisecond of virtual time.
struct LoadedPool {
  explicit LoadedPool(std::size_t thread_count)
      : pool(thread_count, UdpSettings().max_utilization, [](CooperativePool::Lock&, std::size_t) { return false; }) {}

  void run_steps(Duration busy_time) {
    for (int step = 0; step < 200; ++step, now += 1ms) {
      pool.set_owner_busy(true, now);
      pool.set_owner_busy(false, now + busy_time);
      CooperativePool::Lock lock = pool.acquire_lock();
      pool.request_threads(lock, 3, now + busy_time);
    }
  }

  CooperativePool pool;
  TimePoint now;
};

TEST(CooperativePoolTest, StartsAThreadOnlyWhenTheOwnerIsSaturated) {
  LoadedPool loaded(4);
  const std::ptrdiff_t initial_count = count_threads();
  loaded.run_steps(700us);
  EXPECT_LE(count_threads(), initial_count);
  loaded.run_steps(950us);
  EXPECT_GT(count_threads(), initial_count);
}

TEST(CooperativePoolTest, ReportsHighLoadOnlyWhileItLasts) {
  LoadedPool loaded(1);
  for (const Duration busy_time : {700us, 950us, 700us}) {
    loaded.run_steps(busy_time);
    EXPECT_EQ(loaded.pool.has_high_load(), busy_time == 950us);
  }
}

TEST(HandoffSenderTest, HighLoadLeavesProactiveMixturesOnlyToExpressData) {
  struct CountingOffload final : DatagramSink, PacketOffload {
    Bytes datagram;
    Ticket packet_count = 0;
    bool is_load_high = false;

    MutableByteView append_datagram(PortIndex, std::size_t size) override { return datagram = Bytes(size); }
    PacketOffload* find_offload(PortIndex) override { return this; }
    Ticket defer_packet(PortIndex, const SharedKey&, const DeferredPacket&) override { return ++packet_count; }
    void wait_for_packets(Ticket) override {}
    [[nodiscard]] bool has_high_load() const override { return is_load_high; }
  } offload;
  PacketSource source;
  source.proactive = {.loss_event_rate = 0.1, .has_spare_capacity = true};
  const auto count_handoff_packets = [&] {
    const PacketOffload::Ticket initial_count = offload.packet_count;
    source.send_burst(1, offload);
    return offload.packet_count - initial_count;
  };
  EXPECT_GT(count_handoff_packets(), 64);
  offload.is_load_high = true;
  EXPECT_EQ(count_handoff_packets(), 64);
  source.is_express = true;
  EXPECT_GT(count_handoff_packets(), 64 + 10);
}

TEST(PacketOpenerTest, RejectsAPacketThatWasDecryptedWithTheKeyOfAnotherSession) {
  const SharedKey previous_key = make_cipher()->get_current_key();
  PacketOpener opener(make_updating_cipher({2}));
  EXPECT_FALSE(opener.accept_number(*previous_key, 1));
  EXPECT_TRUE(opener.accept_number(*opener.get_current_key(), 1));
}

}  // namespace
}  // namespace crossflow
