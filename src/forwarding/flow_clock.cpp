#include "forwarding/flow_clock.hpp"

#include <utility>

#include "forwarding/knob.hpp"
const double XS = knob("XS", 0), XB = knob("XB", 2e5);

namespace crossflow {
namespace {

/// Below 1, so that a flow that receives exactly its share still has a lead that orders it against the others.
const double kLeadDrainRatio = knob("LeadDrainRatio", 0.85);
/// Bounds how long the use of idle capacity counts against a flow.
const double kLeadDecaySeconds = knob("LeadDecaySeconds", 12);
const double kMaxLeadSeconds = knob("MaxLeadSeconds", 8);
const double kExpressBurstSeconds = knob("ExpressBurstSeconds", 0.5);
const double kExpressRefillRatio = knob("ExpressRefillRatio", 0.1);

}  // namespace

void FlowClock::advance(BytesPerSecond share, TimePoint now) {
  share_ = std::max(share, 1.0);
  const double elapsed = std::max(0.0, to_seconds(now - std::exchange(update_time_, now)));
  const double retention = std::max(0.0, 1 - elapsed / kLeadDecaySeconds);
  lead_bytes_ = std::max(0.0, lead_bytes_ * retention - kLeadDrainRatio * share_ * elapsed);
  express_debt_bytes_ = std::max(0.0, express_debt_bytes_ - kExpressRefillRatio * share_ * elapsed);
}

void FlowClock::record_sent(double byte_count, bool is_express) {
  lead_bytes_ += byte_count;
  if (is_express) express_debt_bytes_ += byte_count;
}

TimePoint FlowClock::get_deadline() const {
  return update_time_ + from_seconds(std::min(kMaxLeadSeconds, lead_bytes_ / share_));
}

bool FlowClock::has_express_tokens() const {
  return express_debt_bytes_ < std::max(kExpressBurstSeconds * share_, std::min(XB, XS * share_));
}

}  // namespace crossflow
