#include "mesh/link/handoff_receiver.hpp"

#include <limits>
#include <ranges>
#include <utility>

#include "base/wire/handoff_report.hpp"
#include "mesh/link/handoff_mixture.hpp"

namespace crossflow {
namespace {

/// Coded repair needs only ranks. Masks spare the sender from returning delivered rows if the link fails, but cost 2 to
/// 9 bytes each, so one feedback has at most this many beside the new ones.
constexpr std::size_t kMaxOptionalMasks = 8;

/// Returns the coefficients of a mixed packet over all symbols of its handoff, which has `handoff_row_mask`.
CoefficientRow expand_coefficients(const DataHeader& header, std::uint64_t handoff_row_mask) {
  const CoefficientRow coefficients = make_handoff_coefficients(header);
  if (!header.is_partial) return coefficients;
  CoefficientRow expanded{};
  const std::uint8_t* coefficient = coefficients.data();
  for (std::uint64_t mask = header.batch.row_mask; mask != 0; mask &= mask - 1)
    expanded[count_lower_bits(handoff_row_mask, std::countr_zero(mask))] = *coefficient++;
  return expanded;
}

}  // namespace

HandoffReceiver::HandoffReceiver(const LinkSettings& settings, LinkObserver& observer, LinkCounters& counters)
    : observer_(observer), counters_(counters), port_(settings.port) {}

bool HandoffReceiver::handle_run(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now) {
  counters_.received_data_packets += symbols.size();
  return handle_packets(run, symbols, now);
}

bool HandoffReceiver::handle_packets(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now) {
  const DataHeader& header = run.header;
  const std::uint64_t id = expand_handoff_id(header.handoff_id, first_id_);
  const bool interrupts_round = open_round_id_ && *open_round_id_ != id;
  const bool ends_round = interrupts_round || header.is_round_end;
  open_round_id_ = header.is_round_end ? std::nullopt : std::optional(id);
  needs_masks_ = header.report_request == ReportRequest::Mask;

  if (header.report_request == ReportRequest::None) {
    if (reserve_credit(1)) {
      ++unrepaired_symbols_;
      accept_symbols(run, symbols, now);
    } else {
      ++counters_.rejected_packets;
    }
    return ends_round;
  }

  Handoff* handoff = id < first_id_ ? nullptr : find_or_open_handoff(id, header);
  if (id < first_id_ || (handoff != nullptr && handoff->is_complete)) {
    counters_.non_innovative_packets += symbols.size();
    has_diverged_ |= !header.is_partial && contradicts_completed_handoff(id, header.get_handoff_size());
    open_round_id_.reset();  // The completion has already caused feedback.
    return interrupts_round;
  }
  if (handoff == nullptr) {
    counters_.rejected_packets += symbols.size();
    has_diverged_ = true;
    return ends_round;
  }

  Decoder& decoder = *handoff->decoder;
  if (symbols.size() > 1) {
    if (!decoder.add_originals(run.offset_mask << header.coding_index)) {
      bool needs_feedback = interrupts_round;
      run.visit_packets(symbols, [&](const IncomingRun& packet, std::span<Symbol> symbol) {
        needs_feedback |= handle_packets(packet, symbol, now);
      });
      return needs_feedback;
    }
  } else if (!(header.is_mixed ? decoder.add_mixture(expand_coefficients(header, handoff->row_mask))
                               : decoder.add_original(header.coding_index))) {
    ++counters_.non_innovative_packets;
    return ends_round;
  }
  handoff->has_new_mask |= !header.is_mixed;
  accept_symbols(run, symbols, now);
  if (!decoder.is_complete()) return ends_round;
  open_round_id_.reset();
  complete_handoff(*handoff);
  return true;
}

bool HandoffReceiver::contradicts_completed_handoff(std::uint64_t id, std::size_t symbol_count) const {
  if (id >= first_id_) return handoffs_[id - first_id_].symbol_count != symbol_count;
  return first_id_ - id <= recent_symbol_counts_.size() &&
         recent_symbol_counts_[id % recent_symbol_counts_.size()] != symbol_count;
}

/// Returns nullptr if the packet exceeds a limit or contradicts an earlier packet of its handoff.
HandoffReceiver::Handoff* HandoffReceiver::find_or_open_handoff(std::uint64_t id, const DataHeader& header) {
  const std::size_t index = id - first_id_;
  if (index >= kMaxOpenHandoffs) return nullptr;
  while (handoffs_.size() <= index) handoffs_.emplace_back();
  Handoff& handoff = handoffs_[index];
  if (handoff.is_complete) return &handoff;
  // A partial mixture answers a report, so it never opens a handoff.
  if (header.is_partial) return (header.batch.row_mask & ~handoff.row_mask) == 0 ? &handoff : nullptr;
  const std::size_t symbol_count = header.get_handoff_size();
  if (handoff.decoder) return handoff.symbol_count == symbol_count ? &handoff : nullptr;

  if (!reserve_credit(symbol_count)) return nullptr;
  handoff.symbol_count = static_cast<std::uint8_t>(symbol_count);
  handoff.row_mask = header.batch_mixture_count > 0 ? 0 : header.batch.row_mask;
  handoff.decoder.emplace(symbol_count);
  return &handoff;
}

void HandoffReceiver::complete_handoff(Handoff& handoff) {
  handoff.decoder.reset();
  handoff.is_complete = true;
  for (; !handoffs_.empty() && handoffs_.front().is_complete; ++first_id_) {
    recent_symbol_counts_[first_id_ % recent_symbol_counts_.size()] = handoffs_.front().symbol_count;
    handoffs_.pop_front();
  }
  CROSSFLOW_CHECK(!handoffs_.empty() || awaited_symbols_ == 0);
}

bool HandoffReceiver::reserve_credit(std::size_t symbol_count) {
  if (reserved_symbols_ + symbol_count > granted_symbols_) return false;
  reserved_symbols_ += symbol_count;
  awaited_symbols_ += symbol_count;
  return true;
}

bool HandoffReceiver::can_join_batch(const DataHeader& header, std::uint64_t row_mask) const {
  const BatchHeader& held = batch_.header;
  const BatchHeader& arrived = header.batch;
  if (held.block != arrived.block || held.destination != arrived.destination || held.hop_count != arrived.hop_count ||
      held.is_express != arrived.is_express || held.is_ciphertext != arrived.is_ciphertext ||
      held.path_label != arrived.path_label || held.padding_bytes != arrived.padding_bytes ||
      batch_.has_mixtures() != header.has_mixture()) {
    return false;
  }
  // A batch holds its rows in ascending order, so a reordered packet starts a new one.
  if (!header.has_mixture()) return (row_mask & ~(row_mask - 1)) > held.row_mask;
  const MixtureList& mixtures = batch_.mixtures;
  return row_mask == held.row_mask && mixtures.basis_seed == header.mixture.basis_seed &&
         mixtures.count < mixtures.vectors.size();
}

void HandoffReceiver::accept_symbols(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now) {
  const DataHeader& header = run.header;
  const std::uint64_t row_mask = header.has_mixture()
                                     ? header.batch.row_mask
                                     : select_rows(header.batch.row_mask, run.offset_mask << header.coding_index);
  if (batch_.symbols.empty() || !can_join_batch(header, row_mask)) {
    deliver_received_rows(now);
    batch_.header = header.batch;
    batch_.header.row_mask = 0;
    batch_.symbols.reserve(header.has_mixture() ? kBasisSize : header.get_handoff_size() - header.coding_index);
  }
  batch_.header.row_mask |= row_mask;
  batch_.symbols.insert(batch_.symbols.end(), std::move_iterator(symbols.begin()), std::move_iterator(symbols.end()));
  if (header.has_mixture()) {
    batch_.mixtures.basis_seed = header.mixture.basis_seed;
    batch_.mixtures.vectors[batch_.mixtures.count++] = header.mixture.vector;
    ++counters_.received_mixtures;
  }
  CROSSFLOW_CHECK(awaited_symbols_ >= symbols.size());
  awaited_symbols_ -= symbols.size();
}

void HandoffReceiver::deliver_received_rows(TimePoint now) {
  if (batch_.symbols.empty()) return;
  delivered_symbols_ += batch_.get_symbol_count();
  observer_.on_batch_received(port_, std::exchange(batch_, {}), now);
  check_conservation();
}

/// Every symbol for which credit was reserved is awaited, held or delivered, and credit returns only once.
void HandoffReceiver::check_conservation() const {
  CROSSFLOW_CHECK(reserved_symbols_ == awaited_symbols_ + get_receiving_symbols() + delivered_symbols_);
  CROSSFLOW_CHECK(released_symbols_ <= delivered_symbols_ && reserved_symbols_ <= granted_symbols_);
}

bool HandoffReceiver::set_limit(std::size_t symbols) {
  limit_ = std::min<std::size_t>(symbols, std::numeric_limits<std::uint32_t>::max());
  return 4 * limit_ > 5 * advertised_limit_ || 5 * limit_ < 4 * advertised_limit_;
}

void HandoffReceiver::release_symbols(std::size_t count) {
  released_symbols_ += std::min(count, delivered_symbols_ - released_symbols_);
}

std::uint32_t HandoffReceiver::fill_feedback(Feedback& feedback, bool reports_new_masks,
                                             MutableByteView report_buffer) {
  check_conservation();
  advertised_limit_ = limit_;
  granted_symbols_ = std::max(granted_symbols_, released_symbols_ + limit_);
  feedback.released_symbols = released_symbols_;
  feedback.receive_limit = static_cast<std::uint32_t>(limit_);
  feedback.unrepaired_symbols = unrepaired_symbols_;
  feedback.first_handoff_id = first_id_;

  HandoffReportWriter writer(report_buffer);
  std::size_t mask_count = 0;
  std::uint32_t index = feedback.skipped_handoffs;
  for (Handoff& handoff : handoffs_ | std::views::drop(index)) {
    HandoffReport report{.is_complete = handoff.is_complete};
    if (handoff.decoder) {
      report.rank = static_cast<std::uint8_t>(handoff.decoder->get_rank());
      if (needs_masks_ || (reports_new_masks && handoff.has_new_mask) || mask_count++ < kMaxOptionalMasks) {
        report.missing_mask = make_low_mask(handoff.symbol_count) & ~handoff.decoder->get_original_mask();
      }
    }
    feedback.is_truncated = !writer.append_report(report);
    if (feedback.is_truncated) break;
    handoff.has_new_mask = false;
    ++index;
  }
  feedback.handoff_reports = writer.get_bytes();
  return feedback.is_truncated ? index : 0;
}

}  // namespace crossflow
