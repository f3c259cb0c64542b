#include <gmock/gmock.h>

#include "base/crypto/sha256.hpp"
#include "testbed/scenario/fleet_layout.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "testbed/scenario/scenario_writer.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::vector<std::string> describe_contacts(const Scenario& scenario, NodeIndex node) {
  const NodeSettings settings = derive_node_settings(scenario, {}, WallTime())[node];
  std::vector<std::string> contacts;
  for (const PlannedContact& contact : settings.contacts) {
    contacts.push_back(fmt::format("{} {}..{} {}/{}", contact.peer_name, to_seconds(contact.start.time_since_epoch()),
                                   to_seconds(contact.end.time_since_epoch()),
                                   contact.send_rate.to_megabits_per_second(),
                                   contact.receive_rate.to_megabits_per_second()));
  }
  return contacts;
}

TEST(ScenarioReaderTest, ScalesRatesAndSizesDownToTheFloors) {
  const Scenario scenario =
      require_value(SampleScenario{.tenants = "a,2,100\n", .transfers = "3,far,a,1999\n"}.read_files({.scale = 0.01}));
  EXPECT_EQ(scenario.transfers[0].size_bytes, 19);
  EXPECT_EQ(scenario.transfers[0].start_s, 3);
  EXPECT_EQ(scenario.spool_bytes, 5'120'000'000);
  EXPECT_EQ(scenario.relay_buffer_bytes, 4 << 20);
  EXPECT_EQ(scenario.policy.at("a").fleet_terms, (TenantTerms{2, 1_mbps}));
  EXPECT_THAT(describe_contacts(scenario, 1), ElementsAre("far -5..100 0.8/0.8", "gs -5..100 0.1/0.25"));
  EXPECT_EQ(derive_node_settings(scenario, {}, WallTime())[0].express_file_bytes, 100'000);
}

TEST(ScenarioReaderTest, FloorsNeverRaiseAValueAboveTheFile) {
  const SampleScenario sample{.settings = "duration_s = 9\nrelay_buffer_bytes = 1_000_000",
                              .links = "0,9,near,4,gs,0,10,0.1,5,0"};
  const Scenario scenario = require_value(sample.read_files({.scale = 0.5}));
  EXPECT_EQ(scenario.relay_buffer_bytes, 1'000'000);
  EXPECT_THAT(describe_contacts(scenario, 2), ElementsAre("near -5..9 0.1/5"));
}

TEST(ScenarioReaderTest, DuplicatesShareTheFileOfTheFirstRow) {
  const Scenario scenario =
      load_scenario({.transfers = "0,far,a,100\n1,far,a,100,Urgent,0\n2,far,a,100,,1\n2,far,a,100\n"});
  EXPECT_EQ(scenario.get_file_key(2), scenario.get_file_key(0));
  EXPECT_EQ(compute_content_hash(scenario, 2), compute_content_hash(scenario, 0));
  EXPECT_NE(compute_content_hash(scenario, 3), compute_content_hash(scenario, 0));
  EXPECT_EQ(scenario.make_submit_request(1).priority, Priority::Urgent);
  EXPECT_EQ(scenario.find_row("a", scenario.get_file_key(3).file_id), 3);
  for (const char* file_id : {"row-1", "row-03", "row-4", "row-", "3"}) EXPECT_FALSE(scenario.find_row("a", file_id));
  EXPECT_FALSE(scenario.find_row("b", "row-3"));
}

TEST(ScenarioReaderTest, OverlappingLimitsTakeTheLowestRateAndAddTheirLatencies) {
  const SampleScenario sample{.faults = "2,west,slow,8,40,5\n5,west,Slow,9,400,1\n5,ground-1,slow,1,,,20",
                              .stores = "east\nwest,100,30"};
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_scenario(load_scenario(sample), directory.get_path()));
  const Scenario scenario = require_value(read_scenario(directory.get_path(), {.scale = 0.5}));
  EXPECT_TRUE(scenario.get_store_limit(0, 6).is_unlimited());
  EXPECT_THAT(scenario.get_store_limit(1, 1), FieldsAre(50_mbps, 30ms, std::nullopt));
  EXPECT_THAT(scenario.get_store_limit(1, 6), FieldsAre(20_mbps, 36ms, std::nullopt));
  EXPECT_THAT(scenario.get_store_limit(1, 10), FieldsAre(50_mbps, 31ms, std::nullopt));
  EXPECT_THAT(scenario.get_node_limit(4, 5), FieldsAre(std::nullopt, 0ms, 10_mbps));
  EXPECT_TRUE(scenario.get_node_limit(1, 5).is_unlimited());
}

TEST(ScenarioReaderTest, ErrorsNameTheCause) {
  const std::pair<SampleScenario, const char*> cases[] = {
      {{.settings = "seed = 1"}, "duration_s: this key is required"},
      {{.settings = "duration_s = 5\ndrain = 3"}, "scenario.toml:2: drain: unknown key"},
      {{.settings = "duration_s = 5\nmtu = 100"}, "mtu: expected an integer from 576"},
      {{.nodes = "x,satellite,d\nx,station"}, R"(nodes.csv: row 3: column node: "x" occurs twice)"},
      {{.nodes = "../x,satellite,d"}, "nodes.csv: row 2: column node"},
      {{.nodes = "ground-1,satellite,d"}, "reserved for a ground node"},
      {{.nodes = "x,satellite\na,ground\nb,ground\nc,ground"}, "row 5: column role: the limit of ground_nodes is 2"},
      {{.backhauls = "gs,near"}, R"(column node_b: "near" is no station, ground node or region)"},
      {{.backhauls = "gs,ground-0,,,,,9,5"}, "backhauls.csv: row 2: column end_s"},
      {{.stores = "gs"}, "already the name of a node or a store"},
      {{.stores = "east,0"}, "stores.csv: row 2: column rate_mbps"},
      {{.faults = "1,gs,slow,5"}, "slow needs rate_mbps"},
      {{.faults = "1,gs,kill,5,10"}, "no other action takes them"},
      {{.faults = "1,store-0,kill,5"}, "only slow applies to a store"},
      {{.faults = "1,store-0,slow,5,,,10"}, "receive_rate_mbps: applies only to a node"},
      {{.faults = "1,store-1,slow,5,10"}, R"(node "store-1" is not in)"},
      {{.nodes = "gs,station"}, "at least one satellite"},
      {{.links = "0,9,far,0,moon,0,1,,5,0"}, R"(column node_b: node "moon" is not in nodes.csv)"},
      {{.links = "0,9,gs,0,far,4,1,,5,0"}, "the station is node_b"},
      {{.links = "9,5,far,0,near,0,1,,5,0"}, "column end_s: 5 is before start_s 9"},
      {{.links = "0,9,far,0,near,0,1,0,5,0"}, "column reverse_rate_mbps"},
      {{.links = "0,9,far,0,near,0,1,,5,5"}, "column loss: 5 is outside the range 0 to 1"},
      {{.links = "5,9,far,0,near,0,1,,5,0\n0,6,far,0,near,1,1,,5,0"},
       "terminal 0 of far is already in the link of row 2"},
      {{.tenants = "a,0"}, "tenants.csv: row 2: column weight"},
      {{.tenants = "a,1\na,2"}, "occurs twice"},
      {{.tenants = "a,1,,other"}, R"(has the domain "other")"},
      {{.transfers = "0,gs,a,1"}, "column node: expected a satellite"},
      {{.transfers = "0,far,c,1"}, R"(tenant "c" is not in tenants.csv)"},
      {{.transfers = "0,far,a,2e12"}, "exceeds the limit"},
      {{.transfers = "0,far,a,1,,0"}, "0 is not below this row's index 0"},
      {{.transfers = "0,far,a,1\n0,far,b,1,,0"}, "another node or tenant"},
      {{.faults = "1,far,wipe,1"}, "wipe applies only"},
      {{.faults = "1,ground-2,kill,1"}, "ground-2"},
      {{.faults = "1,far,explode,1"}, "explode"},
  };
  for (const auto& [sample, expected] : cases) EXPECT_THAT(describe_result(sample.read_files()), HasSubstr(expected));
  EXPECT_THAT(describe_result(SampleScenario().read_files({.scale = 0})), HasSubstr("scale 0 is outside"));
}

TEST(FleetLayoutTest, NodesLearnOnlyPlannedValues) {
  const Scenario scenario = load_scenario({.links = "10,20,far,0,near,1,8,,5,0.1,7,,80\n"
                                                    "20,30,far,0,near,1,4,,9,0.3,,45,80\n"
                                                    "35,40,far,0,near,1,6,,5,0,,none,80\n"
                                                    "42,60,far,0,near,2,50,,5,0\n"});
  EXPECT_THAT(describe_contacts(scenario, 0), ElementsAre("near 7..42 80/80", "near 42..60 50/50"));
  EXPECT_THAT(describe_contacts(scenario, 1), ElementsAre("far 7..45 80/80", "far 42..60 50/50"));
  EXPECT_EQ(derive_node_settings(scenario, {}, WallTime())[1].ports[1].send_rate, 80_mbps);
  EXPECT_EQ(derive_port_links(scenario)[1][1].conditions.rate, 4_mbps);
}

TEST(FleetLayoutTest, EveryLinkHasItsReverseAndStationsShareTheirBackhaul) {
  const Scenario scenario = load_scenario({});
  const std::vector<NodeSettings> settings = derive_node_settings(scenario, {}, WallTime());
  const std::vector<std::vector<PortLink>> links = derive_port_links(scenario);
  for (NodeIndex node = 0; node < links.size(); ++node) {
    for (const PortLink& link : links[node]) {
      EXPECT_LT(link.port, settings[node].ports.size());
      const auto reverse = std::ranges::find(links[link.peer.node], link.peer.terminal, &PortLink::port);
      ASSERT_NE(reverse, links[link.peer.node].end());
      EXPECT_EQ(reverse->peer, (LinkEnd{node, link.port}));
    }
  }
  ASSERT_EQ(links[2].size(), 3);
  EXPECT_EQ(links[2][2].via_port, links[2][1].port);
}

TEST(FleetLayoutTest, RegionsAndRowsDecideTheBackhaulPaths) {
  const SampleScenario sample{
      .settings = "duration_s = 100",
      .nodes = "e,ground,,east\nw,ground,,west\nfar,satellite\nnear,satellite\ngs,station,,east\ngs2,station,,west",
      .backhauls = "west,east,,80\ne,gs2,4\ne,w\neast,gs2,2,,5,,10,20"};
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_scenario(load_scenario(sample), directory.get_path()));
  const Scenario scenario = require_value(read_scenario(directory.get_path()));
  std::vector<std::string> paths;
  for (const BackhaulPath& path : list_backhaul_paths(scenario)) {
    std::string& text =
        paths.emplace_back(scenario.nodes[path.node].name + '-' + scenario.nodes[path.ground_node].name);
    for (const auto& [start_s, end_s, conditions] : path.intervals)
      text += fmt::format(" {}:{}/{}", start_s, conditions.rate.to_megabits_per_second(), conditions.delay / 1ms);
  }
  EXPECT_THAT(paths,
              ElementsAre("gs-e -5:10000/20", "gs2-e -5:4/80 10:2/80 20:4/80", "gs2-w -5:10000/20", "e-w -5:10000/80"));
  EXPECT_EQ(derive_node_settings(scenario, {}, WallTime())[4].ports.size(), 3);
}

