#include "mesh/link/packet_offload.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/wire/little_endian.hpp"
#include "mesh/link/handoff_mixture.hpp"

namespace crossflow {
namespace {

/// Returns the symbols of the first of `runs`, which needs mixing, and of the mixtures of its handoff that follow it.
std::span<const Symbol> mix_first_runs(std::span<const OutgoingRun> runs, MixtureBuffers& buffers) {
  const std::span<const Symbol> inputs = runs.front().inputs;
  std::array<CoefficientRow, kBasisSize> rows;
  std::size_t row_count = 0;
  for (const OutgoingRun& run : runs.first(std::min(runs.size(), rows.size()))) {
    if (!run.needs_mixing || run.inputs.data() != inputs.data()) break;
    const std::optional<DataHeader> header = parse_data_header(run.header.data(), TimePoint());
    CROSSFLOW_CHECK(header);
    rows[row_count++] = make_handoff_coefficients(*header);
  }
  return buffers.compute_mixtures({rows.data(), row_count}, inputs);
}

/// Copies each block, because the next mixtures reuse it.
class MixtureWriter final : public DatagramWriter {
 public:
  explicit MixtureWriter(DatagramWriter& inner) : inner_(inner) {}
  MutableByteView append_datagram(std::size_t size) override { return inner_.append_datagram(size); }

