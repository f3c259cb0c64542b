// The source's state of one stream: what it has sent, what the ground has reported, and what to repair.
#pragma once

#include "transfer/source/batch_queue.hpp"
#include "transfer/source/send_context.hpp"

namespace crossflow {

namespace status_format {
class StreamQuery;
class StreamReport;
}  // namespace status_format

class OutgoingStream {
 public:
  /// Selects header.generation_size. `manifest` is empty except for segment 0. The stream adds its batches to `queue`.
  OutgoingStream(SendContext& context, BatchQueue& queue, StreamHeader header, ByteView manifest,
                 GroundAddress destination);

  /// Starts a new stream.
  void queue_originals();
  /// Starts a stream that an earlier process may have sent: the first report with data decides what to queue.
  void start_probe(TimePoint now);
  /// Records that `address` has none of the stream's data. Returns true if no probed address has any.
  bool exclude_probed_address(GroundAddress address);

  [[nodiscard]] const StreamSource& get_source() const { return *source_; }
  [[nodiscard]] GroundAddress get_destination() const { return destination_; }
  [[nodiscard]] bool is_probing() const { return !probed_addresses_.empty(); }
  [[nodiscard]] bool is_unsent() const { return !is_steered_ && !is_probing() && total_rank_ == 0; }
  /// True once the ground has lost data of the stream, or has changed the node that receives it.
  [[nodiscard]] bool has_revoked_progress() const { return revocation_time_.has_value(); }
  [[nodiscard]] std::uint64_t get_confirmed_bytes() const;
  [[nodiscard]] bool is_generation_complete(std::size_t index) const;

  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  /// One of these is called for each row that leaves the queue.
  void record_sent(const QueuedBatch& sent, TimePoint deadline, TimePoint now);
  void record_dropped(const QueuedBatch& dropped, TimePoint now);

  [[nodiscard]] OptionalTime get_query_time() const { return query_time_; }
  /// Returns the query's destination.
  GroundAddress write_query(status_format::StreamQuery& query, TimePoint now);
  /// `report` answers a query sent at `query_time`, and has the state RECEIVING or DECODED.
  void handle_report(const status_format::StreamReport& report, NodeId ground_node, TimePoint query_time,
                     TimePoint now);
  /// Records that the whole stream has arrived at `ground_node`.
  void confirm_all(NodeId ground_node, TimePoint now);

  /// True if progress is revoked or a repair is due, but a ground node that has failed since may have stored the
  /// segment. `store_query_time` is that of the last answered query to the delivery store.
  [[nodiscard]] bool needs_store_query(TimePoint store_query_time, TimePoint now) const;
  /// Queues what the last report shows to be lost.
  void queue_repairs(TimePoint store_query_time, TimePoint now);
  /// Queues the rows of a sent batch that no link has confirmed.
  void queue_returned_rows(const BatchHeader& header);

 private:
  struct Generation {
    TimePoint deadline;  ///< The latest of its sent symbols.
    /// CodingMode::None only: the originals that have not arrived, or 0 if the report omitted them.
    std::uint64_t missing_original_mask = 0;
    std::uint16_t first_pass_count = 0;  ///< Symbols sent before any repair.
    std::uint16_t queued_count = 0;
    std::uint8_t rank = 0;
    bool is_repaired = false;
  };

  void leave_slow_node(TimePoint now);
  void repeat_missing_header();
  void queue_deficit(std::size_t index, BatchKind kind);
  void queue_rows(std::size_t index, std::uint16_t repair_seed, std::uint64_t row_mask, BatchKind kind);
  /// Returns false if the report must be ignored.
  bool update_owner(NodeId ground_node, bool has_data);
  void set_rank(std::size_t index, std::size_t rank, NodeId ground_node, TimePoint now);
  /// Returns whether a symbol with `deadline` counts as lost if it was missing at `query_time`.
  [[nodiscard]] bool is_overdue(TimePoint deadline, bool is_loss_expected, TimePoint query_time, TimePoint now) const;
  [[nodiscard]] bool may_repair_early(TimePoint now) const;
  [[nodiscard]] bool may_be_stored(TimePoint store_query_time) const;
  [[nodiscard]] Duration get_query_interval(TimePoint now) const;

  SendContext& context_;
  BatchQueue& queue_;
  std::string tenant_;
  std::shared_ptr<const StreamSource> source_;
  bool is_express_;
  std::vector<Generation> generations_;
  std::size_t queued_count_ = 0;
  std::size_t total_rank_ = 0;
  TimePoint last_deadline_;
  TimePoint send_time_;  ///< Of the last symbol.
  bool is_urgent_ = false;
  bool is_steered_ = false;  ///< The destination is final, unless a report moves the stream.
  /// Those that have not answered. They are asked together, and `probe_index_` is the next one.
  std::vector<GroundAddress> probed_addresses_;
  std::size_t probe_index_ = 0;
  bool is_first_pass_sent_ = false;

  GroundAddress destination_;  ///< Names the owner once a ground node has reported data.
  bool has_report_from_other_node_ = false;
  OptionalTime revocation_time_;  ///< When a report last showed less than the previous one, or came from another node.
  OptionalTime query_time_;
  OptionalTime first_query_time_;  ///< After the first pass of a small file.
  TimePoint report_time_;          ///< When the query of the last report was sent.
  std::optional<NodeId> reporter_;
  bool has_recent_progress_ = false;
  TimePoint progress_time_;  ///< The report_time_ of the last report that showed progress.
  bool is_stalled_ = false;  ///< Nothing has been sent, and nothing has arrived, for a round trip.
};

}  // namespace crossflow
