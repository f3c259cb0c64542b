// The prefix of every datagram, and the formats of discovery, handshake and data packets (docs/link-protocol.md).
#pragma once

#include <array>
#include <optional>

#include "base/wire/symbol_batch.hpp"

namespace crossflow {

inline constexpr std::uint8_t kWireVersion = 2;

enum class PacketType : std::uint8_t {
  Discovery,
  InitiatorHandshake,
  ResponderHandshake,
  Data,
  Control,
  KeyOffer,
  Beacon,
  CiphertextData  ///< All framing precedes the symbol, which is authenticated but not encrypted again.
};

/// Returns the first byte of a datagram.
constexpr std::uint8_t encode_packet_type(PacketType type) {
  return kWireVersion << 4 | static_cast<std::uint8_t>(type);
}

/// Returns nullopt if `datagram` is empty, or has another version or an unknown type.
constexpr std::optional<PacketType> parse_packet_type(ByteView datagram) {
  if (datagram.empty() || datagram[0] < encode_packet_type(PacketType::Discovery) ||
      datagram[0] > encode_packet_type(PacketType::CiphertextData)) {
    return std::nullopt;
  }
  return static_cast<PacketType>(datagram[0] & 0xf);
}

constexpr bool is_data_packet(ByteView datagram) {
  const std::optional<PacketType> type = parse_packet_type(datagram);
  return type == PacketType::Data || type == PacketType::CiphertextData;
}

inline constexpr std::array<std::uint8_t, 5> kDiscoveryPrefix{encode_packet_type(PacketType::Discovery), 'X', 'F', 'L',
                                                              'W'};
/// The type and a 64-bit attempt ID.
inline constexpr std::size_t kHandshakePrefixBytes = 9;
/// Ends each discovery and handshake packet: the sender's 16-bit MTU, then its complement, which detects corruption.
inline constexpr std::size_t kMtuTrailerBytes = 4;
/// The type and a 32-bit packet number: the associated data of a data or control packet.
inline constexpr std::size_t kSealedPrefixBytes = 5;
/// The prefix and the authentication tag.
inline constexpr std::size_t kSealingOverheadBytes = kSealedPrefixBytes + 16;
inline constexpr std::size_t kDataHeaderBytes = kFramingBytes - kSealingOverheadBytes;

/// Limit on the range of handoff IDs from the oldest incomplete handoff to the newest one.
inline constexpr std::size_t kMaxOpenHandoffs = 1 << 17;
inline constexpr std::uint32_t kHandoffIdModulus = 1 << 24;
/// Limit on the generations of a stream that the data header can name.
inline constexpr std::size_t kMaxGenerationCount = 1 << 13;

/// Returns the ID that is nearest to `reference_id` and equals `truncated_id` modulo kHandoffIdModulus.
constexpr std::uint64_t expand_handoff_id(std::uint32_t truncated_id, std::uint64_t reference_id) {
  const std::uint64_t lowest_id = subtract_saturating(reference_id, kHandoffIdModulus / 2);
  return lowest_id + (truncated_id - lowest_id) % kHandoffIdModulus;
}

/// What feedback must say about an incomplete handoff: its rank, nothing, or also the mask of its missing symbols.
enum class ReportRequest : std::uint8_t { Rank, None, Mask };

/// The encrypted header that precedes the symbol of a data packet. It describes that symbol completely, so the receiver
/// can forward it without any other packet.
struct DataHeader {
  BatchHeader batch;
  std::uint32_t handoff_id = 0;   ///< Consecutive from 0 in each direction of a session, modulo kHandoffIdModulus.
  std::uint8_t coding_index = 0;  ///< The index among the handoff's symbols, or among its mixtures if `is_mixed`.
  ReportRequest report_request = ReportRequest::Rank;
  bool is_mixed = false;                 ///< The sender has made this symbol from the symbols of the handoff.
  bool is_partial = false;               ///< With `is_mixed`: made from only the handoff's rows in batch.row_mask.
  bool is_round_end = false;             ///< The sender has no further packet of this handoff until it gets feedback.
  bool is_back_to_back = false;          ///< Of full size, and sent together with the preceding packet number.
  std::uint8_t batch_mixture_count = 0;  ///< The size of a handoff of mixtures; 0 for a handoff of rows.
  MixtureName mixture;                   ///< Meaningful if has_mixture().

  /// True if this sender or an earlier one has mixed the symbol.
  [[nodiscard]] bool has_mixture() const { return is_mixed || batch_mixture_count > 0; }
  /// If `is_partial`, it counts only the mixed rows.
  [[nodiscard]] std::size_t get_handoff_size() const {
    return batch_mixture_count > 0 ? batch_mixture_count : static_cast<std::size_t>(std::popcount(batch.row_mask));
  }
  /// Returns the rows that the symbol combines: a single one unless it is a mixture.
  [[nodiscard]] std::uint64_t get_symbol_rows() const {
    return has_mixture() ? batch.row_mask : select_rows(batch.row_mask, std::uint64_t{1} << coding_index);
  }
  /// Returns the zeros at the end of the symbol that the packet omits.
  [[nodiscard]] std::size_t get_padding_bytes() const {
    return batch.padding_bytes == 0 ? 0 : batch.get_row_padding(std::countr_zero(get_symbol_rows()));
  }
};

using EncodedDataHeader = std::array<std::uint8_t, kDataHeaderBytes>;

/// Writes kDataHeaderBytes. The deadline is encoded relative to `now`.
void encode_data_header(const DataHeader& header, TimePoint now, std::uint8_t* output);
/// Reads kDataHeaderBytes. Returns nullopt if a field is out of range.
std::optional<DataHeader> parse_data_header(const std::uint8_t* input, TimePoint now);
/// Returns the encoded header of the row that follows the one of `first` by `offset` packets in the same burst.
EncodedDataHeader make_row_header(const EncodedDataHeader& first, std::size_t offset, bool is_round_end);
/// True if `header` equals a result of make_row_header() for an `offset` above 0.
[[nodiscard]] bool is_row_header(const EncodedDataHeader& header, const EncodedDataHeader& first, std::size_t offset);
[[nodiscard]] bool has_round_end(const EncodedDataHeader& header);
/// Appends the zeros that the packet has omitted to `symbol`. Returns false if `datagram_bytes` contradicts `header`.
bool restore_padding(const DataHeader& header, const SymbolFormat& format, std::size_t datagram_bytes, Symbol& symbol);

}  // namespace crossflow
