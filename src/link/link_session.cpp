#include "link/link_session.hpp"

#include <utility>

#include "base/arithmetic.hpp"

namespace crossflow {
namespace {

/// With feedback's fraction this stays below 1, so data is never starved.
constexpr double kMessageLinkFraction = 0.6;
/// A channel refuses messages while it holds this much link time, within these bounds.
constexpr Duration kMessageQueueTime = 2s;
constexpr ByteCount kMinMessageQueueBytes = 64 << 10;
constexpr ByteCount kMaxMessageQueueBytes = 1 << 20;
/// A link has spare capacity below this utilization.
constexpr double kSpareUtilization = 0.7;
/// Until the first rate sample, the data in flight is limited to the larger of these, so that a hidden bottleneck
/// receives no long queue.
constexpr std::size_t kInitialWindowPackets = 8;
constexpr Duration kInitialWindowTime = 2ms;
/// The capacity estimator needs pairs.
constexpr std::size_t kMinBurstPackets = 2;
/// The size of feedback about a busy link.
constexpr ByteCount kTypicalFeedbackBytes = 200;

/// The terminal's queue must outlast a poll that is two intervals late, and stay below its 50 ms limit.
Duration get_queue_target(const LinkSettings& settings) {
  return std::clamp<Duration>(settings.poll_interval * 7 / 2, 2ms, 40ms);
}

}  // namespace

LinkSession::LinkSession(const LinkSettings& settings, SessionKeys keys, const LinkPlan& plan, LinkObserver& observer,
                         LinkStatus& status, LinkCounters& counters, TimePoint now)
    : settings_(settings),
      observer_(observer),
      status_(status),
      counters_(counters),
      receive_cipher_(std::move(keys.receive_cipher)),
      feedback_scheduler_(settings.poll_interval, now),
      handoff_receiver_(settings, observer, counters),
      sealer_(settings.port, std::move(keys.send_cipher), counters),
      pacer_(get_queue_target(settings), now),
      message_pacer_(get_queue_target(settings) / 2, now),
      handoff_sender_(settings, sealer_, counters),
      liveness_(now),
      capacity_(settings.symbol_format.get_datagram_bytes()),
      // A backhaul loses packets only when it is overloaded, and then extra packets do harm.
      has_proactive_repair_(keys.peer.role != Role::Ground) {
  status_.peer = std::move(keys.peer);
  set_plan(plan, now);
}

void LinkSession::set_plan(const LinkPlan& plan, TimePoint now) {
  capacity_.set_planned_rate(plan.send_rate);
  const Rate feedback_rate = FeedbackScheduler::kMaxLinkFraction * plan.receive_rate;
  peer_feedback_interval_ = std::min<Duration>(kTypicalFeedbackBytes / feedback_rate, 1s);
  planned_end_.set_time(plan.end, now);
  apply_estimates();
  update_schedule(now);
}

/// Returns the number of an authentic packet that is not a replay.
std::optional<std::uint32_t> LinkSession::open_packet(ByteView datagram, std::uint8_t* plaintext) {
  const auto number = load_little_endian<std::uint32_t>(&datagram[1]);
  const bool is_accepted = receive_cipher_->open(number, datagram.first(kSealedPrefixBytes),
                                                 datagram.subspan(kSealedPrefixBytes), plaintext) &&
                           replay_window_.accept_number(number);
  return is_accepted ? std::optional(number) : std::nullopt;
}

/// Allocates ahead, so that the buffer is in the cache when the cipher writes to it.
Symbol LinkSession::take_receive_buffer() {
  const std::size_t symbol_bytes = settings_.symbol_format.get_stored_bytes();
  Symbol& slot = receive_buffers_[receive_buffer_count_++ % receive_buffers_.size()];
  Symbol symbol = std::exchange(slot, Symbol(symbol_bytes));
  slot.prefetch_block();
  return symbol ? std::move(symbol) : Symbol(symbol_bytes);
}

bool LinkSession::handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now) {
  const SymbolFormat& format = settings_.symbol_format;
  if (datagram.size() < kFramingBytes || datagram.size() > kFramingBytes + format.get_stored_bytes()) return false;
  Symbol symbol = take_receive_buffer();
  std::uint8_t* plaintext = symbol.data() - kDataHeaderBytes;
  const std::optional<std::uint32_t> number = open_packet(datagram, plaintext);
  if (!number) return false;
  const std::optional<DataHeader> header = parse_data_header(plaintext, arrival);
  if (!header || !restore_padding(*header, format, datagram.size(), symbol)) return false;

  arrivals_.record_arrival(*number, header->is_back_to_back, arrival);
  if (handoff_receiver_.handle_packet(*header, std::move(symbol), now)) {
    feedback_scheduler_.request_prompt_feedback();
  } else {
    feedback_scheduler_.request_delayed_feedback(now);
  }
  status_.receiving_symbols = handoff_receiver_.get_receiving_symbols();
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
  return true;
}

