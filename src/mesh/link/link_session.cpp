#include "mesh/link/link_session.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// Feedback and messages together use at most this fraction of a direction that carries data, and of one that does not.
constexpr double kSharedControlFraction = 0.7;
constexpr double kExclusiveControlFraction = 0.97;
/// Of the bytes of a packet that carries messages.
constexpr double kMessagePayloadFraction = 0.95;
/// A link has spare capacity below this utilization.
constexpr double kSpareUtilization = 0.7;
/// Until data has been measured, the data in flight is limited to the larger of these, so that a hidden bottleneck
/// receives no long queue.
constexpr std::size_t kInitialWindowPackets = 8;
constexpr Duration kInitialWindowTime = 2ms;
/// Loss can spoil a packet train.
constexpr unsigned kMaxTrainCount = 3;
/// A link whose data gives no rate samples measures a bottleneck again with a train of this many packets. The interval
/// has a minimum, and is a multiple of the train's link time.
constexpr std::size_t kRepeatedTrainPackets = 3;
constexpr Duration kMinTrainInterval = 2s;
constexpr Duration kPolicerTestInterval = 5s;
constexpr int kTrainIntervalInLinkTimes = 10;
/// The capacity estimator needs pairs.
constexpr std::size_t kMinBurstPackets = 2;
/// The size of feedback about a busy link.
constexpr ByteCount kTypicalFeedbackBytes = 200;
/// A fifth of the shortest feedback interval.
constexpr Duration kMaxContinuedFeedbackTime = 1ms;
/// The queueing delay that a backhaul may have beyond the pacer's target.
constexpr Duration kMaxBackhaulQueue = 10ms;
/// A backhaul's delay must exceed its usual value by this much to show a queue (journal/early-packets.md).
constexpr Duration kMinStandingDelay = 1ms;
/// The ages up to which the feedback of another backhaul shows the present queue, if it is busy and if it is idle.
constexpr Duration kBusyReportAge = 50ms;
constexpr Duration kIdleReportAge = 1s;
/// A fading downlink with a longer queue of packets takes no new data, so the rounds must not count on it.
constexpr Duration kMaxFadeQueueTime = 200ms;
constexpr Duration kMaxRoundTripTimeout = 3s;
constexpr Duration kBlackHoleProbeInterval = 500ms;

/// A mask takes about 4 bytes for each 12 symbols, and the masks of a link may use an eighth of `feedback_rate`. Beyond
/// a ratio of 500, they delay the feedback by too much even with large symbols.
bool can_carry_masks(Rate feedback_rate, Rate data_rate, const SymbolFormat& format) {
  return std::min(static_cast<double>(format.get_symbol_bytes()) * 12 / 4 / 8, 500.0) * feedback_rate >= data_rate;
}

/// A handoff that loses a packet needs a second round, unless proactive mixtures cover the loss. Covering half of such
/// handoffs costs 1% of the link.
Duration get_hold_time(Duration round_time, double loss_event_rate) {
  const double loss_probability = std::min(1.0, kMaxGenerationSymbols * loss_event_rate);
  return from_seconds(to_seconds(round_time) * (1 + loss_probability / 2));
}

/// Returns the proactive margin, in standard deviations, at which the mean handoff needs no more than the
/// `affordable_round_count` rounds that its window lasts (journal/relay-buffer-sizing.md). A second round occupies
/// `held_fraction` of the handoff's symbols.
std::optional<double> get_min_proactive_margin(double affordable_round_count, double held_fraction) {
  // A twentieth of the window is slack, and a tenth of the second rounds need a third.
  const double spare_round_count = (0.95 * affordable_round_count - 1) / 1.1;
  if (spare_round_count >= held_fraction || held_fraction == 0) return std::nullopt;
  const double second_round_probability = spare_round_count / held_fraction;
  return 3 * (0.5 - std::max(second_round_probability, 0.0));  // Approximates the normal distribution's quantile.
}

}  // namespace

