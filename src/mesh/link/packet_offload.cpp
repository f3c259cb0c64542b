#include "mesh/link/packet_offload.hpp"

#include <algorithm>
#include <utility>

#include "base/wire/little_endian.hpp"
#include "mesh/link/handoff_mixture.hpp"

namespace crossflow {
namespace {

/// Returns the symbols of the first of `packets`, which is mixed, and of the mixtures of its handoff that follow it.
std::span<const Symbol> mix_first_packets(std::span<const DeferredPacket> packets, MixtureBuffers& buffers) {
  const std::span<const Symbol> inputs = packets.front().inputs;
  std::array<CoefficientRow, kBasisSize> rows;
  std::size_t row_count = 0;
  for (const DeferredPacket& packet : packets.first(std::min(packets.size(), rows.size()))) {
    if (!packet.is_mixed || packet.inputs.data() != inputs.data()) break;
    const std::optional<DataHeader> header = parse_data_header(packet.header.data(), TimePoint());
    CROSSFLOW_CHECK(header);
    rows[row_count++] = make_handoff_coefficients(*header);
  }
  return buffers.compute_mixtures({rows.data(), row_count}, inputs);
}

void write_prefix(PacketType type, std::uint64_t number, std::uint8_t* datagram) {
  datagram[0] = encode_packet_type(type);
  store_little_endian<std::uint32_t>(datagram + 1, static_cast<std::uint32_t>(number));
}

}  // namespace

void seal_packet(PacketCipher& cipher, PacketType type, std::uint64_t number, ByteView plaintext,
                 MutableByteView datagram) {
  write_prefix(type, number, datagram.data());
  cipher.seal(number, datagram.first(kSealedPrefixBytes), plaintext, &datagram[kSealedPrefixBytes]);
}

// The symbol is the associated data. The nonce authenticates the prefix, which saves a partial block of GHASH.
void write_ciphertext_framing(PacketCipher& cipher, std::uint64_t number, ByteView header, ByteView symbol,
                              std::uint8_t* framing) {
  write_prefix(PacketType::CiphertextData, number, framing);
  cipher.seal(number | kSecondNonceBit, symbol, header, framing + kSealedPrefixBytes);
}

std::span<const Symbol> MixtureBuffers::compute_mixtures(std::span<const CoefficientRow> rows,
                                                         std::span<const Symbol> inputs) {
  const std::size_t symbol_bytes = inputs.front().size();
  std::array<std::uint8_t*, kBasisSize> output_addresses;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (buffers_[index].size() != symbol_bytes) buffers_[index] = Symbol(symbol_bytes);
    output_addresses[index] = buffers_[index].data();
  }
  std::array<const std::uint8_t*, kMaxGenerationSymbols> input_addresses;
  std::ranges::transform(inputs, input_addresses.begin(), &Symbol::data);
  mix_symbols(rows, {input_addresses.data(), inputs.size()}, {output_addresses.data(), rows.size()}, symbol_bytes);
  return {buffers_.data(), rows.size()};
}

void seal_deferred_packets(const NumberedKey& key, std::span<const DeferredPacket> packets, MixtureBuffers& buffers,
                           DatagramWriter& writer) {
  const std::unique_ptr<PacketCipher> cipher = make_packet_cipher(key.key);
  std::span<const Symbol> symbols;  // Of the next packets.
  for (std::size_t index = 0; index < packets.size(); ++index, symbols = symbols.subspan(1)) {
    if (index + 4 * kPrefetchDistance < packets.size())
      __builtin_prefetch(packets[index + 4 * kPrefetchDistance].inputs.data());
    if (index + kPrefetchDistance < packets.size()) packets[index + kPrefetchDistance].inputs.front().prefetch_block();
    const DeferredPacket& packet = packets[index];
    CROSSFLOW_CHECK(key.covers_number(packet.number));
    if (symbols.empty()) symbols = packet.is_mixed ? mix_first_packets(packets.subspan(index), buffers) : packet.inputs;
    if (packet.is_ciphertext) {
      static_assert(kFramingBytes == Symbol::kHeadroomBytes);
      const MutableByteView datagram = symbols.front().get_block().first(packet.datagram_bytes);
      write_ciphertext_framing(*cipher, packet.number, packet.header, datagram.subspan(kFramingBytes), datagram.data());
      if (packet.is_mixed) {  // The next mixtures reuse its buffer.
        std::ranges::copy(datagram, writer.append_datagram(datagram.size()).begin());
      } else {
        writer.append_block(datagram);
      }
      continue;
    }
    std::uint8_t* plaintext = symbols.front().data() - kDataHeaderBytes;
    std::ranges::copy(packet.header, plaintext);
    seal_packet(*cipher, PacketType::Data, packet.number, {plaintext, packet.datagram_bytes - kSealingOverheadBytes},
                writer.append_datagram(packet.datagram_bytes));
  }
}

std::uint64_t read_packet_number(ByteView datagram, std::uint64_t highest_number) {
  return expand_packet_number(load_little_endian<std::uint32_t>(&datagram[1]), highest_number);
}

std::optional<DataPacket> DataPacketDecryptor::decrypt_packet(PacketCipher& cipher, std::uint64_t highest_number,
                                                              ByteView datagram, const SymbolFormat& format,
                                                              TimePoint arrival, Symbol* holder) {
  if (datagram.size() < kFramingBytes || datagram.size() > kFramingBytes + format.get_stored_bytes())
    return std::nullopt;
  const std::uint64_t number = read_packet_number(datagram, highest_number);
  const bool is_ciphertext = parse_packet_type(datagram) == PacketType::CiphertextData;
  const bool takes_holder = is_ciphertext && holder != nullptr;
  Symbol copy = takes_holder ? Symbol() : take_buffer(format.get_stored_bytes());
  Symbol& symbol = takes_holder ? *holder : copy;
  std::array<std::uint8_t, kDataHeaderBytes> header_buffer;
  std::uint8_t* plaintext = is_ciphertext ? header_buffer.data() : symbol.data() - kDataHeaderBytes;
  if (is_ciphertext) {
    const ByteView ciphertext = datagram.subspan(kFramingBytes);
    if (!cipher.open(number | kSecondNonceBit, ciphertext, datagram.first(kFramingBytes).subspan(kSealedPrefixBytes),
                     plaintext))
      return std::nullopt;
    if (!takes_holder) std::ranges::copy(ciphertext, symbol.data());
  } else if (!cipher.open(number, datagram.first(kSealedPrefixBytes), datagram.subspan(kSealedPrefixBytes),
                          plaintext)) {
    return std::nullopt;
  }
  std::optional<DataHeader> header = parse_data_header(plaintext, arrival);
  if (!header || !restore_padding(*header, format, datagram.size(), symbol)) return std::nullopt;
  header->batch.is_ciphertext = is_ciphertext;
  return DataPacket{number, *header, std::move(symbol)};
}

/// Allocates ahead, so that the buffer is in the cache when the cipher writes to it.
Symbol DataPacketDecryptor::take_buffer(std::size_t symbol_bytes) {
  Symbol& slot = buffers_[taken_count_++ % buffers_.size()];
  Symbol symbol = std::exchange(slot, Symbol(symbol_bytes));
  slot.prefetch_block();
  return symbol ? std::move(symbol) : Symbol(symbol_bytes);
}

}  // namespace crossflow
