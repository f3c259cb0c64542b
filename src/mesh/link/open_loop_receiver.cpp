#include "mesh/link/open_loop_receiver.hpp"

#include <algorithm>
#include <limits>

namespace crossflow {

OpenLoopReceiver::OpenLoopReceiver(const LinkSettings& settings, NodeIdentity peer, LinkObserver& observer,
                                   LinkStatus& status, LinkCounters& counters)
    : settings_(settings), observer_(observer), status_(status), counters_(counters) {
  status_.peer = std::move(peer);
  status_.is_open_loop = true;
  status_.receive_hold_time = 4 * settings.poll_interval;
  status_.confirmed_send_time = TimePoint::max();  // The limit is enforced here, so a lower one applies at once.
}

void OpenLoopReceiver::start_period(std::unique_ptr<PacketCipher> cipher, TimePoint now) {
  constexpr Duration kSessionTimeout = 5 * kKeyOfferLifetime;
  if (handoffs_) deliver_received_rows(now);
  opener_.emplace(std::move(cipher));
  handoffs_.emplace(settings_, observer_, counters_);
  handoffs_->set_limit(std::numeric_limits<std::size_t>::max());
  Feedback unsent_feedback;  // A limit takes effect with the feedback that states it.
  handoffs_->fill_feedback(unsent_feedback, /*reports_new_masks=*/false, {});
  wake_time_ = now + kSessionTimeout;
}

bool OpenLoopReceiver::handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now) {
  if (held_symbols_ >= receive_limit_) return false;
  auto* packet = opener_->decrypt_data_packet(datagram, settings_.symbol_format, arrival);
  if (packet == nullptr || !opener_->accept_run(packet->runs.front())) return false;
  const auto count_discarded_packets = [&] { return counters_.non_innovative_packets + counters_.rejected_packets; };
  const std::uint64_t previous_count = count_discarded_packets();
  handoffs_->handle_run(packet->runs.front(), packet->symbols, now);
  if (count_discarded_packets() == previous_count) ++held_symbols_;
  status_.receiving_symbols = handoffs_->get_receiving_symbols();
  return true;
}

void OpenLoopReceiver::deliver_received_rows(TimePoint now) {
  status_.receiving_symbols = 0;
  handoffs_->deliver_received_rows(now);
}

void OpenLoopReceiver::release_symbols(std::size_t count, TimePoint /*now*/) {
  held_symbols_ -= std::min(count, held_symbols_);
}

}  // namespace crossflow
