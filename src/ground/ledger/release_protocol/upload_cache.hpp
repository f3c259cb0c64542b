// What one process knows of the uploads to a remote store, so that a segment costs one request.
#pragma once

#include "ground/ledger/release_protocol/staging.hpp"

namespace crossflow {

struct UploadProgress {
  Registration registration;
  StoredSegments segments;
  bool may_have_lease = true;
};

/// Thread-safe. An outdated entry can only waste a write or delay a commit, because the store itself decides a commit
/// and checks its parts.
class UploadCache {
 public:
  /// Also returns nullopt after every few uses, so that the caller notices a cancellation or a newer registration.
  std::optional<Registration> use_registration(const StagedFile& file);
  void add_registration(const Registration& registration);
  void remove_registration(const DeliveryKey& key);

  /// Returns false if the segment at `index` is known to have another hash.
  bool start_write(const Registration& registration, std::uint32_t index, const Digest& hash);
  /// Returns what is known to be stored, or nullopt if the caller should ask the store, because other processes may
  /// have stored the rest.
  std::optional<DeliveryStatus> finish_write(const Registration& registration, std::uint32_t index,
                                             std::string entity_tag);
  void set_manifest(const Registration& registration, ByteView manifest);
  std::optional<Bytes> find_manifest(const DeliveryKey& key);
  /// Returns the upload if this process alone has stored all of its segments.
  std::optional<UploadProgress> find_complete_upload(const StagedFile& file);
  /// Returns false if `registration` is not the cached one.
  bool add_segments(const Registration& registration, const StoredSegments& segments);

 private:
  struct Segment {
    std::optional<Digest> hash;
    bool is_stored = false;
    std::string entity_tag;
  };
  struct Entry {
    Registration registration;
    int remaining_use_count = 0;
    bool needs_listing = false;
    bool has_other_writer = false;
    bool was_listed = false;
    std::optional<Bytes> manifest;
    std::map<std::uint32_t, Segment> segments;  ///< Those that are stored, or that this process has begun to write.
  };

  Entry* find_entry(const Registration& registration);

  std::mutex mutex_;
  std::map<DeliveryKey, Entry> entries_;
};

}  // namespace crossflow
