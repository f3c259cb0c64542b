#include "transfer/source/repair_timeout.hpp"

namespace crossflow {
namespace {

/// Exceeds the time in which a link detects a failure and gives its unconfirmed symbols to another.
constexpr Duration kMinTimeout = 800ms;
constexpr Duration kMaxTimeout = 30s;
/// The timeout exceeds the peak lateness by this multiple of it, up to kMaxHeadroomSeconds.
constexpr double kHeadroomRatio = 2;
constexpr double kMaxHeadroomSeconds = 5;

constexpr Duration kMaxCongestionMargin = 12s;
/// The delays of two working paths seldom differ by more.
constexpr Duration kMaxReordering = 5s;
/// The margin grows by a second for each time that recent repairs use up this allowance.
constexpr double kRepairAllowanceSymbols = 32;
constexpr double kRepairAllowancePerSentSymbol = 0.05;
/// Even if all of these repairs are needless, the tenant keeps more than the promised 80% of its share.
constexpr double kMaxEarlyRepairFraction = 0.1;
/// A dead relay takes a larger fraction of a short file, from several streams. Repairs that start within the limit may
/// therefore continue for this long, because repairing only a part of the loss gains nothing.
constexpr Duration kEarlyRepairDuration = 1s;

}  // namespace

Duration RepairTimeout::get_timeout(const std::string& tenant, TimePoint now) const {
  const double peak_seconds = std::max(peak_lateness_seconds_.get_value(now),
                                       has_lasting_backlog(tenant) ? peak_overtaken_seconds_.get_value(now) : 0);
  return std::min(kMaxTimeout, kMinTimeout + from_seconds(peak_seconds + std::min(kMaxHeadroomSeconds,
                                                                                  kHeadroomRatio * peak_seconds)));
}

Duration RepairTimeout::get_congestion_margin(const std::string& tenant, TimePoint now) const {
  const double allowance = kRepairAllowanceSymbols + kRepairAllowancePerSentSymbol * symbols_.sent.get_value(now);
  const auto backlog = backlog_start_times_.find(tenant);
  const Duration backlog_duration = backlog == backlog_start_times_.end() ? 0s : now - backlog->second;
  return std::min(kMaxCongestionMargin, backlog_duration + from_seconds(symbols_.repaired.get_value(now) / allowance));
}

bool RepairTimeout::allows_early_repair(const std::string& tenant, TimePoint now) const {
  const auto entry = flows_.find(tenant);
  if (entry == flows_.end()) return false;
  const auto& [symbols, early_repair_end] = entry->second;
  return now < early_repair_end ||
         symbols.repaired.get_value(now) < kMaxEarlyRepairFraction * symbols.sent.get_value(now);
}

// The repair of one stream starts a backlog, which must not defer the repairs of the tenant's other streams.
bool RepairTimeout::has_lasting_backlog(const std::string& tenant) const {
  const auto backlog = backlog_start_times_.find(tenant);
  return backlog != backlog_start_times_.end() && backlog->second <= arrived_deadline_;
}

bool RepairTimeout::is_overtaken(const std::string& tenant, TimePoint deadline) const {
  return !has_lasting_backlog(tenant) && deadline < overtaken_deadline_;
}

void RepairTimeout::record_arrival(TimePoint deadline) {
  arrived_deadline_ = std::max(arrived_deadline_, deadline);
  if (deadline - kMaxReordering > restart_time_)
    overtaken_deadline_ = std::max(overtaken_deadline_, deadline - kMaxReordering);
}

void RepairTimeout::record_sent(const std::string& tenant, std::size_t symbol_count, TimePoint now) {
  symbols_.sent.add_count(symbol_count, now);
  flows_[tenant].symbols.sent.add_count(symbol_count, now);
}

void RepairTimeout::record_speculative_repair(const std::string& tenant, std::size_t symbol_count, TimePoint now) {
  Flow& flow = flows_[tenant];
  if (symbol_count > 0 && now >= flow.early_repair_end && allows_early_repair(tenant, now))
    flow.early_repair_end = now + kEarlyRepairDuration;
  symbols_.repaired.add_count(symbol_count, now);
  flow.symbols.repaired.add_count(symbol_count, now);
}

void RepairTimeout::add_sample(TimePoint deadline, TimePoint report_time, TimePoint now) {
  DecayingValue& peak = deadline < overtaken_deadline_ ? peak_overtaken_seconds_ : peak_lateness_seconds_;
  peak.set_value(std::max(peak.get_value(now), to_seconds(get_lateness(deadline, report_time))), now);
}

void RepairTimeout::set_backlog(const std::string& tenant, bool has_backlog, TimePoint now) {
  if (has_backlog) {
    backlog_start_times_.try_emplace(tenant, now);
  } else {
    backlog_start_times_.erase(tenant);
  }
}

}  // namespace crossflow