void LinkSession::deliver_received_rows(TimePoint now) {
  status_.receiving_symbols = 0;
  handoff_receiver_.deliver_received_rows(now);
}

bool LinkSession::handle_control_packet(ByteView datagram, TimePoint arrival, TimePoint now) {
  std::array<std::uint8_t, kMaxMtu> plaintext;
  if (datagram.size() <= kSealingOverheadBytes || datagram.size() > plaintext.size()) return false;
  const std::optional<std::uint32_t> number = open_packet(datagram, plaintext.data());
  if (!number) return false;
  const auto packet = parse_control_packet({plaintext.data(), datagram.size() - kSealingOverheadBytes});
  if (!packet || (packet->feedback && packet->feedback->highest_packet_number > sealer_.get_last_number()))
    return false;

  arrivals_.record_arrival(*number, /*is_back_to_back=*/false, arrival);
  if (packet->is_probe) feedback_scheduler_.request_prompt_feedback();
  if (packet->feedback && *number > feedback_packet_number_) {
    feedback_packet_number_ = *number;
    handle_feedback(*packet->feedback, arrival, now);
  }
  for (const MessageFragment& fragment : packet->get_fragments()) {
    feedback_scheduler_.request_delayed_feedback(now);
    MessageReceiver& receiver = message_receivers_[fragment.channel_index];
    receiver.add_fragment(fragment);
    while (std::optional<Bytes> message = receiver.take_message()) {
      observer_.on_message(settings_.port, static_cast<MessageChannel>(fragment.channel_index), std::move(*message),
                           now);
    }
  }
  update_schedule(now);
  return true;
}

void LinkSession::handle_feedback(const Feedback& feedback, TimePoint arrival, TimePoint now) {
  if (feedback.highest_packet_number > sent_packets_.get_acknowledged().number)
    update_estimates(feedback, arrival, now);
  handoff_sender_.handle_feedback(feedback, sent_packets_.get_acknowledged().data_packet_count, get_proactive_repair());
  for (std::size_t index = 0; index < kMessageChannelCount; ++index) {
    message_senders_[index].handle_acknowledgement(feedback.channels[index], feedback.highest_packet_number);
  }
}

void LinkSession::update_estimates(const Feedback& feedback, TimePoint arrival, TimePoint now) {
  if (liveness_.is_silent()) outage_packet_number_ = sealer_.get_last_number();
  const bool follows_outage = sent_packets_.get_acknowledged().number < outage_packet_number_;
  const SentPacket& packet = sent_packets_.acknowledge_packet(feedback.highest_packet_number);
  delay_.add_sample(packet, feedback, arrival, now);
  const std::uint32_t previous_lost_count = capacity_.get_lost_packet_count();
  capacity_.add_feedback(feedback, delay_.get_excess_delay(), follows_outage, now);
  counters_.lost_packets += capacity_.get_lost_packet_count() - previous_lost_count;
  apply_estimates();

  const Duration peer_delay = std::max(feedback_scheduler_.get_max_delay(), peer_feedback_interval_);
  liveness_.set_timing(delay_.get_smoothed_round_trip() * 5 / 4 + peer_delay + 2 * settings_.poll_interval,
                       pacer_.get_link_time(settings_.symbol_format.get_datagram_bytes()));
  liveness_.record_progress(packet.number, arrival, now);
  planned_end_.record_delivery(packet.send_time);
}

void LinkSession::apply_estimates() {
  pacer_.set_rate(capacity_.get_pacing_rate());
  message_pacer_.set_rate(kMessageLinkFraction * capacity_.get_pacing_rate());
  const SymbolFormat& format = settings_.symbol_format;
  status_.loss = capacity_.get_loss();
  status_.capacity = capacity_.get_link_rate() * (1 - status_.loss) * static_cast<double>(format.get_symbol_bytes()) /
                     static_cast<double>(format.get_datagram_bytes());
  status_.round_trip = delay_.get_min_round_trip();
}

