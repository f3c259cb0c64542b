// What each of a satellite's flows may send, and the demand that remains.
#pragma once

#include <array>
#include <memory>

#include "base/core/policy.hpp"
#include "mesh/allocation/round_output.hpp"
#include "mesh/forwarding/forwarder.hpp"
#include "mesh/forwarding/quota.hpp"
#include "mesh/forwarding/usable_rate.hpp"

namespace crossflow {

class GrantTable {
 public:
  struct DueGrant {
    Quota* quota = nullptr;
    std::size_t flow_index = 0;  ///< A ready flow.
    FileChoice file = FileChoice::Next;
    bool is_passed_on = false;  ///< The quota belongs to another flow, which has nothing left to send.
  };

  GrantTable(const ForwardingContext& context, std::string domain) : context_(context), domain_(std::move(domain)) {}

  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// Call before any of the following, whenever the source may have changed.
  void update_flows(TimePoint now);
  /// Omits the part of the round before `first_due_time`.
  void add_round(const ScheduledAllocation& round, TimePoint first_due_time);
  /// Discards the grants that are due after `time`.
  void end_grants(TimePoint time);
  /// Forgets the shares and the level that limits express data.
  void clear_shares();
  /// Discards the grants that were due before `time`.
  void expire_grants(TimePoint time);

  /// Returns the grant with the earliest due time among those that a flow can use.
  [[nodiscard]] std::optional<DueGrant> select_grant();
  /// Returns a flow that may send its next batch as express, because no round has had `max_delay` to grant it.
  [[nodiscard]] std::optional<std::size_t> select_express_flow(Duration max_delay, TimePoint now) const;
  [[nodiscard]] std::size_t count_express_symbols(std::size_t flow_index) const {
    return count_express_symbols(flows_[flow_index]);
  }
  /// Returns a flow whose backlog grew by more than a small file less than `max_delay` ago.
  [[nodiscard]] std::optional<std::size_t> select_new_flow(Duration max_delay, TimePoint now) const;
  /// Returns the ready flow that has sent least recently.
  [[nodiscard]] std::optional<std::size_t> select_any_flow() const;
  void record_sent(std::size_t flow_index, ByteCount byte_count, bool is_express);
  /// Charges the flow's tenant for bulk data that it sent without a grant.
  void record_overuse(std::size_t flow_index, ByteCount byte_count) {
    flows_[flow_index].state.unused_bytes -= static_cast<double>(byte_count);
  }

  [[nodiscard]] double count_bytes_due_before(TimePoint time) const;
  /// True if a backlog has more than doubled since the last take_flow_states(), and exceeds the express limit.
  [[nodiscard]] bool has_new_demand() const;
  /// Returns the flows that have demand or events, sorted by tenant, and clears the events. Sent bytes stay in
  /// `pending_bytes` for a mean of `transit_time`.
  std::vector<FlowState> take_flow_states(Duration transit_time, TimePoint now);
  [[nodiscard]] Duration get_deadline_advance(std::size_t flow_index) const {
    return flows_[flow_index].deadline_advance;
  }
  /// These two return 0 for an unknown flow.
  [[nodiscard]] Rate get_granted_rate(std::size_t flow_index) const;
  [[nodiscard]] Rate get_tenant_share(std::size_t flow_index) const;
  /// True if the tenant has a share, and the latest round has granted all of it to the tenant's other satellites.
  [[nodiscard]] bool is_preempted(std::size_t flow_index) const {
    return get_tenant_share(flow_index).is_positive() && get_granted_rate(flow_index).is_zero();
  }

 private:
  struct Flow {
    FlowState state;              ///< The terms and the events.
    std::array<Quota, 2> quotas;  ///< By FileChoice.
    Rate granted_rate;
    Duration deadline_advance{};
    TenantShare share;
    ByteCount sampled_bytes = 0;  ///< Unsent at the last take_flow_states().
    ByteCount unsent_bytes = 0;   ///< At the last update_flows().
    OptionalTime new_file_time;
    UsableRate read_rate;
    std::uint64_t last_send_number = 0;
    OptionalTime express_start_time;  ///< Since when the flow's next file has been small.
    ByteCount express_bytes = 0;      ///< Since then.
  };

  [[nodiscard]] std::size_t count_express_symbols(const Flow& flow) const;
  void load_terms(std::size_t flow_index);
  void load_share(Flow& flow) const;
  template <typename Predicate>
  [[nodiscard]] std::optional<std::size_t> select_ready_flow(Predicate is_eligible) const;

  const ForwardingContext& context_;
  std::string domain_;
  std::shared_ptr<const FleetPolicy> policy_ = std::make_shared<FleetPolicy>();
  std::vector<Flow> flows_;
  std::vector<TenantShare> shares_;
  std::optional<Rate> rate_per_weight_;
  Rate max_express_rate_;
  std::uint64_t send_count_ = 0;
  TimePoint sample_time_;
};

}  // namespace crossflow