TEST(FleetLayoutTest, FastLinksShortenThePollInterval) {
  EXPECT_EQ(derive_node_settings(load_scenario({}), {}, WallTime())[0].poll_interval, 10ms);
  EXPECT_EQ(
      derive_node_settings(load_scenario({.links = "0,9,far,0,near,0,10000,,5,0"}), {}, WallTime())[0].poll_interval,
      1ms);
}

TEST(GeneratedContentTest, AnyRangeMatchesTheSequentialGenerator) {
  const Bytes expected = generate_content(/*seed=*/7, /*size=*/400);
  for (std::size_t offset = 0; offset < 20; ++offset) {
    for (std::size_t size = 0; size < 380; ++size) {
      Bytes actual(size);
      generate_content(/*content_seed=*/7, offset, actual);
      ASSERT_EQ(actual, to_bytes(ByteView(expected).subspan(offset, size)));
    }
  }
}

TEST(ScenarioTest, RefusesMoreStoresThanACatalogHas) {
  SampleScenario sample;
  for (int index = 0; index < 128; ++index) sample.stores += fmt::format("store-{}\n", index);
  EXPECT_TRUE(sample.read_files({}));
  sample.stores += "excess\n";
  EXPECT_FALSE(sample.read_files({}));
}

}  // namespace
}  // namespace crossflow
