// An authenticated but faulty peer sends a handoff with a partial mixture, and a run of rows, in both formats of data
// packet.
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

using Packets = DataPacketDecryptor::Output;

/// Appends the packet to `runs`. Both formats, the reception into a symbol's block, and the extension of a run must
/// give the same packet. Returns false if it is rejected.
bool transfer_packet(std::uint64_t number, ByteView plaintext, DataPacketDecryptor& decryptor, Packets& runs,
                     bool may_extend_run) {
  const std::unique_ptr<PacketCipher> cipher = make_packet_cipher({});
  Bytes encrypted(plaintext.size() + kSealingOverheadBytes);
  seal_packet(*cipher, PacketType::Data, number, plaintext, encrypted);
  Bytes authenticated(encrypted.begin(), encrypted.begin() + kFramingBytes);
  authenticated[0] = encode_packet_type(PacketType::CiphertextData);
  const ByteView symbol = plaintext.subspan(kDataHeaderBytes);
  cipher->seal(number | kSecondNonceBit, symbol, plaintext.first(kDataHeaderBytes), &authenticated[kSealedPrefixBytes]);
  authenticated.insert(authenticated.end(), symbol.begin(), symbol.end());
  Symbol holder(kFormat.get_symbol_bytes());
  const MutableByteView held = holder.get_block().first(std::min(authenticated.size(), holder.get_block().size()));
  std::copy_n(authenticated.begin(), held.size(), held.begin());

  Packets singles;
  const bool is_valid = DataPacketDecryptor().decrypt_packet(*cipher, 0, encrypted, kFormat, {}, singles);
  CROSSFLOW_CHECK(DataPacketDecryptor().decrypt_packet(*cipher, 0, authenticated, kFormat, {}, singles) == is_valid);
  CROSSFLOW_CHECK(decryptor.decrypt_packet(*cipher, 0, held, kFormat, {}, runs, may_extend_run, &holder) == is_valid);
  if (!is_valid) return false;
  const IncomingRun last = runs.runs.back().select_packets(std::bit_floor(runs.runs.back().offset_mask));
  const auto encode_header = [](const IncomingRun& packet) {
    EncodedDataHeader header;
    encode_data_header(packet.header, {}, header.data());
    return header;
  };
  for (std::size_t index = 0; index < singles.runs.size(); ++index) {
    CROSSFLOW_CHECK(last.first_number == number && encode_header(last) == encode_header(singles.runs[index]));
    CROSSFLOW_CHECK(std::ranges::equal(runs.symbols.back().get_bytes(), singles.symbols[index].get_bytes()));
  }
  return true;
}

bool run_data_packet_script(MessageMutator& mutator) {
  const BatchHeader batch{.block = {1, 0, 4}, .row_mask = 0b1111, .padding_bytes = 400};
  const BatchHeader lost_rows{.block = batch.block, .row_mask = 0b0110};
  const BatchHeader unpadded{.block = {2, 0, 4}, .row_mask = 0b1101};
  const DataHeader headers[] = {{batch},
                                {.batch = batch, .coding_index = 3},
                                {.batch = lost_rows, .is_mixed = true, .is_partial = true},
                                {.batch = lost_rows, .coding_index = 1, .is_mixed = true, .is_partial = true},
                                {.batch = unpadded, .handoff_id = 1},
                                {.batch = unpadded, .handoff_id = 1, .coding_index = 1, .is_back_to_back = true},
                                {.batch = unpadded, .handoff_id = 1, .coding_index = 2, .is_back_to_back = true}};
  BatchCounter counter;
  LinkCounters counters;
  HandoffReceiver receiver({}, counter, counters);
  receiver.set_limit(100);
  std::array<std::uint8_t, 100> reports;
  Feedback feedback;
  receiver.fill_feedback(feedback, /*reports_new_masks=*/true, reports);
  DataPacketDecryptor decryptor;
  Packets packets;
  bool follows_packet = false;
  for (std::uint64_t number = 0; const DataHeader& header : headers) {
    Bytes plaintext(kDataHeaderBytes);
    encode_data_header(header, {}, plaintext.data());
    mutator.mutate_message(plaintext);
    std::uint16_t symbol_bytes = kFormat.get_symbol_bytes() - header.get_padding_bytes();
    mutator.mutate_fields(symbol_bytes);
    plaintext.resize(kDataHeaderBytes + symbol_bytes, 0x55);
    follows_packet = transfer_packet(++number, plaintext, decryptor, packets, follows_packet);
  }
  std::span<Symbol> symbols = packets.symbols;
  for (const IncomingRun& run : packets.runs) {
    receiver.handle_run(run, symbols.first(run.get_packet_count()), {});
    receiver.fill_feedback(feedback, /*reports_new_masks=*/true, reports);
    symbols = symbols.subspan(run.get_packet_count());
  }
  receiver.deliver_received_rows({});
  return counter.symbol_count == std::size(headers) && packets.runs.size() == 5;
}

}  // namespace

void add_data_packet_target(FuzzTargets& targets) {
  targets.push_back(make_script_target("data_packets", /*max_skip_count=*/13, run_data_packet_script));
}

}  // namespace crossflow