LinkSession::LinkSession(const LinkSettings& settings, Role role, SessionKeys keys, const LinkPlan& plan,
                         LinkObserver& observer, LinkStatus& status, LinkCounters& counters, TimePoint now)
    : settings_(settings),
      observer_(observer),
      status_(status),
      counters_(counters),
      carries_data_(role == Role::Satellite || keys.peer.role != Role::Satellite),
      is_backhaul_(role == Role::Ground || keys.peer.role == Role::Ground),
      opener_(std::move(keys.receive_cipher)),
      feedback_scheduler_(settings.poll_interval, now),
      handoff_receiver_(std::in_place, settings, observer, counters),
      sealer_(settings.port, std::move(keys.send_cipher), counters),
      queue_target_(settings.poll_interval, now),
      pacer_(select_queue_target(settings.poll_interval), now),
      control_pacer_(select_queue_target(settings.poll_interval) / 2, now),
      handoff_sender_(std::in_place, settings, sealer_, counters),
      liveness_(/*can_fade=*/!is_backhaul_, now),
      delay_(is_backhaul_),
      capacity_(settings.symbol_format.get_datagram_bytes()),
      group_(keys.peer.role == Role::Ground ? settings.backhaul_group.get() : nullptr),
      path_(group_ != nullptr ? group_->add_path() : std::make_shared<BackhaulGroup::Path>()),
      messages_(settings.port, observer, counters) {
  status_.peer = std::move(keys.peer);
  path_->policer = std::make_shared<PolicerLimit>(settings.symbol_format.get_datagram_bytes());
  if (group_ == nullptr) {
    path_->controller = std::make_shared<CongestionController>(settings.symbol_format.get_datagram_bytes(),
                                                               settings.poll_interval, is_backhaul_, now);
  }
  set_plan(plan, now);
}

void LinkSession::set_plan(const LinkPlan& plan, TimePoint now) {
  capacity_.set_planned_rate(plan.send_rate);
  receive_rate_ = plan.receive_rate;
  planned_end_.set_time(plan.end, now);
  liveness_.set_only_path(plan.is_only_path);
  apply_estimates();
  update_schedule(now);
}

void LinkSession::set_standby(bool is_standby, TimePoint now) {
  feedback_scheduler_.set_standby(is_standby, now);
  liveness_.set_standby(is_standby);
  update_schedule(now);
}

bool LinkSession::handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now) {
  auto* packet = opener_.decrypt_data_packet(datagram, settings_.symbol_format, arrival);
  return packet != nullptr && accept_run(packet->runs.front(), packet->symbols, arrival, now) > 0;
}

std::size_t LinkSession::handle_decrypted_packets(const DecryptedPackets& decrypted, TimePoint now) {
  if (&decrypted.key != opener_.get_current_key().get()) return 0;
  std::size_t accepted_count = 0;
  std::span<Symbol> symbols = decrypted.symbols;
  for (const IncomingRun& run : decrypted.runs) {
    accepted_count += accept_run(run, symbols.first(run.get_packet_count()), decrypted.arrival, now);
    symbols = symbols.subspan(run.get_packet_count());
  }
  return accepted_count;
}

/// Returns the number of accepted packets.
std::size_t LinkSession::accept_run(const IncomingRun& run, std::span<Symbol> symbols, TimePoint arrival,
                                    TimePoint now) {
  const bool is_current_epoch = run.first_number >= peer_epoch_start_number_;
  if (symbols.size() == 1) {
    if (!opener_.accept_run(run) || !is_current_epoch) return 0;
  } else if (!is_current_epoch || !opener_.accept_run(run)) {
    std::size_t accepted_count = 0;
    run.visit_packets(symbols, [&](const IncomingRun& packet, std::span<Symbol> symbol) {
      accepted_count += accept_run(packet, symbol, arrival, now);
    });
    return accepted_count;
  }

  arrivals_.record_arrival(run.first_number, run.header.is_back_to_back,
                           /*is_full_size=*/run.header.get_padding_bytes() == 0, arrival);
  if (symbols.size() > 1) arrivals_.extend_arrival(run.offset_mask);
  if (handoff_receiver_->handle_run(run, symbols, now)) {
    feedback_scheduler_.request_prompt_feedback();
  } else {
    feedback_scheduler_.request_delayed_feedback(now);
  }
  status_.receiving_symbols = handoff_receiver_->get_receiving_symbols();
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
  return symbols.size();
}

void LinkSession::deliver_received_rows(TimePoint now) {
  status_.receiving_symbols = 0;
  handoff_receiver_->deliver_received_rows(now);
}

