#include "fleet/agent/node_registry.hpp"

#include <utility>

#include "base/crypto/certificate_subject.hpp"
#include "base/naming/names.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {
namespace {

/// The interval equals the uptime between these limits, because mistakes are made at a start.
constexpr Duration kMinInterval = 4s;
/// A restart looks like an overlap only if every announcement of the old process was delayed by more than this.
constexpr Duration kMinOverlap = 3s;
constexpr Duration kFaultLifetime = 2 * NodeRegistry::kMaxInterval;
/// The rates of two clocks differ by less than the inverse of this.
constexpr int kInverseClockDrift = 1000;
constexpr std::size_t kMaxProcessCount = 8;
constexpr std::uint64_t kMaxUptimeMs = std::uint64_t{1} << 41;  // 70 years.
/// The hop count with which a ground node relays an announcement. It reaches the next ground nodes, and no further.
constexpr std::uint32_t kRelayHopCount = OperationsRouter::kMaxHopCount - 2;

}  // namespace

bool NodeRegistry::Process::may_precede(const Process& other, Duration clock_error, bool assumes_confirmation) const {
  return get_end_time() - other.start_time <=
         clock_error + (is_confirmed || assumes_confirmation ? kMinOverlap : kMaxInterval);
}

void NodeRegistry::handle_session_change(std::optional<Role> peer_role) {
  // A ground node needs only one station to reach the others.
  if (identity_.role == Role::Station && peer_role == Role::Ground) send_time_.reset();
}

void NodeRegistry::set_neighbor_id(PortIndex port, std::optional<NodeId> peer_id) {
  const bool has_changed =
      peer_id == identity_.id ? cloned_neighbor_ports_.insert(port).second : cloned_neighbor_ports_.erase(port) > 0;
  if (has_changed) send_time_.reset();
}

RegistryEntry NodeRegistry::make_own_entry() const {
  return {identity_.id, identity_.name, port_count_, identity_.role == Role::Satellite ? domain_ : "",
          !cloned_neighbor_ports_.empty()};
}

Result<> NodeRegistry::handle_announcement(PortIndex port, const fleet::NodeAnnouncement& announcement) {
  RETURN_IF_ERROR(check_subject_name(announcement.name()));
  if (announcement.hop_count() >= OperationsRouter::kMaxHopCount) return {};
  // A setting can name only a domain that follows the rules for tenant names.
  const std::string domain = validate_tenant_name(announcement.domain()) ? announcement.domain() : "";
  received_.push_back({.entry = {announcement.id(), announcement.name(), announcement.port_count(), domain,
                                 announcement.has_cloned_neighbor()},
                       .instance = announcement.instance(),
                       .uptime = std::chrono::milliseconds(std::min(announcement.uptime_ms(), kMaxUptimeMs)),
                       .hop_count = announcement.hop_count() + 1,
                       .arrival_port = port});
  return {};
}

void NodeRegistry::handle_request(TimePoint now) {
  // A confirmation needs two announcements that are more than kMinOverlap apart.
  if (send_time_) send_time_ = std::min(*send_time_, now + kMinInterval);
}

void NodeRegistry::poll(TimePoint now) {
  poll_time_ = now;
  if (!start_time_) start_time_ = now;
  for (Announcement& announcement : std::exchange(received_, {})) {
    if (identity_.role == Role::Ground) {
      record_announcement(announcement, now);
      if (std::exchange(announcement.hop_count, kRelayHopCount) >= kRelayHopCount) continue;
    }
    send_announcement(announcement, now);
  }
  if (!router_.has_next_hop() || send_time_ > now) return;
  const Announcement announcement{make_own_entry(), router_.get_instance(), now - *start_time_};
  send_time_ = now + std::clamp(announcement.uptime, kMinInterval, kMaxInterval);
  record_announcement(announcement, now);
  send_announcement(announcement, now);
}

OptionalTime NodeRegistry::get_wake_time() const {
  return router_.has_next_hop() ? OptionalTime(send_time_.value_or(poll_time_)) : std::nullopt;
}

void NodeRegistry::send_announcement(const Announcement& announcement, TimePoint now) {
  fleet::Message message;
  fleet::NodeAnnouncement& encoded = *message.mutable_node_announcement();
  encoded.set_id(announcement.entry.id);
  encoded.set_name(announcement.entry.name);
  encoded.set_port_count(announcement.entry.port_count);
  encoded.set_domain(announcement.entry.domain);
  encoded.set_has_cloned_neighbor(announcement.entry.is_duplicated);
  encoded.set_instance(announcement.instance);
  encoded.set_uptime_ms(announcement.uptime / 1ms);
  encoded.set_hop_count(announcement.hop_count);
  router_.forward_to_ground(message, announcement.arrival_port, now);
}

void NodeRegistry::record_announcement(const Announcement& announcement, TimePoint now) {
  if (members_.size() >= kMaxPlanNodeCount && !members_.contains(announcement.entry.id)) return;
  Member& member = members_[announcement.entry.id];
  const auto get_end_time = [](const auto& entry) { return entry.second.get_end_time(); };
  if (member.processes.size() == kMaxProcessCount && !member.processes.contains(announcement.instance))
    member.processes.erase(std::ranges::min_element(member.processes, {}, get_end_time));

  const TimePoint start_time = now - announcement.uptime;
  Process& process =
      member.processes.try_emplace(announcement.instance, Process{start_time, announcement.uptime}).first->second;
  process.is_confirmed |=
      abs(announcement.uptime - process.uptime) > kMinOverlap && abs(start_time - process.start_time) < kMinOverlap / 2;
  process.start_time = std::min(process.start_time, start_time);
  process.uptime = std::max(process.uptime, announcement.uptime);
  member.entry = announcement.entry;
  member.announcement_time = now;
  for (const auto& [instance, other] : member.processes) {
    // Only a process that has announced itself since this one did can still be running.
    if (instance == announcement.instance || other.announcement_time < process.announcement_time) continue;
    const Duration gap = now - other.announcement_time;
    const Duration clock_error = gap / kInverseClockDrift;
    if (process.may_precede(other, clock_error, /*assumes_confirmation=*/true) ||
        other.may_precede(process, clock_error, /*assumes_confirmation=*/true) ||
        std::min(process.uptime, other.uptime) <= kMinOverlap)
      continue;
    if (process.may_precede(other, clock_error) || other.may_precede(process, clock_error)) {
      if (!std::exchange(process.is_requested, true))
        router_.send_to_all(OperationsTopic::AnnouncementRequest, announcement.entry.name, now);
      continue;
    }
    member.duplicate_end_time = std::max(member.duplicate_end_time, now + std::max(kFaultLifetime, 2 * gap));
  }
  process.announcement_time = now;
}

std::vector<RegistryEntry> NodeRegistry::get_entries() const {
  if (members_.empty()) return {make_own_entry()};
  std::vector<RegistryEntry> entries;
  for (const auto& [id, member] : members_) {
    bool& is_duplicated = entries.emplace_back(member.entry).is_duplicated;
    is_duplicated = (is_duplicated && (id == identity_.id || poll_time_ < member.announcement_time + kFaultLifetime)) ||
                    poll_time_ < member.duplicate_end_time;
  }
  return entries;
}

}  // namespace crossflow
