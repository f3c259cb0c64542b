// What one process knows of the uploads to a remote store, so that a segment costs one request.
#pragma once

#include "storage/store/staging.hpp"

namespace crossflow {

/// Thread-safe. An outdated entry can only waste a write or delay a commit, because a commit reads the store itself.
class UploadCache {
 public:
  /// Also returns nullopt after every few uses, so that the caller notices a cancellation or a newer election.
  std::optional<Election> use_election(const StagedFile& file);
  void add_election(const Election& election);
  void remove_election(const DeliveryKey& key);

  /// Fails with Conflict if the segment at `index` is known to have another hash.
  Result<> start_write(const Election& election, std::uint32_t index, const Digest& hash);
  /// Returns the segments that are known to be stored, or nullopt if the caller should ask the store, because the
  /// upload may be complete.
  std::optional<std::vector<std::uint32_t>> finish_write(const Election& election, std::uint32_t index);
  /// Returns false if `election` is not the cached one.
  bool add_segments(const Election& election, const StoredSegments& segments);

 private:
  struct Segment {
    std::optional<Digest> hash;
    bool is_stored = false;
  };
  struct Entry {
    Election election;
    int remaining_use_count = 0;
    bool needs_listing = false;
    bool has_other_writer = false;
    std::map<std::uint32_t, Segment> segments;  ///< Those that are stored, or that this process has begun to write.
  };

  Entry* find_entry(const Election& election);

  std::mutex mutex_;
  std::map<DeliveryKey, Entry> entries_;
};

}  // namespace crossflow