bool LinkSession::handle_control_packet(ByteView datagram, TimePoint arrival, TimePoint now) {
  std::array<std::uint8_t, kMaxMtu> plaintext;
  if (datagram.size() <= kSealingOverheadBytes || datagram.size() > plaintext.size()) return false;
  const std::optional<std::uint64_t> number = opener_.open_packet(datagram, plaintext.data());
  if (!number) return false;
  const auto packet = parse_control_packet({plaintext.data(), datagram.size() - kSealingOverheadBytes});
  if (!packet || (packet->feedback && packet->feedback->highest_packet_number > sealer_.get_last_number()))
    return false;

  const bool is_full_size = datagram.size() == settings_.symbol_format.get_datagram_bytes();
  const bool is_padding = !packet->is_probe && !packet->feedback && packet->fragment_count == 0;
  arrivals_.record_arrival(*number, /*is_back_to_back=*/is_full_size && is_padding, is_full_size, arrival);
  if (packet->features) status_.features = *packet->features & settings_.features;
  if (packet->handoff_epoch > handoff_epoch_) reset_handoffs(packet->handoff_epoch, now);
  const bool is_current_epoch = packet->handoff_epoch == handoff_epoch_;
  if (is_current_epoch) peer_epoch_start_number_ = std::min(peer_epoch_start_number_, *number);
  if (packet->is_probe) feedback_scheduler_.request_prompt_feedback();
  if (packet->feedback && *number > feedback_packet_number_) {
    feedback_packet_number_ = *number;
    peer_feedback_bytes_ = packet->feedback->handoff_reports.size() + kTypicalFeedbackBytes / 2;
    handle_feedback(*packet->feedback, is_current_epoch, arrival, now);
  }
  for (const MessageFragment& fragment : packet->get_fragments()) {
    feedback_scheduler_.request_delayed_feedback(now);
    messages_.handle_fragment(fragment, now);
  }
  update_schedule(now);
  return true;
}

/// Abandons the handoffs and the credit of both directions. The peer does the same when it sees the new `epoch`.
void LinkSession::reset_handoffs(std::uint32_t epoch, TimePoint now) {
  flush_batches(now);
  handoff_sender_.emplace(settings_, sealer_, counters_);
  handoff_receiver_.emplace(settings_, observer_, counters_);
  handoff_receiver_->set_limit(receive_limit_);
  handoff_epoch_ = epoch;
  peer_epoch_start_number_ = std::numeric_limits<std::uint64_t>::max();
  earlier_data_packet_count_ = sent_packets_.get_data_packet_count();
  feedback_scheduler_.request_prompt_feedback();
  ++counters_.handoff_resets;
  observer_.on_handoffs_reset(settings_.port, now);
}

bool LinkSession::must_reset_handoffs() const {
  return (liveness_.is_stalled() || path_mtu_.is_black_hole()) && handoff_sender_->get_unconfirmed_symbols() > 0;
}

void LinkSession::handle_feedback(const Feedback& feedback, bool is_current_epoch, TimePoint arrival, TimePoint now) {
  if (feedback.highest_packet_number > sent_packets_.get_acknowledged().number)
    update_estimates(feedback, arrival, now);
  liveness_.record_feedback(arrival);
  messages_.handle_feedback(feedback);
  update_black_hole_status();
  if (!is_current_epoch) return;
  const std::uint64_t data_packet_count =
      subtract_saturating(sent_packets_.get_acknowledged().data_packet_count, earlier_data_packet_count_);
  if (has_early_release()) handoff_sender_->enable_early_release();
  handoff_sender_->handle_feedback(feedback, data_packet_count, get_proactive_repair());
}

void LinkSession::update_estimates(const Feedback& feedback, TimePoint arrival, TimePoint now) {
  if (liveness_.is_overdue()) outage_packet_number_ = sealer_.get_last_number();
  if (liveness_.is_overdue() && !is_backhaul_) get_controller().reset_loss_bound();
  const bool follows_outage = sent_packets_.get_acknowledged().number < outage_packet_number_;
  const SentPacket previous = sent_packets_.get_acknowledged();
  const SentPacket& packet = sent_packets_.acknowledge_packet(feedback.highest_packet_number);
  delay_.add_sample(packet, feedback, arrival, now);
  const std::uint64_t previous_lost_count = capacity_.get_lost_packet_count();
  const Rate previous_link_rate = capacity_.get_link_rate();
  const std::size_t previous_sample_count = capacity_.get_sample_count();
  const LossSample sample =
      capacity_.add_feedback(feedback, delay_.get_excess_delay(), follows_outage || path_mtu_.is_black_hole(), now);
  if (capacity_.get_sample_count() > previous_sample_count) measurement_time_ = now;
  // The packets in flight were sent faster than the link has turned out to be, which explains their loss.
  if (capacity_.get_link_rate() < previous_link_rate / 2) outage_packet_number_ = sealer_.get_last_number();
  update_congestion(sample, previous, feedback.delay_microseconds * 1us, now);
  const std::uint64_t lost_count = capacity_.get_lost_packet_count() - previous_lost_count;
  counters_.lost_packets += lost_count;
  if (carries_data_) path_mtu_.add_feedback(feedback);
  apply_estimates();

  const auto get_peer_interval = [&](ByteCount feedback_bytes) {
    return FeedbackScheduler::get_interval(std::min(feedback_bytes / receive_rate_, kMaxRoundTripTimeout));
  };
  const Duration peer_delay = std::max(feedback_scheduler_.get_max_delay(),
                                       get_peer_interval(std::max(kTypicalFeedbackBytes, peer_feedback_bytes_)));
  liveness_.set_timing(std::min(delay_.get_smoothed_round_trip() * 5 / 4, kMaxRoundTripTimeout) + peer_delay +
                           2 * settings_.poll_interval,
                       pacer_.get_link_time(settings_.symbol_format.get_datagram_bytes()));
  liveness_.record_progress(packet.number, /*is_mostly_lost=*/2 * lost_count > packet.number - previous.number, arrival,
                            now);
  planned_end_.record_delivery(packet.send_time);

  round_time_ = delay_.get_min_round_trip() + pacer_.get_queue_target() + settings_.poll_interval +
                std::max(feedback_scheduler_.get_current_interval(), get_peer_interval(peer_feedback_bytes_));
  status_.send_hold_time = get_hold_time(round_time_, capacity_.get_loss_event_rate());
  status_.receive_hold_time = get_hold_time(round_time_, arrivals_.get_loss_event_rate());
  status_.confirmed_send_time = packet.send_time;
}

