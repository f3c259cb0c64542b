// Collects a ground node's reports and receipts for each source, and sends them along the source's latest route.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "crypto/credentials.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

class ReplyOutbox {
 public:
  ReplyOutbox(const Credentials& credentials, ReceiverCounters& counters)
      : credentials_(credentials), counters_(counters) {}

  void set_route(const ReturnRoute& route);
  /// Attaches this node's certificate to the next receipt for `source`.
  void request_certificate(NodeId source);
  void add_stream_report(NodeId source, status_format::StreamReport report);
  void add_file_report(NodeId source, status_format::FileReport report);
  /// Answers a query about a file whose store has failed.
  void add_deferral(NodeId source, std::uint32_t query_id);
  /// The entries of one reply share a signature. Without a route, a bounded number of them wait for one.
  void add_receipt_entry(NodeId source, const ReceiptEntry& entry);
  /// Sends a reply even if it has no report, so that `source` learns whether the store is down.
  void add_store_notice(NodeId source);

  std::optional<GroundReply> poll_reply();

 private:
  struct PendingReply {
    status_format::Reply message;
    std::vector<ReceiptEntry> receipt_entries;
    std::size_t byte_count = 0;
  };
  struct Source {
    std::optional<ReturnRoute> route;
    bool needs_certificate = false;
    std::deque<PendingReply> replies;
  };

  /// Returns the reply to which `byte_count` more bytes are added.
  PendingReply& reserve_bytes(NodeId source_id, std::size_t byte_count);

  const Credentials& credentials_;
  ReceiverCounters& counters_;
  std::map<NodeId, Source> sources_;  ///< One entry for each satellite of the fleet.
  std::set<NodeId> ready_sources_;    ///< Those with a route and a pending reply.
};

}  // namespace crossflow
