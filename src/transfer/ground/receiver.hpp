// A ground node's side of every transfer: decoding, verification, release, status replies and receipts.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/component_fault.hpp"
#include "base/core/executor.hpp"
#include "base/core/policy.hpp"
#include "base/crypto/stream_keys.hpp"
#include "base/wire/ground_message.hpp"
#include "base/wire/symbol_batch.hpp"
#include "ground/store/content_handler.hpp"
#include "transfer/format/receiver_counters.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

class Credentials;
class CatalogStore;
class FileSystem;
class StoreMonitor;
class WriteTimer;

struct ReceiverSettings {
  SymbolFormat symbol_format;
  /// A directory on the scratch file system that only this receiver uses. It is created, and emptied at the start.
  std::string scratch_directory = "scratch";
  /// Incomplete segments beyond this size spill to the scratch directory.
  std::uint64_t max_assembly_bytes = 512 << 20;
  /// is_backlogged() is true while more bytes than this wait in memory for the delivery stores.
  std::uint64_t max_store_backlog_bytes = 256 << 20;
  /// Decoded segments beyond half of that wait in the scratch directory, up to this size and half of the volume's free
  /// space. nullopt selects 16 GiB with several stores. With one it selects 0, since there is no other store to
  /// protect, and withheld credit lets the bargaining divide the store (journal/slow-stores.md).
  std::optional<std::uint64_t> max_store_queue_bytes;
  std::uint64_t max_small_file_bytes = 10'000'000;  ///< Such files never wait for the writes of larger ones.
  std::vector<std::string> store_names;             ///< For add_faults().
  WallClock wall_clock;
  const ContentHandler* content_handler = &get_default_content_handler();
};

/// File bytes that have become known, before their hash check. A receiver reports each byte once for each epoch of its
/// segment, so ranges can overlap after a restart or a failed check. The views are valid only during the call.
/// Within a generation, ranges are assigned in the order of decoding and not by position. Losses scatter the decoded
/// symbols, so exact positions would take about 20 ranges for each generation, and the scores need only the counts.
struct DecodedRange {
  std::string_view source_name;
  std::string_view tenant;
  std::string_view file_id;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  /// Earlier than the call if the bytes arrived before the header that names their file.
  TimePoint decode_time;
};

struct ReleasedFile {
  std::string source_name;
  TransferKey key;
  std::string name;
  std::uint64_t size = 0;
};

/// For measurements only. Runs on the node's thread, and must not call the receiver.
class ReceiverObserver {
 public:
  virtual ~ReceiverObserver() = default;
  virtual void on_decoded(const DecodedRange& range) = 0;
  /// This node has published the file. A crash can omit the call, so the delivery store is the authority.
  virtual void on_released(const ReleasedFile& file, TimePoint now) = 0;
  /// Returns the prefix of a stream whose first symbol is decoded but stores no bytes, as in a simulation.
  [[nodiscard]] virtual ByteView get_omitted_prefix(std::uint64_t /*stream_id*/) const { return {}; }
};

/// Runs on the node's thread.
class Receiver {
 public:
  Receiver(const ReceiverSettings& settings, CatalogStore& store, FileSystem& scratch, Credentials& credentials,
           Executor& executor, ReceiverObserver* observer, std::uint64_t seed, TimePoint now);
  ~Receiver();

  void set_wall_clock(WallClock wall_clock);
  /// Tenants share a slow store by their weights. The default is 1.
  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// A node that hears no neighbor may have been revoked, so it keeps its decoded segments and signs no release.
  void set_isolated(bool is_isolated);

  /// Replaces the keys that decrypt streams. A stream with another key waits. If `is_complete`, no further key is
  /// expected, and the streams that have waited since the previous such call are rejected.
  void set_stream_keys(const StreamPrivateKeys& keys, bool is_complete, TimePoint now);
  /// The source of a stream that is rejected for its key gets `document`.
  void set_key_announcement(const std::string& document);
  /// Returns the unverified stream keys that a source has sent since the previous call, or an empty string.
  std::string take_key_announcement();
  void handle_batch(SymbolBatch batch, TimePoint now);
  /// `payloads` are those of one GroundRequest that a station has assigned to this node.
  void handle_queries(const ReturnRoute& route, std::vector<Bytes> payloads, TimePoint now);

  /// Runs the timers and starts store operations. Call it in every poll of the node, then poll_reply() until nullopt.
  void poll(TimePoint now);
  std::optional<GroundReply> poll_reply();
  [[nodiscard]] OptionalTime get_wake_time() const;

  /// True while the node cannot keep up: its scratch disk is too slow, all its stores are down, or all are slow and
  /// their queue is full. The node then withholds credit from the stations. One slow store of several is no cause.
  [[nodiscard]] bool is_backlogged() const;
  /// Adds a fault for each slow store.
  void add_faults(std::vector<ComponentFault>& faults) const;
  [[nodiscard]] const ReceiverCounters& get_counters() const;
  [[nodiscard]] StoreMonitor& get_store_monitor();
  [[nodiscard]] const WriteTimer& get_write_timer() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace crossflow