void LinkSession::update_congestion(const LossSample& sample, const SentPacket& previous, Duration peer_delay,
                                    TimePoint now) {
  const Duration queueing_delay = delay_.get_queueing_delay();
  const auto get_common_delay = [&](Duration max_age) {
    return group_ != nullptr ? group_->get_common_delay(*path_, now - max_age) : queueing_delay;
  };
  if (group_ != nullptr) group_->add_report(*path_, sample, queueing_delay, now);
  // The shared controller must not answer a queue that the other busy links do not see.
  const bool is_shared = group_ != nullptr && group_->is_shared(*path_);
  const Duration controlled_delay = is_shared ? get_common_delay(kBusyReportAge) : queueing_delay;
  const bool has_standing_queue =
      capacity_.has_standing_queue() && (!is_backhaul_ || delay_.get_excess_over_usual_delay() > kMinStandingDelay);
  const bool has_long_queue = is_backhaul_ && capacity_.has_standing_queue() &&
                              controlled_delay > pacer_.get_queue_target() + kMaxBackhaulQueue;
  long_queue_start_ = has_long_queue ? get_earliest(long_queue_start_, now) : std::nullopt;
  get_controller().add_report(
      {sample, previous.send_time, delay_.get_min_round_trip() + feedback_scheduler_.get_current_interval(),
       controlled_delay, has_standing_queue, long_queue_start_, capacity_.get_link_rate(), delay_.get_excess_delay()},
      now);
  path_->policer->add_sample(sample, get_controller().get_min_rate(), capacity_.get_link_rate(), now);
  if (!is_backhaul_) return;
  // The peer's delay includes the time in its socket. Only data is answered at once.
  const Duration common_delay = get_common_delay(kIdleReportAge);
  const bool reports_data = sent_packets_.get_acknowledged().data_packet_count > previous.data_packet_count;
  const Duration lag = reports_data ? queueing_delay - common_delay + peer_delay : 0s;
  in_flight_limit_.add_feedback(sample.get_delivered_count(), lag, round_time_ + common_delay, now);
  status_.has_own_queue = in_flight_limit_.has_window();
}

/// An uplink may be too narrow for padded probes, so there only its messages reveal a black hole.
void LinkSession::update_black_hole_status() {
  const bool is_black_hole = path_mtu_.is_black_hole() || messages_.is_blocked();
  if (std::exchange(status_.is_mtu_black_hole, is_black_hole) == is_black_hole) return;
  if (!is_black_hole) return status_.connection_error.clear();
  ++counters_.mtu_black_holes;
  status_.connection_error = fmt::format("the path delivers short packets, but drops the {}-byte datagrams of mtu {}",
                                         settings_.symbol_format.get_datagram_bytes(), settings_.symbol_format.mtu);
}

