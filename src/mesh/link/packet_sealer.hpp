// Numbers, encrypts and emits the packets of one session.
#pragma once

#include <memory>

#include "base/crypto/packet_cipher.hpp"
#include "base/wire/datagram_sink.hpp"
#include "base/wire/little_endian.hpp"
#include "base/wire/packet.hpp"
#include "mesh/link/link_types.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

static_assert(kSealingOverheadBytes == kSealedPrefixBytes + kPacketTagBytes);

class PacketSealer {
 public:
  PacketSealer(PortIndex port, std::unique_ptr<PacketCipher> cipher, LinkCounters& counters)
      : cipher_(std::move(cipher)), counters_(counters), port_(port) {}

  /// `min_bytes` keeps the size of a datagram whose symbol stores nothing (see SymbolFormat).
  void send_packet(PacketType type, ByteView plaintext, std::size_t min_bytes, DatagramSink& sink) {
    const std::size_t datagram_bytes = std::max(plaintext.size() + kSealingOverheadBytes, min_bytes);
    seal_packet(*cipher_, type, assign_number(datagram_bytes), plaintext, sink.append_datagram(port_, datagram_bytes));
  }

  void send_ciphertext_packet(ByteView header, ByteView symbol, DatagramSink& sink) {
    const MutableByteView datagram = sink.append_datagram(port_, kFramingBytes + symbol.size());
    write_ciphertext_framing(*cipher_, assign_number(datagram.size()), header, symbol, datagram.data());
    std::ranges::copy(symbol, datagram.begin() + kFramingBytes);
  }

  /// Returns null unless defer_packet() may take the next `packet_count` packets. It never updates the key.
  [[nodiscard]] PacketOffload* find_offload(std::size_t packet_count, DatagramSink& sink) const {
    const SharedKey& key = cipher_->get_current_key();
    return key && key->covers_number(last_number_ + packet_count) ? sink.find_offload(port_) : nullptr;
  }

  /// Sets packet.number.
  PacketOffload::Ticket defer_packet(DeferredPacket& packet, PacketOffload& offload) {
    packet.number = assign_number(packet.datagram_bytes);
    return offload.defer_packet(port_, cipher_->get_current_key(), packet);
  }

  /// Packet numbers start at 1. A packet carries the lower 32 bits.
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  /// Returns the number of the last packet that was at least as large as every earlier one.
  [[nodiscard]] std::uint64_t get_last_largest_number() const { return last_largest_number_; }

 private:
  std::uint64_t assign_number(std::size_t packet_bytes) {
    ++last_number_;
    if (packet_bytes >= largest_bytes_) {
      largest_bytes_ = packet_bytes;
      last_largest_number_ = last_number_;
    }
    ++counters_.sent_packets;
    counters_.sent_bytes += packet_bytes;
    return last_number_;
  }

  std::unique_ptr<PacketCipher> cipher_;
  LinkCounters& counters_;
  PortIndex port_;
  std::uint64_t last_number_ = 0;
  std::uint64_t last_largest_number_ = 0;
  std::size_t largest_bytes_ = 0;
};

}  // namespace crossflow
