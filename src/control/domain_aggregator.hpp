// The only fleet-wide state: usage per tenant and downlink capacity are summed up a spanning tree, and its root sends
// the tenants' fractions and the scales down. No node waits for another: each uses the last values it has.
#pragma once

#include <boost/container/flat_map.hpp>

#include "bargaining/fleet_scales.hpp"
#include "bargaining/tenant_fraction.hpp"
#include "control/distance_vector.hpp"
#include "control/fleet_size_filter.hpp"

namespace crossflow {

/// A hash of the tenant's name, so that nodes with different policy versions agree on it.
using TenantKey = std::uint32_t;
using TenantUsageMap = boost::container::flat_map<TenantKey, TenantUsage>;

struct TenantFactors {
  double fraction = 1;
  double compensation = 1;
  double activity = 0;
};

class DomainAggregator {
 public:
  DomainAggregator(const NeighborTable& neighbors, const DistanceVector& tree, Duration period, TimePoint now);

  /// Sets the lowest weight in the policy, which scales the reference level.
  void set_min_weight(double weight) { min_weight_ = weight; }
  void set_local_usage(TenantUsageMap usage, BytesPerSecond admitted_rate, BytesPerSecond downlink_rate);
  void reset_session(PortIndex port);
  void reset_sent_state(PortIndex port);
  void handle_message(PortIndex port, const control::Message& message);
  void poll(ControlOutbox& outbox, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  [[nodiscard]] TenantFactors get_factors(TenantKey key) const;

  [[nodiscard]] const FleetScales& get_scales() const { return scales_; }

 private:
  struct Port {
    std::optional<control::Usage> usage;
    bool has_current_fractions = false;
    bool has_current_scales = false;
    bool may_lack_state = false;  ///< The neighbor gets the fractions and scales once, even if it is not a child.
  };

  [[nodiscard]] std::optional<PortIndex> find_tallest_child() const;
  [[nodiscard]] FleetLoad sum_load() const;
  [[nodiscard]] TenantUsageMap sum_usage() const;
  void publish_sums(ControlOutbox& outbox, TimePoint now);
  void apply_sums(const FleetLoad& load, unsigned height);
  void update_due_fractions();
  void update_fractions(TenantUsageMap usage, Duration elapsed);

  void set_scales(const FleetScales& scales);
  void set_fractions(const control::Fractions& fractions);

  const NeighborTable& neighbors_;
  const DistanceVector& tree_;
  Duration period_;
  double min_weight_ = 1;
  std::vector<Port> ports_;
  TenantUsageMap local_usage_;
  BytesPerSecond local_admitted_rate_ = 0;
  BytesPerSecond local_downlink_rate_ = 0;
  control::Fractions fractions_;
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

}  // namespace crossflow
