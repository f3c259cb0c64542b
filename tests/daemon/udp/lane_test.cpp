// With any number of threads, a network must send and accept exactly what the links would on their own.
#include "daemon/udp/lane.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <filesystem>

#include "base/core/random.hpp"
#include "base/crypto/key_update.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/udp/lane_threads.hpp"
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

SocketAddress get_bound_address(int descriptor) {
  SocketAddress address;
  socklen_t size = sizeof(address.storage);
  EXPECT_EQ(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address.storage), &size), 0);
  return address;
}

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

  /// Sends originals, some of them padded, more mixtures than one group has, and three short control packets.
  void send_burst(std::size_t handoff_count, DatagramSink& sink) {
    for (std::size_t index = 0; index < handoff_count; ++index) sender_.add_batch(make_batch(), proactive);
    sender_.send_packets(sender_.get_queued_packets(), TimePoint(), sink);
    for (int index = 0; index < 3; ++index) sealer_.send_packet(PacketType::Control, Bytes(1000), sink);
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
    if (batch_count_ % 4 != 0) batch.header.padding_bytes = 0;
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

/// Records the number of each accepted packet, and the header and symbol of a data packet.
struct PacketRecorder final : DecryptionTarget {
  PacketOpener opener{make_cipher()};
  std::vector<std::pair<std::uint64_t, Bytes>> accepted;
  std::size_t datagram_count = 0;
  std::size_t decrypted_count = 0;
  std::size_t run_count = 0;

  void handle_datagram(ByteView datagram) {
    ++datagram_count;
    if (parse_packet_type(datagram) == PacketType::Control) {
      Bytes plaintext(datagram.size());
      if (const auto number = opener.open_packet(datagram, plaintext.data())) accepted.emplace_back(*number, Bytes());
    } else if (auto* packet = opener.decrypt_data_packet(datagram, {}, TimePoint())) {
      accept_packet(packet->runs.front(), packet->symbols.front());
    }
  }
  void accept_packet(const IncomingRun& packet, const Symbol& symbol) {
    Bytes bytes(kDataHeaderBytes);
    encode_data_header(packet.header, packet.header.batch.deadline, bytes.data());
    bytes.insert(bytes.end(), symbol.get_bytes().begin(), symbol.get_bytes().end());
    if (opener.accept_run(packet)) accepted.emplace_back(packet.first_number, std::move(bytes));
  }
  [[nodiscard]] ReceiveKey get_receive_key(PortIndex /*port*/) const override { return {opener.get_current_key(), {}}; }
  void handle_decrypted_packets(PortIndex /*port*/, const DecryptedPackets& decrypted, TimePoint /*now*/) override {
    datagram_count += decrypted.symbols.size();
    decrypted_count += decrypted.symbols.size();
    run_count += decrypted.runs.size();
    std::span<Symbol> symbols = decrypted.symbols;
    for (const IncomingRun& run : decrypted.runs) {
      run.visit_packets(
          symbols, [&](const IncomingRun& packet, std::span<Symbol> symbol) { accept_packet(packet, symbol.front()); });
      symbols = symbols.subspan(run.get_packet_count());
    }
  }
};

/// Port 1 sends to port 0. The parameter is the thread count. Any load justifies all threads.
class LaneTest : public testing::TestWithParam<UdpSettings> {
 protected:
  void SetUp() override {
    SocketAddress listen = *SocketAddress::parse("127.0.0.1:1");
    listen.storage.sin6_port = 0;
    ASSERT_TRUE(network->connect_port(0, {listen, listen}));
    input = {network->get_descriptors()[0], POLLIN, 0};
    const SocketAddress peer = get_bound_address(input.fd);
    listen = *SocketAddress::parse("127.0.0.2:1");
    listen.storage.sin6_port = 0;
    ASSERT_TRUE(network->connect_port(1, {listen, peer}));

    int buffer_bytes = 0;
    socklen_t size = sizeof(buffer_bytes);
    ASSERT_EQ(getsockopt(input.fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size), 0);
    burst_handoffs = std::clamp<std::size_t>(buffer_bytes / 200'000, 1, kMaxBurstHandoffs);
  }

  void receive_until(const std::function<bool()>& condition, const std::function<void(ByteView)>& handle_datagram) {
    const TimePoint deadline = TimePoint::clock::now() + 60s;
    while (!condition() && (network->get_wake_time() || poll(&input, 1, 60'000) > 0)) {
      ASSERT_LT(TimePoint::clock::now(), deadline);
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

TEST_P(LaneTest, SendsTheSameBytesInTheSameOrderAcrossKeyUpdates) {
  for (int burst_index = 0; network->get_counters().sent_datagrams < kTotalPackets; ++burst_index) {
    RecordingSink expected;
    reference_source.send_burst(burst_handoffs, expected);
    source.send_burst(burst_handoffs, network->get_sink({}));
    if (burst_index % 2 == 0) source.overwrite_sent_symbols();
    network->flush_datagrams();
    ASSERT_TRUE(receive_datagrams(expected.datagrams.size()) == expected.datagrams) << "burst " << burst_index;
  }
}

TEST_P(LaneTest, AcceptsTheSamePacketsDespiteCorruptionReplaysAndKeyUpdates) {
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
  EXPECT_LT(actual.run_count, actual.decrypted_count * 2 / 3);
}

TEST_P(LaneTest, LosesNoPacketWhilePortsChangeDuringABurst) {
  PacketRecorder recorder;
  network->set_decryption_target(recorder);
  SocketAddress listen = *SocketAddress::parse("127.0.0.1:1");
  listen.storage.sin6_port = 0;
  // Port 0 must then know its peer, because its socket no longer takes any sender.
  ASSERT_TRUE(network->connect_port(0, {listen, get_bound_address(network->get_descriptors()[1])}));
  for (PortIndex port = 2; network->get_counters().sent_datagrams < kTotalPackets;) {
    source.send_burst(burst_handoffs, network->get_sink({}));
    network->flush_datagrams();
    const auto change_ports_until_complete = [&] {
      network->add_port();
      EXPECT_TRUE(network->connect_port(port, {listen, *SocketAddress::parse("127.0.0.3:1")}));
      network->disconnect_port(port++);
      return recorder.datagram_count >= network->get_counters().sent_datagrams;
    };
    receive_until(change_ports_until_complete, [&](ByteView datagram) { recorder.handle_datagram(datagram); });
  }
  ASSERT_EQ(recorder.accepted.size(), network->get_counters().sent_datagrams);
  EXPECT_TRUE(std::ranges::is_sorted(recorder.accepted));
}

TEST_P(LaneTest, NeedsNoTimerOnceALargeBurstHasEnded) {
  source.send_burst(burst_handoffs, network->get_sink({}));
  network->flush_datagrams();
  receive_datagrams(network->get_counters().sent_datagrams);
  for (const TimePoint end = TimePoint::clock::now() + 60s; network->get_wake_time();
       std::this_thread::sleep_for(1ms)) {
    ASSERT_LT(TimePoint::clock::now(), end);
    network->receive_datagrams(read_wall_clock(), nullptr);
  }
}

TEST_P(LaneTest, KeepsItsAddressToItselfAfterALargeBurst) {
  source.send_burst(4 * kMaxBurstHandoffs, network->get_sink({}));
  source.overwrite_sent_symbols();
  network->flush_datagrams();
  const int descriptor = network->get_descriptors()[1];
  const SocketAddress address = get_bound_address(descriptor);
  NetworkCounters counters;
  EXPECT_FALSE(UdpSocket::open(address, {}, counters));

  // The kernel would spread these senders over all sockets that share the address.
  for (int index = 0; index < 50; ++index) {
    const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
    ASSERT_EQ(sendto(sender.get(), "x", 1, 0, address.data(), address.size()), 1);
    pollfd entry{descriptor, POLLIN, 0};
    ASSERT_EQ(poll(&entry, 1, 10'000), 1) << "sender " << index;
    ASSERT_EQ(recv(descriptor, nullptr, 0, MSG_TRUNC), 1);
  }
}

/// With another `max_utilization`, the thread count depends on the machine's load.
class EagerLaneTest : public LaneTest {};

TEST_P(EagerLaneTest, StartsThreadsOnlyForALargeBurst) {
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

INSTANTIATE_TEST_SUITE_P(ThreadCounts, LaneTest, testing::ValuesIn(kEagerSettings), format_thread_count);
INSTANTIATE_TEST_SUITE_P(ThreadCounts, EagerLaneTest, testing::ValuesIn(kEagerSettings), format_thread_count);
INSTANTIATE_TEST_SUITE_P(DefaultUtilization, LaneTest, testing::Values(UdpSettings{.thread_count = 4}),
                         format_thread_count);

TEST(LaneMemoryTest, ShortBatchesReserveFewSymbols) {
  SocketAddress address = *SocketAddress::parse("127.0.0.1:1");
  address.storage.sin6_port = 0;
  NetworkCounters counters;
  Result<UdpSocket> socket = UdpSocket::open(address, {.use_offload = false}, counters);
  ASSERT_TRUE(socket);
  constexpr std::size_t kSlotCount = std::tuple_size_v<ReceiveSlots>;
  constexpr SymbolFormat kFormat;
  address = get_bound_address(socket->get_descriptor());
  for (std::size_t index = 0; index < kSlotCount; ++index)
    std::ranges::fill(socket->append_datagram(address, kFormat.get_datagram_bytes()), 0);
  socket->flush_datagrams();

  Lane lane;
  pollfd input{socket->get_descriptor(), POLLIN, 0};
  for (std::size_t batch_count = 0; batch_count < kSlotCount;) {
    ASSERT_EQ(poll(&input, 1, 10'000), 1);
    std::size_t reserved_bytes = 0;
    for (const ReceivedBatch& batch : lane.read_batches(*socket, kSlotCount, kFormat.get_symbol_bytes())) {
      ++batch_count;
      for (const iovec& piece : batch.pieces) reserved_bytes += piece.iov_len;
    }
    EXPECT_GT(reserved_bytes, 0);
    EXPECT_LT(reserved_bytes, 300'000);
  }
}

/// Lanes without jobs, whose owner requests threads once a millisecond of virtual time.
struct LoadedThreads {
  explicit LoadedThreads(std::size_t thread_count)
      : threads(thread_count, UdpSettings().max_utilization, [](LaneThreads::Lock&, std::size_t) { return false; }) {}

  void run_steps(Duration busy_time) {
    for (int step = 0; step < 200; ++step, now += 1ms) {
      threads.set_owner_busy(true, now);
      threads.set_owner_busy(false, now + busy_time);
      LaneThreads::Lock lock = threads.acquire_lock();
      threads.request_threads(lock, /*job_count=*/100, now + busy_time);
    }
  }

  LaneThreads threads;
  TimePoint now;
};

TEST(LaneThreadsTest, StartsAThreadOnlyWhenTheOwnerIsSaturated) {
  LoadedThreads loaded(4);
  const std::ptrdiff_t initial_count = count_threads();
  loaded.run_steps(700us);
  EXPECT_LE(count_threads(), initial_count);
  loaded.run_steps(950us);
  EXPECT_GT(count_threads(), initial_count);
}

TEST(LaneThreadsTest, ReportsHighLoadOnlyWhileItLasts) {
  LoadedThreads loaded(1);
  for (const Duration busy_time : {700us, 950us, 700us}) {
    loaded.run_steps(busy_time);
    EXPECT_EQ(loaded.threads.has_high_load(), busy_time == 950us);
  }
}

TEST(HandoffSenderTest, HighLoadLeavesProactiveMixturesOnlyToExpressData) {
  struct CountingOffload final : DatagramSink, PacketOffload {
    Bytes datagram;
    Ticket packet_count = 0;
    bool is_load_high = false;

    MutableByteView append_datagram(PortIndex, std::size_t size) override { return datagram = Bytes(size); }
    PacketOffload* find_offload(PortIndex) override { return this; }
    Ticket defer_run(PortIndex, const SharedKey&, const OutgoingRun& run) override {
      return packet_count += run.get_packet_count();
    }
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

}  // namespace
}  // namespace crossflow
