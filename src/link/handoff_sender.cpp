#include "link/handoff_sender.hpp"

#include <utility>

#include "base/arithmetic.hpp"
#include "base/prefetch.hpp"
#include "coding/encoder.hpp"

namespace crossflow {
namespace {

[[gnu::always_inline]] inline void prefetch_row(const SymbolBatch& batch, std::size_t index) {
  if (index < batch.symbols.size()) batch.symbols[index].prefetch_block();
}

[[gnu::always_inline]] inline void prefetch_row_addresses(const SymbolBatch& batch) {
  prefetch_bytes(reinterpret_cast<const std::uint8_t*>(batch.symbols.data()), std::span(batch.symbols).size_bytes());
}

}  // namespace

HandoffSender::HandoffSender(const LinkSettings& settings, PacketSealer& sealer, LinkCounters& counters)
    : sealer_(sealer),
      counters_(counters),
      symbol_bytes_(settings.symbol_format.get_symbol_bytes()),
      has_payload_(settings.symbol_format.has_payload),
      coding_(settings.coding) {}

std::size_t HandoffSender::get_credit_symbols() const {
  if (next_id_ - first_id_ >= kMaxOpenHandoffs) return 0;
  return subtract_saturating(peer_limit_, get_outstanding_symbols());
}

void HandoffSender::add_batch(SymbolBatch batch, const ProactiveRepair& proactive) {
  const std::size_t symbol_count = batch.get_symbol_count();
  CROSSFLOW_CHECK(symbol_count >= 1 && symbol_count <= get_credit_symbols());
  CROSSFLOW_CHECK(batch.symbols.size() == (has_payload_ ? symbol_count : 0));
  added_symbols_ += symbol_count;
  unconfirmed_symbols_ += symbol_count;
  handoffs_.push_back({.batch = std::move(batch),
                       .queued_originals = make_low_mask(symbol_count),
                       .symbol_count = static_cast<std::uint8_t>(symbol_count)});
  start_round(next_id_++, handoffs_.back(), symbol_count, proactive);
}

void HandoffSender::start_round(std::uint32_t id, Handoff& handoff, std::size_t deficit,
                                const ProactiveRepair& proactive) {
  const bool is_express = handoff.batch.header.is_express;
  const std::size_t mixture_count =
      coding_ == CodingMode::Recode ? proactive.get_mixture_count(deficit, is_express) : 0;
  handoff.proactive_packets = static_cast<std::uint8_t>(mixture_count);
  handoff.queued_packets = static_cast<std::uint8_t>(deficit + mixture_count);
  queued_packets_ += handoff.queued_packets;
  const QueueIndex first_round_queue = is_express ? kExpressQueue : kBulkQueue;
  send_queues_[handoff.is_repairing ? kRepairQueue : first_round_queue].push_back(id);
}

void HandoffSender::handle_feedback(const Feedback& feedback, std::uint32_t data_packet_count,
                                    const ProactiveRepair& proactive) {
  const std::size_t lost_symbols =
      coding_ == CodingMode::EndToEnd ? subtract_saturating(data_packet_count, feedback.unrepaired_symbols) : 0;
  settled_symbols_ = std::min(feedback.released_symbols + lost_symbols, added_symbols_);
  peer_limit_ = feedback.receive_limit;
  if (coding_ == CodingMode::EndToEnd) return;
  has_diverged_ |= feedback.first_handoff_id < first_id_;
  if (feedback.first_handoff_id < first_id_) return;

  HandoffReportReader reader(feedback.handoff_reports);
  std::uint32_t id = first_id_;
  for (auto handoff = handoffs_.begin(); handoff != handoffs_.end(); ++handoff, ++id) {
    const auto listed = id < feedback.first_handoff_id ? HandoffReport{.is_complete = true} : reader.read_report();
    if (!listed && feedback.is_truncated) break;
    if (handoff->is_confirmed) continue;

    const HandoffReport report = listed.value_or(HandoffReport{});
    if (report.missing_mask != 0) handoff->confirmed_originals |= ~report.missing_mask;
    const std::uint64_t missing_originals = make_low_mask(handoff->symbol_count) & ~handoff->confirmed_originals;
    if (report.is_complete || report.rank >= handoff->symbol_count || missing_originals == 0) {
      confirm_handoff(*handoff);
    } else if (handoff->queued_packets == 0 && handoff->last_packet_number <= feedback.highest_packet_number) {
      std::size_t deficit = handoff->symbol_count - report.rank;
      if (coding_ == CodingMode::None) {
        handoff->queued_originals = missing_originals;
        deficit = static_cast<std::size_t>(std::popcount(missing_originals));
      }
      handoff->is_repairing = true;
      start_round(id, *handoff, deficit, proactive);
    }
  }
  remove_confirmed_handoffs();
}

void HandoffSender::confirm_handoff(Handoff& handoff) {
  handoff.is_confirmed = true;
  handoff.batch = {};
  queued_packets_ -= std::exchange(handoff.queued_packets, 0);
  unconfirmed_symbols_ -= handoff.symbol_count;
}

void HandoffSender::remove_confirmed_handoffs() {
  for (; !handoffs_.empty() && handoffs_.front().is_confirmed; ++first_id_) handoffs_.pop_front();
}

void HandoffSender::send_packets(std::size_t packet_count, TimePoint now, DatagramSink& sink) {
  DataHeader header{.coding = coding_};
  for (auto& queue : send_queues_) {
    while (packet_count > 0 && !queue.empty()) {
      // A handoff can be confirmed while it is queued.
      if (queue.size() > 1 && queue[1] >= first_id_) prefetch_row_addresses(handoffs_[queue[1] - first_id_].batch);
      if (queue.front() >= first_id_) {
        Handoff& handoff = handoffs_[queue.front() - first_id_];
        const std::size_t round_count = std::min<std::size_t>(packet_count, handoff.queued_packets);
        header.handoff_id = queue.front();
        send_round_packets(handoff, header, round_count, now, sink);
        packet_count -= round_count;
        if (handoff.queued_packets > 0) break;
        if (coding_ == CodingMode::EndToEnd) confirm_handoff(handoff);
      }
      queue.pop_front();
    }
  }
  if (coding_ == CodingMode::EndToEnd) remove_confirmed_handoffs();
}

void HandoffSender::send_round_packets(Handoff& handoff, DataHeader& header, std::size_t packet_count, TimePoint now,
                                       DatagramSink& sink) {
  header.batch = handoff.batch.header;
  header.is_mixture = false;
  for (; packet_count > 0 && handoff.queued_originals != 0; --packet_count) {
    header.coding_index = static_cast<std::uint16_t>(std::countr_zero(handoff.queued_originals));
    handoff.queued_originals &= handoff.queued_originals - 1;
    if (header.coding_index == 0) {
      for (std::size_t index = 0; index < kPrefetchDistance; ++index) prefetch_row(handoff.batch, index);
    }
    prefetch_row(handoff.batch, header.coding_index + kPrefetchDistance);
    send_symbol(handoff, header, has_payload_ ? handoff.batch.symbols[header.coding_index].data() : nullptr, now, sink);
  }
  header.is_mixture = true;
  while (packet_count > 0) {
    const std::size_t group_size = std::min(packet_count, kMixtureGroupSize);
    send_mixtures(handoff, header, group_size, now, sink);
    packet_count -= group_size;
  }
}

void HandoffSender::send_mixtures(Handoff& handoff, DataHeader& header, std::size_t packet_count, TimePoint now,
                                  DatagramSink& sink) {
  std::array<std::uint8_t*, kMixtureGroupSize> outputs{};
  if (has_payload_) {
    std::array<const std::uint8_t*, kMaxGenerationSymbols> inputs;
    std::ranges::transform(handoff.batch.symbols, inputs.begin(), &Symbol::data);
    for (std::size_t index = 0; index < packet_count; ++index) {
      if (!mixture_buffers_[index]) mixture_buffers_[index] = Symbol(symbol_bytes_);
      outputs[index] = mixture_buffers_[index].data();
    }
    encode_mixtures(header.handoff_id, handoff.next_mixture_index, {inputs.data(), handoff.symbol_count},
                    {outputs.data(), packet_count}, symbol_bytes_);
  }
  for (std::size_t index = 0; index < packet_count; ++index) {
    header.coding_index = handoff.next_mixture_index++;
    send_symbol(handoff, header, outputs[index], now, sink);
  }
  // The 16-bit index must not wrap inside a group, whose coefficients come from consecutive indices.
  handoff.next_mixture_index %= 0x8000;
}

void HandoffSender::send_symbol(Handoff& handoff, DataHeader& header, std::uint8_t* symbol, TimePoint now,
                                DatagramSink& sink) {
  ++counters_.sent_data_packets;
  if (handoff.queued_packets <= handoff.proactive_packets) {
    ++counters_.sent_proactive_packets;
  } else if (handoff.is_repairing) {
    ++counters_.sent_repair_packets;
  }
  --queued_packets_;
  header.is_round_end = --handoff.queued_packets == 0;

  static_assert(kDataHeaderBytes <= Symbol::kHeadroomBytes);
  std::array<std::uint8_t, kDataHeaderBytes> header_buffer;
  std::uint8_t* plaintext = has_payload_ ? symbol - kDataHeaderBytes : header_buffer.data();
  const std::size_t stored_bytes = has_payload_ ? symbol_bytes_ : 0;
  encode_data_header(header, now, plaintext);
  sealer_.send_packet(PacketType::Data, {plaintext, kDataHeaderBytes + stored_bytes}, symbol_bytes_ - stored_bytes,
                      sink);
  header.is_back_to_back = true;
  handoff.last_packet_number = sealer_.get_last_number();
}

std::vector<SymbolBatch> HandoffSender::take_unconfirmed_batches() {
  std::vector<SymbolBatch> batches;
  for (Handoff& handoff : handoffs_) {
    if (handoff.is_confirmed) continue;
    batches.push_back(
        handoff.batch.extract_rows(select_rows(handoff.batch.header.row_mask, ~handoff.confirmed_originals)));
    confirm_handoff(handoff);
  }
  return batches;
}

}  // namespace crossflow
