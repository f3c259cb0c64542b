// Collects a ground node's reports and receipts for each source, and sends them along the source's latest route.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/crypto/credentials.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/ground/keyed_queue.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

/// Replies leave at the rate of their uplink's share, so they queue here and not at the station. Here each subject has
/// at most one answer, however often its source asks, and the receipts that have waited share a signature. More load
/// therefore makes the uplink more efficient (journal/thin-uplinks.md).
class ReplyOutbox {
 public:
  ReplyOutbox(const Credentials& credentials, ReceiverCounters& counters)
      : credentials_(credentials), counters_(counters) {}

  void set_route(const ReturnRoute& route);
  /// Attaches this node's certificate to the next receipt for `source`.
  void request_certificate(NodeId source);
  /// Each of these three replaces an unsent answer about the same stream or file.
  void add_stream_report(NodeId source, std::uint64_t stream_id, status_format::StreamReport report,
                         const std::string& key_announcement = {});
  void add_file_report(NodeId source, const DeliveryKey& key, status_format::FileReport report);
  /// Without a route, a bounded number of entries wait for one.
  void add_receipt_entry(NodeId source, const ReceiptEntry& entry);
  /// Withdraws all unsent receipts. Their sources ask again.
  void discard_receipts();
  /// Withdraws an unsent report that a receipt has made obsolete.
  void remove_stream_report(NodeId source, std::uint64_t stream_id);
  /// Answers a query about a file whose store has a full queue.
  void add_deferral(NodeId source, std::uint32_t query_id);
  /// Sends a reply even if it has no report, so that `source` learns whether the store is down.
  void add_store_notice(NodeId source);
  void add_wall_time(NodeId source, WallTime time);
  void add_key_announcement(NodeId source, const std::string& document);

  /// Makes the sources ask for no receipt for `duration`. The node sends each unasked once it exists.
  void set_receipt_delay(Duration duration) { receipt_delay_ = duration; }
  /// Sets the time for the following calls.
  void advance_time(TimePoint now) { now_ = now; }
  std::optional<GroundReply> poll_reply();
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  /// For each source and kind of answer. The source asks again for what is dropped.
  static constexpr std::size_t kMaxQueuedAnswers = 32'768;

  struct Source {
    std::optional<ReturnRoute> route;
    std::optional<std::uint64_t> scheduled_uplink_id;  ///< Of the Uplink in which it waits for its turn.
    bool needs_certificate = false;
    KeyedQueue<std::uint64_t, status_format::Reply, kMaxQueuedAnswers> reports;  ///< Each has at most one report.
    KeyedQueue<Digest, ReceiptEntry, kMaxQueuedAnswers> receipts;
    /// The expected arrival times of sent receipts. A query before that time has crossed its answer.
    KeyedQueue<Digest, TimePoint, kMaxQueuedAnswers> receipts_in_flight;
  };
  struct Uplink {
    TimePoint send_time = TimePoint::min();
    std::deque<NodeId> waiting_sources;  ///< Served in rotation.
  };

  void add_report(NodeId source_id, std::uint64_t subject, status_format::Reply report);
  /// Makes the source wait for the uplink of its route if it has anything to send.
  void schedule_source(Source& source);
  GroundReply send_next_reply(Uplink& uplink);
  void sign_receipt(Source& source, std::span<const ReceiptEntry> entries, status_format::Receipt& receipt);

  const Credentials& credentials_;
  ReceiverCounters& counters_;
  TimePoint now_;
  Duration receipt_delay_{};
  std::map<NodeId, Source> sources_;         ///< One entry for each satellite of the fleet.
  std::map<std::uint64_t, Uplink> uplinks_;  ///< By ID. Only those that are busy.
};

}  // namespace crossflow
