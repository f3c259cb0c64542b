// The prefix of every datagram, and the formats of discovery, handshake and data packets (docs/wire-format.md).
#pragma once

#include <array>
#include <optional>

#include "base/modes.hpp"
#include "wire/symbol_batch.hpp"

namespace crossflow {

inline constexpr std::uint8_t kWireVersion = 1;

enum class PacketType : std::uint8_t { Discovery, InitiatorHandshake, ResponderHandshake, Data, Control };

/// Returns the first byte of a datagram.
constexpr std::uint8_t encode_packet_type(PacketType type) {
  return kWireVersion << 4 | static_cast<std::uint8_t>(type);
}

/// Returns nullopt if `datagram` is empty, or has another version or an unknown type.
constexpr std::optional<PacketType> parse_packet_type(ByteView datagram) {
  if (datagram.empty() || datagram[0] < encode_packet_type(PacketType::Discovery) ||
      datagram[0] > encode_packet_type(PacketType::Control)) {
    return std::nullopt;
  }
  return static_cast<PacketType>(datagram[0] & 0xf);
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
inline constexpr std::size_t kMaxOpenHandoffs = 16384;

/// The encrypted header that precedes the symbol of a data packet.
struct DataHeader {
  BatchHeader batch;
  std::uint32_t handoff_id = 0;  ///< Consecutive from 0 in each direction of a session.
  /// The index of the row among the batch's rows, or for a mixture the `row_index` of make_coefficients().
  std::uint16_t coding_index = 0;
  CodingMode coding = CodingMode::Recode;
  bool is_mixture = false;
  bool is_round_end = false;     ///< The sender has no further packet of this handoff until it gets feedback.
  bool is_back_to_back = false;  ///< Sent together with the preceding packet number.
};

/// Returns the set bits of `row_mask` whose index among its set bits is in `index_mask`.
constexpr std::uint64_t select_rows(std::uint64_t row_mask, std::uint64_t index_mask) {
  std::uint64_t selected = 0;
  for (; row_mask != 0; row_mask &= row_mask - 1, index_mask >>= 1) {
    selected |= (index_mask & 1) << std::countr_zero(row_mask);
  }
  return selected;
}

/// Writes kDataHeaderBytes. The deadline is encoded relative to `now`.
void encode_data_header(const DataHeader& header, TimePoint now, std::uint8_t* output);
/// Reads kDataHeaderBytes. Returns nullopt if a field is out of range.
std::optional<DataHeader> parse_data_header(const std::uint8_t* input, TimePoint now);

}  // namespace crossflow
