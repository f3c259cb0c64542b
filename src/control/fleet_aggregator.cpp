#include "control/fleet_aggregator.hpp"

#include "control/message_codec.hpp"

namespace crossflow {
namespace {

/// Low, because prices rise quickly with an excess of supply but fall slowly.
constexpr BytesPerSecond kInitialReferenceLevel = kMegabitPerSecond;
/// Every price moves when the reference level does, so it follows only large changes of the downlink capacity.
/// While the tree changes, a sum can omit a subtree or count it twice.
constexpr double kReferenceLevelHysteresis = 2.5;
constexpr Duration kReferenceLevelDecreaseDelay = 10s;
constexpr double kReferenceLevelRatio = 1;
constexpr double kCapacitySumTolerance = 0.1;
constexpr double kFractionTolerance = 0.02;

void encode_usage(const TenantUsageMap& usage, control::Usage& encoded) {
  for (const auto& [key, tenant] : usage) {
    encoded.add_tenant_keys(key);
    encoded.add_backlogged_flow_counts(tenant.backlogged_flow_count);
    encoded.add_satisfied_fractions(encode_magnitude(tenant.satisfied_fraction));
    encoded.add_share_rates(encode_magnitude(tenant.share_rate));
    encoded.add_send_rates(encode_magnitude(tenant.send_rate));
  }
}

}  // namespace

FleetAggregator::FleetAggregator(const NeighborTable& neighbors, const DistanceVector& tree, Duration period,
                                 TimePoint now)
    : neighbors_(neighbors),
      tree_(tree),
      period_(period),
      ports_(neighbors.get_neighbors().size()),
      publish_time_(now - 2 * period) {
  fractions_.set_reference_level(encode_magnitude(kInitialReferenceLevel));
}

void FleetAggregator::reset_session(PortIndex port) {
  ports_[port].usage.reset();
  reset_sent_state(port);
}

void FleetAggregator::reset_sent_state(PortIndex port) {
  ports_[port].has_current_fractions = false;
  if (published_port_ == port) published_port_.reset();
}

void FleetAggregator::handle_message(PortIndex port, const control::Message& message) {
  if (message.has_fleet_route() && !message.fleet_route().is_via_receiver()) ports_[port] = {};
  if (message.has_usage()) {
    ports_[port].usage = message.usage();
    has_tallest_child_reported_ |= port == find_tallest_child();
  }
  if (message.has_fractions() && port == tree_.get_parent_port()) set_fractions(message.fractions());
}

void FleetAggregator::poll(ControlOutbox& outbox, TimePoint now) {
  publish_sums(outbox, now);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (tree_.is_child(port) && !std::exchange(ports_[port].has_current_fractions, true)) {
      *outbox.get_message(port).mutable_fractions() = fractions_;
    }
  }
}

TenantFactors FleetAggregator::get_factors(TenantKey key) const {
  const auto& keys = fractions_.tenant_keys();
  const auto entry = std::ranges::lower_bound(keys, key);
  if (entry == keys.end() || *entry != key) return {};
  const auto index = static_cast<int>(entry - keys.begin());
  return {decode_magnitude(fractions_.fractions(index)), std::exp(decode_price(fractions_.compensations(index)))};
}

BytesPerSecond FleetAggregator::get_reference_level() const { return decode_magnitude(fractions_.reference_level()); }

std::optional<PortIndex> FleetAggregator::find_tallest_child() const {
  std::optional<PortIndex> tallest;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const std::optional<control::Usage>& usage = ports_[port].usage;
    if (!usage || usage->tenant_keys().empty() || !tree_.is_child(port)) continue;
    if (!tallest || usage->height() > ports_[*tallest].usage->height()) tallest = port;
  }
  return tallest;
}

BytesPerSecond FleetAggregator::sum_downlink_capacity() const {
  BytesPerSecond capacity = 0;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const ControlNeighbor& neighbor = neighbors_.get_neighbors()[port];
    if (neighbor.is_station) capacity += neighbor.capacity.outward;
    if (ports_[port].usage && tree_.is_child(port))
      capacity += decode_magnitude(ports_[port].usage->downlink_capacity());
  }
  return capacity;
}

