// An authenticated but faulty peer sends one handoff, with a partial mixture, in both formats of data packet.
#include "mesh/link/handoff_receiver.hpp"
#include "mesh/link/packet_offload.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace crossflow {
namespace {

constexpr SymbolFormat kFormat{kMinMtu};

struct BatchCounter final : LinkObserver {
  void on_link_up(PortIndex /*port*/, const NodeIdentity& /*peer*/, TimePoint /*now*/) override {}
  void on_link_down(PortIndex /*port*/, TimePoint /*now*/) override {}
  void on_batch_returned(PortIndex /*port*/, SymbolBatch /*batch*/, TimePoint /*now*/) override {}
  void on_message(PortIndex /*port*/, MessageChannel /*channel*/, Bytes /*message*/, TimePoint /*now*/) override {}
  void on_batch_received(PortIndex /*port*/, SymbolBatch batch, TimePoint /*now*/) override {
    CROSSFLOW_CHECK(batch.symbols.size() == batch.get_symbol_count());
    symbol_count += batch.symbols.size();
  }

  std::size_t symbol_count = 0;
};

/// Both formats, and the reception into a symbol's block, must give the same packet.
std::optional<DataPacket> transfer_packet(ByteView plaintext) {
  const std::unique_ptr<PacketCipher> cipher = make_packet_cipher({});
  Bytes encrypted(plaintext.size() + kSealingOverheadBytes);
  seal_packet(*cipher, PacketType::Data, 1, plaintext, encrypted);
  Bytes authenticated(encrypted.size());
  const ByteView symbol = plaintext.subspan(kDataHeaderBytes);
  write_ciphertext_framing(*cipher, 1, plaintext.first(kDataHeaderBytes), symbol, authenticated.data());
  std::ranges::copy(symbol, authenticated.begin() + kFramingBytes);
  Symbol holder(kFormat.get_symbol_bytes());
  const MutableByteView held = holder.get_block().first(std::min(authenticated.size(), holder.get_block().size()));
  std::copy_n(authenticated.begin(), held.size(), held.begin());

  DataPacketDecryptor decryptor;
  const std::optional<DataPacket> expected = decryptor.decrypt_packet(*cipher, 0, encrypted, kFormat, {});
  std::optional<DataPacket> packets[] = {decryptor.decrypt_packet(*cipher, 0, authenticated, kFormat, {}),
                                         decryptor.decrypt_packet(*cipher, 0, held, kFormat, {}, &holder)};
  for (const std::optional<DataPacket>& packet : packets) {
    CROSSFLOW_CHECK(packet.has_value() == expected.has_value());
    CROSSFLOW_CHECK(!packet || std::ranges::equal(packet->symbol.get_bytes(), expected->symbol.get_bytes()));
  }
  return std::move(packets[1]);
}

bool run_data_packet_script(MessageMutator& mutator) {
  const BatchHeader batch{.block = {1, 0, 4}, .row_mask = 0b1111, .padding_bytes = 400};
  const BatchHeader lost_rows{.block = batch.block, .row_mask = 0b0110};
  const DataHeader headers[] = {{batch},
                                {.batch = batch, .coding_index = 3},
                                {.batch = lost_rows, .is_mixed = true, .is_partial = true},
                                {.batch = lost_rows, .coding_index = 1, .is_mixed = true, .is_partial = true}};
  BatchCounter counter;
  LinkCounters counters;
  HandoffReceiver receiver({}, counter, counters);
  receiver.set_limit(100);
  std::array<std::uint8_t, 100> reports;
  for (const DataHeader& header : headers) {
    Feedback feedback;
    receiver.fill_feedback(feedback, /*reports_new_masks=*/true, reports);
    Bytes plaintext(kDataHeaderBytes);
    encode_data_header(header, {}, plaintext.data());
    mutator.mutate_message(plaintext);
    std::uint16_t symbol_bytes = kFormat.get_symbol_bytes() - header.get_padding_bytes();
    mutator.mutate_fields(symbol_bytes);
    plaintext.resize(kDataHeaderBytes + symbol_bytes, 0x55);
    if (auto packet = transfer_packet(plaintext)) receiver.handle_packet(packet->header, std::move(packet->symbol), {});
  }
  receiver.deliver_received_rows({});
  return counter.symbol_count == std::size(headers);
}

}  // namespace

void add_data_packet_target(FuzzTargets& targets) {
  targets.push_back(make_script_target("data_packets", /*max_skip_count=*/7, run_data_packet_script));
}

}  // namespace crossflow
