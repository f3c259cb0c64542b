#include "fleet/operations/split_domains.hpp"

#include <gmock/gmock.h>

namespace crossflow {
namespace {

/// Returns the split domains of a chain with one satellite for each letter, which is its domain. A space is no link.
std::set<std::string> find_in_chain(std::string_view chain) {
  FleetSnapshot snapshot;
  for (NodeId id = 0; id < chain.size(); ++id) {
    auto summary = std::make_shared<telemetry::Summary>();
    summary->set_id(id);
    summary->set_role(static_cast<std::uint32_t>(chain[id] == ' ' ? Role::Station : Role::Satellite));
    summary->set_domain(std::string(1, chain[id]));
    telemetry::Summary::Link& link = *summary->add_links();
    link.set_peer_id(id + 1);
    link.set_is_usable(true);
    snapshot.nodes.push_back({.summary = summary, .stale_time = snapshot.time});
  }
  return find_split_domains(snapshot);
}

TEST(SplitDomainsTest, NamesADomainThatOnlyAnotherOneConnects) {
  EXPECT_THAT(find_in_chain("aabbaa"), testing::ElementsAre("a"));
  EXPECT_THAT(find_in_chain("aabb"), testing::IsEmpty());
}

TEST(SplitDomainsTest, IgnoresAFewSatellitesAndSeparateGroups) {
  EXPECT_THAT(find_in_chain("aaaaaaaaaba"), testing::IsEmpty());
  EXPECT_THAT(find_in_chain("aabb aabb"), testing::IsEmpty());
}

}  // namespace
}  // namespace crossflow
