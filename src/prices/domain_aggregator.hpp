// The only fleet-wide state: usage per tenant and downlink capacity are summed up a spanning tree, and its root sends
// the tenants' fractions and the scales down. No node waits for another: each uses the last values it has.
#pragma once

#include <boost/container/flat_map.hpp>

#include "prices/election_tree.hpp"
#include "prices/fleet_scales.hpp"
#include "prices/fleet_size_filter.hpp"
#include "prices/tenant_fraction.hpp"

namespace crossflow::prices {

/// A hash of the tenant's name, so that nodes with different policy versions agree on it.
using TenantKey = std::uint32_t;
using FlowUsageMap = boost::container::flat_map<TenantKey, FlowUsage>;

struct TenantFactors {
  double fraction = 1;
  double compensation = 1;
  double activity = 0;
};

class DomainAggregator {
 public:
  DomainAggregator(const NeighborView& neighbors, const ElectionTree& tree, Duration period, TimePoint now);

  /// Sets the lowest weight in the policy, which scales the reference level.
  void set_min_weight(double weight) { min_weight_ = weight; }
  void set_local_usage(FlowUsageMap usage, BytesPerSecond admitted_rate, BytesPerSecond downlink_rate);
  void reset_session(PortIndex port);
  void reset_sent_state(PortIndex port);
  void handle_message(PortIndex port, const proto::Message& message);
  void poll(ControlOutbox& outbox, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  [[nodiscard]] TenantFactors get_factors(TenantKey key) const;

  [[nodiscard]] const FleetScales& get_scales() const { return scales_; }

 private:
  struct Port {
    std::optional<proto::Usage> usage;
    bool has_current_fractions = false;
    bool has_current_scales = false;
    bool may_lack_state = false;  ///< The neighbor gets the fractions and scales once, even if it is not a child.
  };

  [[nodiscard]] std::optional<PortIndex> find_tallest_child() const;
  [[nodiscard]] FleetLoad sum_load() const;
  [[nodiscard]] FlowUsageMap sum_usage() const;
  void publish_sums(ControlOutbox& outbox, TimePoint now);
  void apply_sums(const FleetLoad& load, unsigned height);
  void update_due_fractions();
  void update_fractions(FlowUsageMap usage, Duration elapsed);

  void set_scales(const FleetScales& scales);
  void set_fractions(const proto::Fractions& fractions);

  const NeighborView& neighbors_;
  const ElectionTree& tree_;
  Duration period_;
  double min_weight_ = 1;
  std::vector<Port> ports_;
  FlowUsageMap local_usage_;
  BytesPerSecond local_admitted_rate_ = 0;
  BytesPerSecond local_downlink_rate_ = 0;
  proto::Fractions fractions_;
  FleetScales scales_ = kInitialScales;
  int fraction_age_periods_ = 0;
  FleetSizeFilter size_filter_;

  TimePoint publish_time_;
  std::optional<PortIndex> published_port_;
  FleetLoad published_load_;
  bool has_published_flows_ = false;
  bool has_tallest_child_reported_ = false;
  OptionalTime wake_time_;
};

}  // namespace crossflow::prices