void LinkSession::apply_estimates() {
  const double control_fraction = carries_data_ ? kSharedControlFraction : kExclusiveControlFraction;
  const Rate pacing_rate = path_->policer->limit_rate(capacity_.get_pacing_rate());
  pacer_.set_rate(pacing_rate);
  control_pacer_.set_rate(control_fraction * pacing_rate);
  messages_.set_link_rate(capacity_.get_link_rate());
  status_.message_rate = capacity_.get_link_rate() * (control_fraction - feedback_scheduler_.get_yielding_fraction()) *
                         kMessagePayloadFraction * (1 - capacity_.get_loss());
  const SymbolFormat& format = settings_.symbol_format;
  status_.loss = capacity_.get_loss();
  const std::optional<Rate> policed_capacity = path_->policer->get_capacity();
  const std::optional<Rate> path_capacity = policed_capacity ? policed_capacity : get_controller().get_capacity();
  const double channel_loss = std::min(status_.loss, path_capacity ? get_controller().get_max_channel_loss() : 1);
  const Rate link_capacity = capacity_.get_link_rate() * (1 - channel_loss);
  is_congested_ = policed_capacity || (path_capacity && *path_capacity < link_capacity);
  status_.capacity = (is_congested_ ? *path_capacity : link_capacity) * static_cast<double>(format.get_symbol_bytes()) /
                     static_cast<double>(format.get_datagram_bytes());
  status_.round_trip = delay_.get_min_round_trip();
}

/// Recomputes the status, the ready time and the wake time.
void LinkSession::update_schedule(TimePoint now) {
  const bool lacks_mtu_confirmation = carries_data_ && !path_mtu_.is_confirmed();
  if (lacks_mtu_confirmation)
    liveness_.request_probe(path_mtu_.is_black_hole() ? padded_probe_time_ + kBlackHoleProbeInterval : now);
  if (messages_.is_blocked()) liveness_.request_probe(repetition_time_ + kBlackHoleProbeInterval);
  // An idle downlink is lost goodput, so it sends through a fade. The mesh does better by avoiding a fading crosslink.
  const bool is_interrupted = status_.peer->role == Role::Station ? liveness_.is_silent() : liveness_.is_overdue();
  status_.is_usable = liveness_.has_progress() && !is_interrupted && !lacks_mtu_confirmation;
  status_.planned_end = planned_end_.get_time();
  status_.is_fading = liveness_.is_overdue() && !liveness_.is_silent();
  status_.is_silent = liveness_.is_silent();
  status_.outstanding_symbols = handoff_sender_->get_outstanding_symbols();
  status_.unconfirmed_symbols = handoff_sender_->get_unconfirmed_symbols();
  status_.receiving_symbols = handoff_receiver_->get_receiving_symbols();
  status_.credit_symbols = handoff_sender_->get_credit_symbols();
  // Feedback is not retransmitted, so a sender that expects credit asks for it.
  if (status_.outstanding_symbols > 0 || (status_.credit_symbols == 0 && !liveness_.is_standby()))
    liveness_.request_periodic_probe();

  const Duration packet_time = pacer_.get_link_time(settings_.symbol_format.get_datagram_bytes());
  wake_time_ = feedback_scheduler_.get_send_time();
  if (const OptionalTime probe_time = planned_end_.get_probe_time()) {
    liveness_.request_probe(*probe_time);
    // The last handoff needs its own link time and two rounds of repair.
    const Duration drain_time =
        pacer_.get_queue_target() + int{kInitialWindowPackets} * packet_time + 2 * liveness_.get_feedback_timeout();
    if (status_.is_usable) {
      const OptionalTime drain_start = planned_end_.poll_drain_start(drain_time, now);
      status_.is_usable = drain_start.has_value();
      wake_time_ = std::min(wake_time_, drain_start.value_or(wake_time_));
    }
  }
  wake_time_ = std::min(wake_time_, liveness_.get_probe_time());
  if (messages_.has_fragment()) wake_time_ = std::min(wake_time_, control_pacer_.get_send_time());

  const std::size_t queued_packets = handoff_sender_->get_queued_packets();
  const std::size_t sendable_packets = get_sendable_packets(now);
  TimePoint send_time = pacer_.get_send_time() + queue_target_.get_refill_time();
  ready_time_ = pacer_.get_send_time() + static_cast<Duration::rep>(queued_packets) * packet_time;
  status_.has_paced_window = status_.outstanding_symbols > 0 && get_controller().get_pacer() != nullptr;
  if (const Pacer* pacer = get_controller().get_pacer()) {
    const ByteCount queued_bytes = queued_packets * settings_.symbol_format.get_datagram_bytes();
    send_time = std::max(send_time, pacer->get_send_time());
    ready_time_ = std::max(ready_time_, pacer->get_send_time() + pacer->get_link_time(queued_bytes));
  }
  if (status_.is_fading && ready_time_ > now + kMaxFadeQueueTime) status_.is_usable = false;
  // A fading link must leave half of the send memory to the other links, and it takes no data without credit.
  if (status_.is_fading && !liveness_.is_only_path() &&
      (status_.unconfirmed_symbols > send_limit_ / 2 || status_.credit_symbols < kMaxGenerationSymbols))
    status_.is_usable = false;
  if (sendable_packets > 0) wake_time_ = std::min(wake_time_, send_time);
  if (sendable_packets < queued_packets) ready_time_ = std::max(ready_time_, now + liveness_.get_feedback_timeout());
  // A backhaul has no terminal, and its longer bursts would overflow a queue that other traffic shares.
  if (!is_backhaul_) pacer_.set_queue_target(queue_target_.update_target(wake_time_, capacity_.get_link_rate(), now));
}

