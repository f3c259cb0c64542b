// A coordinator's end of the usage exchange (usage_exchange.hpp).
#pragma once

#include "mesh/control/control_context.hpp"

namespace crossflow {

class UsageClient {
 public:
  explicit UsageClient(const ControlContext& context) : context_(context) {}

  /// Tells the ground the usage of the group that has solved this round, if a request is due.
  void send_request(const RoundInput& input, const RoundOutput& output, TimePoint now);
  void handle_reply(control::Usage reply, TimePoint now);
  /// Returns the usage of the other groups, or null without a recent reply.
  [[nodiscard]] const control::UsageTable* find_remote_usage(TimePoint now) const {
    return now < expiry_time_ ? &reply_.table() : nullptr;
  }

 private:
  const ControlContext& context_;
  TimePoint request_time_ = TimePoint::min();
  control::Usage reply_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace crossflow
