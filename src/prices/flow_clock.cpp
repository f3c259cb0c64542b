#include "prices/flow_clock.hpp"

#include <cmath>
#include <utility>

namespace crossflow::prices {
namespace {

/// Below 1, so that a flow that receives exactly its share still has a lead that orders it against the others.
constexpr double kLeadDrainRatio = 0.85;
/// Bounds how long the use of idle capacity counts against a flow.
constexpr double kLeadDecaySeconds = 12;
constexpr double kMaxLeadSeconds = 8;
/// A negative lead lets a flow that has had to wait compete with relayed data that is overdue. It is below
/// kMaxYieldSeconds, so that short backlogs still overtake.
constexpr double kMaxLagSeconds = 0.5;
/// Relayed data can stay more overdue than that. So the limit grows to this as the rate falls below kStarvedRateRatio
/// of the share.
constexpr double kMaxStarvedLagSeconds = 5;
constexpr double kStarvedRateRatio = 0.5;
/// Bulk data stays in the spool beyond this lead, which limits a flow to 1.1 times its share and keeps relay queues
/// short.
constexpr double kAdmissionLeadSeconds = 3;
constexpr double kMaxResumedLeadSeconds = 2;
/// A returning region would fill the relays before its plan has settled, so its limit starts at this lead and grows by
/// kAdmissionRecoveryRate seconds per second.
constexpr double kResumedAdmissionLeadSeconds = 0.3;
constexpr double kAdmissionRecoveryRate = 0.5;
constexpr double kMaxAdmissionWaitSeconds = 0.1;
/// A flow with a long backlog postpones its deadlines by up to this, so that short backlogs overtake it. The delay
/// shrinks with the flow's recent rate, so it cannot starve the flow.
constexpr double kMaxYieldSeconds = 0.7;
/// The backlog, in seconds of the share, at which half of that delay applies.
constexpr double kHalfYieldBacklogSeconds = 3;
/// The whole delay applies from this ratio of the rate to the share, averaged over kRecentRateSeconds.
constexpr double kFullYieldRateRatio = 0.7;
constexpr double kRecentRateSeconds = 3;
constexpr double kBatchSeconds = 0.25;
/// The express bucket holds kExpressBurstFiles of the largest express file, within these bounds in seconds of the
/// share.
constexpr double kExpressBurstFiles = 1.5;
constexpr double kMinExpressBurstSeconds = 0.5;
constexpr double kMaxExpressBurstSeconds = 60;
constexpr double kExpressRefillRatio = 0.3;

}  // namespace

void FlowClock::advance(BytesPerSecond share, double unsent_bytes, TimePoint now) {
  share_ = std::max(share, 1.0);
  const double elapsed = std::max(0.0, to_seconds(now - std::exchange(update_time_, now)));
  const double retention = std::max(0.0, 1 - elapsed / kLeadDecaySeconds);
  const double starvation = std::max(0.0, 1 - recent_bytes_ / (kStarvedRateRatio * share_ * kRecentRateSeconds));
  const double max_lag_seconds = std::lerp(kMaxLagSeconds, kMaxStarvedLagSeconds, starvation);
  const double max_lag_bytes = std::exchange(is_suspended_, false) ? 0 : max_lag_seconds * share_;
  lead_bytes_ = std::max(-max_lag_bytes, lead_bytes_ * retention - kLeadDrainRatio * share_ * elapsed);
  express_debt_bytes_ = std::max(0.0, express_debt_bytes_ - kExpressRefillRatio * share_ * elapsed);
  admission_reduction_seconds_ = std::max(0.0, admission_reduction_seconds_ - kAdmissionRecoveryRate * elapsed);
  recent_bytes_ *= std::max(0.0, 1 - elapsed / kRecentRateSeconds);
  yield_seconds_ = kMaxYieldSeconds * unsent_bytes / (unsent_bytes + kHalfYieldBacklogSeconds * share_) *
                   std::min(1.0, recent_bytes_ / (kFullYieldRateRatio * share_ * kRecentRateSeconds));
}

void FlowClock::resume_backlog(double batch_bytes) {
  lead_bytes_ = std::min(batch_bytes, kMaxResumedLeadSeconds * share_);
  recent_bytes_ = kRecentRateSeconds * share_;
  admission_reduction_seconds_ = kAdmissionLeadSeconds - kResumedAdmissionLeadSeconds;
}

void FlowClock::record_sent(double byte_count, bool is_express) {
  lead_bytes_ += byte_count;
  recent_bytes_ += byte_count;
  if (is_express) express_debt_bytes_ += byte_count;
}

TimePoint FlowClock::get_wake_time() const {
  return update_time_ + from_seconds(yield_seconds_ + std::min(kMaxLeadSeconds, lead_bytes_ / share_));
}

TimePoint FlowClock::get_admission_time() const {
  return update_time_ +
         from_seconds(std::min(kMaxAdmissionWaitSeconds,
                               lead_bytes_ / share_ + admission_reduction_seconds_ - kAdmissionLeadSeconds));
}

double FlowClock::get_max_batch_bytes() const { return kBatchSeconds * share_; }

bool FlowClock::has_express_tokens(double express_file_bytes) const {
  return express_debt_bytes_ < std::clamp(kExpressBurstFiles * express_file_bytes, kMinExpressBurstSeconds * share_,
                                          kMaxExpressBurstSeconds * share_);
}

}  // namespace crossflow::prices
