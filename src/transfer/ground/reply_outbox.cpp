#include "transfer/ground/reply_outbox.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/wire/protobuf_bytes.hpp"
#include "transfer/format/stream_header.hpp"

namespace crossflow {
namespace {

/// A reply holds one second of its uplink share, within these bounds. A single report may be larger. The lower bound
/// keeps the signature and the route, about 100 bytes, to a fifth of a full reply.
constexpr std::size_t kMinTargetReplyBytes = 400;
constexpr std::size_t kMaxTargetReplyBytes = 4096;
/// An idle uplink may send this much of its rate at once, which covers a late poll.
constexpr Duration kMaxBurst = 100ms;

UplinkShare get_uplink_share(const ReturnRoute& route) {
  return route.uplink.value_or(UplinkShare{.bytes_per_second = std::numeric_limits<std::uint32_t>::max()});
}

Duration get_send_duration(const UplinkShare& share, std::size_t byte_count) {
  return from_seconds(static_cast<double>(byte_count) / share.bytes_per_second);
}

}  // namespace

void ReplyOutbox::set_route(const ReturnRoute& route) {
  Source& source = sources_[route.source];
  if (source.route && source.route->arrival_ports != route.arrival_ports) source.receipts_in_flight = {};
  source.route = route;
  schedule_source(source);
}

void ReplyOutbox::request_certificate(NodeId source) {
  sources_[source].needs_certificate = true;
  sources_[source].receipts_in_flight = {};
}

void ReplyOutbox::add_stream_report(NodeId source, std::uint64_t stream_id, status_format::StreamReport report,
                                    const std::string& key_announcement) {
  status_format::Reply reply;
  if (!key_announcement.empty()) reply.set_key_announcement(key_announcement);
  *reply.add_streams() = std::move(report);
  add_report(source, stream_id, std::move(reply));
}

void ReplyOutbox::add_file_report(NodeId source, const DeliveryKey& key, status_format::FileReport report) {
  status_format::Reply reply;
  *reply.add_files() = std::move(report);
  add_report(source, truncate_digest(compute_file_digest(key)), std::move(reply));
}

void ReplyOutbox::add_receipt_entry(NodeId source, const ReceiptEntry& entry) {
  Source& state = sources_[source];
  while (!state.receipts_in_flight.empty() && state.receipts_in_flight.front() <= now_) state.receipts_in_flight.pop();
  if (state.receipts_in_flight.contains(entry.file_digest)) return;
  state.receipts.push(entry.file_digest, entry);
  schedule_source(state);
}

void ReplyOutbox::discard_receipts() {
  for (auto& [id, source] : sources_) source.receipts = {};
}

void ReplyOutbox::remove_stream_report(NodeId source, std::uint64_t stream_id) {
  sources_[source].reports.erase(stream_id);
}

void ReplyOutbox::add_deferral(NodeId source, std::uint32_t query_id) {
  status_format::Reply reply;
  reply.add_deferred_query_ids(query_id);
  add_report(source, /*subject=*/query_id, std::move(reply));
}

void ReplyOutbox::add_store_notice(NodeId source) { add_report(source, /*subject=*/0, {}); }

void ReplyOutbox::add_wall_time(NodeId source, WallTime time) {
  status_format::Reply reply;
  reply.set_wall_time_ms(std::max<std::int64_t>(time.time_since_epoch() / 1ms, 1));
  add_report(source, /*subject=*/UINT64_MAX, std::move(reply));
}

void ReplyOutbox::add_key_announcement(NodeId source, const std::string& document) {
  status_format::Reply reply;
  reply.set_key_announcement(document);
  add_report(source, /*subject=*/UINT64_MAX - 1, std::move(reply));
}

void ReplyOutbox::add_report(NodeId source_id, std::uint64_t subject, status_format::Reply report) {
  Source& source = sources_[source_id];
  source.reports.push(subject, std::move(report));
  schedule_source(source);
}

void ReplyOutbox::schedule_source(Source& source) {
  if (!source.route || (source.reports.empty() && source.receipts.empty())) return;
  const std::uint64_t uplink_id = get_uplink_share(*source.route).uplink_id;
  const std::optional<std::uint64_t> previous_id = std::exchange(source.scheduled_uplink_id, uplink_id);
  if (previous_id == uplink_id) return;
  if (previous_id) std::erase(uplinks_.at(*previous_id).waiting_sources, source.route->source);
  uplinks_[uplink_id].waiting_sources.push_back(source.route->source);
}

std::optional<GroundReply> ReplyOutbox::poll_reply() {
  for (auto position = uplinks_.begin(); position != uplinks_.end();) {
    Uplink& uplink = position->second;
    if (!uplink.waiting_sources.empty() && uplink.send_time <= now_) return send_next_reply(uplink);
    const bool is_idle = uplink.waiting_sources.empty() && uplink.send_time <= now_ - kMaxBurst;
    position = is_idle ? uplinks_.erase(position) : std::next(position);
  }
  return std::nullopt;
}

OptionalTime ReplyOutbox::get_wake_time() const {
  OptionalTime wake_time;
  for (const auto& [id, uplink] : uplinks_) {
    if (!uplink.waiting_sources.empty()) wake_time = get_earliest(wake_time, uplink.send_time);
  }
  return wake_time;
}

GroundReply ReplyOutbox::send_next_reply(Uplink& uplink) {
  Source& source = sources_.at(uplink.waiting_sources.front());
  uplink.waiting_sources.pop_front();
  source.scheduled_uplink_id.reset();
  const UplinkShare share = get_uplink_share(*source.route);
  const auto target_bytes = std::clamp<std::size_t>(share.bytes_per_second, kMinTargetReplyBytes, kMaxTargetReplyBytes);

  // Reports keep the downlink busy and go first. Receipts keep a quarter, because they free the source's spool.
  status_format::Reply message;
  std::size_t byte_count = 0;
  const std::size_t reserved_bytes = std::min(target_bytes / 4, source.receipts.size() * kReceiptEntryBytes);
  for (; !source.reports.empty(); source.reports.pop()) {
    const std::size_t report_bytes = source.reports.front().ByteSizeLong();
    if (byte_count > 0 && byte_count + report_bytes + reserved_bytes > target_bytes) break;
    message.MergeFrom(source.reports.front());
    byte_count += report_bytes;
  }
  std::vector<ReceiptEntry> entries;
  byte_count = std::min(byte_count, target_bytes - reserved_bytes);
  for (; !source.receipts.empty() && byte_count < target_bytes; source.receipts.pop()) {
    entries.push_back(source.receipts.front());
    byte_count += (entries.back().released_digest ? 2 : 1) * kReceiptEntryBytes;
  }
  if (!entries.empty()) sign_receipt(source, entries, *message.mutable_receipt());
  message.set_ground_node(credentials_.get_identity().id);
  message.set_is_store_down(counters_.is_store_down);
  const std::size_t backlog_bytes = source.receipts.size() * kReceiptEntryBytes * (uplink.waiting_sources.size() + 1);
  message.set_receipt_backlog_seconds(
      static_cast<std::uint32_t>(std::max(receipt_delay_, get_send_duration(share, backlog_bytes)) / 1s));

  GroundReply reply{*source.route, encode_protobuf(message)};
  constexpr std::size_t kFramingBytesPerReply = 16;
  const Duration send_duration =
      get_send_duration(share, reply.payload.size() + reply.route.arrival_ports.size() + kFramingBytesPerReply);
  uplink.send_time = std::max(uplink.send_time, now_ - kMaxBurst) + send_duration;
  for (const ReceiptEntry& entry : entries) source.receipts_in_flight.push(entry.file_digest, now_ + 2 * send_duration);
  schedule_source(source);
  ++counters_.replies;
  counters_.reply_bytes += reply.payload.size();
  return reply;
}

void ReplyOutbox::sign_receipt(Source& source, std::span<const ReceiptEntry> entries, status_format::Receipt& receipt) {
  const Bytes statement = encode_receipt_statement(entries);
  receipt.set_statement(to_field(statement));
  receipt.set_signature(to_field(credentials_.sign(SignaturePurpose::Receipt, statement)));
  if (std::exchange(source.needs_certificate, false)) receipt.set_certificate(to_field(credentials_.get_certificate()));
  ++counters_.signatures;
}

}  // namespace crossflow