/// Recomputes the status, the ready time and the wake time.
void LinkSession::update_schedule(TimePoint now) {
  status_.is_usable = liveness_.is_responsive();
  status_.is_silent = liveness_.is_silent();
  status_.outstanding_symbols = handoff_sender_.get_outstanding_symbols();
  status_.unconfirmed_symbols = handoff_sender_.get_unconfirmed_symbols();
  status_.receiving_symbols = handoff_receiver_.get_receiving_symbols();
  status_.credit_symbols = handoff_sender_.get_credit_symbols();
  // Feedback is not retransmitted, so a sender that expects credit asks for it.
  if (status_.outstanding_symbols > 0 || status_.credit_symbols == 0) liveness_.request_periodic_probe();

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
  if (has_fragment()) wake_time_ = std::min(wake_time_, message_pacer_.get_send_time());

  const std::size_t queued_packets = handoff_sender_.get_queued_packets();
  const std::size_t sendable_packets = get_sendable_packets();
  // Waiting for a fifth of the queue to drain makes the bursts large on a fast link.
  if (sendable_packets > 0) wake_time_ = std::min(wake_time_, pacer_.get_send_time() + pacer_.get_queue_target() / 5);
  ready_time_ = pacer_.get_send_time() + static_cast<Duration::rep>(queued_packets) * packet_time;
  if (sendable_packets < queued_packets) ready_time_ = std::max(ready_time_, now + liveness_.get_feedback_timeout());
}

void LinkSession::request_probe() {
  liveness_.request_periodic_probe();
  wake_time_ = std::min(wake_time_, liveness_.get_probe_time());
}

void LinkSession::poll_transmit(TimePoint now, DatagramSink& sink) {
  // The shorter control packet goes last, where it shares the system call of the data packets.
  send_data_packets(now, sink);
  const bool is_probe = now >= liveness_.get_probe_time();
  if (is_probe && !liveness_.has_unanswered_probe()) {
    for (MessageSender& sender : message_senders_) sender.repeat_oldest_fragment();
  }
  if (is_probe || now >= feedback_scheduler_.get_send_time()) send_control_packet(is_probe, now, sink);
  while (can_send_fragment(now)) send_control_packet(/*is_probe=*/false, now, sink);
  update_schedule(now);
}

void LinkSession::send_data_packets(TimePoint now, DatagramSink& sink) {
  const std::size_t sendable_packets = get_sendable_packets();
  if (sendable_packets == 0 || now < pacer_.get_send_time()) return;
  const std::size_t packet_bytes = settings_.symbol_format.get_datagram_bytes();
  const std::size_t packet_count =
      std::min(sendable_packets, std::max(pacer_.get_allowed_bytes(now) / packet_bytes + 1, kMinBurstPackets));
  const ByteCount sent_bytes = handoff_sender_.send_packets(packet_count, now, sink);
  const TimePoint departure = pacer_.record_send(sent_bytes, now);
  sent_packets_.record_data_burst(sealer_.get_last_number(), packet_count,
                                  pacer_.get_link_time(sent_bytes / packet_count), departure, now);
  liveness_.record_request(sealer_.get_last_number(), departure);
}

void LinkSession::send_control_packet(bool is_probe, TimePoint now, DatagramSink& sink) {
  ControlPacket packet{.is_probe = is_probe};
  std::size_t free_bytes = settings_.symbol_format.get_datagram_bytes() - kSealingOverheadBytes - kControlFlagBytes;
  std::array<std::uint8_t, kMaxMtu> report_buffer;
  if (feedback_scheduler_.can_piggyback(now)) {
    Feedback& feedback = packet.feedback.emplace();
    arrivals_.fill_feedback(feedback, now);
    handoff_receiver_.fill_feedback(feedback, {report_buffer.data(), free_bytes - kMaxFeedbackFieldBytes});
    std::ranges::transform(message_receivers_, feedback.channels.begin(), &MessageReceiver::get_acknowledgement);
    free_bytes -= kMaxFeedbackFieldBytes + feedback.handoff_reports.size();
  }
  const std::size_t fragment_bytes = can_send_fragment(now) ? add_fragments(packet, free_bytes) : 0;

  std::array<std::uint8_t, kMaxMtu> plaintext;
  const std::size_t plaintext_bytes = encode_control_packet(packet, plaintext.data());
  sealer_.send_packet(PacketType::Control, {plaintext.data(), plaintext_bytes}, /*omitted_bytes=*/0, sink);

  const std::size_t packet_bytes = plaintext_bytes + kSealingOverheadBytes;
  const std::size_t feedback_bytes = packet.feedback ? packet_bytes - fragment_bytes : 0;
  const TimePoint departure = pacer_.record_send(packet_bytes, now);
  counters_.sent_control_bytes += packet_bytes;
  sent_packets_.record_control_packet(sealer_.get_last_number(), departure, now);
  if (packet.feedback) feedback_scheduler_.record_feedback(pacer_.get_link_time(feedback_bytes) + 1ns, now);
  if (is_probe) liveness_.record_probe(sealer_.get_last_number(), departure, now);
  if (packet.fragment_count > 0) {
    message_pacer_.record_send(packet_bytes - feedback_bytes, now);
    liveness_.record_request(sealer_.get_last_number(), departure);
  }
}

