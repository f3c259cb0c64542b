#include "node/ground/ground_weights.hpp"

#include <gtest/gtest.h>

#include "base/wire/ground_message.hpp"
#include "node/ground/delay_meter.hpp"

namespace crossflow {
namespace {

class GroundWeightsTest : public testing::Test {
 protected:
  struct NodeInput {
    NodeIdentity identity;
    Duration delay{};
    bool has_progress = true;
    WriteLoad write_load;
  };

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100ms) {
      std::vector<GroundWeights::Sample> samples;
      for (const NodeInput& node : nodes_) {
        weights_.set_write_load(node.identity.id, node.write_load, now_);
        samples.push_back({node.identity, node.delay, node.has_progress});
      }
      weights_.update_weights(samples, /*other_nodes=*/{}, now_);
    }
  }

  [[nodiscard]] std::vector<ComponentFault> list_faults() const {
    std::vector<ComponentFault> faults;
    weights_.add_faults(faults);
    return faults;
  }

  std::vector<NodeInput> nodes_{{{1, Role::Ground, "north"}}, {{2, Role::Ground, "east"}}, {{3, Role::Ground, "west"}}};
  GroundWeights weights_;
  TimePoint now_;
};

TEST_F(GroundWeightsTest, NodeWithALongDelayLosesItsWeightAndIsNamedUntilItRecovers) {
  nodes_[0].delay = 1s;
  run_for(1500ms);
  EXPECT_EQ(weights_.get_percentages(), (std::map<NodeId, std::uint32_t>{{1, 0}, {2, 100}, {3, 100}}));
  EXPECT_TRUE(list_faults().empty());
  run_for(5s);
  EXPECT_TRUE(list_faults().at(0).message.starts_with("north "));
  nodes_[0].delay = 0s;
  run_for(30s);
  EXPECT_EQ(weights_.get_percentages().at(1), 100U);
  EXPECT_TRUE(list_faults().empty());
  run_for(kGroundWeightLifetime);
  EXPECT_TRUE(weights_.get_percentages().empty());
}

TEST_F(GroundWeightsTest, BriefDelayCostsTheWeightForSeconds) {
  nodes_[0].delay = 1s;
  run_for(500ms);
  nodes_[0].delay = 0s;
  run_for(2s);
  EXPECT_EQ(weights_.get_percentages().at(1), 100U);
}

TEST_F(GroundWeightsTest, CommonDelayDemotesNoNode) {
  for (NodeInput& node : nodes_) node.delay = node.identity.id == 1 ? 5s : 2s;
  run_for(10s);
  EXPECT_TRUE(weights_.get_percentages().empty());
}

TEST_F(GroundWeightsTest, DelayBesideIdleNodesMovesStreamsButIsNoFault) {
  nodes_[0].delay = 1s;
  nodes_[1].has_progress = nodes_[2].has_progress = false;
  run_for(10s);
  EXPECT_EQ(weights_.get_percentages().at(1), 0U);
  EXPECT_FALSE(weights_.is_outrun(1));
  EXPECT_TRUE(list_faults().empty());
}

TEST_F(GroundWeightsTest, SlowStoreDemotesNoNodeWhoeverHoldsItsBacklog) {
  nodes_[0].write_load = {{{0, 9s}}, /*backlog_bytes=*/1 << 30};
  nodes_[1].write_load = {{{0, 6s}, {1, 20ms}}};
  nodes_[2].write_load = {{{1, 30ms}}};
  run_for(10s);
  EXPECT_TRUE(weights_.get_percentages().empty());
}

TEST_F(GroundWeightsTest, SlowerWritesDemoteANodeOnceItFallsBehind) {
  for (NodeInput& node : nodes_) node.write_load = {{{0, 30ms}, {1, 30ms}}};
  nodes_[0].write_load = {{{0, 120ms}, {1, 120ms}}};
  run_for(2s);
  EXPECT_TRUE(weights_.get_percentages().empty());
  nodes_[0].write_load.backlog_bytes = 100 << 20;
  run_for(2s);
  EXPECT_EQ(weights_.get_percentages().at(1), 0U);
}

TEST_F(GroundWeightsTest, CompoundWriteDemotesANodeOnlyBeyondTheDurationOfACommit) {
  const WriteClass compound_class = get_compound_class(0);
  for (NodeInput& node : nodes_) node.write_load = {{{0, 1500ms}, {compound_class, 1500ms}}};
  nodes_[0].write_load.latencies[compound_class] = 21s;
  run_for(10s);
  EXPECT_TRUE(weights_.get_percentages().empty());
  nodes_[0].write_load.latencies[compound_class] = 25s;
  run_for(2s);
  EXPECT_EQ(weights_.get_percentages().at(1), 0U);
}

TEST_F(GroundWeightsTest, CompoundWriteDoesNotHideASlowPlainWrite) {
  for (NodeInput& node : nodes_) node.write_load = {{{0, 200ms}, {get_compound_class(0), 200ms}}};
  nodes_[0].write_load = {{{0, 800ms}, {get_compound_class(0), 800ms}}};
  run_for(2s);
  EXPECT_EQ(weights_.get_percentages().at(1), 0U);
}

TEST(DelayMeterTest, ReturnsTheAgeOfTheOldestItemAlsoAfterAWithdrawal) {
  DelayMeter meter;
  const TimePoint start;
  EXPECT_EQ(meter.measure_delay(10, 0, start), 0s);
  EXPECT_EQ(meter.measure_delay(20, 9, start + 1s), 1s);
  EXPECT_EQ(meter.measure_delay(30, 10, start + 2s), 1s);
  EXPECT_EQ(meter.measure_delay(15, 10, start + 3s), 2s);
  EXPECT_EQ(meter.measure_delay(15, 15, start + 4s), 0s);
}

}  // namespace
}  // namespace crossflow
