#include "node/ground/station_reporter.hpp"

#include <algorithm>

#include "base/wire/protobuf_bytes.hpp"
#include "node/ground/backhaul.pb.h"

namespace crossflow {

void StationReporter::poll(TimePoint now) {
  constexpr Duration kMinReportInterval = 100ms;
  // Stations carry a node's streams in turns, so their observations must overlap to show a common cause.
  constexpr Duration kLongDelayLifetime = 10s;
  if (now < next_report_time_) return;
  next_report_time_ = now + kMinReportInterval;

  backhaul::Message message;
  backhaul::StationReport& report = *message.mutable_station_report();
  std::size_t selected_count = 0;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (const auto terminal = ports_.get_detected_terminal(port, now)) report.add_detected_terminals(*terminal);
    const LinkStatus& status = ports_.get_status(port);
    if (selector_.is_selectable(port) && !status.is_silent) ++selected_count;
    if (selector_.is_slow(port)) report.add_bypassed_nodes(status.peer->id);
  }
  for (const auto& [port, time] : long_delay_times_) {
    if (now < time + kLongDelayLifetime) report.add_delayed_nodes(ports_.get_status(port).peer->id);
  }
  for (const auto& [port, address] : peer_addresses_) {
    backhaul::GroundRecord& record = *report.add_peer_addresses();
    record.set_id(ports_.get_status(port).peer->id);
    record.set_address(address);
  }
  ground_node_count_ = std::max<std::size_t>(1, selected_count);
  const Bytes encoded = encode_protobuf(message);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (selector_.has_port(port) && sent_reports_[port] != encoded &&
        ports_.get_link(port).send_message(MessageChannel::Backhaul, encoded, now)) {
      sent_reports_[port] = encoded;
    }
  }
}

UplinkShare StationReporter::get_uplink_share(PortIndex port) const {
  const Rate message_rate = ports_.get_status(port).message_rate;
  // One full reply of each ground node is a second of queue. More than that means that other channels take a part of
  // the rate, so the share falls until the queue's limit of two seconds.
  const Duration queue_time = ports_.get_link(port).get_queued_message_bytes(MessageChannel::Ground) / message_rate;
  const Rate share =
      message_rate * std::clamp(2 - to_seconds(queue_time), 0.25, 1.0) / static_cast<double>(ground_node_count_);
  return {make_terminal_id(id_, port), static_cast<std::uint32_t>(std::clamp(share.to_bytes_per_second(), 32.0, 1e9))};
}

}  // namespace crossflow
