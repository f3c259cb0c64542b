#include "link/handoff_receiver.hpp"

#include <limits>
#include <utility>

#include "coding/encoder.hpp"
#include "wire/handoff_report.hpp"

namespace crossflow {
namespace {

/// Coded repair needs only ranks. Masks spare the sender from returning delivered rows if the link fails, but cost 2 to
/// 9 bytes each, so one feedback has at most this many.
constexpr std::size_t kMaxOptionalMasks = 8;

}  // namespace

HandoffReceiver::HandoffReceiver(const LinkSettings& settings, LinkObserver& observer, LinkCounters& counters)
    : observer_(observer), counters_(counters), format_(settings.symbol_format), port_(settings.port) {}

bool HandoffReceiver::handle_packet(const DataHeader& header, Symbol symbol, TimePoint now) {
  ++counters_.received_data_packets;
  const bool interrupts_round = open_round_id_ && *open_round_id_ != header.handoff_id;
  const bool ends_round = interrupts_round || header.is_round_end;
  open_round_id_ = header.is_round_end ? std::nullopt : std::optional(header.handoff_id);

  if (header.coding == CodingMode::EndToEnd) {
    if (interrupts_round) deliver_unrepaired_rows(now);
    add_unrepaired_row(header, std::move(symbol), now);
    if (header.is_round_end) deliver_unrepaired_rows(now);
    return ends_round;
  }

  Handoff* handoff = header.handoff_id < first_id_ ? nullptr : find_or_open_handoff(header);
  if (header.handoff_id < first_id_ || (handoff != nullptr && handoff->is_complete)) {
    ++counters_.non_innovative_packets;
    has_diverged_ |= contradicts_completed_handoff(header);
    open_round_id_.reset();  // The completion has already caused feedback.
    return interrupts_round;
  }
  if (handoff == nullptr) {
    ++counters_.rejected_packets;
    has_diverged_ = true;
    return ends_round;
  }

  Decoder& decoder = *handoff->decoder;
  const std::optional<std::size_t> slot =
      header.is_mixture ? decoder.add_mixture(make_coefficients(header.handoff_id, header.coding_index,
                                                                handoff->batch.get_symbol_count()))
                        : decoder.add_original(header.coding_index);
  if (!slot) {
    ++counters_.non_innovative_packets;
    return ends_round;
  }
  ++receiving_symbols_;
  if (format_.has_payload) handoff->batch.symbols[*slot] = std::move(symbol);
  if (!decoder.is_complete()) return ends_round;
  open_round_id_.reset();
  complete_handoff(*handoff, now);
  return true;
}

bool HandoffReceiver::contradicts_completed_handoff(const DataHeader& header) const {
  const std::uint32_t id = header.handoff_id;
  const int symbol_count = std::popcount(header.batch.row_mask);
  if (id >= first_id_) return handoffs_[id - first_id_].symbol_count != symbol_count;
  return first_id_ - id <= recent_symbol_counts_.size() &&
         recent_symbol_counts_[id % recent_symbol_counts_.size()] != symbol_count;
}

/// Returns nullptr if the packet exceeds a limit or contradicts an earlier packet of its handoff.
HandoffReceiver::Handoff* HandoffReceiver::find_or_open_handoff(const DataHeader& header) {
  const std::size_t index = header.handoff_id - first_id_;
  if (index >= kMaxOpenHandoffs) return nullptr;
  while (handoffs_.size() <= index) handoffs_.emplace_back();
  Handoff& handoff = handoffs_[index];
  if (handoff.is_complete) return &handoff;
  if (handoff.decoder) return handoff.batch.header.row_mask == header.batch.row_mask ? &handoff : nullptr;

  handoff.batch.header = header.batch;
  const std::size_t symbol_count = handoff.batch.get_symbol_count();
  if (!reserve_credit(symbol_count)) return nullptr;
  handoff.symbol_count = static_cast<std::uint8_t>(symbol_count);
  handoff.decoder.emplace(symbol_count);
  if (format_.has_payload) handoff.batch.symbols.resize(symbol_count);
  needs_original_masks_ = header.coding == CodingMode::None;
  return &handoff;
}

void HandoffReceiver::complete_handoff(Handoff& handoff, TimePoint now) {
  if (format_.has_payload) {
    std::array<std::uint8_t*, kMaxGenerationSymbols> slots;
    std::ranges::transform(handoff.batch.symbols, slots.begin(), &Symbol::data);
    handoff.decoder->solve_symbols({slots.data(), handoff.batch.symbols.size()}, format_.get_symbol_bytes());
  }
  handoff.decoder.reset();
  handoff.is_complete = true;
  deliver_batch(std::move(handoff.batch), now);
  for (; !handoffs_.empty() && handoffs_.front().is_complete; ++first_id_) {
    recent_symbol_counts_[first_id_ % recent_symbol_counts_.size()] = handoffs_.front().symbol_count;
    handoffs_.pop_front();
  }
}

void HandoffReceiver::add_unrepaired_row(const DataHeader& header, Symbol symbol, TimePoint now) {
  if (!reserve_credit(1)) {
    ++counters_.rejected_packets;
    return;
  }
  const std::uint64_t row_bit = select_rows(header.batch.row_mask, std::uint64_t{1} << header.coding_index);

  // A batch holds its rows in ascending order, so a reordered packet starts a new one.
  if (row_bit <= unrepaired_batch_.header.row_mask) deliver_unrepaired_rows(now);
  const std::uint64_t row_mask = unrepaired_batch_.header.row_mask | row_bit;
  unrepaired_batch_.header = header.batch;
  unrepaired_batch_.header.row_mask = row_mask;
  if (format_.has_payload) unrepaired_batch_.symbols.push_back(std::move(symbol));
  ++receiving_symbols_;
  ++unrepaired_symbols_;
}

void HandoffReceiver::deliver_unrepaired_rows(TimePoint now) {
  if (unrepaired_batch_.header.row_mask != 0) deliver_batch(std::exchange(unrepaired_batch_, {}), now);
}

void HandoffReceiver::deliver_partial_handoffs(TimePoint now) {
  deliver_unrepaired_rows(now);
  for (Handoff& handoff : std::exchange(handoffs_, {})) {
    if (!handoff.decoder || handoff.decoder->get_original_mask() == 0) continue;
    const std::uint64_t row_mask = select_rows(handoff.batch.header.row_mask, handoff.decoder->get_original_mask());
    deliver_batch(handoff.batch.extract_rows(row_mask), now);
  }
}

bool HandoffReceiver::reserve_credit(std::size_t symbol_count) {
  if (reserved_symbols_ + symbol_count > granted_symbols_) return false;
  reserved_symbols_ += symbol_count;
  return true;
}

void HandoffReceiver::deliver_batch(SymbolBatch batch, TimePoint now) {
  const std::size_t symbol_count = batch.get_symbol_count();
  receiving_symbols_ -= symbol_count;
  delivered_symbols_ += symbol_count;
  observer_.on_batch_received(port_, std::move(batch), now);
}

bool HandoffReceiver::set_limit(std::size_t symbols) {
  limit_ = std::min<std::size_t>(symbols, std::numeric_limits<std::uint32_t>::max());
  return 4 * limit_ > 5 * advertised_limit_ || 5 * limit_ < 4 * advertised_limit_;
}

void HandoffReceiver::release_symbols(std::size_t count) {
  released_symbols_ += std::min(count, delivered_symbols_ - released_symbols_);
}

void HandoffReceiver::fill_feedback(Feedback& feedback, MutableByteView report_buffer) {
  advertised_limit_ = limit_;
  granted_symbols_ = std::max(granted_symbols_, released_symbols_ + limit_);
  feedback.released_symbols = static_cast<std::uint32_t>(released_symbols_);
  feedback.receive_limit = static_cast<std::uint32_t>(limit_);
  feedback.unrepaired_symbols = unrepaired_symbols_;
  feedback.first_handoff_id = first_id_;

  HandoffReportWriter writer(report_buffer);
  std::size_t mask_count = 0;
  for (const Handoff& handoff : handoffs_) {
    HandoffReport report{.is_complete = handoff.is_complete};
    if (handoff.decoder) {
      report.rank = static_cast<std::uint8_t>(handoff.decoder->get_rank());
      if (needs_original_masks_ || mask_count++ < kMaxOptionalMasks) {
        report.missing_mask = make_low_mask(handoff.batch.get_symbol_count()) & ~handoff.decoder->get_original_mask();
      }
    }
    feedback.is_truncated = !writer.append_report(report);
    if (feedback.is_truncated) break;
  }
  feedback.handoff_reports = writer.get_bytes();
}

}  // namespace crossflow
