// The volatile state of a file that the source is sending or asking about: its segments and their streams.
#pragma once

#include <map>
#include <set>

#include "base/core/backoff.hpp"
#include "mesh/forwarding/flow_source.hpp"
#include "transfer/source/outgoing_stream.hpp"

namespace crossflow {

namespace status_format {
class FileReport;
class Query;
}  // namespace status_format

/// Identifies the stream that a query asks about.
struct StreamReference {
  std::uint32_t segment_index = 0;
  std::uint64_t stream_id = 0;
  GroundAddress destination;
  bool is_probe = false;  ///< The query may have gone to a node that does not own the stream.
};

struct QueryTarget {
  GroundAddress destination;
  std::optional<StreamReference> stream;  ///< nullopt for a query about the whole file.
};

std::uint64_t compute_address_seed(const DeliveryKey& staging_key);
GroundAddress make_ground_address(std::uint64_t address_seed, std::uint32_t stripe_index);

class OutgoingFile {
 public:
  /// `record` must outlive the file. If `must_resume`, it sends nothing before the ground has reported its progress.
  /// Each `address_offset` selects the ground nodes independently.
  OutgoingFile(SendContext& context, const SpoolRecord& record, bool must_resume, std::uint64_t address_offset = 0);

  /// Lets one segment leave before set_manifest().
  void add_upload_segment(const UploadSegment& segment, TimePoint now);
  /// Call it when the record of an upload has received its manifest hash.
  void update_file_digest();
  void set_manifest(Manifest manifest, Bytes encoded_manifest, TimePoint now);
  /// Replaces set_manifest() for a failed file: only asks whether the ground has an outcome.
  void start_ledger_query(TimePoint now);
  /// Discards all streams, and from then on only asks the ground to cancel. Idempotent.
  void start_cancellation(TimePoint now);

  [[nodiscard]] const Digest& get_file_digest() const { return file_digest_; }
  /// Requires set_manifest().
  /// Omits the metadata.
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  /// Covers the encoded manifest, the parsed one, and the copy in the first stream.
  [[nodiscard]] std::uint64_t get_manifest_memory_bytes() const { return 3 * encoded_manifest_.size(); }
  /// True until a resumed file knows its progress, and during a cancellation.
  [[nodiscard]] bool is_awaiting_ground() const { return phase_ != Phase::Sending; }
  /// True while a segment waits on the ground in a full queue. The file then opens no further stream.
  [[nodiscard]] bool is_held() const { return !held_segment_indices_.empty(); }
  [[nodiscard]] bool has_unsent_data() const;
  /// Includes queued repairs.
  [[nodiscard]] std::uint64_t get_unsent_bytes() const;
  [[nodiscard]] std::uint64_t get_sent_bytes() const;
  [[nodiscard]] std::uint64_t get_confirmed_bytes() const;
  /// Returns Queued, Sending or AwaitingReceipt.
  [[nodiscard]] TransferState get_state() const;

  /// Returns a read of about `read_symbols`, or nullopt once `target_symbols` or all symbols are buffered.
  std::optional<SpoolRead> start_read(std::size_t target_symbols, std::size_t read_symbols);
  void finish_read(SpoolRead spool_read) { queue_.finish_read(std::move(spool_read)); }
  void discard_buffers() { queue_.discard_buffers(); }
  /// Returns true once after the ground has discarded stored segments, as it does if the file's SHA-256 is wrong.
  bool take_verification_request();

  [[nodiscard]] bool is_ready() const;
  /// These two require is_ready().
  [[nodiscard]] bool is_next_express() const;
  SymbolBatch take_batch(std::size_t max_symbol_count, TimePoint deadline, TimePoint now);
  /// Queues the rows of this file's streams again. Returns false if `batches` has none.
  bool return_batches(const ReturnedBatches& batches, TimePoint now);

  [[nodiscard]] OptionalTime get_query_time() const;
  /// Writes one query. Requires get_query_time() <= now.
  QueryTarget write_query(status_format::Query& query, TimePoint now);
  /// Asks `ground_node` for the file's receipt.
  void request_receipt(NodeId ground_node, TimePoint now);
  /// Returns true if the ground has rejected the segment. The caller then checks the spooled copy, and calls
  /// restart_segment() if it is intact.
  [[nodiscard]] bool handle_stream_report(StreamReference reference, const status_format::StreamReport& report,
                                          NodeId ground_node, TimePoint query_time, TimePoint now);
  void handle_file_report(const status_format::FileReport& report, TimePoint query_time, TimePoint now);
  void restart_segment(std::uint32_t segment_index, TimePoint now);
  /// Lets the streams of which nothing has left use the current sealer. Returns false if there is none.
  bool reopen_unsent_streams(TimePoint now);
  /// Updates the sender's estimates with the fact that every stream has arrived.
  void record_release(NodeId ground_node, TimePoint now);

 private:
  enum class Phase : std::uint8_t { QueryingLedger, QueryingStore, ProbingStreams, Sending, Cancelling };
  /// A withheld segment waits for the intake or the manifest.
  enum class SegmentState : std::uint8_t { Withheld, Unsent, Open, Rejected, Stored };
  struct Segment {
    SegmentState state = SegmentState::Withheld;
    bool needs_new_epoch = false;
    TimePoint stored_time;  ///< When the source learned that the segment is stored.
  };

  [[nodiscard]] Protection select_protection(TimePoint now) const;
  /// Removes the segment's stream unless `state` is Open.
  void set_segment_state(std::uint32_t index, SegmentState state);
  void mark_stored(std::uint32_t index, TimePoint now);
  void start_new_epoch(std::uint32_t index);
  [[nodiscard]] bool can_open_stream() const;
  OutgoingStream& open_next_stream();
  OutgoingStream& open_stream(std::uint32_t index);
  /// Asks about up to `count` further unsent segments.
  void start_probes(std::size_t count, TimePoint now);
  OutgoingStream* find_stream(StreamReference reference);
  /// Ends the probing phase if it can, and makes the queue start with a batch that is still needed.
  void advance_queue(TimePoint now);
  [[nodiscard]] GroundAddress make_address(std::uint32_t segment_index) const;

  SendContext& context_;
  const SpoolRecord& record_;
  Digest file_digest_;
  const std::uint64_t address_seed_;  ///< Unlike file_digest_, it does not change at the acceptance of an upload.
  Phase phase_;
  Manifest manifest_;
  Bytes encoded_manifest_;

  std::vector<Segment> segments_;         ///< Empty until the segmentation is known.
  std::uint32_t first_unsent_index_ = 0;  ///< No earlier segment is unsent.
  std::uint32_t unsent_segment_count_ = 0;
  std::uint32_t stored_segment_count_ = 0;
  std::uint64_t unsent_segment_bytes_;
  std::uint64_t sent_bytes_at_cancellation_ = 0;
  std::uint64_t stored_bytes_ = 0;
  BatchQueue queue_;
  std::map<std::uint32_t, OutgoingStream> streams_;  ///< By segment index.
  std::set<std::uint32_t> held_segment_indices_;     ///< Of the streams whose last report had is_queue_full.
  std::uint32_t next_probe_index_ = 0;

  GroundAddress file_query_address_;
  OptionalTime file_query_time_;
  static constexpr Duration kMinFileQueryInterval = 500ms;
  Backoff file_query_backoff_{kMinFileQueryInterval, 3s};
  bool has_sent_file_query_ = false;
  bool has_lost_progress_ = false;
  bool has_requested_verification_ = false;
  TimePoint store_query_time_;  ///< When the last answered file query was sent.
};

}  // namespace crossflow
