#include "prices/domain_aggregator.hpp"

#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

/// The part of the load error that the reference level corrects in the time that the effect takes to reach the root.
constexpr double kLevelLoopGain = 0.8;
/// Even in a small fleet, a correction can take two steps to appear in the sums.
constexpr double kMaxLevelGain = 0.5;
constexpr double kSubtreeTolerance = 0.05;
/// Every satellite receives the whole table of fractions, so a longer table is updated less often.
constexpr int kFractionsPerPeriod = 70;
constexpr int kMaxFractionAgePeriods = 8;
constexpr double kFractionTolerance = 0.02;
/// A tenant without flows stays in the table of fractions until its activity is below this.
constexpr double kMinListedActivity = 0.3;

void encode_usage(const FlowUsageMap& usage, proto::Usage& encoded) {
  for (const auto& [key, tenant] : usage) {
    encoded.add_tenant_keys(key);
    encoded.add_backlogged_flow_counts(tenant.backlogged_flow_count);
    encoded.add_satisfied_fractions(encode_magnitude(tenant.satisfied_fraction));
    encoded.add_share_rates(encode_magnitude(tenant.share_rate));
    encoded.add_send_rates(encode_magnitude(tenant.send_rate));
  }
}

}  // namespace

DomainAggregator::DomainAggregator(const NeighborView& neighbors, const ElectionTree& tree, Duration period,
                                   TimePoint now)
    : neighbors_(neighbors),
      tree_(tree),
      period_(period),
      ports_(neighbors.get_neighbors().size()),
      publish_time_(now - 2 * period) {}

void DomainAggregator::set_local_usage(FlowUsageMap usage, BytesPerSecond admitted_rate, BytesPerSecond downlink_rate) {
  local_usage_ = std::move(usage);
  local_admitted_rate_ = admitted_rate;
  local_downlink_rate_ = downlink_rate;
}

void DomainAggregator::reset_session(PortIndex port) {
  ports_[port] = {.may_lack_state = true};
  reset_sent_state(port);
}

void DomainAggregator::reset_sent_state(PortIndex port) {
  ports_[port].has_current_fractions = false;
  if (published_port_ == port) published_port_.reset();
}

void DomainAggregator::handle_message(PortIndex port, const proto::Message& message) {
  if (message.has_fleet_route() && !message.fleet_route().is_via_receiver())
    ports_[port] = {.may_lack_state = ports_[port].may_lack_state};
  if (message.has_usage()) {
    ports_[port].usage = message.usage();
    has_tallest_child_reported_ |= port == find_tallest_child();
  }
  // A satellite that rejoins the fleet may become its root, and must not impose the values that it derived alone.
  const double satellite_count = decode_magnitude(message.scales().satellite_count());
  const bool is_from_larger_fleet = size_filter_.is_much_larger(satellite_count);
  if (port != tree_.get_parent_port() && !is_from_larger_fleet) return;
  for (Port& other : ports_) other.may_lack_state |= is_from_larger_fleet;
  if (message.has_fractions()) set_fractions(message.fractions());
  if (message.has_scales()) {
    size_filter_.set_confirmed_count(satellite_count);
    set_scales({decode_magnitude(message.scales().reference_level()), decode_magnitude(message.scales().rate_scale()),
                decode_price(message.scales().price_offset()), decode_price(message.scales().price_decrement())});
  }
}

void DomainAggregator::poll(ControlOutbox& outbox, TimePoint now) {
  publish_sums(outbox, now);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
    const bool sends_all =
        neighbor.has_session && !neighbor.is_station && std::exchange(ports_[port].may_lack_state, false);
    if (!sends_all && !tree_.is_child(port)) continue;
    if (!std::exchange(ports_[port].has_current_scales, true) || sends_all) {
      proto::Scales& scales = *outbox.get_message(port).mutable_scales();
      scales.set_reference_level(encode_magnitude(scales_.reference_level));
      scales.set_satellite_count(encode_magnitude(size_filter_.get_confirmed_count()));
      scales.set_price_offset(encode_price(scales_.price_offset));
      scales.set_price_decrement(encode_price(scales_.price_decrement));
      scales.set_rate_scale(encode_magnitude(scales_.rate_scale));
    }
    if (!std::exchange(ports_[port].has_current_fractions, true) || sends_all) {
      *outbox.get_message(port).mutable_fractions() = fractions_;
    }
  }
}