void LinkSession::request_probe() {
  liveness_.request_periodic_probe();
  wake_time_ = std::min(wake_time_, liveness_.get_probe_time());
}

void LinkSession::poll_transmit(TimePoint now, DatagramSink& sink) {
  if (must_reset_handoffs()) reset_handoffs(handoff_epoch_ + 1, now);
  // The shorter control packet goes last, where it shares the system call of the data packets.
  send_data_packets(now, sink);
  const bool needs_train = needs_packet_train(now);
  if (needs_train && capacity_.has_rate_sample()) liveness_.request_probe(now);
  const bool is_probe = now >= liveness_.get_probe_time();
  if (is_probe && needs_train) send_packet_train(now, sink);
  if (is_probe && !liveness_.has_unanswered_probe()) {
    messages_.repeat_oldest_fragments();
    repetition_time_ = now;
  }
  if (is_probe || now >= feedback_scheduler_.get_send_time()) send_control_packets(is_probe, now, sink);
  while (can_send_fragment(now)) send_control_packets(/*is_probe=*/false, now, sink);
  if (carries_data_) path_mtu_.record_sent(sealer_.get_last_largest_number());  // The first probe has the full size.
  update_schedule(now);
}

void LinkSession::send_data_packets(TimePoint now, DatagramSink& sink) {
  const std::size_t sendable_packets = get_sendable_packets(now);
  if (sendable_packets == 0 || now < pacer_.get_send_time()) return;
  ByteCount allowed_bytes = pacer_.get_allowed_bytes(now);
  if (const Pacer* pacer = get_controller().get_pacer()) {
    if (now < pacer->get_send_time()) return;
    allowed_bytes = std::min(allowed_bytes, pacer->get_allowed_bytes(now));
  }
  const std::size_t packet_bytes = settings_.symbol_format.get_datagram_bytes();
  const std::size_t packet_count =
      std::min(sendable_packets, std::max(allowed_bytes / packet_bytes + 1, kMinBurstPackets));
  const ByteCount sent_bytes = handoff_sender_->send_packets(packet_count, now, sink);
  get_controller().record_send(sent_bytes, now);
  const TimePoint departure = pacer_.record_send(sent_bytes, now);
  sent_packets_.record_data_burst(sealer_.get_last_number(), packet_count,
                                  pacer_.get_link_time(sent_bytes / packet_count), departure, now);
  liveness_.record_request(sealer_.get_last_number(), departure);
}

/// One packet reports on about 1,300 handoffs, and a fast link has more that are open. Further packets continue the
/// reports, as far as their link time is negligible.
void LinkSession::send_control_packets(bool is_probe, TimePoint now, DatagramSink& sink) {
  const Duration packet_time = pacer_.get_link_time(settings_.symbol_format.get_datagram_bytes());
  std::uint32_t skipped_handoffs = send_control_packet(is_probe, 0, now, sink);
  for (Duration link_time = 2 * packet_time; skipped_handoffs > 0 && link_time <= kMaxContinuedFeedbackTime;
       link_time += packet_time)
    skipped_handoffs = send_control_packet(/*is_probe=*/false, skipped_handoffs, now, sink);
}

