// Numbers, encrypts and emits the packets of one session.
#pragma once

#include <limits>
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
    CROSSFLOW_CHECK(++last_number_ != 0);
    const MutableByteView datagram =
        sink.append_datagram(port_, plaintext.size() + kSealingOverheadBytes, omitted_bytes);
    datagram[0] = encode_packet_type(type);
    store_little_endian<std::uint32_t>(&datagram[1], last_number_);
    cipher_->seal(last_number_, datagram.first(kSealedPrefixBytes), plaintext, &datagram[kSealedPrefixBytes]);
    ++counters_.sent_packets;
    counters_.sent_bytes += datagram.size() + omitted_bytes;
  }

  /// Packet numbers start at 1.
  [[nodiscard]] std::uint32_t get_last_number() const { return last_number_; }
  /// True once the session must end so that no nonce repeats. The margin exceeds what one poll can send.
  [[nodiscard]] bool is_exhausted() const {
    return last_number_ > std::numeric_limits<std::uint32_t>::max() - (1U << 24);
  }

 private:
  std::unique_ptr<PacketCipher> cipher_;
  LinkCounters& counters_;
  PortIndex port_;
  std::uint32_t last_number_ = 0;
};

}  // namespace crossflow
