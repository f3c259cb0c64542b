#include "transfer/ground/reply_outbox.hpp"

#include <utility>

#include "wire/protobuf_bytes.hpp"

namespace crossflow {
namespace {
/// A single report may be larger.
constexpr std::size_t kTargetReplyBytes = 4096;
constexpr std::size_t kMaxPendingRepliesPerSource = 256;
}  // namespace

void ReplyOutbox::set_route(const ReturnRoute& route) {
  Source& source = sources_[route.source];
  source.route = route;
  if (!source.replies.empty()) ready_sources_.insert(route.source);
}

void ReplyOutbox::request_certificate(NodeId source) { sources_[source].needs_certificate = true; }

void ReplyOutbox::add_stream_report(NodeId source, status_format::StreamReport report) {
  PendingReply& reply = reserve_bytes(source, report.ByteSizeLong());
  *reply.message.add_streams() = std::move(report);
}

void ReplyOutbox::add_file_report(NodeId source, status_format::FileReport report) {
  PendingReply& reply = reserve_bytes(source, report.ByteSizeLong());
  *reply.message.add_files() = std::move(report);
}

void ReplyOutbox::add_deferral(NodeId source, std::uint32_t query_id) {
  reserve_bytes(source, sizeof(query_id)).message.add_deferred_query_ids(query_id);
}

void ReplyOutbox::add_receipt_entry(NodeId source, const ReceiptEntry& entry) {
  std::vector<ReceiptEntry>& entries = reserve_bytes(source, kReceiptEntryBytes).receipt_entries;
  if (entries.empty() || entries.back() != entry) entries.push_back(entry);
}

void ReplyOutbox::add_store_notice(NodeId source) { reserve_bytes(source, 0); }

std::optional<GroundReply> ReplyOutbox::poll_reply() {
  if (ready_sources_.empty()) return std::nullopt;
  Source& source = sources_[*ready_sources_.begin()];
  PendingReply pending = std::move(source.replies.front());
  source.replies.pop_front();
  if (source.replies.empty()) ready_sources_.erase(ready_sources_.begin());

  pending.message.set_ground_node(credentials_.get_identity().id);
  pending.message.set_is_store_down(counters_.is_store_down);
  if (!pending.receipt_entries.empty()) {
    const Bytes statement = encode_receipt_statement(pending.receipt_entries);
    status_format::Receipt& receipt = *pending.message.mutable_receipt();
    receipt.set_statement(to_field(statement));
    receipt.set_signature(to_field(credentials_.sign(SignaturePurpose::Receipt, statement)));
    if (std::exchange(source.needs_certificate, false))
      receipt.set_certificate(to_field(credentials_.get_certificate()));
    ++counters_.signatures;
  }
  GroundReply reply{*source.route, encode_protobuf(pending.message)};
  ++counters_.replies;
  counters_.reply_bytes += reply.payload.size();
  return reply;
}

ReplyOutbox::PendingReply& ReplyOutbox::reserve_bytes(NodeId source_id, std::size_t byte_count) {
  Source& source = sources_[source_id];
  if (source.replies.empty() || source.replies.back().byte_count + byte_count > kTargetReplyBytes) {
    if (source.replies.size() == kMaxPendingRepliesPerSource) source.replies.pop_front();
    source.replies.emplace_back();
  }
  if (source.route) ready_sources_.insert(source_id);
  source.replies.back().byte_count += byte_count;
  return source.replies.back();
}

}  // namespace crossflow
