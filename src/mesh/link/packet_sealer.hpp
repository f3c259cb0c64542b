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

  void send_packet(PacketType type, ByteView plaintext, DatagramSink& sink) {
    const std::size_t datagram_bytes = plaintext.size() + kSealingOverheadBytes;
    seal_packet(*cipher_, type, assign_numbers(1, datagram_bytes), plaintext,
                sink.append_datagram(port_, datagram_bytes));
  }

  /// Sets run.first_number. `run` must not need mixing.
  void send_run(OutgoingRun& run, DatagramSink& sink) {
    run.first_number = assign_numbers(run.inputs.size(), run.datagram_bytes);
    prefetch_first_symbols(run.inputs);
    PortWriter writer(sink, port_);
    seal_run(*cipher_, run, writer);
  }

  /// Returns null unless defer_run() may take the next `packet_count` packets. It never updates the key.
  [[nodiscard]] PacketOffload* find_offload(std::size_t packet_count, DatagramSink& sink) const {
    const SharedKey& key = cipher_->get_current_key();
    return key && key->covers_number(last_number_ + packet_count) ? sink.find_offload(port_) : nullptr;
  }

  /// Sets run.first_number.
  PacketOffload::Ticket defer_run(OutgoingRun& run, PacketOffload& offload) {
    run.first_number = assign_numbers(run.get_packet_count(), run.datagram_bytes);
    return offload.defer_run(port_, cipher_->get_current_key(), run);
  }

  /// Packet numbers start at 1. A packet carries the lower 32 bits.
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  /// Returns the number of the last packet that was at least as large as every earlier one.
  [[nodiscard]] std::uint64_t get_last_largest_number() const { return last_largest_number_; }

 private:
  class PortWriter final : public DatagramWriter {
   public:
    PortWriter(DatagramSink& sink, PortIndex port) : sink_(sink), port_(port) {}
    MutableByteView append_datagram(std::size_t size) override { return sink_.append_datagram(port_, size); }

   private:
    DatagramSink& sink_;
    PortIndex port_;
  };

  /// Returns the first of `count` numbers.
  std::uint64_t assign_numbers(std::size_t count, std::size_t packet_bytes) {
    last_number_ += count;
    if (packet_bytes >= largest_bytes_) {
      largest_bytes_ = packet_bytes;
      last_largest_number_ = last_number_;
    }
    counters_.sent_packets += count;
    counters_.sent_bytes += count * packet_bytes;
    return last_number_ + 1 - count;
  }

  std::unique_ptr<PacketCipher> cipher_;
  LinkCounters& counters_;
  PortIndex port_;
  std::uint64_t last_number_ = 0;
  std::uint64_t last_largest_number_ = 0;
  std::size_t largest_bytes_ = 0;
};

}  // namespace crossflow
