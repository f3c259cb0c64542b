#include "transfer/source/tenant_flow.hpp"

#include <cmath>
#include <ranges>
#include <utility>

#include "base/core/arithmetic.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// Most files of a busy tenant finish within this time, and ageing would only delay them.
constexpr Duration kAgeingDelay = 5s;
/// Several times the latency of a read, so that a flow that its read-ahead limits grows it exponentially.
constexpr Duration kReadAheadDuration = 100ms;
constexpr std::size_t kMinReadAheadSymbols = kMaxGenerationSymbols;
constexpr std::size_t kMaxReadAheadFiles = 256;
/// A file should leave this long before its deadline, which covers the relays' queues and the store.
constexpr Duration kDeadlineMargin = 2s;
constexpr Duration kMinDeadlineTime = 1s;
/// Bounds the time for a flow with very many deadlines.
constexpr std::size_t kMaxVisitedDeadlines = 4096;
/// The spool's pressure starts at this part of its limit, and has this many steps so that few reports are needed.
constexpr double kPressureThreshold = 0.75;
constexpr double kPressureStepCount = 64;

double compute_spool_pressure(const SpoolUsage& usage, const std::string& tenant) {
  const auto get_ratio = [](std::uint64_t used_bytes, std::uint64_t max_bytes) {
    return static_cast<double>(used_bytes) / static_cast<double>(std::max<std::uint64_t>({1, used_bytes, max_bytes}));
  };
  double fill = get_ratio(usage.used_bytes, usage.capacity_bytes);
  if (const auto bytes = usage.tenant_bytes.find(tenant); bytes != usage.tenant_bytes.end()) {
    const TenantLimit& limit = usage.tenant_limits.at(tenant);
    fill = limit.is_refusing ? 1 : std::max(fill, get_ratio(bytes->second, limit.max_bytes));
  }
  const double pressure = std::max(0.0, fill - kPressureThreshold) / (1 - kPressureThreshold);
  return std::ceil(pressure * kPressureStepCount) / kPressureStepCount;
}

SendOrder compute_send_order(const Transfer& transfer, std::size_t symbol_bytes) {
  // Whole symbols, as the links carry them; an empty file needs one.
  std::uint64_t unsent_bytes = (transfer.record.size / symbol_bytes + 1) * symbol_bytes;
  // Opening a file reveals the size of its prefix, which must not move it behind the closed files of the same size.
  if (transfer.file) unsent_bytes = std::clamp<std::uint64_t>(transfer.file->get_unsent_bytes(), 1, unsent_bytes);
  return {-static_cast<int>(get_priority(transfer.record)), transfer.record.status.deadline.value_or(WallTime::max()),
          divide_rounding_up(unsent_bytes, symbol_bytes) * symbol_bytes, transfer.record.handle.sequence};
}

SendOrder to_age_order(SendOrder order) { return {order.negated_priority, {}, 0, order.sequence}; }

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

Transfer* TenantFlow::select_transfer() const {
  // Read-ahead covers no later file, and thousands of open files can need repair at once.
  for (const auto& [order, transfer] : open_transfers_ | std::views::take(kMaxReadAheadFiles)) {
    if (transfer->file->is_ready()) return transfer;
  }
  return nullptr;
}

void TenantFlow::record_sent(FileChoice file, std::size_t symbol_count, TimePoint now) {
  (file == FileChoice::Oldest ? recent_aged_symbols_ : recent_symbols_).add_count(symbol_count, now);
}

template <typename Visitor>
void TenantFlow::visit_transfers(bool includes_closed, Visitor visit) const {
  auto next_open = open_transfers_.begin();
  auto next_closed = includes_closed ? closed_transfers_.begin() : closed_transfers_.end();
  while (true) {
    const bool has_open = next_open != open_transfers_.end();
    const bool has_closed = next_closed != closed_transfers_.end();
    if (!has_open && !has_closed) return;
    auto& next = has_open && (!has_closed || next_open->first < next_closed->first) ? next_open : next_closed;
    const auto& [order, transfer] = *next++;
    if (!visit(order, transfer)) return;
  }
}

