#include "mesh/link/handoff_sender.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"
#include "base/core/prefetch.hpp"
#include "mesh/link/handoff_mixture.hpp"

namespace crossflow {
namespace {

[[gnu::always_inline]] inline void prefetch_row_addresses(const SymbolBatch& batch) {
  prefetch_bytes(reinterpret_cast<const std::uint8_t*>(batch.symbols.data()), std::span(batch.symbols).size_bytes());
}

/// Returns the index of each bit of `mask` among the bits of `held_mask`, which contains it.
std::uint64_t to_held_indexes(std::uint64_t mask, std::uint64_t held_mask) {
  std::uint64_t index_mask = 0;
  for (; mask != 0; mask &= mask - 1)
    index_mask |= std::uint64_t{1} << count_lower_bits(held_mask, std::countr_zero(mask));
  return index_mask;
}

/// A mixture of rows is itself a member of a basis. A mixture of mixtures stays in the basis of its inputs.
MixtureName make_mixture_name(const SymbolBatch& batch, const DataHeader& header, const CoefficientRow& coefficients) {
  if (batch.has_mixtures())
    return {batch.mixtures.basis_seed, combine_vectors(coefficients, batch.mixtures.get_vectors())};
  MixtureName name{get_basis_seed(header)};
  name.vector[header.coding_index % kBasisSize] = 1;
  return name;
}

}  // namespace

HandoffSender::HandoffSender(const LinkSettings& settings, PacketSealer& sealer, LinkCounters& counters)
    : sealer_(sealer),
      counters_(counters),
      scheme_(settings.baseline_repair != nullptr ? *settings.baseline_repair : get_recoding_scheme()),
      report_request_(scheme_.get_report_request()),
      symbol_bytes_(settings.symbol_format.get_symbol_bytes()),
      stored_bytes_(settings.symbol_format.get_stored_bytes()) {}

HandoffSender::~HandoffSender() {
  for (const Handoff& handoff : handoffs_) wait_for_deferred_packets(handoff);
}

/// Call it before the symbols are freed, moved or sent again. After a round trip, it has nothing to wait for.
void HandoffSender::wait_for_deferred_packets(const Handoff& handoff) const {
  if (offload_ != nullptr) offload_->wait_for_packets(handoff.ticket);
}

std::size_t HandoffSender::get_credit_symbols() const {
  if (next_id_ - first_id_ >= kMaxOpenHandoffs) return 0;
  return subtract_saturating(peer_limit_, get_outstanding_symbols());
}

void HandoffSender::add_batch(SymbolBatch batch, const ProactiveRepair& proactive) {
  const std::size_t symbol_count = batch.get_symbol_count();
  CROSSFLOW_CHECK(symbol_count >= 1 && symbol_count <= get_credit_symbols());
  if (batch.symbols.empty()) batch.symbols.resize(symbol_count);
  CROSSFLOW_CHECK(batch.symbols.size() == symbol_count && batch.symbols.front().size() == stored_bytes_);
  batch.header.is_ciphertext &= stored_bytes_ > 0;
  added_symbols_ += symbol_count;
  unconfirmed_symbols_ += symbol_count;
  ++counters_.sent_handoffs;
  counters_.relayed_mixtures += batch.mixtures.count;
  Handoff& handoff = handoffs_.emplace_back();
  handoff.unconfirmed_mask = handoff.held_mask = make_low_mask(symbol_count);
  handoff.row_mask = batch.header.row_mask;
  handoff.symbol_count = static_cast<std::uint8_t>(symbol_count);
  handoff.batch = std::move(batch);
  if (handoff.batch.header.is_express) express_end_id_ = next_id_ + 1;
  start_round(next_id_++, handoff, symbol_count, proactive);
}

void HandoffSender::start_round(std::uint64_t id, Handoff& handoff, std::size_t missing_rank,
                                const ProactiveRepair& proactive) {
  const bool is_express = handoff.batch.header.is_express;
  ProactiveRepair affordable = proactive;
  if (!is_express && offload_ != nullptr && offload_->has_high_load()) {
    affordable.has_spare_capacity = false;
    if (proactive.is_margin_optional) affordable.min_margin.reset();
  }
  const Round round =
      scheme_.select_round({handoff.symbol_count, missing_rank, handoff.unconfirmed_mask, is_express}, affordable);
  const std::size_t packet_count = std::popcount(round.unmixed_mask) + round.mixture_count + round.proactive_count;
  CROSSFLOW_CHECK(handoff.queued_packets == 0 && packet_count >= 1 && packet_count <= UINT8_MAX);
  handoff.queued_mask = round.unmixed_mask;
  handoff.proactive_packets = static_cast<std::uint8_t>(round.proactive_count);
  handoff.queued_packets = static_cast<std::uint8_t>(packet_count);
  queued_packets_ += packet_count;
  const QueueIndex first_round_queue = is_express ? kExpressQueue : kBulkQueue;
  send_queues_[handoff.is_repairing ? kRepairQueue : first_round_queue].push_back(id);
}

void HandoffSender::handle_feedback(const Feedback& feedback, std::uint64_t data_packet_count,
                                    const ProactiveRepair& proactive) {
  const std::size_t lost_symbols =
      expects_reports() ? 0 : subtract_saturating(data_packet_count, feedback.unrepaired_symbols);
  settled_symbols_ = std::min<std::size_t>(feedback.released_symbols + lost_symbols, added_symbols_);
  peer_limit_ = feedback.receive_limit;
  if (!expects_reports()) return;
  has_diverged_ |= feedback.first_handoff_id < first_id_;
  if (feedback.first_handoff_id < first_id_) return;

  HandoffReportReader reader(feedback.handoff_reports);
  std::uint64_t id = first_id_;
  for (auto handoff = handoffs_.begin(); handoff != handoffs_.end(); ++handoff, ++id) {
    if (id >= feedback.first_handoff_id && id - feedback.first_handoff_id < feedback.skipped_handoffs) continue;
    const auto listed = id < feedback.first_handoff_id ? HandoffReport{.is_complete = true} : reader.read_report();
    if (!listed && feedback.is_truncated) break;
    if (handoff->is_confirmed) continue;
    const bool is_round_over =
        handoff->queued_packets == 0 && handoff->last_packet_number <= feedback.highest_packet_number;
    // Bulk handoffs start in the order of their IDs, so the later ones, which are most, are still in flight too.
    if (!listed && !is_round_over && !handoff->is_repairing && id >= express_end_id_) break;

    const HandoffReport report = listed.value_or(HandoffReport{});
    if (report.missing_mask != 0) handoff->unconfirmed_mask &= report.missing_mask;
    if (report.is_complete || report.rank >= handoff->symbol_count || handoff->unconfirmed_mask == 0) {
      confirm_handoff(*handoff);
    } else if (is_round_over) {
      // No round could complete the handoff if a mask has confirmed a row that the peer lacks.
      has_diverged_ |= std::popcount(handoff->unconfirmed_mask) + report.rank < handoff->symbol_count;
      wait_for_deferred_packets(*handoff);
      if (has_early_release_) release_confirmed_rows(*handoff);
      handoff->is_repairing = true;
      start_round(id, *handoff, handoff->symbol_count - report.rank, proactive);
    }
  }
  remove_confirmed_handoffs();
}

/// A handoff of mixtures stays whole: it is short, and a packet could not name a part of it.
void HandoffSender::release_confirmed_rows(Handoff& handoff) {
  if (handoff.batch.has_mixtures() || handoff.unconfirmed_mask == handoff.held_mask) return;
  unconfirmed_symbols_ -= std::popcount(handoff.held_mask & ~handoff.unconfirmed_mask);
  std::vector<Symbol>& symbols = handoff.batch.symbols;
  std::size_t kept_count = 0;
  for (std::uint64_t mask = handoff.unconfirmed_mask; mask != 0; mask &= mask - 1)
    std::swap(symbols[kept_count++], symbols[count_lower_bits(handoff.held_mask, std::countr_zero(mask))]);
  symbols.resize(kept_count);
  handoff.batch.header.row_mask = select_rows(handoff.row_mask, handoff.unconfirmed_mask);
  handoff.held_mask = handoff.unconfirmed_mask;
}

void HandoffSender::confirm_handoff(Handoff& handoff) {
  const auto held_count = static_cast<std::size_t>(std::popcount(handoff.held_mask));
  CROSSFLOW_CHECK(!handoff.is_confirmed && held_count <= unconfirmed_symbols_);
  wait_for_deferred_packets(handoff);
  handoff.is_confirmed = true;
  handoff.batch.symbols = std::vector<Symbol>();
  queued_packets_ -= std::exchange(handoff.queued_packets, 0);
  unconfirmed_symbols_ -= held_count;
}

void HandoffSender::remove_confirmed_handoffs() {
  for (; !handoffs_.empty() && handoffs_.front().is_confirmed; ++first_id_) handoffs_.pop_front();
  // Every symbol and every queued packet belongs to an open handoff.
  CROSSFLOW_CHECK(handoffs_.size() == next_id_ - first_id_);
  CROSSFLOW_CHECK(handoffs_.empty() ? unconfirmed_symbols_ == 0 && queued_packets_ == 0 : unconfirmed_symbols_ > 0);
}

ByteCount HandoffSender::send_packets(std::size_t packet_count, TimePoint now, DatagramSink& sink) {
  // Without reports, a handoff's symbols are freed as soon as it is sent.
  PacketOffload* const offload = expects_reports() ? sealer_.find_offload(packet_count, sink) : nullptr;
  if (offload != nullptr) offload_ = offload;
  Burst burst{sink, offload, now, {.report_request = report_request_}};
  for (auto& queue : send_queues_) {
    while (packet_count > 0 && !queue.empty()) {
      // A handoff can be confirmed while it is queued.
      if (queue.size() > 1 && queue[1] >= first_id_) prefetch_row_addresses(handoffs_[queue[1] - first_id_].batch);
      if (queue.front() >= first_id_) {
        Handoff& handoff = handoffs_[queue.front() - first_id_];
        const std::size_t round_count = std::min<std::size_t>(packet_count, handoff.queued_packets);
        burst.header.handoff_id = static_cast<std::uint32_t>(queue.front() % kHandoffIdModulus);
        send_round_packets(handoff, round_count, burst);
        packet_count -= round_count;
        if (handoff.queued_packets > 0) break;
        if (!expects_reports()) confirm_handoff(handoff);
      }
      queue.pop_front();
    }
  }
  CROSSFLOW_CHECK(packet_count == 0);
  remove_confirmed_handoffs();
  return burst.byte_count;
}

void HandoffSender::send_round_packets(Handoff& handoff, std::size_t packet_count, Burst& burst) {
  const SymbolBatch& batch = handoff.batch;
  DataHeader& header = burst.header;
  header.batch = batch.header;
  header.batch_mixture_count = batch.mixtures.count;
  header.batch.row_mask = handoff.row_mask;
  header.is_mixed = header.is_partial = false;
  while (packet_count > 0 && handoff.queued_mask != 0) {
    const auto index = static_cast<std::uint8_t>(std::countr_zero(handoff.queued_mask));
    header.coding_index = index;
    std::size_t count = std::min<std::size_t>(packet_count, std::countr_one(handoff.queued_mask >> index));
    if (batch.has_mixtures()) {
      header.mixture = {batch.mixtures.basis_seed, batch.mixtures.vectors[index]};
      count = 1;
    } else if (header.batch.padding_bytes > 0) {
      // The padded row has a shorter datagram, so it is a run of its own.
      const int padded_row = header.batch.block.generation_size - 1;
      const std::size_t padded_index = count_lower_bits(handoff.row_mask, padded_row);
      if (padded_index >= index) count = std::clamp<std::size_t>(padded_index - index, 1, count);
    }
    handoff.queued_mask &= ~(make_low_mask(count) << index);
    packet_count -= count;
    send_run(handoff, std::span(batch.symbols).subspan(count_lower_bits(handoff.held_mask, index), count), burst);
  }
  header.is_mixed = true;
  header.is_partial = batch.header.row_mask != handoff.row_mask;
  header.batch.row_mask = batch.header.row_mask;
  header.batch.padding_bytes = 0;
  while (packet_count > 0) {
    const std::size_t group_size = std::min(packet_count, kBasisSize);
    send_mixtures(handoff, group_size, burst);
    packet_count -= group_size;
  }
}

void HandoffSender::send_mixtures(Handoff& handoff, std::size_t packet_count, Burst& burst) {
  DataHeader& header = burst.header;
  std::array<CoefficientRow, kBasisSize> coefficients;
  for (std::size_t index = 0; index < packet_count; ++index) {
    header.coding_index = static_cast<std::uint8_t>(handoff.next_mixture_index + index);
    coefficients[index] = make_handoff_coefficients(header);
  }
  const std::span<const Symbol> inputs = handoff.batch.symbols;
  std::span<const Symbol> mixtures;
  if (burst.offload == nullptr)
    mixtures = mixture_buffers_.compute_mixtures({coefficients.data(), packet_count}, inputs);

  if (handoff.batch.has_mixtures()) counters_.sent_remixed_packets += packet_count;
  for (std::size_t index = 0; index < packet_count; ++index) {
    header.coding_index = handoff.next_mixture_index++;
    header.mixture = make_mixture_name(handoff.batch, header, coefficients[index]);
    send_run(handoff, mixtures.empty() ? inputs : mixtures.subspan(index, 1), burst);
  }
}

/// `inputs` has the symbol of each packet, or the symbols of one mixture that burst.offload computes.
void HandoffSender::send_run(Handoff& handoff, std::span<const Symbol> inputs, Burst& burst) {
  DataHeader& header = burst.header;
  const std::size_t sent_bytes = symbol_bytes_ - header.get_padding_bytes();
  OutgoingRun run{.inputs = inputs,
                  .datagram_bytes = static_cast<std::uint16_t>(kFramingBytes + sent_bytes),
                  .needs_mixing = header.is_mixed && burst.offload != nullptr,
                  .is_ciphertext = header.batch.is_ciphertext};
  const std::size_t count = run.get_packet_count();
  counters_.sent_data_packets += count;
  if (handoff.queued_packets <= handoff.proactive_packets) {
    counters_.sent_proactive_packets += count;
  } else if (handoff.is_repairing) {
    counters_.sent_repair_packets += count;
  }
  queued_packets_ -= count;
  handoff.queued_packets -= count;
  header.is_round_end = handoff.queued_packets == 0;
  // The peer derives the link rate from the gap before such a packet, and assumes the full size.
  header.is_back_to_back = burst.byte_count > 0 && sent_bytes == symbol_bytes_;
  encode_data_header(header, burst.now, run.header.data());
  if (burst.offload != nullptr) {
    handoff.ticket = sealer_.defer_run(run, *burst.offload);
  } else {
    sealer_.send_run(run, burst.sink);
  }
  burst.byte_count += count * run.datagram_bytes;
  handoff.last_packet_number = sealer_.get_last_number();
}

std::vector<SymbolBatch> HandoffSender::take_unconfirmed_batches() {
  std::vector<SymbolBatch> batches;
  for (Handoff& handoff : handoffs_) {
    if (handoff.is_confirmed) continue;
    wait_for_deferred_packets(handoff);
    batches.push_back(handoff.batch.extract_symbols(to_held_indexes(handoff.unconfirmed_mask, handoff.held_mask)));
    confirm_handoff(handoff);
  }
  remove_confirmed_handoffs();
  return batches;
}

}  // namespace crossflow
