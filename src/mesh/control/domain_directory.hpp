// Floods the coordinators' announcements, and remembers each domain's coordinator and the way to it.
#pragma once

#include <map>

#include "mesh/control/control_context.hpp"

namespace crossflow {

struct DomainEntry {
  control::Announcement announcement;  ///< Without its summary.
  bool had_summary = false;
  TimePoint expiry_time;
  /// Where the announcement has arrived, in that order. The neighbor on each node's first port had it earlier, so those
  /// ports form no loop. No neighbor on a later port has this node on its first port.
  std::vector<PortIndex> ports;
  MovingAverage<Duration> latency;  ///< From the coordinator to this node.

  [[nodiscard]] bool is_idle() const { return announcement.period_ms() == 0; }
  [[nodiscard]] bool is_probed() const { return announcement.sequence() % 2 == 1; }
};

/// A node passes on only the announcements of each domain's lowest live member, and that is the whole election.
class DomainDirectory {
 public:
  explicit DomainDirectory(const ControlContext& context)
      : context_(context),
        is_synchronized_(context.settings.port_count),
        outage_times_(context.settings.port_count, TimePoint::min()) {}

  void reset_session(PortIndex port) { is_synchronized_[port] = false; }
  /// Records the announcement if it is newer than the known one, and returns whether it was. `port` is nullopt for this
  /// node's.
  bool add_announcement(std::optional<PortIndex> port, const control::Announcement& announcement, TimePoint now);
  /// Gives the coordinator of `domain` a short time to announce itself again. Requires a live entry.
  void probe_coordinator(DomainKey domain, bool has_demand, TimePoint now);
  /// Floods the recorded announcements, and tells each new neighbor about the live coordinators.
  void send_announcements(TimePoint now);

  /// Returns null unless the domain has a live coordinator.
  [[nodiscard]] const DomainEntry* find_entry(DomainKey domain, TimePoint now) const;
  /// Returns the live entries of the other domains with this node's solver version, sorted by key.
  [[nodiscard]] std::vector<const DomainEntry*> list_other_entries(TimePoint now) const;
  /// Returns the wall time of the lowest live coordinator, which all connected satellites use to compare file ages.
  [[nodiscard]] std::optional<WallTime> find_reference_time(TimePoint now) const;
  /// Returns the time that an announcement of the farthest other domain takes to arrive. Ignores times above `limit`.
  [[nodiscard]] Duration get_max_latency(TimePoint now, Duration limit = Duration::max()) const;
  /// When an announcement last said that its domain has data to send.
  [[nodiscard]] TimePoint get_demand_time() const { return demand_time_; }

 private:
  struct PendingAnnouncement {
    control::Announcement announcement;
    std::vector<PortIndex> arrival_ports;
  };

  void record_entry(std::optional<PortIndex> port, const control::Announcement& announcement, TimePoint now);
  [[nodiscard]] bool is_newer_announcement(const control::Announcement& announcement, TimePoint now) const;

  const ControlContext& context_;
  std::map<DomainKey, DomainEntry> entries_;
  /// The last sequences of expired coordinators. A late copy would depose the successor, and could circle forever.
  std::map<MemberId, std::uint64_t> expired_sequences_;
  std::vector<PendingAnnouncement> pending_announcements_;
  std::vector<bool> is_synchronized_;    ///< By port.
  std::vector<TimePoint> outage_times_;  ///< By port: when its link last became inactive.
  TimePoint demand_time_ = TimePoint::min();
};

}  // namespace crossflow