/// Returns the total size of the added fragments.
std::size_t LinkSession::add_fragments(ControlPacket& packet, std::size_t free_bytes) {
  std::size_t fragment_bytes = 0;
  for (std::size_t offset = 0; offset < kMessageChannelCount; ++offset) {
    const std::size_t channel_index = (first_channel_index_ + offset) % kMessageChannelCount;
    while (packet.fragment_count < kMaxFragmentsPerPacket && free_bytes > kMaxFragmentHeaderBytes) {
      std::optional<MessageFragment> fragment = message_senders_[channel_index].take_fragment(
          free_bytes - kMaxFragmentHeaderBytes, sealer_.get_last_number() + 1);
      if (!fragment) break;
      fragment->channel_index = static_cast<std::uint32_t>(channel_index);
      packet.fragments[packet.fragment_count++] = *fragment;
      fragment_bytes += fragment->bytes.size();
      free_bytes -= kMaxFragmentHeaderBytes + fragment->bytes.size();
    }
  }
  ++first_channel_index_;
  return fragment_bytes;
}

void LinkSession::flush_batches(TimePoint now) {
  status_.is_usable = false;
  status_.credit_symbols = status_.unconfirmed_symbols = status_.receiving_symbols = 0;
  handoff_receiver_.deliver_received_rows(now);
  for (SymbolBatch& batch : handoff_sender_.take_unconfirmed_batches()) {
    counters_.returned_symbols += batch.get_symbol_count();
    observer_.on_batch_returned(settings_.port, std::move(batch), now);
  }
}

void LinkSession::send_batch(SymbolBatch batch, TimePoint now) {
  pacer_.advance_time(now);
  handoff_sender_.add_batch(std::move(batch), get_proactive_repair());
  update_schedule(now);
}

void LinkSession::set_receive_limit(std::size_t symbols) {
  if (!handoff_receiver_.set_limit(symbols)) return;
  feedback_scheduler_.request_prompt_feedback();
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
}

void LinkSession::release_symbols(std::size_t count, TimePoint now) {
  handoff_receiver_.release_symbols(count);
  feedback_scheduler_.request_delayed_feedback(now);
  wake_time_ = std::min(wake_time_, feedback_scheduler_.get_send_time());
}

bool LinkSession::send_message(MessageChannel channel, ByteView message) {
  MessageSender& sender = message_senders_[static_cast<std::size_t>(channel)];
  const ByteCount max_queued_bytes =
      std::clamp(capacity_.get_link_rate() * kMessageQueueTime, kMinMessageQueueBytes, kMaxMessageQueueBytes);
  if (message.size() > kMaxLinkMessageBytes || sender.get_queued_bytes() >= max_queued_bytes) {
    return false;
  }
  sender.add_message(message);
  if (sender.has_fragment()) wake_time_ = std::min(wake_time_, message_pacer_.get_send_time());
  return true;
}

ByteCount LinkSession::get_queued_message_bytes(MessageChannel channel) const {
  return message_senders_[static_cast<std::size_t>(channel)].get_queued_bytes();
}

bool LinkSession::has_ended(TimePoint now) const {
  // Ends that disagree about a handoff would hold its credit forever, and only a new session resets that state.
  if (handoff_receiver_.has_diverged() || handoff_sender_.has_diverged()) return true;
  return liveness_.has_failed() || (liveness_.is_silent() && planned_end_.has_passed(now)) || sealer_.is_exhausted();
}

ProactiveRepair LinkSession::get_proactive_repair() const {
  return {has_proactive_repair_ ? capacity_.get_loss_event_rate() : 0, pacer_.get_utilization() < kSpareUtilization};
}

std::size_t LinkSession::get_sendable_packets() const {
  const std::size_t queued_packets = handoff_sender_.get_queued_packets();
  if (queued_packets == 0 || capacity_.has_rate_sample()) return queued_packets;
  const ByteCount window_bytes = capacity_.get_link_rate() * kInitialWindowTime;
  const std::size_t window =
      std::max(window_bytes / settings_.symbol_format.get_datagram_bytes(), kInitialWindowPackets);
  // A window that opens one packet at a time would never produce a pair.
  const std::size_t free_packets = subtract_saturating(window, sent_packets_.get_data_packets_in_flight());
  return free_packets < kMinBurstPackets ? 0 : std::min(queued_packets, free_packets);
}

bool LinkSession::has_fragment() const { return std::ranges::any_of(message_senders_, &MessageSender::has_fragment); }

bool LinkSession::can_send_fragment(TimePoint now) const {
  return now >= message_pacer_.get_send_time() && has_fragment();
}

}  // namespace crossflow
