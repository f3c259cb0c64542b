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

  /// Returns null if the packet is malformed or not authentic. The result has one packet, and is valid until the next
  /// call. The caller must pass it to accept_run().
  DataPacketDecryptor::Output* decrypt_data_packet(ByteView datagram, const SymbolFormat& format, TimePoint arrival) {
    packet_.runs.clear();
    packet_.symbols.clear();
    const std::uint64_t highest_number = replay_window_.get_highest_number();
    return decryptor_.decrypt_packet(*cipher_, highest_number, datagram, format, arrival, packet_) ? &packet_ : nullptr;
  }

  [[nodiscard]] const SharedKey& get_current_key() const { return cipher_->get_current_key(); }
  /// Returns false for a replay. Several packets are accepted together only if they follow all earlier ones.
  bool accept_run(const IncomingRun& run) { return replay_window_.accept_numbers(run.first_number, run.offset_mask); }

 private:
  DataPacketDecryptor decryptor_;
  DataPacketDecryptor::Output packet_;
  std::unique_ptr<PacketCipher> cipher_;
  ReplayWindow replay_window_;
};

}  // namespace crossflow
