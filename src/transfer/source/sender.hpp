// The source's side of every transfer: scheduling, reading, status queries, repair and receipts.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/core/executor.hpp"
#include "base/wire/ground_message.hpp"
#include "mesh/forwarding/flow_source.hpp"
#include "transfer/format/transfer_types.hpp"
#include "transfer/source/intake.hpp"
#include "transfer/source/source_coding.hpp"

namespace crossflow {

class Credentials;
class StreamSealer;

/// See NodeSettings for the members that have the same name there.
struct SenderSettings {
  SymbolFormat symbol_format;
  std::size_t generation_size = kMaxGenerationSymbols;
  SourceCodingFactory make_baseline_coding = nullptr;  ///< If set, it replaces SourceCoding.
  std::uint64_t express_file_bytes = 10'000'000;
  std::uint64_t striped_file_bytes = 64'000'000;
  Duration poll_interval = 1ms;
  /// Limit on the file data that all flows together hold in memory, beyond two generations for each flow.
  std::size_t max_read_ahead_bytes = 32 << 20;
  WallClock wall_clock;
  /// Even without files, so that a later file can reach its expiry time without a contact.
  bool queries_ground_clock = false;
  const PayloadHandler* payload = &get_spooled_payload_handler();
};

struct SenderCounters {
  std::uint64_t original_symbols = 0;   ///< Sent for the first time in their epoch.
  std::uint64_t repair_symbols = 0;     ///< Sent because the ground reported a deficit.
  std::uint64_t redundant_symbols = 0;  ///< Sent ahead of feedback under CodingMode::EndToEnd.
  std::uint64_t restarted_segments = 0;
  std::uint64_t requests = 0;
  std::uint64_t request_bytes = 0;
  std::uint64_t replies = 0;
  std::uint64_t reply_bytes = 0;
  std::uint64_t rejected_replies = 0;  ///< Malformed, or with a signature that does not verify.
  std::uint64_t spool_errors = 0;
  std::uint64_t accepted_files = 0;
  std::uint64_t acknowledged_files = 0;
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t cancelled_files = 0;
  std::uint64_t evicted_files = 0;
  std::uint64_t expired_files = 0;
  std::uint64_t conflicting_files = 0;
  std::uint64_t failed_files = 0;
  std::uint64_t open_transfers = 0;           ///< A gauge: transfers whose state is not final.
  std::uint64_t undeliverable_transfers = 0;  ///< A gauge: transfers in the state Conflict or Failed.
};

/// What the sender knows about the ground, to explain why a transfer waits.
struct GroundCondition {
  bool is_silent = false;      ///< Several consecutive requests have had no reply.
  bool is_store_down = false;  ///< A ground node has recently reported that the delivery store fails.
};

/// Runs on the node's thread. Callbacks run on that thread too, possibly before the call that received them returns.
class Sender : public FlowSource {
 public:
  using StateListener = std::function<void(const TransferStatus&, TimePoint now)>;
  /// Receives the status once the change is durable. NotFound: an unknown key. Conflict: the state does not allow it.
  using ChangeCallback = std::function<void(Result<TransferStatus>)>;

  static std::unique_ptr<Sender> create(const SenderSettings& settings, Spool& spool, Credentials& credentials,
                                        Executor& executor, std::uint64_t seed, TimePoint now);

  /// Skips known records. Each loaded transfer asks the ground for its progress before it sends data.
  virtual void load_records(std::vector<SpoolRecord> records, TimePoint now) = 0;
  /// Idempotent.
  virtual void handle_accepted(AcceptedFile file, TimePoint now) = 0;
  /// Sends a segment ahead of its file's acceptance. The segments of an upload arrive in order, from index 1. Clients
  /// see no transfer until handle_accepted().
  virtual void add_upload_segment(const UploadSegment& segment, TimePoint now) = 0;
  /// Call it at the end of each such upload, after any handle_accepted(). Forgets an upload that was not accepted.
  virtual void end_upload(std::uint64_t upload_id, TimePoint now) = 0;
  /// Aborts an upload of an earlier run of the node, unless the spool has accepted it. Requires a loaded spool.
  virtual void end_interrupted_upload(const TransferKey& key, std::uint64_t upload_id, TimePoint now) = 0;
  [[nodiscard]] virtual bool has_unsent_aborts() const = 0;

