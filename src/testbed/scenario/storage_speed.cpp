#include "testbed/scenario/storage_speed.hpp"

#include "testbed/scenario/scenario.hpp"

namespace crossflow {
namespace {

/// The scores count a file as demand from its submission, so a tenant with one file loses the inverse of this factor.
constexpr double kIntakeToLinkRate = 10;
/// One ground node can then store everything while the others are down, and still catch up.
constexpr double kStoreToDownlinkRate = 2;

}  // namespace

void set_default_storage_speeds(Scenario& scenario) {
  Rate max_link_rate;
  std::map<LinkEnd, Rate> antenna_rates;
  for (const ScenarioLink& link : scenario.links) {
    max_link_rate = std::max(max_link_rate, link.conditions.rate);
    if (scenario.nodes[link.b.node].role == Role::Station)
      antenna_rates[link.b] = std::max(antenna_rates[link.b], link.conditions.rate);
  }
  Rate total_downlink_rate;
  for (const auto& [antenna, rate] : antenna_rates) total_downlink_rate += rate;
  scenario.spool_speed = {std::max(StorageSpeed().rate, kIntakeToLinkRate * max_link_rate)};
  scenario.store_speed = {std::max(StorageSpeed().rate, kStoreToDownlinkRate * total_downlink_rate)};
}

}  // namespace crossflow
