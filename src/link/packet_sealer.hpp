// Numbers, encrypts and emits the packets of one session.
#pragma once

#include <memory>

#include "crypto/packet_cipher.hpp"
#include "link/link_types.hpp"
#include "wire/datagram_sink.hpp"
#include "wire/little_endian.hpp"
#include "wire/packet.hpp"

namespace crossflow {

static_assert(kSealingOverheadBytes == kSealedPrefixBytes + kPacketTagBytes);

class PacketSealer {
 public:
  PacketSealer(PortIndex port, std::unique_ptr<PacketCipher> cipher, LinkCounters& counters)
      : cipher_(std::move(cipher)), counters_(counters), port_(port) {}

  void send_packet(PacketType type, ByteView plaintext, std::size_t omitted_bytes, DatagramSink& sink) {
    ++last_number_;
    if (plaintext.size() + omitted_bytes >= largest_bytes_) {
      largest_bytes_ = plaintext.size() + omitted_bytes;
      last_largest_number_ = last_number_;
    }
    const MutableByteView datagram =
        sink.append_datagram(port_, plaintext.size() + kSealingOverheadBytes, omitted_bytes);
    datagram[0] = encode_packet_type(type);
    store_little_endian<std::uint32_t>(&datagram[1], static_cast<std::uint32_t>(last_number_));
    cipher_->seal(last_number_, datagram.first(kSealedPrefixBytes), plaintext, &datagram[kSealedPrefixBytes]);
    ++counters_.sent_packets;
    counters_.sent_bytes += datagram.size() + omitted_bytes;
  }

  /// Packet numbers start at 1. A packet carries the lower 32 bits.
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  /// Returns the number of the last packet that was at least as large as every earlier one.
  [[nodiscard]] std::uint64_t get_last_largest_number() const { return last_largest_number_; }

 private:
  std::unique_ptr<PacketCipher> cipher_;
  LinkCounters& counters_;
  PortIndex port_;
  std::uint64_t last_number_ = 0;
  std::uint64_t last_largest_number_ = 0;
  std::size_t largest_bytes_ = 0;
};

}  // namespace crossflow