 private:
  DatagramWriter& inner_;
};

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

OutgoingRun OutgoingRun::get_slice(std::size_t offset, std::size_t count) const {
  if (needs_mixing) return *this;
  OutgoingRun slice = *this;
  slice.first_number += offset;
  slice.inputs = inputs.subspan(offset, count);
  slice.header = make_row_header(header, offset, has_round_end(header) && offset + count == inputs.size());
  return slice;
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

void seal_run(PacketCipher& cipher, const OutgoingRun& run, DatagramWriter& writer) {
  const std::size_t count = run.inputs.size();
  const bool is_round_end = has_round_end(run.header);
  for (std::size_t offset = 0; offset < count; ++offset) {
    if (offset + kPrefetchDistance < count) run.inputs[offset + kPrefetchDistance].prefetch_block();
    const Symbol& symbol = run.inputs[offset];
    const std::uint64_t number = run.first_number + offset;
    const EncodedDataHeader header = make_row_header(run.header, offset, is_round_end && offset + 1 == count);
    if (run.is_ciphertext) {
      static_assert(kFramingBytes == Symbol::kHeadroomBytes);
      const MutableByteView datagram = symbol.get_block().first(run.datagram_bytes);
      write_prefix(PacketType::CiphertextData, number, datagram.data());
      // The symbol is the associated data. The nonce authenticates the prefix, which saves a partial block of GHASH.
      cipher.seal(number | kSecondNonceBit, datagram.subspan(kFramingBytes), header, &datagram[kSealedPrefixBytes]);
      writer.append_block(datagram);
    } else {
      // A symbol that stores nothing keeps the size of its datagram (see SymbolFormat).
      const std::size_t stored_bytes = std::min(symbol.size(), run.datagram_bytes - kFramingBytes);
      std::uint8_t* plaintext = symbol.data() - kDataHeaderBytes;
      std::memcpy(plaintext, header.data(), header.size());
      seal_packet(cipher, PacketType::Data, number, {plaintext, kDataHeaderBytes + stored_bytes},
                  writer.append_datagram(run.datagram_bytes));
    }
  }
}

void seal_deferred_runs(const NumberedKey& key, std::span<const OutgoingRun> runs, MixtureBuffers& buffers,
                        DatagramWriter& writer) {
  const std::unique_ptr<PacketCipher> cipher = make_packet_cipher(key.key);
  MixtureWriter mixture_writer(writer);
  std::span<const Symbol> mixtures;  // Of the next runs.
  for (; !runs.empty(); runs = runs.subspan(1)) {
    if (runs.size() > 2) __builtin_prefetch(runs[2].inputs.data());
    if (runs.size() > 1) prefetch_first_symbols(runs[1].inputs);
    OutgoingRun run = runs.front();
    CROSSFLOW_CHECK(key.covers_number(run.first_number) &&
                    key.covers_number(run.first_number + run.get_packet_count() - 1));
    if (!run.needs_mixing) {
      seal_run(*cipher, run, writer);
      continue;
    }
    if (mixtures.empty()) mixtures = mix_first_runs(runs, buffers);
    run.inputs = mixtures.first(1);
    mixtures = mixtures.subspan(1);
    seal_run(*cipher, run, mixture_writer);
  }
}

std::uint64_t read_packet_number(ByteView datagram, std::uint64_t highest_number) {
  return expand_packet_number(load_little_endian<std::uint32_t>(&datagram[1]), highest_number);
}

IncomingRun IncomingRun::select_packets(std::uint64_t mask) const {
  const int first_offset = std::countr_zero(mask);
  IncomingRun part{first_number + first_offset, mask >> first_offset, header};
  part.header.coding_index += first_offset;
  part.header.is_back_to_back |= first_offset > 0;
  part.header.is_round_end &= part.get_last_number() == get_last_number();
  return part;
}

bool DataPacketDecryptor::decrypt_packet(PacketCipher& cipher, std::uint64_t highest_number, ByteView datagram,
                                         const SymbolFormat& format, TimePoint arrival, Output& output,
                                         bool may_extend_run, Symbol* holder) {
  const std::size_t full_bytes = kFramingBytes + format.get_stored_bytes();
  if (datagram.size() < kFramingBytes || datagram.size() > full_bytes) return false;
  const std::uint64_t number = read_packet_number(datagram, highest_number);
  const bool is_ciphertext = parse_packet_type(datagram) == PacketType::CiphertextData;
  const bool takes_holder = is_ciphertext && holder != nullptr;
  Symbol copy = takes_holder ? Symbol() : take_buffer(format.get_stored_bytes());
  Symbol& symbol = takes_holder ? *holder : copy;
  EncodedDataHeader encoded;
  if (is_ciphertext) {
    const ByteView ciphertext = datagram.subspan(kFramingBytes);
    if (!cipher.open(number | kSecondNonceBit, ciphertext, datagram.first(kFramingBytes).subspan(kSealedPrefixBytes),
                     encoded.data()))
      return false;
    if (!takes_holder) std::memcpy(symbol.data(), ciphertext.data(), ciphertext.size());
  } else {
    std::uint8_t* plaintext = symbol.data() - kDataHeaderBytes;
    if (!cipher.open(number, datagram.first(kSealedPrefixBytes), datagram.subspan(kSealedPrefixBytes), plaintext))
      return false;
    std::copy_n(plaintext, kDataHeaderBytes, encoded.begin());
  }
  if (!may_extend_run || datagram.size() != full_bytes ||
      is_ciphertext != output.runs.back().header.batch.is_ciphertext ||
      !extend_run(output.runs.back(), number, encoded)) {
    std::optional<DataHeader> header = parse_data_header(encoded.data(), arrival);
    if (!header || !restore_padding(*header, format, datagram.size(), symbol)) return false;
    header->batch.is_ciphertext = is_ciphertext;
    output.runs.push_back({number, 1, *header});
    first_header_ = encoded;
    const bool is_extensible =
        !header->has_mixture() && header->batch.padding_bytes == 0 && header->report_request != ReportRequest::None;
    offset_limit_ = is_extensible ? header->get_handoff_size() - header->coding_index : 0;
  }
  output.symbols.push_back(std::move(symbol));
  return true;
}

/// Compares `header` with the one that the run's sender would have made, which needs no further validation.
bool DataPacketDecryptor::extend_run(IncomingRun& run, std::uint64_t number, const EncodedDataHeader& header) const {
  const std::uint64_t offset = number - run.first_number;
  if (offset >= offset_limit_ || run.offset_mask >> offset != 0 || run.header.is_round_end ||
      !is_row_header(header, first_header_, offset))
    return false;
  run.offset_mask |= std::uint64_t{1} << offset;
  run.header.is_round_end = has_round_end(header);
  return true;
}

/// Allocates ahead, so that the buffer is in the cache when the cipher writes to it.
Symbol DataPacketDecryptor::take_buffer(std::size_t symbol_bytes) {
  Symbol& slot = buffers_[taken_count_++ % buffers_.size()];
  Symbol symbol = std::exchange(slot, Symbol(symbol_bytes));
  slot.prefetch_block();
  return symbol ? std::move(symbol) : Symbol(symbol_bytes);
}

}  // namespace crossflow