void TenantFlow::visit_files(const FlowSource::FileVisitor& visit) const {
  visit_transfers(/*includes_closed=*/true, [&](const SendOrder& order, const Transfer* /*transfer*/) {
    return visit(static_cast<unsigned>(-order.negated_priority), order.unsent_bytes);
  });
}

FlowUrgency TenantFlow::compute_urgency(const SpoolUsage& usage, const std::string& tenant, TimePoint now) const {
  if (unsent_bytes_ == 0) return {};
  FlowUrgency urgency{.spool_pressure = compute_spool_pressure(usage, tenant)};
  const WallTime wall_time = context_.settings.wall_clock.to_wall_time(now);
  const int negated_priority = transfers_by_age_.begin()->first.negated_priority;
  double byte_count = 0;
  std::size_t file_count = 0;
  visit_transfers(/*includes_closed=*/true, [&](const SendOrder& order, const Transfer* /*transfer*/) {
    if (order.negated_priority != negated_priority || order.deadline == WallTime::max()) return false;
    const bool is_last = ++file_count == kMaxVisitedDeadlines;
    byte_count += static_cast<double>(order.unsent_bytes);
    if (order.deadline <= wall_time) {
      urgency.has_overdue_file = true;
      return !is_last;
    }
    const Duration remaining_time = order.deadline - wall_time;
    const double send_seconds = to_seconds(std::max(remaining_time - kDeadlineMargin, kMinDeadlineTime));
    if (urgency.deadline_rate == 0) urgency.deadline_seconds = to_seconds(remaining_time);
    urgency.deadline_rate = std::max(urgency.deadline_rate, byte_count / send_seconds);
    return !is_last;
  });
  return urgency;
}

std::vector<TenantFlow::ReadTarget> TenantFlow::select_read_ahead(std::size_t max_symbol_count, bool may_open_files,
                                                                  TimePoint now) const {
  const auto get_symbol_count = [&](const DecayingValue& recent_symbols) {
    return kMinReadAheadSymbols + std::min(max_symbol_count, static_cast<std::size_t>(recent_symbols.get_value(now)));
  };
  std::vector<ReadTarget> targets;
  std::size_t remaining_count = get_symbol_count(recent_symbols_);
  visit_transfers(may_open_files, [&](const SendOrder& order, Transfer* transfer) {
    targets.push_back({transfer, remaining_count});
    remaining_count =
        subtract_saturating(remaining_count, divide_rounding_up(order.unsent_bytes, context_.get_symbol_bytes()));
    return remaining_count > 0 && targets.size() < kMaxReadAheadFiles;
  });
  Transfer* aged = find_granted_aged_transfer(now);
  if (aged != nullptr && (aged->file || may_open_files))
    targets.push_back({aged, get_symbol_count(recent_aged_symbols_)});
  return targets;
}

void TenantFlow::discard_other_buffers(const std::vector<ReadTarget>& targets) {
  for (const auto& [order, transfer] : open_transfers_) {
    if (std::ranges::find(targets, transfer, &ReadTarget::transfer) == targets.end()) transfer->file->discard_buffers();
  }
}

bool TenantFlow::is_behind_others(const Transfer& transfer, TimePoint now) const {
  const auto has_earlier_transfer = [&](const Queue& queue) {
    return !queue.empty() && queue.begin()->first < transfer.send_order;
  };
  return (has_earlier_transfer(open_transfers_) || has_earlier_transfer(closed_transfers_)) &&
         &transfer != find_granted_aged_transfer(now);
}

Transfer* TenantFlow::find_granted_aged_transfer(TimePoint now) const {
  return recent_aged_symbols_.get_value(now) > 0.01 ? find_aged_transfer(now) : nullptr;
}

Transfer* TenantFlow::find_aged_transfer(TimePoint now) const {
  if (transfers_by_age_.empty()) return nullptr;
  Transfer* oldest = transfers_by_age_.begin()->second;
  return now - oldest->load_time >= kAgeingDelay ? oldest : nullptr;
}

}  // namespace crossflow
