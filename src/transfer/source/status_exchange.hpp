// The source's side of the status protocol: batches queries into requests, and verifies and dispatches replies.
#pragma once

#include <set>

#include "base/core/backoff.hpp"
#include "base/crypto/credentials.hpp"
#include "transfer/source/transfer_table.hpp"

namespace crossflow {

namespace status_format {
class Receipt;
class Reply;
}  // namespace status_format

class StatusExchange {
 public:
  StatusExchange(SendContext& context, const SignatureVerifier& verifier, TransferListener& events);

  /// These three require an open transfer. The exchange knows it from add_transfer() until remove_transfer().
  void add_transfer(Transfer& transfer);
  void update_query_time(Transfer& transfer);
  void remove_transfer(Transfer& transfer);
  [[nodiscard]] std::size_t get_transfer_count() const { return transfers_.size(); }

  /// Gives the ground node a current route, on which it can push a receipt without being asked.
  void refresh_route(GroundAddress destination);
  /// Call it for each batch. A source that keeps sending keeps the weights of the ground nodes current.
  void record_sent(ByteCount byte_count) { bytes_since_weight_query_ += byte_count; }
  /// Asks the ground to discard the segments of an upload that will never be accepted.
  void abort_upload(const FileKey& key, std::uint64_t upload_id, TimePoint now);
  [[nodiscard]] bool has_unsent_aborts() const { return !aborts_.empty(); }
  void set_path_available(bool is_available, TimePoint now);

  std::optional<GroundRequest> poll_request(TimePoint now);
  void handle_reply(ByteView payload, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  [[nodiscard]] GroundCondition get_ground_condition() const { return condition_; }

 private:
  struct SentQuery {
    Digest file_digest{};
    std::optional<StreamReference> stream;
    TimePoint time;
    bool is_answered = false;
  };

  struct AbortedUpload {
    FileKey key;
    std::uint64_t upload_id = 0;
    std::size_t sent_count = 0;
  };

  GroundQuery encode_abort(const AbortedUpload& upload) const;
  void set_query_time(Transfer& transfer, OptionalTime time);
  GroundQuery encode_query(status_format::Query& query, GroundAddress destination) const;
  /// Returns the query and its transfer. The latter is null if the query is unknown, answered or obsolete.
  std::pair<SentQuery, Transfer*> claim_query(std::uint32_t query_id);
  [[nodiscard]] Transfer* find_transfer(const Digest& file_digest) const;
  void update_ground_condition(const status_format::Reply& reply, TimePoint now);
  Result<> dispatch_reply(ByteView payload, TimePoint now);
  Result<> handle_receipt(const status_format::Receipt& receipt, NodeId ground_node, TimePoint now);

  SendContext& context_;
  const SignatureVerifier& verifier_;
  TransferListener& events_;
  std::map<Digest, Transfer*> transfers_;
  std::map<std::pair<TimePoint, std::int64_t>, Transfer*> schedule_;  ///< By query time and spool sequence.
  std::multimap<TimePoint, AbortedUpload> aborts_;                    ///< By query time.
  std::set<GroundAddress> stale_routes_;
  TimePoint weight_query_time_ = TimePoint::min();  ///< Of the last one.
  ByteCount bytes_since_weight_query_ = 0;
  bool is_path_available_ = false;
  TimePoint last_request_time_;
  TimePoint earliest_request_time_;
  std::size_t request_credit_bytes_ = 0;
  TimePoint receipt_backlog_end_time_;
  OptionalTime clock_query_time_;  ///< Of the next query for the ground's clock.
  Backoff clock_query_backoff_{4s, 1h};

  std::deque<SentQuery> sent_queries_;
  std::uint32_t first_query_id_;  ///< Starts at random, so that replies to an earlier process match nothing.

  std::map<NodeId, Bytes> certificates_;  ///< Each has verified a receipt.
  std::set<NodeId> missing_certificates_;

  GroundCondition condition_;
  OptionalTime first_unanswered_time_;
  NodeId store_down_reporter_ = 0;
  TimePoint store_down_time_;
};

}  // namespace crossflow
