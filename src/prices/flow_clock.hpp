// The virtual clock that turns a flow's bargained share into deadlines, and its express token bucket.
#pragma once

#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow::prices {

/// A flow that sends above its share builds a lead, which postpones its deadlines, so the excess uses only capacity
/// that no other flow needs. `now` must not decrease.
class FlowClock {
 public:
  /// Accounts for the time since the last call at the rate `share`.
  void advance(BytesPerSecond share, double unsent_bytes, TimePoint now);
  /// The flow has nothing to send, so the time until the next advance() adds no lag.
  void suspend_backlog() { is_suspended_ = true; }
  /// Continues as if the flow had been sending at its share, and had just sent `batch_bytes`.
  void resume_backlog(double batch_bytes);
  void record_sent(double byte_count, bool is_express);

  /// The deadline of the next batch, as of the last advance().
  [[nodiscard]] TimePoint get_wake_time() const;
  /// When the lead next allows bulk data. An increase of the share can make that earlier, so the wait is bounded.
  [[nodiscard]] TimePoint get_admission_time() const;
  /// The size of a bulk batch that adds little to the lead.
  [[nodiscard]] double get_max_batch_bytes() const;
  [[nodiscard]] bool has_express_tokens(double express_file_bytes) const;

 private:
  TimePoint update_time_;
  BytesPerSecond share_ = 1;
  double lead_bytes_ = 0;
  double recent_bytes_ = 0;
  double admission_reduction_seconds_ = 0;
  double yield_seconds_ = 0;
  double express_debt_bytes_ = 0;
  bool is_suspended_ = true;
};

}  // namespace crossflow::prices