TenantFactors DomainAggregator::get_factors(TenantKey key) const {
  const auto& keys = fractions_.tenant_keys();
  const auto entry = std::ranges::lower_bound(keys, key);
  if (entry == keys.end() || *entry != key) return {};
  const auto index = static_cast<int>(entry - keys.begin());
  return {decode_magnitude(fractions_.fractions(index)), std::exp(decode_price(fractions_.compensations(index))),
          decode_magnitude(fractions_.activities(index))};
}

std::optional<PortIndex> DomainAggregator::find_tallest_child() const {
  std::optional<PortIndex> tallest;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const std::optional<proto::Usage>& usage = ports_[port].usage;
    if (!usage || usage->tenant_keys().empty() || !tree_.is_child(port)) continue;
    if (!tallest || usage->height() > ports_[*tallest].usage->height()) tallest = port;
  }
  return tallest;
}

FleetLoad DomainAggregator::sum_load() const {
  FleetLoad load{.admitted_rate = local_admitted_rate_, .downlink_rate = local_downlink_rate_};
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
    if (neighbor.is_station) load.downlink_capacity += neighbor.capacity.outward;
    if (!ports_[port].usage || !tree_.is_child(port)) continue;
    load.satellite_count += decode_magnitude(ports_[port].usage->satellite_count());
    load.admitted_rate += decode_magnitude(ports_[port].usage->admitted_rate());
    load.downlink_rate += decode_magnitude(ports_[port].usage->downlink_rate());
    load.downlink_capacity += decode_magnitude(ports_[port].usage->downlink_capacity());
  }
  return load;
}

