// The loss and the round trip of a link, applied at one end without copying any data packet.
#pragma once

#include <deque>

#include "base/core/random.hpp"
#include "daemon/runtime/network.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

/// Drops packets in both directions, and delays the direction of the feedback by the whole round trip.
class ImpairedNetwork final : public Network, private DatagramSink, private PacketOffload, private DecryptionTarget {
 public:
  static constexpr Duration kRoundTrip = 20ms;

  /// `inner` has one port.
  ImpairedNetwork(Network& inner, bool is_source, std::uint64_t loss_percent)
      : inner_(inner), is_source_(is_source), loss_percent_(loss_percent), random_(is_source ? 1 : 2) {}

  std::vector<int> get_descriptors() const override { return inner_.get_descriptors(); }
  OptionalTime get_wake_time() const override {
    return get_earliest(inner_.get_wake_time(), delayed_.empty() ? OptionalTime() : delayed_.front().first);
  }
  void set_decryption_target(DecryptionTarget& target) override {
    target_ = &target;
    inner_.set_decryption_target(*this);
  }
  void receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) override {
    inner_.receive_datagrams(wall_clock, [&](PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now) {
      if (draw_loss()) return;
      if (!is_source_) return handler(port, datagram, arrival, now);
      delayed_.emplace_back(arrival + kRoundTrip, to_bytes(datagram));
    });
    for (; is_source_ && has_due_datagram(); delayed_.pop_front())
      handler(0, delayed_.front().second, delayed_.front().first, TimePoint::clock::now());
  }
  DatagramSink& get_sink(WallTime now) override {
    sink_ = &inner_.get_sink(now);
    return *this;
  }
  void flush_datagrams() override {
    for (; !is_source_ && has_due_datagram(); delayed_.pop_front()) {
      const Bytes& datagram = delayed_.front().second;
      std::ranges::copy(datagram, sink_->append_datagram(0, datagram.size()).begin());
    }
    inner_.flush_datagrams();
  }
  const NetworkCounters& get_counters() const override { return inner_.get_counters(); }

 private:
  bool draw_loss() { return random_() % 100 < loss_percent_; }
  [[nodiscard]] bool has_due_datagram() const {
    return !delayed_.empty() && delayed_.front().first <= TimePoint::clock::now();
  }

  MutableByteView append_datagram(PortIndex port, std::size_t size) override {
    if (draw_loss()) return {lost_datagram_.data(), size};
    if (is_source_) return sink_->append_datagram(port, size);
    return delayed_.emplace_back(TimePoint::clock::now() + kRoundTrip, Bytes(size)).second;
  }
  PacketOffload* find_offload(PortIndex /*port*/) override { return this; }
  Ticket defer_run(PortIndex port, const SharedKey& key, const OutgoingRun& run) override {
    for (std::size_t start = 0, end = 0; start < run.get_packet_count(); start = ++end) {
      while (end < run.get_packet_count() && !draw_loss()) ++end;
      if (end > start)
        last_ticket_ = sink_->find_offload(port)->defer_run(port, key, run.get_slice(start, end - start));
    }
    return last_ticket_;
  }
  void wait_for_packets(Ticket ticket) override { sink_->find_offload(0)->wait_for_packets(ticket); }
  bool has_high_load() const override { return sink_->find_offload(0)->has_high_load(); }

  ReceiveKey get_receive_key(PortIndex port) const override { return target_->get_receive_key(port); }
  void handle_decrypted_packets(PortIndex port, const DecryptedPackets& decrypted, TimePoint now) override {
    runs_.clear();
    Symbol* input = decrypted.symbols.data();
    std::size_t symbol_count = 0;
    for (const IncomingRun& run : decrypted.runs) {
      std::uint64_t kept_mask = 0;
      for (std::uint64_t mask = run.offset_mask; mask != 0; mask &= mask - 1, ++input) {
        if (draw_loss()) continue;
        kept_mask |= mask & ~(mask - 1);
        std::swap(decrypted.symbols[symbol_count++], *input);
      }
      if (kept_mask != 0) runs_.push_back(run.select_packets(kept_mask));
    }
    target_->handle_decrypted_packets(
        port,
        {decrypted.key, runs_, decrypted.symbols.first(symbol_count), decrypted.datagram_bytes, decrypted.arrival},
        now);
  }

  Network& inner_;
  bool is_source_;
  std::uint64_t loss_percent_;
  Random random_;
  DecryptionTarget* target_ = nullptr;
  DatagramSink* sink_ = nullptr;
  Ticket last_ticket_ = 0;
  std::vector<IncomingRun> runs_;
  std::deque<std::pair<TimePoint, Bytes>> delayed_;
  std::array<std::uint8_t, kMaxMtu> lost_datagram_{};
};

}  // namespace crossflow
