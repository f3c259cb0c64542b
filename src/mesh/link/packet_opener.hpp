// Authenticates and decrypts the packets of one session, and rejects replays.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "mesh/link/packet_offload.hpp"
#include "mesh/link/replay_window.hpp"

namespace crossflow {

class PacketOpener {
 public:
  explicit PacketOpener(std::unique_ptr<PacketCipher> cipher) : cipher_(std::move(cipher)) {}

  /// Returns the number of an authentic packet that is not a replay. `datagram` has at least kSealedPrefixBytes.
  std::optional<std::uint64_t> open_packet(ByteView datagram, std::uint8_t* plaintext) {
    const std::uint64_t number = read_packet_number(datagram, replay_window_.get_highest_number());
    const bool is_accepted =
        cipher_->open(number, datagram.first(kSealedPrefixBytes), datagram.subspan(kSealedPrefixBytes), plaintext) &&
        replay_window_.accept_number(number);
    return is_accepted ? std::optional(number) : std::nullopt;
  }

  /// Returns nullopt if the packet is malformed, not authentic or replayed.
  std::optional<DataPacket> open_data_packet(ByteView datagram, const SymbolFormat& format, TimePoint arrival) {
    std::optional<DataPacket> packet =
        decryptor_.decrypt_packet(*cipher_, replay_window_.get_highest_number(), datagram, format, arrival);
    if (packet && !replay_window_.accept_number(packet->number)) packet.reset();
    return packet;
  }

  [[nodiscard]] const SharedKey& get_current_key() const { return cipher_->get_current_key(); }
  /// Takes the number of a packet that was decrypted with `key`. Returns false for a replay, and unless `key` is
  /// current.
  bool accept_number(const NumberedKey& key, std::uint64_t number) {
    return &key == get_current_key().get() && replay_window_.accept_number(number);
  }

 private:
  DataPacketDecryptor decryptor_;
  std::unique_ptr<PacketCipher> cipher_;
  ReplayWindow replay_window_;
};

}  // namespace crossflow