FlowUsageMap DomainAggregator::sum_usage() const {
  FlowUsageMap sums = local_usage_;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (!ports_[port].usage || !tree_.is_child(port)) continue;
    const proto::Usage& usage = *ports_[port].usage;
    for (int index = 0; index < usage.tenant_keys_size(); ++index) {
      FlowUsage& sum = sums[usage.tenant_keys(index)];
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

void DomainAggregator::publish_sums(ControlOutbox& outbox, TimePoint now) {
  wake_time_.reset();
  const std::optional<PortIndex> parent_port = tree_.get_parent_port();
  const bool has_new_parent = std::exchange(published_port_, parent_port) != parent_port && parent_port;
  if (!tree_.get_route()) {
    publish_time_ = now;  // If this node becomes the root, its children report before it changes any fraction.
    return;
  }
  const std::optional<PortIndex> tallest_child = find_tallest_child();
  const bool has_flows = tallest_child || !local_usage_.empty();
  const FleetLoad load = sum_load();
  const bool has_subtree_changed =
      differs_relatively(load.downlink_capacity, published_load_.downlink_capacity, kSubtreeTolerance) ||
      differs_relatively(load.satellite_count, published_load_.satellite_count, kSubtreeTolerance);
  const bool has_downlink_rate_changed =
      std::abs(load.downlink_rate - published_load_.downlink_rate) > kSubtreeTolerance * load.downlink_capacity;
  if (!has_new_parent && !has_subtree_changed && !has_downlink_rate_changed && !has_flows && !has_published_flows_)
    return;

  // Sending right after the tallest child lets the sums cross the longest path without waiting a period at each hop.
  const Duration timeout = tallest_child ? period_ * 3 / 2 : period_;
  wake_time_ = publish_time_ + (has_tallest_child_reported_ ? period_ / 2 : timeout);
  if (has_subtree_changed && parent_port) wake_time_ = publish_time_ + period_ / 8;
  if (now < *wake_time_ && !has_new_parent) return;

  const unsigned height = tallest_child ? std::min(kMaxRouteDistance, ports_[*tallest_child].usage->height() + 1) : 0;
  if (parent_port) {
    proto::Usage& encoded = *outbox.get_message(*parent_port).mutable_usage();
    encode_usage(sum_usage(), encoded);
    encoded.set_downlink_capacity(encode_magnitude(load.downlink_capacity));
    encoded.set_admitted_rate(encode_magnitude(load.admitted_rate));
    encoded.set_downlink_rate(encode_magnitude(load.downlink_rate));
    encoded.set_satellite_count(encode_magnitude(load.satellite_count));
    encoded.set_height(height);
  } else {
    apply_sums(load, height);
  }
  publish_time_ = now;
  published_load_ = load;
  has_published_flows_ = has_flows;
  has_tallest_child_reported_ = false;
  wake_time_ = now + timeout;
}

void DomainAggregator::apply_sums(const FleetLoad& load, unsigned height) {
  // The scales carry the confirmed count, which the other satellites need even if no scale changes.
  for (Port& port : ports_) port.has_current_scales &= !size_filter_.is_much_larger(load.satellite_count);
  const FleetSizeFilter::Verdict verdict = size_filter_.add_count(load.satellite_count);
  if (verdict.updates_fractions) update_due_fractions();
  if (!verdict.updates_scales) return;

  const auto compute_gain = [&](Duration loop_delay) {
    return std::min(kMaxLevelGain, kLevelLoopGain * to_seconds(period_) / to_seconds(std::max(period_, loop_delay)));
  };
  // A margin of two periods averages the noise in the sums. A large error does not need it.
  const Duration tree_delay = height * neighbors_.get_max_round_trip() * 4 / 3;
  set_scales(
      refine_scales(scales_, load, min_weight_, {compute_gain(tree_delay + 2 * period_), compute_gain(tree_delay)}));
}

void DomainAggregator::update_due_fractions() {
  if (++fraction_age_periods_ < std::min(kMaxFractionAgePeriods, fractions_.tenant_keys_size() / kFractionsPerPeriod))
    return;
  update_fractions(sum_usage(), std::exchange(fraction_age_periods_, 0) * period_);
}

void DomainAggregator::update_fractions(FlowUsageMap usage, Duration elapsed) {
  for (const TenantKey key : fractions_.tenant_keys()) {
    if (usage.size() < kMaxActiveTenants && get_factors(key).activity >= kMinListedActivity) usage.try_emplace(key);
  }
  BytesPerSecond share_rate = 1;
  BytesPerSecond send_rate = 0;
  for (const auto& [key, tenant] : usage) {
    share_rate += tenant.share_rate;
    send_rate += tenant.send_rate;
  }
  proto::Fractions updated;
  for (const auto& [key, tenant] : usage) {
    auto [fraction, compensation, activity] = get_factors(key);
    if (tenant.backlogged_flow_count == 0 && tenant.satisfied_fraction == 0) fraction = compensation = 1;
    const double refined = refine_tenant_fraction(fraction, tenant);
    updated.add_tenant_keys(key);
    updated.add_compensations(
        encode_price(std::log(refine_compensation(compensation, tenant, send_rate / share_rate, activity, elapsed))));
    updated.add_activities(encode_magnitude(refine_activity(activity, tenant, elapsed)));
    updated.add_fractions(
        encode_magnitude(differs_relatively(fraction, refined, kFractionTolerance) ? refined : fraction));
  }
  set_fractions(updated);
}

void DomainAggregator::set_scales(const FleetScales& scales) {
  if (std::exchange(scales_, scales) == scales) return;
  for (Port& port : ports_) port.has_current_scales = false;
}

void DomainAggregator::set_fractions(const proto::Fractions& fractions) {
  if (fractions.SerializeAsString() == fractions_.SerializeAsString()) return;
  fractions_ = fractions;
  for (Port& port : ports_) port.has_current_fractions = false;
}

}  // namespace crossflow::prices
