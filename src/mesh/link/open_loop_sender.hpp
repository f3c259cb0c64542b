// A satellite's session on a receive-only downlink while feedback has no path (docs/contacts.md).
#pragma once

#include <deque>
#include <utility>

#include "base/core/random.hpp"
#include "mesh/link/handoff_sender.hpp"
#include "mesh/link/key_offer.hpp"
#include "mesh/link/pacer.hpp"
#include "mesh/link/session.hpp"

namespace crossflow {

/// Sends at the planned rate. Each handoff has one round, with enough mixtures for LinkSettings::open_loop_loss, and
/// counts as confirmed once it is sent. The source repairs the rest when it next hears from the ground.
class OpenLoopSender final : public Session {
 public:
  /// `plan` has a peer_certificate, to which `first_key` is encapsulated.
  OpenLoopSender(const LinkSettings& settings, const Credentials& credentials, OneWayKey first_key,
                 const LinkPlan& plan, LinkObserver& observer, LinkStatus& status, LinkCounters& counters,
                 std::uint64_t seed, TimePoint now);

  void set_plan(const LinkPlan& plan, TimePoint now) override;
  void poll_transmit(TimePoint now, DatagramSink& sink) override;
  void flush_batches(TimePoint now) override;
  void send_batch(SymbolBatch batch, TimePoint now) override;
  [[nodiscard]] bool has_ended(TimePoint /*now*/) const override { return has_key_failed_; }

 private:
  /// Everything that is sent under one key. The station needs no earlier packet, so it can join at any period.
  struct KeyPeriod {
    KeyPeriod(const LinkSettings& settings, Bytes key_offer, OneWayKey key, LinkCounters& counters, TimePoint now);
    /// Confirms the handoffs that have been sent.
    void confirm_sent_handoffs();

    Bytes offer;
    TimePoint end_time;
    TimePoint offer_time;  // Of the next repetition.
    PacketSealer sealer;
    HandoffSender handoffs;
    std::uint64_t added_packet_count = 0;
    std::uint64_t confirmed_handoff_count = 0;
    std::deque<std::uint64_t> handoff_ends;  // added_packet_count after each unconfirmed handoff.
  };

  void start_period(OneWayKey key, TimePoint now);
  void start_handoffs(TimePoint now);
  void send_offer(KeyPeriod& period, TimePoint now, DatagramSink& sink);
  void update_schedule(TimePoint now);

  LinkSettings settings_;
  const Credentials& credentials_;
  LinkObserver& observer_;
  LinkStatus& status_;
  LinkCounters& counters_;
  LinkPlan plan_;
  Random random_;
  Pacer pacer_;
  std::deque<KeyPeriod> periods_;  // The first one is being sent, and the last one takes new handoffs.
  /// The margin of a small handoff costs much more, so batches wait here and merge with later rows of their block.
  std::deque<SymbolBatch> waiting_batches_;
  std::size_t waiting_symbols_ = 0;
  bool has_key_failed_ = false;
};

}  // namespace crossflow
