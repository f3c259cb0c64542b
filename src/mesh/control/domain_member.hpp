// A satellite's end of a round: it reports its state, and receives its allocation.
#pragma once

#include "mesh/control/domain_directory.hpp"

namespace crossflow {

class DomainMember {
 public:
  DomainMember(const ControlContext& context, const DomainDirectory& directory)
      : context_(context), directory_(directory) {}

  void reset_session(PortIndex port) { claims_.erase(port); }
  /// Call for each new announcement of this node's domain.
  void handle_announcement(const DomainEntry& entry, TimePoint now);
  /// Applies the first entry of `distribution`, which must have an allocation.
  void handle_distribution(const control::Distribution& distribution, TimePoint now);
  /// Makes the next poll return a report.
  void request_report(TimePoint now);
  /// Returns a report if a sample is due and the coordinator may lack its result.
  std::optional<control::Report> poll_report(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return sample_time_; }
  /// Returns that of the last allocation, or nullopt if it had no path.
  [[nodiscard]] std::optional<double> get_downlink_weight() const { return downlink_weight_; }

 private:
  struct SentClaim {
    BackhaulClaim claim;
    MovingAverage<double> weight;  ///< During the current backlog.
  };

  void schedule_sample(TimePoint time, Duration period);
  void send_backhaul_claim(PortIndex port, BackhaulClaim claim);
  void convert_file_times(SatelliteState& state, TimePoint now);

  const ControlContext& context_;
  const DomainDirectory& directory_;
  std::map<PortIndex, SentClaim> claims_;
  Duration clock_offset_{};  ///< From this node's wall clock to the directory's reference time.
  MemberId coordinator_ = 0;
  Duration period_{};
  Duration travel_time_{};  ///< Of a report.
  TimePoint local_rounds_end_ =
      TimePoint::min();  ///< Until then, local rounds schedule the samples, and announcements do not.
  OptionalTime sample_time_;
  OptionalTime next_sample_time_;
  std::optional<SatelliteState> reported_state_;  ///< nullopt if the coordinator's copy is wrong.
  std::vector<OptionalTime> reported_ends_;       ///< By port.
  std::ptrdiff_t link_count_ = 0;
  TimePoint report_time_;
  std::uint32_t sequence_ = 0;
  TimePoint acknowledgement_time_;  ///< When an allocation last acknowledged `sequence_`.
  std::uint64_t last_round_ = 0;
  std::uint16_t missed_round_mask_ = 0;  ///< As in control::Report.
  TimePoint last_round_time_;
  MovingAverage<Duration> allocation_delay_;
  std::optional<double> downlink_weight_;
};

}  // namespace crossflow
