// Sends and relays data as the rounds allocate it (docs/control-plane.md).
#pragma once

#include <list>

#include "mesh/forwarding/grant_table.hpp"
#include "mesh/forwarding/stranded_queue.hpp"

namespace crossflow {

/// Returns the label of a batch that is on a start route.
std::optional<std::size_t> find_downlink_label(const BatchHeader& header);

/// Data leaves in this order: express data, relayed data on start routes, granted and other relayed data, stranded
/// data, and the satellite's data without a grant.
class AllocationForwarder final : public Forwarder {
 public:
  /// `round_period` applies until a round states its own.
  AllocationForwarder(const ForwardingContext& context, std::string domain, Duration round_period);

  void set_policy(const std::shared_ptr<const FleetPolicy>& policy) override { grants_.set_policy(policy); }
  void add_round(ScheduledAllocation round, TimePoint now);
  /// Returns the flows, the queue and the links that have a usable rate as their capacity, and restarts their
  /// measurement.
  SatelliteState sample_load(TimePoint now);

  [[nodiscard]] Rate get_allocated_rate(PortIndex port) const { return ports_[port].allocation.rate; }
  /// Returns the time in which a round can grant a new file.
  [[nodiscard]] Duration get_grant_delay() const {
    return round_ ? std::max(round_->plan_delay, 2 * period_ + round_->activation_delay) : 2 * period_;
  }
  [[nodiscard]] const GrantTable& get_grants() const { return grants_; }

 private:
  struct Port {
    Quota quota;
    PortAllocation allocation;  ///< In the current round.
    TimePoint spare_time;       ///< When own data without a grant may next use this port.
    TimePoint express_time;
    RelayQueue labeled_queue;  ///< Relayed data on start routes.
    UsableRate usable_rate;
  };
  struct Slot {
    PortIndex port = 0;
    std::size_t max_symbol_count = 0;
    Rate rate;
    bool uses_quota = false;
    bool allows_redundancy = true;
    std::uint8_t path_label = 0;
  };
  /// How a port may be used for one kind of data. The lowest order wins.
  struct Offer {
    Rate rate;
    TimePoint order;
    bool uses_quota = false;
  };

  void queue_batch(RelayedBatch entry) override;
  std::vector<RelayedBatch> extract_arrived_before(TimePoint time) override;
  void start_handoffs(TimePoint now, bool may_send_own_data) override;
  /// Gives the own data of a long bulk queue back to the source.
  void return_own_data(TimePoint now);
  void schedule_round(ScheduledAllocation round, TimePoint first_due_time);
  void advance_rounds(TimePoint now);
  void set_current_round(std::optional<ScheduledAllocation> round);
  /// False while there is no round, or the round knows of no path. Data then takes the fewest hops.
  [[nodiscard]] bool has_routes() const { return round_ && round_->allocation.has_path; }

  // Each of these starts one handoff, or returns false.
  bool relay_express_data(TimePoint now);
  bool send_express_data(TimePoint now);
  bool relay_labeled_data(PortIndex port, TimePoint now);
  bool send_new_data(TimePoint now);
  bool send_granted_data(TimePoint now);
  bool relay_bulk_data(TimePoint now);
  bool relay_stranded_data(TimePoint now);
  bool send_spare_data(TimePoint now);
  [[nodiscard]] bool must_wait_for_relayed_data(const GrantTable::DueGrant& grant, TimePoint now);
  ByteCount send_own_data(std::size_t flow_index, FileChoice file, bool is_express, const Slot& slot, TimePoint now);
  ByteCount start_handoff(const Slot& slot, SymbolBatch batch, TimePoint now);

  /// Calls `make_offer(port, link)` for each usable link, and returns the best offer whose link can start a handoff.
  template <typename MakeOffer>
  std::optional<Slot> select_link(MakeOffer make_offer, TimePoint now, bool is_express = false);
  std::optional<Slot> select_express_link(bool is_paced, TimePoint now);
  std::optional<Slot> select_bulk_link(bool is_overdue, TimePoint now);
  std::optional<Slot> select_spare_link(TimePoint now);
  std::optional<Slot> select_excess_link(bool is_overdue, TimePoint now);
  /// Returns an offer of `rate` if that is positive and `paced_time` has come.
  std::optional<Offer> make_paced_offer(Rate rate, TimePoint paced_time, TimePoint now);
  [[nodiscard]] TimePoint advance_paced_time(TimePoint paced_time, Duration link_time, TimePoint now) const;
  [[nodiscard]] bool is_peer_queue_shorter(const EgressLink& link, ByteCount byte_count) const;
  [[nodiscard]] Rate get_max_route_rate() const;
  /// Returns the rate at which the queue can leave, or 0 unless has_routes().
  [[nodiscard]] Rate get_drain_rate() const;
  [[nodiscard]] Rate get_fallback_rate(PortIndex port) const;
  /// True if the link takes data beyond its quota.
  [[nodiscard]] bool is_unpaced(PortIndex port, const EgressLink& link) const;
  [[nodiscard]] Duration estimate_remaining_time(std::size_t flow_index, FileChoice file, Rate rate) const;
  [[nodiscard]] bool is_small_file(std::size_t flow_index, FileChoice file) const;
  [[nodiscard]] double count_waiting_bytes(TimePoint now);

  GrantTable grants_;
  StrandedQueue stranded_queue_;
  std::vector<Port> ports_;
  std::optional<ScheduledAllocation> round_;
  std::list<ScheduledAllocation> later_rounds_;
  std::map<std::pair<PortIndex, std::uint8_t>, TimePoint> start_route_times_;  ///< When each may next be used.
  int repeated_round_count_ = 0;
  bool may_hold_own_data_ = false;  ///< In the bulk queue.
  Duration period_;
  double fallback_fraction_ = 1;  ///< These two outlast their round.
  double downlink_weight_ = 0;
  double max_queue_bytes_;
  double overtaking_bytes_ = 0;              ///< Recent granted bytes minus relayed ones, within about one handoff.
  std::optional<double> min_waiting_bytes_;  ///< Since the last sample.
};

}  // namespace crossflow
