#include <gtest/gtest.h>

#include <cmath>

#include "prices/message_codec.hpp"
#include "tests/prices/price_mesh.hpp"

namespace crossflow::prices {
namespace {

proto::ReportList make_report_list() {
  proto::ReportList list;
  proto::Report& report = *list.add_reports();
  report.set_node(1);
  report.set_sequence(1000);
  report.add_boundary_prices(encode_price(1));
  proto::ReportedLink& link = *report.add_links();
  link.set_peer(0);
  link.set_outward_capacity(encode_magnitude(1e6));
  link.set_inward_capacity(encode_magnitude(1e6));
  for (const double value : {1.0, 1e3, 1e6}) report.add_claims(encode_magnitude(value));
  return list;
}

proto::Message make_complete_message() {
  proto::Message message;
  message.set_boundary_price(encode_price(2));
  message.mutable_fleet_route()->set_distance(1);
  message.mutable_fleet_route()->set_is_via_receiver(true);
  message.set_reports(make_report_list().SerializeAsString());
  proto::Plan plan;
  plan.add_children()->set_node(1);
  plan.set_report_sequence(3);
  plan.mutable_boundary_prices()->Resize(PriceMesh::kPortCount, encode_price(1));
  message.set_plan(plan.SerializeAsString());
  message.mutable_usage()->add_tenant_keys(7);
  message.mutable_usage()->add_backlogged_flow_counts(2);
  message.mutable_usage()->add_satisfied_fractions(encode_magnitude(0.1));
  message.mutable_usage()->add_share_rates(encode_magnitude(1e5));
  message.mutable_usage()->add_send_rates(encode_magnitude(1e5));
  message.mutable_fractions()->add_tenant_keys(7);
  message.mutable_fractions()->add_compensations(encode_price(0.1));
  message.mutable_fractions()->add_fractions(encode_magnitude(0.5));
  message.mutable_fractions()->add_activities(encode_magnitude(5));
  message.mutable_scales()->set_reference_level(encode_magnitude(1e6));
  message.mutable_scales()->set_rate_scale(encode_magnitude(1e6));
  return message;
}

Bytes serialize_message(const proto::Message& message) { return to_bytes(as_byte_view(message.SerializeAsString())); }

/// Satellite 0 has a flow, which reaches station 2 through satellite 1.
class PriceMessageTest : public testing::Test {
 protected:
  PriceMessageTest() {
    mesh.add_satellite();
    mesh.connect_nodes(0, mesh.add_satellite(), 2e6);
    mesh.connect_nodes(1, mesh.add_station(), 1e6);
    mesh.add_flow(0, "tenant", 1'000'000'000);
    mesh.run_for(5s);
  }

  PriceMesh mesh;
};

TEST(PriceNumberTest, EncodesWithBoundedErrorAndSaturates) {
  EXPECT_NEAR(decode_price(encode_price(-3.1234)), -3.1234, 0.00025);
  EXPECT_EQ(decode_price(encode_price(1e9)), 64);
}

TEST_F(PriceMessageTest, MalformedMessageChangesNothing) {
  using Message = proto::Message;
  const std::vector<void (*)(Message&)> defects = {
      [](Message& message) { message.set_boundary_price(INT32_MIN); },
      [](Message& message) { message.set_plan("\xff"); },
      [](Message& message) { message.mutable_usage()->add_tenant_keys(8); },
      [](Message& message) { message.mutable_usage()->set_backlogged_flow_counts(0, UINT32_MAX); },
      [](Message& message) { message.mutable_fractions()->set_fractions(0, 0); },
      [](Message& message) { message.mutable_fractions()->set_compensations(0, INT32_MAX); },
      [](Message& message) { message.mutable_fractions()->set_activities(0, UINT32_MAX); },
      [](Message& message) { message.mutable_fractions()->clear_activities(); },
      [](Message& message) { message.mutable_scales()->set_price_offset(-1); },
      [](Message& message) { message.mutable_scales()->set_reference_level(0); }};
  using Report = proto::Report;
  const std::vector<void (*)(Report&)> report_defects = {
      [](Report& report) { report.mutable_links(0)->set_port(1); },
      [](Report& report) { report.mutable_links(0)->set_peer(1); },
      [](Report& report) { report.mutable_links(0)->set_inward_capacity(0); },
      [](Report& report) { report.mutable_boundary_prices()->Resize(1000, 0); },
      [](Report& report) { report.add_claims(1); }};
  ASSERT_TRUE(parse_price_message(serialize_message(make_complete_message())));

  PriceController& controller = mesh.get_controller(0);
  const auto get_outputs = [&] { return std::tuple(controller.get_planned_rate(0), controller.get_share(0)); };
  const auto expected_outputs = get_outputs();
  for (const auto add_defect : defects) {
    Message message = make_complete_message();
    add_defect(message);
    controller.handle_message(0, serialize_message(message));
  }
  controller.handle_message(0, Bytes(100, 0xff));
  for (const auto add_defect : report_defects) {
    proto::ReportList list = make_report_list();
    add_defect(*list.mutable_reports(0));
    Message message;
    message.set_reports(list.SerializeAsString());
    controller.handle_message(0, serialize_message(message));
    mesh.run_for(PriceMesh::kPollInterval);
  }
  EXPECT_EQ(controller.get_counters().malformed_messages, defects.size() + report_defects.size() + 1);
  EXPECT_EQ(get_outputs(), expected_outputs);
}

TEST_F(PriceMessageTest, OutputsStayFiniteUnderMutatedMessagesAndRecoverInNewSession) {
  Random random(1);
  PriceController& controller = mesh.get_controller(0);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    Bytes bytes = serialize_message(make_complete_message());
    for (int count = 0; count < 2; ++count)
      bytes[random.draw_below(bytes.size())] = static_cast<std::uint8_t>(random());
    controller.handle_message(0, bytes);
    mesh.run_for(PriceMesh::kPollInterval);
    ASSERT_TRUE(std::isfinite(controller.get_planned_rate(0)) && std::isfinite(controller.get_share(0)));
  }
  mesh.disconnect_nodes(0, 1);
  mesh.connect_nodes(0, 1, 2e6);
  mesh.run_for(5s);
  EXPECT_NEAR(controller.get_share(0), 1e6, 2e4);
}

}  // namespace
}  // namespace crossflow::prices
