// Verifies staged content by reading it, in parallel and in steps of bounded duration.
#pragma once

#include <map>

#include "ground/store/attempt.hpp"
#include "ground/store/file_hash_steps.hpp"

namespace crossflow {

/// The SHA-256 that all segments together must have.
struct FileHashCheck {
  Digest sha256{};
  FileHashSteps steps;
  bool are_segments_verified = false;  ///< If so, only a segment without a step is read.
};

/// Blocking and thread-safe. Progress is only in memory, so a node never relies on what another process has read.
class ReadBack {
 public:
  explicit ReadBack(const DeliveryStoreSettings& settings)
      : content_handler_(*settings.content_handler), bytes_per_call_(settings.read_back_bytes_per_call) {}

  /// Returns whether check.steps alone yield check.sha256.
  static bool has_known_hash(std::span<const ContentRange> segments, const FileHashCheck& check);
  /// Verifies the next of `segments`. After the last one, it returns the change time that `content` had before the
  /// first, and the call after that starts again. So does a call that finds another change time, or that follows an
  /// I/O error or a long interval. Fails with Corrupt if a segment is damaged, or has been unreadable in several
  /// consecutive passes, or if the file fails `check`, which may be null.
  Result<std::optional<ChangeTime>> verify_segments(const Attempt& attempt, File& content,
                                                    std::span<const ContentRange> segments, WallTime now,
                                                    const FileHashCheck* check = nullptr);

 private:
  using Key = std::pair<std::string, std::size_t>;  ///< An attempt ID and a segment count.
  struct Progress {
    std::size_t next_index = 0;
    std::size_t unreadable_index = 0;  ///< The segment at which the previous pass failed.
    int read_error_count = 0;          ///< Consecutive passes that failed there.
    WallTime time;
    ChangeTime change_time = 0;
    Sha256 file_hash;  ///< Up to next_index.
  };

  Result<> advance_pass(Progress& progress, File& content, std::span<const ContentRange> segments,
                        const FileHashCheck* check) const;
  Progress get_progress(const Key& key, WallTime now);
  void set_progress(const Key& key, const std::optional<Progress>& progress);

  const ContentHandler& content_handler_;
  const std::uint64_t bytes_per_call_;
  std::mutex mutex_;
  std::map<Key, Progress> progress_;
};

}  // namespace crossflow
