#include "transfer/source/tenant_flow.hpp"

#include <ranges>
#include <utility>

#include "base/arithmetic.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

constexpr Duration kAgeingDelay = 60s;
/// The other files send this many symbols for each symbol of the aged file.
constexpr std::int64_t kAgeingRatio = 9;
/// Several times the latency of a read, so that a flow that its read-ahead limits grows it exponentially.
constexpr Duration kReadAheadDuration = 100ms;
constexpr std::size_t kMinReadAheadSymbols = kMaxGenerationSymbols;
constexpr std::size_t kMaxReadAheadFiles = 256;

SendOrder compute_send_order(const Transfer& transfer, std::size_t symbol_bytes) {
  // Whole symbols, as the links carry them; an empty file needs one.
  std::uint64_t unsent_bytes = (transfer.record.size / symbol_bytes + 1) * symbol_bytes;
  // Opening a file reveals the size of its prefix, which must not move it behind the closed files of the same size.
  if (transfer.file) unsent_bytes = std::clamp<std::uint64_t>(transfer.file->get_unsent_bytes(), 1, unsent_bytes);
  return {-static_cast<int>(get_priority(transfer.record)),
          divide_rounding_up(unsent_bytes, symbol_bytes) * symbol_bytes, transfer.record.handle.sequence};
}

SendOrder to_age_order(SendOrder order) { return {order.negated_priority, 0, order.sequence}; }

}  // namespace

TenantFlow::TenantFlow(const SendContext& context)
    : context_(context), recent_symbols_(std::max(kReadAheadDuration, 10 * context.settings.poll_interval)) {}

void TenantFlow::update_transfer(Transfer& transfer, bool has_unsent_data) {
  if (const std::optional<SendOrder> order = std::exchange(transfer.send_order, std::nullopt)) {
    if (open_transfers_.erase(*order) == 0) closed_transfers_.erase(*order);
    transfers_by_age_.erase(to_age_order(*order));
    unsent_bytes_ -= order->unsent_bytes;
    CROSSFLOW_CHECK(transfers_by_age_.size() == open_transfers_.size() + closed_transfers_.size());
    CROSSFLOW_CHECK(transfers_by_age_.empty() == (unsent_bytes_ == 0));
  }
  if (!has_unsent_data) return;
  const SendOrder order = transfer.send_order.emplace(compute_send_order(transfer, context_.get_symbol_bytes()));
  (transfer.file ? open_transfers_ : closed_transfers_).emplace(order, &transfer);
  transfers_by_age_.emplace(to_age_order(order), &transfer);
  unsent_bytes_ += order.unsent_bytes;
}

Transfer* TenantFlow::select_transfer(TimePoint now) const {
  if (ageing_credit_ > 0) {
    Transfer* aged = find_aged_transfer(now);
    if (aged != nullptr && aged->file && aged->file->is_ready()) return aged;
  }
  // Read-ahead covers no later file, and thousands of open files can need repair at once.
  for (const auto& [order, transfer] : open_transfers_ | std::views::take(kMaxReadAheadFiles)) {
    if (transfer->file->is_ready()) return transfer;
  }
  return nullptr;
}

void TenantFlow::record_sent(const Transfer& transfer, std::size_t symbol_count, TimePoint now) {
  recent_symbols_.add_count(symbol_count, now);
  const Transfer* aged = find_aged_transfer(now);
  if (aged == nullptr) return;
  const auto max_credit =
      static_cast<std::int64_t>(recent_symbols_.get_value(now)) + kAgeingRatio * std::int64_t{kMaxGenerationSymbols};
  const auto change = static_cast<std::int64_t>(symbol_count) * (aged == &transfer ? -kAgeingRatio : 1);
  ageing_credit_ = std::clamp(ageing_credit_ + change, -max_credit, max_credit);
}

std::vector<TenantFlow::ReadTarget> TenantFlow::select_read_ahead(std::size_t max_symbol_count, bool may_open_files,
                                                                  TimePoint now) const {
  const std::size_t total_count =
      kMinReadAheadSymbols + std::min(max_symbol_count, static_cast<std::size_t>(recent_symbols_.get_value(now)));
  std::vector<ReadTarget> targets;
  auto next_open = open_transfers_.begin();
  auto next_closed = may_open_files ? closed_transfers_.begin() : closed_transfers_.end();
  for (std::size_t remaining_count = total_count; remaining_count > 0 && targets.size() < kMaxReadAheadFiles;) {
    const bool has_open = next_open != open_transfers_.end();
    const bool has_closed = next_closed != closed_transfers_.end();
    if (!has_open && !has_closed) break;
    auto& next = has_open && (!has_closed || next_open->first < next_closed->first) ? next_open : next_closed;
    const auto& [order, transfer] = *next++;
    targets.push_back({transfer, remaining_count});
    remaining_count =
        subtract_saturating(remaining_count, divide_rounding_up(order.unsent_bytes, context_.get_symbol_bytes()));
  }
  if (Transfer* aged = find_aged_transfer(now); aged != nullptr && (aged->file || may_open_files)) {
    targets.push_back({aged, total_count / kAgeingRatio});
  }
  return targets;
}

void TenantFlow::discard_other_buffers(const std::vector<ReadTarget>& targets) {
  for (const auto& [order, transfer] : open_transfers_) {
    if (std::ranges::find(targets, transfer, &ReadTarget::transfer) == targets.end()) transfer->file->discard_buffers();
  }
}

Transfer* TenantFlow::find_aged_transfer(TimePoint now) const {
  if (transfers_by_age_.size() < 2) return nullptr;
  Transfer* oldest = transfers_by_age_.begin()->second;
  return now - oldest->load_time >= kAgeingDelay ? oldest : nullptr;
}

}  // namespace crossflow
