#include "mesh/control/domain_directory.hpp"

#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

/// A member starts an election after this many periods without an announcement. A candidate first only collects
/// reports, so an announcement that was merely late usually deposes it before its first round.
constexpr int kElectionPeriods = 2;

}  // namespace

bool DomainDirectory::add_announcement(std::optional<PortIndex> port, const control::Announcement& announcement,
                                       TimePoint now) {
  // One that has waited out an outage of its link would depose a live coordinator and inflate the latency. The neighbor
  // sends a copy if it is still valid.
  if (port && announcement.validity_ms() == kValidPeriods * announcement.period_ms() &&
      context_.channels.decode_time(announcement.time()) <
          outage_times_[*port] + decode_milliseconds(announcement.period_ms()))
    return false;
  const bool is_new = is_newer_announcement(announcement, now);
  if (is_new) {
    record_entry(port, announcement, now);
    pending_announcements_.push_back({announcement});
  } else if (const auto entry = entries_.find(announcement.domain()); port && entry != entries_.end()) {
    const control::Announcement& known = entry->second.announcement;
    std::vector<PortIndex>& ports = entry->second.ports;
    if (known.coordinator() == announcement.coordinator() && known.sequence() == announcement.sequence() &&
        !ports.empty() && std::ranges::count(ports, *port) == 0) {
      ports.push_back(*port);
    }
  }
  for (auto& [pending, arrival_ports] : pending_announcements_) {
    if (port && pending.coordinator() == announcement.coordinator() && pending.sequence() == announcement.sequence() &&
        pending.has_summary() == announcement.has_summary()) {
      arrival_ports.push_back(*port);
    }
  }
  return is_new;
}

void DomainDirectory::record_entry(std::optional<PortIndex> port, const control::Announcement& announcement,
                                   TimePoint now) {
  DomainEntry& entry = entries_[announcement.domain()];
  if (entry.announcement.sequence() > 0 && entry.announcement.coordinator() < announcement.coordinator()) {
    if (expired_sequences_.size() >= kMaxDomains) expired_sequences_.clear();
    expired_sequences_[entry.announcement.coordinator()] = entry.announcement.sequence() | 1;
  }
  if (entry.announcement.coordinator() != announcement.coordinator()) entry = {};
  const bool is_repeated = entry.announcement.sequence() / 2 == announcement.sequence() / 2;
  entry.announcement = announcement;
  entry.announcement.set_allocated_summary(nullptr);  // Unlike clear_summary(), this frees the memory.
  entry.had_summary = announcement.has_summary() || (is_repeated && entry.had_summary);
  entry.expiry_time = now + decode_milliseconds(announcement.validity_ms());
  if (port && announcement.domain() == context_.domain && !entry.is_idle())
    entry.expiry_time =
        std::min(entry.expiry_time, now + kElectionPeriods * decode_milliseconds(announcement.period_ms()));
  if (!is_repeated) {
    // A copy with less validity has waited at a node that has just become a neighbor.
    if (announcement.validity_ms() == kValidPeriods * announcement.period_ms()) {
      const Duration latency =
          std::clamp(now - context_.channels.decode_time(announcement.time()), Duration{}, kMaxRoundPeriod);
      // Messages that have waited out a link's outage say nothing about later ones.
      if (latency < entry.latency.get_value() / 2) entry.latency = {};
      entry.latency.add_sample(latency);
    }
    entry.ports.assign(port ? 1 : 0, port.value_or(0));
  }
  if (announcement.has_demand()) demand_time_ = now;
}

void DomainDirectory::probe_coordinator(DomainKey domain, bool has_demand, TimePoint now) {
  const DomainEntry& entry = entries_.at(domain);
  control::Announcement probe = entry.announcement;
  probe.set_sequence(probe.sequence() | 1);
  probe.set_has_demand(has_demand);
  probe.set_validity_ms(encode_milliseconds(
      kElectionPeriods * std::max(context_.settings.round_period, decode_milliseconds(probe.activation_delay_ms()))));
  add_announcement(std::nullopt, probe, now);
}

void DomainDirectory::send_announcements(TimePoint now) {
  for (PortIndex port = 0; port < is_synchronized_.size(); ++port) {
    const bool was_synchronized = is_synchronized_[port];
    is_synchronized_[port] = context_.can_send(port);
    if (was_synchronized && !context_.neighbors.get_neighbors()[port].is_active) outage_times_[port] = now;
    if (!is_synchronized_[port]) continue;
    for (const PendingAnnouncement& pending : pending_announcements_) {
      if (std::ranges::count(pending.arrival_ports, port) == 0)
        *context_.channels.get_message(port).add_announcements() = pending.announcement;
    }
    if (was_synchronized) continue;
    for (const auto& [domain, entry] : entries_) {
      if (entry.expiry_time <= now) continue;
      control::Announcement& copy = *context_.channels.get_message(port).add_announcements() = entry.announcement;
      copy.set_validity_ms(encode_milliseconds(entry.expiry_time - now));
    }
  }
  pending_announcements_.clear();
}

const DomainEntry* DomainDirectory::find_entry(DomainKey domain, TimePoint now) const {
  const auto entry = entries_.find(domain);
  return entry != entries_.end() && entry->second.expiry_time > now ? &entry->second : nullptr;
}

std::vector<const DomainEntry*> DomainDirectory::list_other_entries(TimePoint now) const {
  std::vector<const DomainEntry*> entries;
  for (const auto& [domain, entry] : entries_) {
    if (domain != context_.domain && entry.expiry_time > now &&
        entry.announcement.solver_version() == context_.settings.solver_version)
      entries.push_back(&entry);
  }
  return entries;
}

std::optional<WallTime> DomainDirectory::find_reference_time(TimePoint now) const {
  const control::Announcement* lowest = nullptr;
  for (const auto& [domain, entry] : entries_) {
    if (entry.expiry_time > now && entry.announcement.wall_time() != 0 &&
        (lowest == nullptr || entry.announcement.coordinator() < lowest->coordinator()))
      lowest = &entry.announcement;
  }
  if (lowest == nullptr) return std::nullopt;
  return WallTime(lowest->wall_time() * 1s) + (now - context_.channels.decode_time(lowest->time()));
}

Duration DomainDirectory::get_max_latency(TimePoint now, Duration limit) const {
  Duration latency{};
  for (const DomainEntry* entry : list_other_entries(now)) {
    if (entry->latency.get_value() <= limit) latency = std::max(latency, entry->latency.get_value());
  }
  return latency;
}

bool DomainDirectory::is_newer_announcement(const control::Announcement& announcement, TimePoint now) const {
  if (announcement.domain() == context_.domain && announcement.coordinator() > context_.member) return false;
  const auto position = entries_.find(announcement.domain());
  if (position == entries_.end()) return entries_.size() < kMaxDomains || announcement.domain() == context_.domain;
  const DomainEntry& entry = position->second;
  if (announcement.coordinator() != entry.announcement.coordinator()) {
    const auto expired = expired_sequences_.find(announcement.coordinator());
    if (expired != expired_sequences_.end() && announcement.sequence() <= expired->second) return false;
    return announcement.coordinator() < entry.announcement.coordinator() || entry.expiry_time <= now;
  }
  // A new neighbor's copy has no summary, and can overtake the original.
  return std::pair(announcement.sequence(), announcement.has_summary()) >
         std::pair(entry.announcement.sequence(), entry.had_summary);
}

}  // namespace crossflow
