#include "mesh/link/open_loop_sender.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <limits>

namespace crossflow {
namespace {

/// In standard deviations of the loss. At 5% loss, a full handoff then has 9 mixtures and fails with probability 0.003.
constexpr double kRedundancyMargin = 3;
/// A period's data is useless without its offer, so that is sent several times at once, and then repeated.
constexpr int kInitialOfferCount = 3;
constexpr Duration kMinOfferInterval = 50ms;
constexpr int kOfferIntervalInLinkTimes = 200;
/// The link accepts batches while fewer symbols wait than this much link time, within these bounds.
constexpr Duration kMergeTime = 500ms;
constexpr std::size_t kMinMergeSymbols = 2 * kMaxGenerationSymbols;
constexpr std::size_t kMaxMergeSymbols = 32 * kMaxGenerationSymbols;

bool can_merge(const SymbolBatch& first, const SymbolBatch& second) {
  return first.header.block == second.header.block && (first.header.row_mask & second.header.row_mask) == 0 &&
         first.header.destination == second.header.destination &&
         first.header.padding_bytes == second.header.padding_bytes && !first.has_mixtures() && !second.has_mixtures();
}

void merge_rows(SymbolBatch& target, SymbolBatch source) {
  for (Symbol& symbol : source.symbols) {
    const std::uint64_t row_bit = source.header.row_mask & (~source.header.row_mask + 1);
    source.header.row_mask ^= row_bit;
    target.symbols.insert(target.symbols.begin() + std::popcount(target.header.row_mask & (row_bit - 1)),
                          std::move(symbol));
    target.header.row_mask |= row_bit;
  }
}

}  // namespace

OpenLoopSender::KeyPeriod::KeyPeriod(const LinkSettings& settings, Bytes key_offer, OneWayKey key,
                                     LinkCounters& counters, TimePoint now)
    : offer(std::move(key_offer)),
      end_time(now + kKeyOfferLifetime),
      offer_time(now),
      sealer(settings.port, std::move(key.cipher), counters),
      handoffs(settings, sealer, counters) {
  confirm_sent_handoffs();
}

void OpenLoopSender::KeyPeriod::confirm_sent_handoffs() {
  const std::uint64_t sent_packet_count = added_packet_count - handoffs.get_queued_packets();
  for (; !handoff_ends.empty() && handoff_ends.front() <= sent_packet_count; handoff_ends.pop_front())
    ++confirmed_handoff_count;
  const Feedback feedback{.receive_limit = std::numeric_limits<std::uint32_t>::max(),
                          .first_handoff_id = confirmed_handoff_count,
                          .is_truncated = true};
  handoffs.handle_feedback(feedback, /*data_packet_count=*/0, {});
}

OpenLoopSender::OpenLoopSender(const LinkSettings& settings, const Credentials& credentials, OneWayKey first_key,
                               const LinkPlan& plan, LinkObserver& observer, LinkStatus& status, LinkCounters& counters,
                               std::uint64_t seed, TimePoint now)
    : settings_(settings),
      credentials_(credentials),
      observer_(observer),
      status_(status),
      counters_(counters),
      plan_(plan),
      random_(seed),
      pacer_(select_queue_target(settings.poll_interval), now) {
  status_.peer = first_key.peer;
  status_.is_open_loop = true;
  status_.loss = settings.open_loop_loss;
  status_.send_hold_time = pacer_.get_queue_target();
  start_period(std::move(first_key), now);
  set_plan(plan, now);
}

void OpenLoopSender::set_plan(const LinkPlan& plan, TimePoint now) {
  plan_ = plan;
  const Rate rate = std::max(plan.send_rate, kMinLinkRate);
  pacer_.set_rate(rate);
  const ProactiveRepair repair{.loss_event_rate = settings_.open_loop_loss, .min_margin = kRedundancyMargin};
  const std::size_t packet_count =
      kMaxGenerationSymbols + repair.get_mixture_count(kMaxGenerationSymbols, /*is_express=*/false);
  const SymbolFormat& format = settings_.symbol_format;
  status_.capacity = rate * static_cast<double>(kMaxGenerationSymbols * format.get_symbol_bytes()) /
                     static_cast<double>(packet_count * format.get_datagram_bytes());
  status_.planned_end = plan.end;
  update_schedule(now);
}

void OpenLoopSender::start_period(OneWayKey key, TimePoint now) {
  Bytes offer = encode_key_offer(key, credentials_.get_certificate(), plan_.wall_clock.to_wall_time(now));
  periods_.emplace_back(settings_, std::move(offer), std::move(key), counters_, now);
}

void OpenLoopSender::send_batch(SymbolBatch batch, TimePoint now) {
  batch.header.is_ciphertext = false;  // The station cannot state its features.
  waiting_symbols_ += batch.get_symbol_count();
  batch.symbols.resize(batch.get_symbol_count());
  const auto earlier = std::find_if(waiting_batches_.rbegin(), waiting_batches_.rend(),
                                    [&](const SymbolBatch& waiting) { return can_merge(waiting, batch); });
  if (earlier != waiting_batches_.rend()) {
    merge_rows(*earlier, std::move(batch));
  } else {
    waiting_batches_.push_back(std::move(batch));
  }
  update_schedule(now);
}

/// Starts as many handoffs as the pacer can send now.
void OpenLoopSender::start_handoffs(TimePoint now) {
  if (now < pacer_.get_send_time()) return;
  KeyPeriod& period = periods_.back();
  const std::size_t allowed_packets = pacer_.get_allowed_bytes(now) / settings_.symbol_format.get_datagram_bytes();
  for (; !waiting_batches_.empty() && period.handoffs.get_queued_packets() <= allowed_packets;
       waiting_batches_.pop_front()) {
    SymbolBatch& batch = waiting_batches_.front();
    waiting_symbols_ -= batch.get_symbol_count();
    batch.header.is_express = false;  // Handoffs must leave in the order of their IDs.
    const std::size_t previous_packet_count = period.handoffs.get_queued_packets();
    period.handoffs.add_batch(std::move(batch),
                              {.loss_event_rate = settings_.open_loop_loss, .min_margin = kRedundancyMargin});
    period.added_packet_count += period.handoffs.get_queued_packets() - previous_packet_count;
    period.handoff_ends.push_back(period.added_packet_count);
  }
}

void OpenLoopSender::poll_transmit(TimePoint now, DatagramSink& sink) {
  // The station keeps each incomplete handoff of a period open.
  if (now >= periods_.back().end_time || periods_.back().confirmed_handoff_count > kMaxOpenHandoffs / 2) {
    Result<OneWayKey> key = credentials_.encapsulate_key(plan_.peer_certificate, random_());
    has_key_failed_ = !key;
    if (has_key_failed_) return;
    start_period(std::move(*key), now);
  }
  start_handoffs(now);
  for (;; periods_.pop_front()) {
    KeyPeriod& period = periods_.front();
    const ByteCount previous_bytes = counters_.sent_bytes;
    if (now >= period.offer_time) send_offer(period, now, sink);
    counters_.sent_control_bytes += counters_.sent_bytes - previous_bytes;
    if (now >= pacer_.get_send_time()) {
      const std::size_t allowed_packets =
          pacer_.get_allowed_bytes(now) / settings_.symbol_format.get_datagram_bytes() + 1;
      period.handoffs.send_packets(std::min(allowed_packets, period.handoffs.get_queued_packets()), now, sink);
      period.confirm_sent_handoffs();
    }
    pacer_.record_send(counters_.sent_bytes - previous_bytes, now);
    if (periods_.size() == 1 || period.handoffs.get_queued_packets() > 0) break;
  }
  update_schedule(now);
}

void OpenLoopSender::send_offer(KeyPeriod& period, TimePoint now, DatagramSink& sink) {
  for (int count = period.sealer.get_last_number() == 0 ? kInitialOfferCount : 1; count > 0; --count) {
    std::ranges::copy(period.offer, sink.append_datagram(settings_.port, period.offer.size()).begin());
    ++counters_.sent_packets;
    counters_.sent_bytes += period.offer.size();
  }
  period.offer_time =
      now + std::max(kMinOfferInterval, kOfferIntervalInLinkTimes * pacer_.get_link_time(period.offer.size()));
}

void OpenLoopSender::flush_batches(TimePoint now) {
  status_.is_usable = false;
  status_.credit_symbols = status_.unconfirmed_symbols = 0;
  for (KeyPeriod& period : periods_)
    std::ranges::move(period.handoffs.take_unconfirmed_batches(), std::back_inserter(waiting_batches_));
  for (SymbolBatch& batch : waiting_batches_) {
    counters_.returned_symbols += batch.get_symbol_count();
    observer_.on_batch_returned(settings_.port, std::move(batch), now);
  }
}

void OpenLoopSender::update_schedule(TimePoint now) {
  status_.unconfirmed_symbols = waiting_symbols_;
  for (const KeyPeriod& period : periods_) status_.unconfirmed_symbols += period.handoffs.get_unconfirmed_symbols();
  status_.outstanding_symbols = status_.unconfirmed_symbols;
  status_.credit_symbols = periods_.back().handoffs.get_credit_symbols();
  wake_time_ = std::min(periods_.front().offer_time, periods_.back().end_time);
  const TimePoint send_time = pacer_.get_send_time() + pacer_.get_queue_target() / 5;
  if (status_.unconfirmed_symbols > 0) wake_time_ = std::min(wake_time_, send_time);

  const std::size_t symbol_bytes = settings_.symbol_format.get_symbol_bytes();
  const auto max_symbols =
      std::clamp<std::size_t>(status_.capacity * kMergeTime / symbol_bytes, kMinMergeSymbols, kMaxMergeSymbols);
  ready_time_ = now;
  if (waiting_symbols_ >= max_symbols) {
    const Duration excess_time = (waiting_symbols_ - max_symbols) * symbol_bytes / status_.capacity;
    ready_time_ = std::max(send_time + excess_time, now + 1ns);
  }

  const Duration drain_time =
      2 * pacer_.get_queue_target() + (max_symbols + kMaxGenerationSymbols) * symbol_bytes / status_.capacity;
  const TimePoint drain_start = plan_.end.value_or(TimePoint::max()) - drain_time;
  status_.is_usable = now < drain_start;
  if (status_.is_usable) wake_time_ = std::min(wake_time_, drain_start);
}

}  // namespace crossflow