/// Returns the `skipped_handoffs` that continues truncated reports, or 0.
std::uint32_t LinkSession::send_control_packet(bool is_probe, std::uint32_t skipped_handoffs, TimePoint now,
                                               DatagramSink& sink) {
  ControlPacket packet{.is_probe = is_probe, .handoff_epoch = handoff_epoch_};
  if (!liveness_.has_progress()) packet.features = settings_.features;
  const std::size_t max_plaintext_bytes = settings_.symbol_format.get_datagram_bytes() - kSealingOverheadBytes;
  if (is_probe && carries_data_ && path_mtu_.needs_padded_probe()) {
    packet.padded_bytes = max_plaintext_bytes;
    padded_probe_time_ = now;
  }
  std::size_t free_bytes = max_plaintext_bytes - kMaxControlHeaderBytes;
  std::array<std::uint8_t, kMaxMtu> report_buffer;
  if (skipped_handoffs > 0 || feedback_scheduler_.can_piggyback(now)) {
    Feedback& feedback = packet.feedback.emplace();
    feedback.skipped_handoffs = skipped_handoffs;
    arrivals_.fill_feedback(feedback, now);
    const bool reports_new_masks =
        has_early_release() && can_carry_masks(capacity_.get_link_rate(), receive_rate_, settings_.symbol_format);
    skipped_handoffs = handoff_receiver_->fill_feedback(feedback, reports_new_masks,
                                                        {report_buffer.data(), free_bytes - kMaxFeedbackFieldBytes});
    messages_.fill_feedback(feedback);
    free_bytes -= kMaxFeedbackFieldBytes + feedback.handoff_reports.size();
  }
  const std::size_t fragment_bytes =
      can_send_fragment(now) ? messages_.add_fragments(packet, free_bytes, sealer_.get_last_number() + 1) : 0;

  const auto [packet_bytes, departure] = seal_control_packet(packet, now, sink);
  const std::size_t feedback_bytes = packet.padded_bytes > 0 ? kSealingOverheadBytes : packet_bytes - fragment_bytes;
  if (packet.feedback)
    feedback_scheduler_.record_feedback(pacer_.get_link_time(feedback_bytes) + 1ns, messages_.has_fragment(), now);
  if (packet.feedback && arrivals_.has_unreported_packets()) feedback_scheduler_.request_delayed_feedback(now);
  if (is_probe) liveness_.record_probe(sealer_.get_last_number(), departure, now);
  if (packet.fragment_count > 0) liveness_.record_request(sealer_.get_last_number(), departure);
  return skipped_handoffs;
}

std::pair<std::size_t, TimePoint> LinkSession::seal_control_packet(const ControlPacket& packet, TimePoint now,
                                                                   DatagramSink& sink) {
  std::array<std::uint8_t, kMaxMtu> plaintext;
  const std::size_t plaintext_bytes = encode_control_packet(packet, plaintext.data());
  sealer_.send_packet(PacketType::Control, {plaintext.data(), plaintext_bytes}, sink);
  const std::size_t packet_bytes = plaintext_bytes + kSealingOverheadBytes;
  control_pacer_.record_send(packet_bytes, now);
  const TimePoint departure = pacer_.record_send(packet_bytes, now);
  counters_.sent_control_bytes += packet_bytes;
  sent_packets_.record_control_packet(sealer_.get_last_number(), departure, now);
  return {packet_bytes, departure};
}

// An idle backhaul would otherwise keep its rate behind a policer that is common to all.
bool LinkSession::needs_policer_test(TimePoint now) const {
  return group_ != nullptr && now >= policer_test_time_ + kPolicerTestInterval && !liveness_.has_unanswered_probe() &&
         group_->find_other_policer(*path_) != nullptr;
}

bool LinkSession::needs_packet_train(TimePoint now) const {
  if (!carries_data_) return false;
  if (needs_policer_test(now)) return true;
  // Rounds avoid a link with a low estimate, so its data cannot be relied on to correct it.
  if (capacity_.has_rate_sample()) {
    const Duration train_time =
        pacer_.get_link_time(kRepeatedTrainPackets * settings_.symbol_format.get_datagram_bytes());
    return capacity_.has_bottleneck() && !liveness_.is_standby() && !liveness_.has_unanswered_probe() &&
           now >= measurement_time_ + std::max(kMinTrainInterval, kTrainIntervalInLinkTimes * train_time);
  }
  return (!is_backhaul_ || status_.peer->role == Role::Ground) && train_count_ < kMaxTrainCount &&
         pacer_.get_link_time(kInitialWindowPackets * settings_.symbol_format.get_datagram_bytes()) <=
             pacer_.get_queue_target();
}

/// Gives the capacity estimator a sample before a round can count on the planned rate. The first packet is short, so
/// the peer counts only the others as sent back to back.
void LinkSession::send_packet_train(TimePoint now, DatagramSink& sink) {
  ++train_count_;
  measurement_time_ = now;
  const bool tests_policer = needs_policer_test(now);
  if (tests_policer) policer_test_time_ = now;
  const std::size_t packet_count =
      capacity_.has_rate_sample() && !tests_policer ? kRepeatedTrainPackets : kInitialWindowPackets;
  ControlPacket packet{.handoff_epoch = handoff_epoch_, .features = settings_.features};
  for (std::size_t index = 0; index <= packet_count; ++index) {
    seal_control_packet(packet, now, sink);
    packet.padded_bytes = settings_.symbol_format.get_datagram_bytes() - kSealingOverheadBytes;
  }
}

