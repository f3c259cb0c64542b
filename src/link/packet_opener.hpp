// Authenticates and decrypts the packets of one session, and rejects replays.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <utility>

#include "crypto/packet_cipher.hpp"
#include "link/replay_window.hpp"
#include "wire/little_endian.hpp"
#include "wire/packet.hpp"

namespace crossflow {

/// Returns the packet number with the lower bits `truncated_number` that is nearest to `highest_number`.
constexpr std::uint64_t expand_packet_number(std::uint32_t truncated_number, std::uint64_t highest_number) {
  const auto distance = static_cast<std::int32_t>(truncated_number - static_cast<std::uint32_t>(highest_number));
  return highest_number + static_cast<std::uint64_t>(std::int64_t{distance});
}

struct DataPacket {
  std::uint64_t number = 0;
  DataHeader header;
  Symbol symbol;
};

class PacketOpener {
 public:
  explicit PacketOpener(std::unique_ptr<PacketCipher> cipher) : cipher_(std::move(cipher)) {}

  /// Returns the number of an authentic packet that is not a replay. `datagram` has at least kSealedPrefixBytes.
  std::optional<std::uint64_t> open_packet(ByteView datagram, std::uint8_t* plaintext) {
    const std::uint64_t number =
        expand_packet_number(load_little_endian<std::uint32_t>(&datagram[1]), replay_window_.get_highest_number());
    const bool is_accepted =
        cipher_->open(number, datagram.first(kSealedPrefixBytes), datagram.subspan(kSealedPrefixBytes), plaintext) &&
        replay_window_.accept_number(number);
    return is_accepted ? std::optional(number) : std::nullopt;
  }

  /// Returns nullopt if the packet is malformed, not authentic or replayed.
  std::optional<DataPacket> open_data_packet(ByteView datagram, const SymbolFormat& format, TimePoint arrival) {
    if (datagram.size() < kFramingBytes || datagram.size() > kFramingBytes + format.get_stored_bytes())
      return std::nullopt;
    Symbol symbol = take_receive_buffer(format.get_stored_bytes());
    std::uint8_t* plaintext = symbol.data() - kDataHeaderBytes;
    const std::optional<std::uint64_t> number = open_packet(datagram, plaintext);
    if (!number) return std::nullopt;
    const std::optional<DataHeader> header = parse_data_header(plaintext, arrival);
    if (!header || !restore_padding(*header, format, datagram.size(), symbol)) return std::nullopt;
    return DataPacket{*number, *header, std::move(symbol)};
  }

 private:
  /// Allocates ahead, so that the buffer is in the cache when the cipher writes to it.
  Symbol take_receive_buffer(std::size_t symbol_bytes) {
    Symbol& slot = receive_buffers_[receive_buffer_count_++ % receive_buffers_.size()];
    Symbol symbol = std::exchange(slot, Symbol(symbol_bytes));
    slot.prefetch_block();
    return symbol ? std::move(symbol) : Symbol(symbol_bytes);
  }

  std::array<Symbol, kPrefetchDistance> receive_buffers_;
  std::size_t receive_buffer_count_ = 0;  // Total for the session.
  std::unique_ptr<PacketCipher> cipher_;
  ReplayWindow replay_window_;
};

}  // namespace crossflow
