#include "mesh/control/allocation_agent.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"

namespace crossflow {

void AllocationAgent::handle_message(PortIndex port, control::Message& message, TimePoint now) {
  for (const control::Announcement& announcement : message.announcements())
    handle_announcement(port, announcement, now);
  for (control::Report& report : *message.mutable_reports()) route_report(std::move(report), now);
  for (control::Distribution& distribution : *message.mutable_distributions())
    route_distribution(std::move(distribution), now);
  for (control::Usage& reply : *message.mutable_usage_replies()) {
    if (coordinator_) coordinator_->handle_usage_reply(std::move(reply), now);
  }
}

void AllocationAgent::poll(TimePoint now) {
  // The member's report may start a round, and the round's announcement schedules its next report.
  poll_member(now);
  poll_coordinator(now);
  poll_member(now);
  directory_.send_announcements(now);
}

OptionalTime AllocationAgent::get_wake_time() const {
  return get_earliest(member_.get_wake_time(), coordinator_ ? coordinator_->get_wake_time() : expiry_time_);
}

void AllocationAgent::handle_announcement(PortIndex port, const control::Announcement& announcement, TimePoint now) {
  if (announcement.coordinator() == context_.member) {
    if (announcement.sequence() <= announcement_sequence_ || announcement.domain() != context_.domain) return;
    announcement_sequence_ = announcement.sequence();
    if (coordinator_) coordinator_->handle_probe(now);
  }
  const bool is_newer = directory_.add_announcement(port, announcement, now);
  if (!is_newer) return probe_idle_coordinator(announcement, now);
  if (!coordinator_) return;
  if (announcement.domain() != context_.domain) return coordinator_->handle_announcement(announcement, now);
  // A deposed coordinator must not consume the reports for its successor, which include its own.
  if (announcement.coordinator() != context_.member) coordinator_.reset();
}

/// An idle announcement is valid for over a minute. If a `rival` runs rounds meanwhile, it has not heard that
/// coordinator, which is therefore lost or must announce itself again.
void AllocationAgent::probe_idle_coordinator(const control::Announcement& rival, TimePoint now) {
  const DomainEntry* entry = directory_.find_entry(rival.domain(), now);
  if (entry == nullptr || !entry->is_idle() || entry->is_probed() || rival.period_ms() == 0 ||
      rival.coordinator() == entry->announcement.coordinator())
    return;
  if (entry->announcement.coordinator() != context_.member) {
    directory_.probe_coordinator(rival.domain(), rival.has_demand(), now);
  } else if (coordinator_) {
    coordinator_->handle_probe(now);
  }
}

void AllocationAgent::route_report(control::Report report, TimePoint now) {
  if (coordinator_ && report.domain() == context_.domain) return coordinator_->handle_report(report, now);
  const DomainEntry* entry = directory_.find_entry(report.domain(), now);
  // The ports can form a loop while two coordinators compete.
  if (entry == nullptr || report.hop_count() >= kMaxDomainMembers / 8) return;
  std::size_t copy_count = report.hop_count() == 0 ? kControlPathCount : 1;
  report.set_hop_count(report.hop_count() + 1);
  for (const PortIndex port : entry->ports) {
    if (!context_.can_send(port)) continue;
    *context_.channels.get_message(port).add_reports() = report;
    if (--copy_count == 0) break;
  }
}

void AllocationAgent::route_distribution(control::Distribution distribution, TimePoint now) {
  if (distribution.entries(0).member() != context_.member) return;
  if (distribution.entries(0).has_allocation()) member_.handle_distribution(distribution, now);
  forward_distribution(context_, std::move(distribution));
}

void AllocationAgent::poll_coordinator(TimePoint now) {
  const DomainEntry* entry = directory_.find_entry(context_.domain, now);
  if (entry != nullptr && entry->announcement.coordinator() != context_.member) return coordinator_.reset();
  if (!coordinator_)
    coordinator_ =
        std::make_unique<DomainCoordinator>(context_, directory_, last_announcement_, announcement_sequence_, now);
  coordinator_->poll(now);
  for (control::Distribution& distribution : coordinator_->take_distributions())
    route_distribution(std::move(distribution), now);
}

void AllocationAgent::poll_member(TimePoint now) {
  const DomainEntry* entry = directory_.find_entry(context_.domain, now);
  if (entry != nullptr) {
    const bool is_new_coordinator = entry->announcement.coordinator() != last_announcement_.coordinator();
    if (is_new_coordinator || entry->announcement.sequence() / 2 != last_announcement_.sequence() / 2) {
      context_.counters.coordinator_changes += is_new_coordinator ? 1 : 0;
      last_announcement_ = entry->announcement;
      last_announcement_time_ = now;
      member_.handle_announcement(*entry, now);
    }
    // An idle coordinator's announcement is old, so the coordinator or the route to it may be gone.
    if (entry->is_idle() && !entry->is_probed() &&
        (directory_.get_demand_time() > last_announcement_time_ ||
         (context_.has_active_link() && context_.inputs.has_waiting_data()))) {
      directory_.probe_coordinator(context_.domain, /*has_demand=*/true, now);
      member_.request_report(now);
    }
    expiry_time_ = entry->expiry_time;
  }
  if (std::optional<control::Report> report = member_.poll_report(now)) route_report(std::move(*report), now);
}

}  // namespace crossflow