void LinkSession::flush_batches(TimePoint now) {
  status_.is_usable = false;
  status_.credit_symbols = status_.unconfirmed_symbols = status_.receiving_symbols = 0;
  handoff_receiver_->deliver_received_rows(now);
  for (SymbolBatch& batch : handoff_sender_->take_unconfirmed_batches()) {
    counters_.returned_symbols += batch.get_symbol_count();
    observer_.on_batch_returned(settings_.port, std::move(batch), now);
  }
}

void LinkSession::send_batch(SymbolBatch batch, TimePoint now) {
  pacer_.advance_time(now);
  ProactiveRepair proactive = get_proactive_repair();
  // On a slower link, the mixtures delay a file by more than the round that they save.
  const Duration generation_time =
      pacer_.get_link_time(kMaxGenerationSymbols * settings_.symbol_format.get_datagram_bytes());
  proactive.is_file_tail = batch.header.deadline < now + round_time_ && 10 * generation_time < round_time_;
  batch.header.is_ciphertext &= (status_.features & kCiphertextFeature) != 0;
  handoff_sender_->add_batch(std::move(batch), proactive);
  update_schedule(now);
}

void LinkSession::set_receive_limit(std::size_t symbols) {
  receive_limit_ = symbols;
  if (!handoff_receiver_->set_limit(symbols)) return;
  feedback_scheduler_.request_prompt_feedback();
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
}

void LinkSession::release_symbols(std::size_t count, TimePoint now) {
  handoff_receiver_->release_symbols(count);
  feedback_scheduler_.request_delayed_feedback(now);
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
}

bool LinkSession::send_message(MessageChannel channel, ByteView message) {
  if (!messages_.add_message(channel, message)) return false;
  if (messages_.has_fragment()) wake_time_ = std::min(wake_time_, control_pacer_.get_send_time());
  return true;
}

bool LinkSession::has_ended(TimePoint now) const {
  // Ends that disagree about a handoff would hold its credit forever, and only a new session resets that state.
  if (handoff_receiver_->has_diverged() || handoff_sender_->has_diverged()) return true;
  return liveness_.has_failed() || (liveness_.is_overdue() && planned_end_.has_passed(now));
}

ProactiveRepair LinkSession::get_proactive_repair() const {
  const std::size_t window = std::min(send_limit_, status_.outstanding_symbols + status_.credit_symbols);
  const Duration window_time = window * settings_.symbol_format.get_symbol_bytes() / status_.capacity;
  // After an early release, a second round occupies only the memory of the lost symbols.
  const bool releases_early =
      has_early_release() && can_carry_masks(receive_rate_, capacity_.get_link_rate(), settings_.symbol_format);
  // A backhaul loses packets only when it is overloaded, and then extra packets do harm.
  return {is_backhaul_ ? 0 : capacity_.get_loss_event_rate(),
          !is_congested_ && pacer_.get_utilization() < kSpareUtilization,
          get_min_proactive_margin(to_seconds(window_time) / to_seconds(round_time_ + 1ns),
                                   releases_early ? capacity_.get_loss_event_rate() : 1),
          releases_early};
}

std::size_t LinkSession::get_sendable_packets(TimePoint now) const {
  const std::size_t queued_packets = handoff_sender_->get_queued_packets();
  const bool has_measured_data = capacity_.has_rate_sample() && sent_packets_.get_acknowledged().data_packet_count > 0;
  if (queued_packets == 0 || (has_measured_data && !is_backhaul_)) return queued_packets;
  const std::size_t in_flight_count = sent_packets_.get_data_packets_in_flight();
  std::size_t free_packets = 0;
  if (has_measured_data) {
    const Duration oldest_age = in_flight_count > 0 ? now - sent_packets_.get_oldest_departure() : 0s;
    free_packets = in_flight_limit_.get_free_packets(in_flight_count, oldest_age);
  } else {
    const ByteCount window_bytes = capacity_.get_link_rate() * kInitialWindowTime;
    const std::size_t window = window_bytes / settings_.symbol_format.get_datagram_bytes();
    free_packets = subtract_saturating(std::max(window, kInitialWindowPackets), in_flight_count);
  }
  // A window that opens one packet at a time would never produce a pair.
  return free_packets < kMinBurstPackets ? 0 : std::min(queued_packets, free_packets);
}

bool LinkSession::can_send_fragment(TimePoint now) const {
  return now >= control_pacer_.get_send_time() && messages_.has_fragment();
}

}  // namespace crossflow