TenantUsageMap FleetAggregator::sum_usage() const {
  TenantUsageMap sums = local_usage_;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (!ports_[port].usage || !tree_.is_child(port)) continue;
    const control::Usage& usage = *ports_[port].usage;
    for (int index = 0; index < usage.tenant_keys_size(); ++index) {
      TenantUsage& sum = sums[usage.tenant_keys(index)];
      sum.backlogged_flow_count =
          std::min(kMaxFlowCount, sum.backlogged_flow_count + usage.backlogged_flow_counts(index));
      sum.satisfied_fraction += decode_magnitude(usage.satisfied_fractions(index));
      sum.share_rate += decode_magnitude(usage.share_rates(index));
      sum.send_rate += decode_magnitude(usage.send_rates(index));
    }
  }
  if (sums.size() > kMaxActiveTenants) sums.erase(sums.nth(kMaxActiveTenants), sums.end());
  return sums;
}

void FleetAggregator::publish_sums(ControlOutbox& outbox, TimePoint now) {
  deadline_.reset();
  const std::optional<PortIndex> parent_port = tree_.get_parent_port();
  const bool has_new_parent = std::exchange(published_port_, parent_port) != parent_port && parent_port;
  if (!tree_.get_route()) {
    publish_time_ = now;  // If this node becomes the root, its children report before it changes any fraction.
    return;
  }
  const std::optional<PortIndex> tallest_child = find_tallest_child();
  const bool has_flows = tallest_child || !local_usage_.empty();
  const BytesPerSecond capacity = sum_downlink_capacity();
  if (!has_new_parent && !has_flows && !has_published_flows_ &&
      !differs_relatively(capacity, published_capacity_, kCapacitySumTolerance)) {
    return;
  }

  // Sending right after the tallest child lets the sums cross the longest path without waiting a period at each hop.
  const Duration timeout = tallest_child ? period_ * 3 / 2 : period_;
  deadline_ = publish_time_ + (has_tallest_child_reported_ ? period_ / 2 : timeout);
  if (now < *deadline_ && !has_new_parent) return;

  if (parent_port) {
    control::Usage& encoded = *outbox.get_message(*parent_port).mutable_usage();
    encode_usage(sum_usage(), encoded);
    encoded.set_downlink_capacity(encode_magnitude(capacity));
    if (tallest_child) encoded.set_height(std::min(kMaxRouteDistance, ports_[*tallest_child].usage->height() + 1));
  } else {
    update_fractions(sum_usage(), select_reference_level(capacity, now));
  }
  publish_time_ = now;
  published_capacity_ = capacity;
  has_published_flows_ = has_flows;
  has_tallest_child_reported_ = false;
  deadline_ = now + timeout;
}

void FleetAggregator::update_fractions(const TenantUsageMap& usage, BytesPerSecond reference_level) {
  BytesPerSecond share_rate = 1;
  BytesPerSecond send_rate = 0;
  for (const auto& [key, tenant] : usage) {
    share_rate += tenant.share_rate;
    send_rate += tenant.send_rate;
  }
  control::Fractions updated;
  for (const auto& [key, tenant] : usage) {
    const auto [fraction, compensation] = get_factors(key);
    const double refined = refine_tenant_fraction(fraction, tenant);
    updated.add_tenant_keys(key);
    updated.add_compensations(
        encode_price(std::log(refine_compensation(compensation, tenant, send_rate / share_rate, period_))));
    updated.add_fractions(
        encode_magnitude(differs_relatively(fraction, refined, kFractionTolerance) ? refined : fraction));
  }
  updated.set_reference_level(encode_magnitude(reference_level));
  set_fractions(updated);
}

BytesPerSecond FleetAggregator::select_reference_level(BytesPerSecond downlink_capacity, TimePoint now) {
  const BytesPerSecond current = get_reference_level();
  const BytesPerSecond target = kReferenceLevelRatio * downlink_capacity / min_weight_;
  if (target > 0 && target < current / kReferenceLevelHysteresis) {
    if (!level_decrease_time_) level_decrease_time_ = now + kReferenceLevelDecreaseDelay;
    return now >= *level_decrease_time_ ? target : current;
  }
  level_decrease_time_.reset();
  return target > current * kReferenceLevelHysteresis ? target : current;
}

void FleetAggregator::set_fractions(const control::Fractions& fractions) {
  if (fractions.SerializeAsString() == fractions_.SerializeAsString()) return;
  fractions_ = fractions;
  for (Port& port : ports_) port.has_current_fractions = false;
}

}  // namespace crossflow