  /// Acknowledged and cancelled transfers are remembered up to a limit, oldest first, across restarts too.
  [[nodiscard]] virtual std::optional<TransferStatus> get_status(const TransferKey& key) const = 0;
  [[nodiscard]] virtual std::vector<TransferStatus> list_transfers(const TransferFilter& filter,
                                                                   const TransferPage& page) const = 0;
  /// Returns `max_count` transfers that occupy the spool, the undeliverable and then the oldest first, then the
  /// `max_count` that have left it last, newest first. Its cost does not depend on the other transfers.
  [[nodiscard]] virtual std::vector<TransferStatus> list_current_transfers(std::size_t max_count) const = 0;
  /// Returns up to `max_count` transfers that occupy the spool and have `text` in their file ID, name or product, in
  /// any ASCII letter case. An empty `tenant` selects all. It may scan every such transfer.
  [[nodiscard]] virtual std::vector<TransferStatus> search_transfers(std::string_view tenant, std::string_view text,
                                                                     std::size_t max_count) const = 0;
  /// Returns the `max_count` unfinished transfers that have sent the most bytes.
  [[nodiscard]] virtual std::vector<TransferStatus> list_started_transfers(std::size_t max_count) const = 0;

  /// Enters the state Cancelling. For a transfer in the state Conflict or Failed, this is how the kept copy is deleted.
  virtual void cancel_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) = 0;
  /// As cancel_transfer(), but deletes the copy without waiting for the ground.
  virtual void discard_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) = 0;
  /// Enters the state Failed, unless the transfer is no longer active or has another copy.
  virtual void fail_transfer(const DamagedCopy& copy, ChangeCallback callback, TimePoint now) = 0;
  virtual void pause_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) = 0;
  virtual void resume_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) = 0;
  virtual void set_priority(const TransferKey& key, Priority priority, ChangeCallback callback, TimePoint now) = 0;

  /// `listener` runs each time a transfer enters a final state, after that state is durable.
  virtual void set_state_listener(StateListener listener) = 0;
  /// `listener` runs for each new record, and after each durable change of one. It must not call the sender.
  virtual void set_record_listener(std::function<void(const SpoolRecord&)> listener) = 0;
  /// Encrypts each stream of which nothing has left yet.
  virtual void set_stream_sealer(std::shared_ptr<const StreamSealer> sealer, TimePoint now) = 0;
  /// Returns the unverified stream keys of the latest reply, or an empty string.
  virtual std::string take_key_announcement() = 0;
  /// Adds `document` to the next query.
  virtual void send_key_announcement(const std::string& document) = 0;
  /// While set, each query asks for the ground's stream keys.
  virtual void set_needs_keys(bool needs_keys) = 0;
  virtual void set_wall_clock(WallClock wall_clock) = 0;
  /// For a new submission. Refuses an expiry time that has passed, and adds one to a lifetime if the ground's clock is
  /// known, so that a restart does not prolong it.
  [[nodiscard]] virtual Result<RemovalTerms> resolve_expiry(RemovalTerms terms, TimePoint now) const = 0;
  /// Initially false. Without a path, the sender makes no request. Cheap if the value is unchanged.
  virtual void set_path_available(bool is_available, TimePoint now) = 0;

  /// Runs the timers and starts reads and spool commits, so call it in every poll of the node, with or without a path,
  /// after the last take_batch(), until it returns nullopt. Cheap when idle.
  virtual std::optional<GroundRequest> poll_request(TimePoint now) = 0;
  virtual void handle_reply(ByteView payload, TimePoint now) = 0;
  [[nodiscard]] virtual OptionalTime get_wake_time() const = 0;

  /// Returns the index of the transfer's flow, or nullopt if that flow sends other files first.
  [[nodiscard]] virtual std::optional<std::size_t> find_selecting_flow(const TransferKey& key, TimePoint now) const = 0;
  /// True if the transfer sends nothing until the ground has said what it has of the file.
  [[nodiscard]] virtual bool is_awaiting_progress(const TransferKey& key) const = 0;
  [[nodiscard]] virtual GroundCondition get_ground_condition() const = 0;
  [[nodiscard]] virtual const SenderCounters& get_counters() const = 0;
};

}  // namespace crossflow
