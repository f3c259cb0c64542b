// A station's end of the session of an OpenLoopSender.
#pragma once

#include <optional>

#include "mesh/link/handoff_receiver.hpp"
#include "mesh/link/key_offer.hpp"
#include "mesh/link/packet_opener.hpp"
#include "mesh/link/session.hpp"

namespace crossflow {

/// Sends nothing. The satellite cannot learn the receive limit, so data beyond it is dropped and counted as rejected.
class OpenLoopReceiver final : public Session {
 public:
  /// Call start_period() next.
  OpenLoopReceiver(const LinkSettings& settings, NodeIdentity peer, LinkObserver& observer, LinkStatus& status,
                   LinkCounters& counters);

  /// Replaces the key, and forgets the handoffs of the previous one.
  void start_period(std::unique_ptr<PacketCipher> cipher, TimePoint now);

  bool handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now) override;
  void deliver_received_rows(TimePoint now) override;
  void flush_batches(TimePoint now) override { deliver_received_rows(now); }
  void send_batch(SymbolBatch batch, TimePoint now) override {
    observer_.on_batch_returned(settings_.port, std::move(batch), now);
  }
  void set_receive_limit(std::size_t symbols) override { receive_limit_ = symbols; }
  void release_symbols(std::size_t count, TimePoint now) override;
  [[nodiscard]] bool has_ended(TimePoint now) const override { return now >= wake_time_; }

 private:
  LinkSettings settings_;
  LinkObserver& observer_;
  LinkStatus& status_;
  LinkCounters& counters_;
  std::optional<PacketOpener> opener_;
  std::optional<HandoffReceiver> handoffs_;
  std::size_t receive_limit_ = 0;
  std::size_t held_symbols_ = 0;
};

}  // namespace crossflow
