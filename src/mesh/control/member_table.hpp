// What a coordinator knows about the satellites of its own domain.
#pragma once

#include "mesh/control/control_context.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {

/// Limits each flow's demand to its `max_rate` for `period`, and removes empty flows. Rounds them as on the wire, so
/// that an unchanged one compares equal to its published copy.
void limit_and_round_flows(SatelliteState& state, Duration period);

class MemberTable {
 public:
  explicit MemberTable(const ControlChannels& channels) : channels_(channels) {}

  void handle_report(const control::Report& report, TimePoint now);
  /// Returns the domain's state for a round that applies from `start`, and clears what may be published only once.
  DomainState take_state(TimePoint start, Duration period);
  /// Subtracts the round's grants from the members' demand.
  void record_round(std::uint64_t round, const RoundInput& input, const RoundOutput& output, TimePoint now);
  /// Forgets the members that have been out of reach for many rounds of `period`.
  void remove_silent_members(Duration period, TimePoint now);

  [[nodiscard]] bool has_demand() const;
  /// Each is positive.
  [[nodiscard]] std::vector<BytesPerSecond> list_crosslink_capacities() const;
  /// Returns 0 for an unknown member.
  [[nodiscard]] std::uint32_t get_report_sequence(MemberId id) const;

 private:
  struct PendingGrant {
    std::uint64_t round = 0;
    TenantKey tenant = 0;
    double next_file_bytes = 0;
    double oldest_file_bytes = 0;
  };
  struct Member {
    SatelliteState state;  ///< As reported, minus `pending_grants`.
    std::uint32_t sequence = 0;
    std::map<PortIndex, TimePoint> contact_ends;
    std::vector<PendingGrant> pending_grants;  ///< Those that the satellite had not received when it reported.
    TimePoint last_seen_time;
    std::uint64_t last_round = 0;                      ///< That of the last report.
    std::map<TenantKey, double> repeated_bytes;        ///< The grants of the last allocation that has arrived.
    std::vector<std::map<TenantKey, double>> refunds;  ///< One for each missed round, oldest first.

    void subtract_grant(const PendingGrant& grant);
    void record_missed_rounds(const control::Report& report);
  };

  const ControlChannels& channels_;
  std::map<MemberId, Member> members_;
};

}  // namespace crossflow
