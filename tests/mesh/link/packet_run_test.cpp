// A link that takes decrypted runs must behave exactly as one that takes each datagram.
#include <gtest/gtest.h>

#include "mesh/link/packet_offload.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

/// Gives all datagrams of a poll one arrival time, as receive offload does.
class BatchingReceiver {
 public:
  explicit BatchingReceiver(bool forms_runs) : forms_runs_(forms_runs) {}

  std::size_t long_run_count = 0;

  void handle_datagram(Link& link, ByteView datagram, TimePoint now) {
    const auto [key, format] = link.get_receive_key();
    if (forms_runs_ && key && is_data_packet(datagram) &&
        decryptor_.decrypt_packet(*make_packet_cipher(key->key), key->first_number, datagram, format, now, packets_,
                                  /*may_extend_run=*/!packets_.runs.empty())) {
      byte_count_ += datagram.size();
      return;
    }
    deliver_runs(link, now);
    link.handle_datagram(datagram, now, now);
  }

  void deliver_runs(Link& link, TimePoint now) {
    if (packets_.runs.empty()) return;
    long_run_count += std::ranges::count_if(packets_.runs, [](const IncomingRun& run) { return run.offset_mask > 1; });
    link.handle_decrypted_packets(
        {*link.get_receive_key().key, packets_.runs, packets_.symbols, std::exchange(byte_count_, 0), now}, now);
    packets_ = {};
  }

 private:
  bool forms_runs_;
  DataPacketDecryptor decryptor_;
  DataPacketDecryptor::Output packets_;
  ByteCount byte_count_ = 0;
};

struct Trace {
  std::vector<Bytes> feedback;
  std::array<std::uint64_t, 4> counters{};
  std::size_t long_run_count = 0;
};

Trace run_link(std::uint64_t seed, bool forms_runs) {
  LinkPairOptions options{.settings = {.symbol_format = {kMinMtu}, .poll_interval = 2ms}, .seed = seed};
  options.conditions.rate = 50_mbps;
  options.conditions.loss = 0.04 * static_cast<double>(seed % 4);
  options.conditions.corruption = 0.01;
  options.conditions.duplication = options.conditions.reordering = seed % 3 == 0 ? 0 : 0.03;
  options.conditions.max_extra_delay = seed % 3 == 1 ? 3ms : 40ms;
  LinkPair pair(options);
  Trace trace;
  BatchingReceiver receiver(forms_runs);
  Random random(seed);
  std::vector<Bytes> previous_datagrams;
  pair.forward.deliver = [&](std::vector<Bytes> datagrams, TimePoint now) {
    // Whole runs are late, or arrive twice.
    if (random.draw_below(20) == 0) datagrams.swap(previous_datagrams);
    if (random.draw_below(20) == 0) previous_datagrams = datagrams;
    for (const Bytes& datagram : datagrams) receiver.handle_datagram(*pair.receiver.link, datagram, now);
    receiver.deliver_runs(*pair.receiver.link, now);
  };
  pair.reverse.filter = [&](ByteView datagram) {
    trace.feedback.push_back(to_bytes(datagram));
    return true;
  };
  pair.sender.is_ciphertext = seed % 2 == 0;
  pair.sender.batch_row_mask = seed % 5 == 0 ? make_low_mask(64) : random() | 1;
  pair.sender.backlog_symbols = 3000;
  EXPECT_TRUE(pair.run_until([&] { return pair.receiver.received_symbols == 3000; }, 20s));
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
  const LinkCounters& counters = pair.receiver.get_counters();
  trace.counters = {counters.received_bytes, counters.received_data_packets, counters.non_innovative_packets,
                    counters.rejected_packets};
  trace.long_run_count = receiver.long_run_count;
  return trace;
}

TEST(PacketRunTest, GivesTheSameFeedbackAndCountersAsSinglePackets) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const Trace expected = run_link(seed, /*forms_runs=*/false);
    const Trace actual = run_link(seed, /*forms_runs=*/true);
    EXPECT_GT(actual.long_run_count, 100);
    EXPECT_TRUE(actual.feedback == expected.feedback);
    EXPECT_EQ(actual.counters, expected.counters);
  }
}

TEST(PacketRunTest, IsRejectedIfItWasDecryptedWithTheKeyOfAnotherSession) {
  LinkPair pair({.settings = {}});
  ASSERT_TRUE(pair.run_until_usable());
  Link& link = *pair.receiver.link;
  const IncomingRun run{.first_number = 1000, .header = {{.block = {1, 0, 1}, .row_mask = 1}}};
  for (const bool is_current : {false, true}) {
    Symbol symbol(SymbolFormat().get_symbol_bytes());
    const NumberedKey other_key = *link.get_receive_key().key;
    link.handle_decrypted_packets({is_current ? *link.get_receive_key().key : other_key, {&run, 1}, {&symbol, 1}},
                                  pair.now);
    EXPECT_EQ(link.get_counters().received_data_packets, is_current ? 1 : 0);
  }
}

}  // namespace
}  // namespace crossflow
