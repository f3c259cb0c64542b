#include <gtest/gtest.h>

#include <cmath>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"
#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

SatelliteState make_satellite(MemberId id) {
  return {id,
          {{0, std::nullopt, 0x1p20, 4ms}, {1, 9, 0x1p21, 6ms}},
          {{.tenant = 7,
            .classes = {{150, 0x1p24}},
            .urgency = {1024, 16, true, 0.5},
            .start_bytes = 512,
            .max_rate = 256}},
          4096,
          8192};
}

control::Message make_complete_message() {
  control::Message message;
  message.set_send_time(1000);
  message.set_capacity(encode_magnitude(1e6));
  message.mutable_ground_route()->set_distance(3);
  encode_changes({}, make_satellite(5), *message.add_reports()->mutable_satellite());
  control::Summary summary;
  encode_changes({}, DomainState{{5, make_satellite(5)}}, summary);
  *summary.add_accounts() = encode_account(1, {1000, 1000, 1, true, 4});
  summary.set_min_period_ms(400);
  summary.set_min_local_period_ms(200);
  summary.set_is_solver_slow(true);
  summary.set_supports_strict_order(true);
  *summary.mutable_remote_usage() = encode_usage({{{1, 0}, {1, 0.25}}, {{1, 1000}, {0, 0.5}}});
  control::Announcement& announcement = *message.add_announcements();
  announcement.set_validity_ms(10);
  announcement.set_summary(summary.SerializeAsString());
  control::Distribution& distribution = *message.add_distributions();
  distribution.set_period_ms(200);
  distribution.set_plan_delay_ms(1000);
  distribution.add_entries()->set_descendant_count(1);
  distribution.add_entries();
  message.add_usage_replies()->add_route(1);
  return message;
}

Bytes encode_part(const control::Message& message) {
  Bytes bytes = encode_protobuf(message);
  bytes.insert(bytes.begin(), 0);
  return bytes;
}

class ControlMessageTest : public testing::Test {
 protected:
  ControlMessageTest() {
    mesh.add_satellite();
    mesh.connect_nodes(0, mesh.add_satellite(), 2e6);
    mesh.connect_nodes(1, mesh.add_station(), 1e6);
    mesh.add_flow(0, /*tenant=*/1);
    mesh.run_for(5s);
  }

  ControlMesh mesh;
};

TEST(ControlNumberTest, EncodesWithBoundedErrorAndSaturates) {
  for (const double value : {1e-9, 1.0, 12345.0, 1e15}) EXPECT_NEAR(round_to_magnitude(value) / value, 1, 0.003);
  EXPECT_EQ(round_to_magnitude(NAN), 0);
  EXPECT_LE(round_to_magnitude(INFINITY), 0x1p64);
  EXPECT_LE(decode_magnitude(UINT32_MAX), 0x1p64);
}

TEST(StateCodecTest, ASummaryCarriesOnlyTheChanges) {
  const DomainState base{{1, make_satellite(1)}, {2, make_satellite(2)}, {3, make_satellite(3)}};
  DomainState expected = base;
  expected.erase(1);
  expected[2].links.pop_back();
  expected[2].flows[0].tenant = 8;
  expected[2].queued_bytes = 0;
  expected[4] = make_satellite(4);
  control::Summary summary;
  encode_changes(base, expected, summary);
  EXPECT_EQ(summary.satellites_size(), 2);
  EXPECT_EQ(summary.satellites(0).links_size(), 0);
  DomainState state = base;
  apply_changes(summary, state);
  EXPECT_EQ(state, expected);
}

TEST_F(ControlMessageTest, MalformedMessageChangesNothing) {
  using Message = control::Message;
  const std::vector<void (*)(Message&)> defects = {
      [](Message& message) { message.set_send_time(INT64_MAX); },
      [](Message& message) { message.set_backhaul_ratio(encode_magnitude(2)); },
      [](Message& message) { message.mutable_ground_route()->set_distance(UINT32_MAX); },
      [](Message& message) { message.mutable_uplink_route()->set_distance(UINT32_MAX); },
      [](Message& message) { message.mutable_reports(0)->mutable_satellite()->mutable_flows(0)->set_min_rate(NAN); },
      [](Message& message) { message.mutable_distributions(0)->mutable_entries(1)->set_descendant_count(1); },
      [](Message& message) { message.mutable_distributions(0)->clear_entries(); },
      [](Message& message) { message.mutable_distributions(0)->set_period_ms(0); },
      [](Message& message) { message.mutable_distributions(0)->mutable_shares()->add_shares(1); }};
  ASSERT_TRUE(parse_control_message(encode_protobuf(make_complete_message())));

  Controller& controller = mesh.get_controller(0);
  for (const auto add_defect : defects) {
    Message message = make_complete_message();
    add_defect(message);
    controller.handle_message(0, encode_part(message), mesh.get_time());
  }
  controller.handle_message(0, Bytes(100, 0xff), mesh.get_time());
  mesh.run_for(1s);
  EXPECT_EQ(controller.get_counters().malformed_messages, defects.size() + 1);
  EXPECT_EQ(controller.get_hop_distance(), 2U);
  EXPECT_NEAR(mesh.get_granted_rate(0), 1e6, 2e4);
}

TEST_F(ControlMessageTest, OutputsStayFiniteUnderMutatedMessagesAndRecoverInNewSession) {
  Random random(1);
  control::Message message = make_complete_message();
  for (std::uint64_t iteration = 1; iteration <= 10'000; ++iteration) {
    message.mutable_announcements(0)->set_sequence(2 * iteration);
    message.mutable_announcements(0)->set_round(iteration);
    Bytes bytes = encode_part(message);
    for (int count = 0; count < 2; ++count)
      bytes[1 + random.draw_below(bytes.size() - 1)] = static_cast<std::uint8_t>(random());
    mesh.get_controller(0).handle_message(0, bytes, mesh.get_time());
    mesh.run_for(ControlMesh::kPollInterval);
    ASSERT_TRUE(std::isfinite(mesh.get_planned_rate(0, 1) + mesh.get_granted_rate(0)));
  }
  mesh.disconnect_nodes(0, 1);
  mesh.connect_nodes(0, 1, 2e6);
  mesh.run_for(2 * kValidPeriods * kMaxRoundPeriod);
  EXPECT_NEAR(mesh.get_granted_rate(0), 1e6, 2e4);
}

}  // namespace
}  // namespace crossflow
