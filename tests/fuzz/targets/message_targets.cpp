// The stateless parsers of binary messages. What a parser accepts must survive encoding and parsing again.
#include <cmath>

#include "base/crypto/sha256.hpp"
#include "base/wire/control_packet.hpp"
#include "base/wire/handoff_report.hpp"
#include "base/wire/packet.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/channel/fleet.pb.h"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/documents/policy_replica.hpp"
#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"
#include "mesh/forwarding/exit_routes.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "testbed/baselines/queue_report.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_documents.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/stream_header.hpp"

namespace crossflow {
namespace {

template <typename Value, typename Parse, typename Encode>
FuzzTarget make_codec_target(std::string name, const std::vector<Value>& samples, Parse parse, Encode encode) {
  FuzzTarget target{std::move(name)};
  for (const Value& sample : samples) target.seeds.push_back(encode(sample));
  target.run_input = [=](ByteView input) {
    const auto value = parse(input);
    if (!value) return false;
    const Bytes encoded = encode(*value);
    const auto reparsed = parse(encoded);
    CROSSFLOW_CHECK(reparsed && encode(*reparsed) == encoded);
    return true;
  };
  return target;
}

/// The input is a neighbor's table.
FuzzTarget make_exit_routes_target() {
  ExitRoutes gateway(/*id=*/1, /*port_count=*/2, /*typical_bytes=*/1000);
  gateway.set_link(0, ExitLink{2, 5ms, 8_mbps});
  gateway.set_link(1, ExitLink{3, 5ms, 8_mbps, /*is_downlink=*/true});
  gateway.update_routes();
  FuzzTarget target{"exit_routes", {gateway.make_message(0).value()}};
  target.run_input = [](ByteView input) {
    ExitRoutes routes(/*id=*/2, /*port_count=*/1, /*typical_bytes=*/1000);
    routes.set_link(0, ExitLink{1, 5ms, 8_mbps});
    routes.handle_message(0, input);
    routes.update_routes();
    CROSSFLOW_CHECK(routes.make_message(0).value().size() < 300);
    for (const ExitRoute& route : routes.get_disjoint_routes())
      CROSSFLOW_CHECK(route.peer_slot < kExitSlotCount && std::ranges::count(route.nodes, NodeId{2}) == 0);
    return !routes.get_disjoint_routes().empty();
  };
  return target;
}

void add_link_targets(FuzzTargets& targets) {
  targets.push_back(make_codec_target<DataHeader>(
      "data_header", {{.batch = {.block = {7, 1, 64, 0}, .row_mask = 0xff}, .coding_index = 3}},
      [](ByteView input) {
        return input.size() < kDataHeaderBytes ? std::nullopt : parse_data_header(input.data(), {});
      },
      [](const DataHeader& header) {
        Bytes encoded(kDataHeaderBytes);
        encode_data_header(header, {}, encoded.data());
        return encoded;
      }));

  const ByteView bytes = as_byte_view("ABCD");
  targets.push_back(make_codec_target<ControlPacket>(
      "control_packet",
      {{true, Feedback{.highest_packet_number = 300, .handoff_reports = bytes}, 1, {{{2, 9, bytes}}}}},
      parse_control_packet, [](const ControlPacket& packet) {
        std::size_t max_bytes = kMaxControlHeaderBytes;
        if (packet.feedback) max_bytes += kMaxFeedbackFieldBytes + packet.feedback->handoff_reports.size();
        for (const auto& fragment : packet.get_fragments())
          max_bytes += kMaxFragmentHeaderBytes + fragment.bytes.size();
        Bytes encoded(max_bytes);
        encoded.resize(encode_control_packet(packet, encoded.data()));
        return encoded;
      }));

  targets.push_back(make_exit_routes_target());

  using Reports = std::vector<HandoffReport>;
  targets.push_back(make_codec_target<Reports>(
      "handoff_reports", {{{false, 9, 0xff00'0100}, {true}, {true}, {}, {false, 5}}},
      [](ByteView input) {
        Reports reports;
        for (HandoffReportReader reader(input); const auto report = reader.read_report();) reports.push_back(*report);
        return reports.empty() ? std::nullopt : std::optional(reports);
      },
      [](const Reports& reports) {
        Bytes buffer(reports.size() * sizeof(HandoffReport));
        HandoffReportWriter writer(buffer);
        for (const HandoffReport& report : reports) CROSSFLOW_CHECK(writer.append_report(report));
        return to_bytes(writer.get_bytes());
      }));
}

void add_transfer_targets(FuzzTargets& targets) {
  targets.push_back(make_codec_target<RoutedMessage>(
      "routed_message", {{{7, {1, 2}}, {{{5, true}, {1, 2, 3}}}}, {{7, {4}}, {}, {9}}},
      [](ByteView input) {
        Result<RoutedMessage> message = decode_routed_message(input, /*arrival_port=*/3);
        if (message && message->is_request()) CROSSFLOW_CHECK(message->pop_return_port() == 3U);
        return message;
      },
      encode_routed_message));
  targets.push_back(
      make_codec_target<QueueReport>("queue_report", {{3, {0, 40, 700}}}, parse_queue_report, encode_queue_report));
  targets.push_back(make_codec_target<StreamHeader>(
      "stream_header",
      {{.key = {{"tenant", "file"}}, .segmentation = {9000, 4096}, .segment_index = 1, .generation_size = 64}},
      [](ByteView input) { return parse_stream_header(input).map([](const auto& parsed) { return parsed.header; }); },
      encode_stream_header));
  targets.push_back(make_codec_target<Manifest>(
      "manifest", {{"pass/image.tif", {5000, 4096}, {}, {Digest{1}, Digest{2}}, {{"band", "red"}}}},
      [](ByteView input) { return parse_manifest(input, compute_sha256(input)); }, encode_manifest));
  targets.push_back(make_codec_target<std::vector<ReceiptEntry>>("receipt_statement",
                                                                 {{{Digest{1}, DeliveryOutcome::Released}}},
                                                                 parse_receipt_statement, encode_receipt_statement));
}

void add_control_targets(FuzzTargets& targets) {
  control::Summary summary;
  encode_changes({}, DomainState{{1, {1, {{0, 2, 1e6}}, {{.tenant = 7, .classes = {{150, 1e7}}}}}}}, summary);
  *summary.add_accounts() = encode_account(7, {1000, 1000, 1, true});
  targets.push_back(make_codec_target<control::Summary>("control_summary", {summary}, parse_summary,
                                                        encode_protobuf<control::Summary>));

  control::Message message;
  message.set_capacity(encode_magnitude(1e6));
  message.mutable_ground_route()->set_distance(3);
  message.add_announcements()->set_summary(summary.SerializeAsString());
  *message.add_reports()->mutable_satellite() = summary.satellites(0);
  targets.push_back(make_codec_target<control::Message>("control_message", {message}, parse_control_message,
                                                        encode_protobuf<control::Message>));
}

/// The input is a document's body, which gets a valid signature.
bool run_fleet_document(ByteView input) {
  Result<fleet::DocumentBody> body = parse_protobuf<fleet::DocumentBody>(input);
  if (!body) return false;
  if (body->has_plan_chunk()) {
    ContactExtractor extractor("node-0");
    const Result<> added = extractor.add_block(as_byte_view(body->plan_chunk().links()));
    for (const PlannedContact& contact : extractor.take_contacts()) {
      CROSSFLOW_CHECK(contact.start <= contact.end &&
                      std::isfinite((contact.send_rate + contact.receive_rate).to_bytes_per_second()));
    }
    return added && read_plan_id(body->plan_chunk().plan());
  }
  const auto signer = make_operator_credentials(body->has_revocation() ? kRevocationSignerId : kOperatorId);
  PolicyReplica replica(*signer);
  const bool is_merged = replica.merge_document(sign_document(*signer, *body)).has_value();
  for (const auto& [tenant, policy] : replica.get_effective_policy({})) {
    const TenantTerms& terms = policy.fleet_terms;
    CROSSFLOW_CHECK(validate_tenant_name(tenant) && terms.weight > 0 &&
                    std::isfinite(terms.weight + terms.min_rate.to_bytes_per_second()));
  }
  return is_merged;
}

FuzzTarget make_fleet_target() {
  FuzzTarget target{"fleet_document", {}, run_fleet_document};
  for (const std::vector<Bytes>& documents : {sign_sample_policy(), sign_sample_plan()}) {
    for (const Bytes& document : documents) {
      target.seeds.push_back(to_bytes(as_byte_view(parse_protobuf<fleet::SignedDocument>(document)->body())));
    }
  }
  return target;
}

}  // namespace

void add_message_targets(FuzzTargets& targets) {
  add_link_targets(targets);
  add_transfer_targets(targets);
  add_control_targets(targets);
  targets.push_back(make_fleet_target());
}

}  // namespace crossflow
