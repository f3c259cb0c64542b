// A satellite's part in the rounds: it relays their messages, is a member of its domain, and may be its coordinator.
#pragma once

#include "mesh/control/domain_coordinator.hpp"
#include "mesh/control/domain_member.hpp"

namespace crossflow {

class AllocationAgent {
 public:
  explicit AllocationAgent(const ControlContext& context) : context_(context) {}

  void reset_session(PortIndex port) {
    directory_.reset_session(port);
    member_.reset_session(port);
  }
  void handle_message(PortIndex port, control::Message& message, TimePoint now);
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  [[nodiscard]] bool has_solution() const { return coordinator_ && coordinator_->has_solution(); }
  [[nodiscard]] std::optional<double> get_downlink_weight() const { return member_.get_downlink_weight(); }

 private:
  void handle_announcement(PortIndex port, const control::Announcement& announcement, TimePoint now);
  void probe_idle_coordinator(const control::Announcement& rival, TimePoint now);
  void route_report(control::Report report, TimePoint now);
  void route_distribution(control::Distribution distribution, TimePoint now);
  void poll_coordinator(TimePoint now);
  void poll_member(TimePoint now);

  ControlContext context_;
  DomainDirectory directory_{context_};
  DomainMember member_{context_, directory_};
  std::unique_ptr<DomainCoordinator> coordinator_;
  std::uint64_t announcement_sequence_ = 0;
  control::Announcement last_announcement_;  ///< Of this node's domain.
  TimePoint last_announcement_time_;
  OptionalTime expiry_time_;
};

}  // namespace crossflow
