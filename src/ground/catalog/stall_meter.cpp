#include "ground/catalog/stall_meter.hpp"

#include <algorithm>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

constexpr double kResendBytesPerSecond = 50e6;
/// A store is slow if another is this many times faster.
constexpr double kSlowRatio = 4;
/// A shorter period has too few writes for a rate.
constexpr Duration kMinMeasurementDuration = 2s;
/// Evidence of a stall expires after this long, so that two separate slow writes move no upload.
constexpr Duration kReportLifetime = 10s;
constexpr Duration kMaxUsualCatalogLatency = 300ms;
/// A slow catalog does not explain a period without any progress that exceeds both this duration and this many times
/// its latency. The overload of a catalog at a fleet's start has lasted 25 s.
constexpr Duration kMinHangDuration = 30s;
constexpr int kHangFactor = 20;

}  // namespace

bool StallMeter::Stall::justifies_move(std::uint64_t stored_bytes, std::uint64_t remaining_bytes,
                                       Duration min_duration) const {
  const double resend_seconds = static_cast<double>(stored_bytes) / kResendBytesPerSecond;
  const auto remaining = static_cast<double>(remaining_bytes);
  return duration >= min_duration + from_seconds(resend_seconds) &&
         remaining >= bytes_per_second * (resend_seconds + remaining / other_bytes_per_second);
}

auto StallMeter::record_stall(std::uint64_t key, const Progress& progress, std::optional<double> other_bytes_per_second,
                              TimePoint now, Duration catalog_latency) -> std::optional<Stall> {
  const std::lock_guard lock(mutex_);
  std::erase_if(periods_, [now](const auto& entry) { return now > entry.second.report_time + kReportLifetime; });
  Period& period = periods_.try_emplace(key, now, progress).first->second;
  for (const auto& [id, stored_bytes] : progress)
    period.new_bytes += subtract_saturating(stored_bytes, period.progress[id]);
  period.progress = progress;
  period.report_time = now;
  Stall stall{.duration = now - period.start_time,
              .other_bytes_per_second = other_bytes_per_second.value_or(kResendBytesPerSecond)};
  stall.bytes_per_second =
      static_cast<double>(period.new_bytes) / to_seconds(std::max(kMinMeasurementDuration, stall.duration));
  period.max_catalog_latency = std::max(period.max_catalog_latency, catalog_latency);
  if (period.max_catalog_latency <= kMaxUsualCatalogLatency) {
    if (kSlowRatio * stall.bytes_per_second < stall.other_bytes_per_second) return stall;
  } else if (period.new_bytes == 0) {
    return stall.duration >= std::max(kMinHangDuration, kHangFactor * period.max_catalog_latency) ? std::optional(stall)
                                                                                                  : std::nullopt;
  }
  period = {now, progress, now};
  return std::nullopt;
}

}  // namespace crossflow
