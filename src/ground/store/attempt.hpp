// How a store names and describes content that is not released yet.
#pragma once

#include <map>
#include <mutex>

#include "base/core/random.hpp"
#include "ground/store/batch_results.hpp"
#include "ground/store/delivery_store.hpp"

namespace crossflow {

/// One try at staging a file. Its ID is never used again, so a late writer cannot touch a newer attempt.
struct Attempt {
  /// The first character of an ID.
  static constexpr char kWholeFilePrefix = 'w';
  static constexpr char kRegisteredPrefix = 'u';

  FileKey file;
  std::string id;

  [[nodiscard]] bool is_registered() const { return id.starts_with(kRegisteredPrefix); }
  /// Returns `area`/TENANT/FILE_ID.ATTEMPT_ID.
  [[nodiscard]] std::string get_key(std::string_view area) const {
    return fmt::format("{}/{}/{}.{}", area, file.tenant, file.file_id, id);
  }
};

/// Holds the uploads of a directory store.
inline constexpr std::string_view kStagingArea = "staging";
/// Holds the blobs of a directory store, and their tombstones.
inline constexpr std::string_view kPublicationArea = "publishing";
/// Holds short-lived records. Removing one at any time can only make a call fail.
inline constexpr std::string_view kTemporaryArea = "temporary";

struct StoredSegment {
  std::optional<Digest> hash;  ///< nullopt if the store does not list it.
  std::optional<std::uint64_t> checksum;
  std::uint64_t size = 0;  ///< Set together with `checksum`.
  std::string entity_tag;  ///< Of a part of an incomplete upload to S3.
};
using StoredSegments = std::map<std::uint32_t, StoredSegment>;  ///< By index.

/// An attempt that receives segments.
struct Upload {
  Attempt attempt;
  std::string upload_id;  ///< The store's own handle.
};

/// Draws 128-bit hexadecimal names. Thread-safe.
class RandomNames {
 public:
  explicit RandomNames(std::uint64_t seed) : high_(derive_seed(seed, 0)), low_(derive_seed(seed, 1)) {}

  std::string draw_name() {
    const std::lock_guard lock(mutex_);
    return fmt::format("{:016x}{:016x}", high_(), low_());
  }

 private:
  std::mutex mutex_;
  Random high_;
  Random low_;
};

/// Fails with NotFound unless `content` has `expected_size`.
inline Result<> check_staged_size(File& content, const Attempt& attempt, std::uint64_t expected_size) {
  ASSIGN_OR_RETURN(const std::uint64_t size, content.get_size());
  if (size == expected_size) return {};
  return make_error(ErrorCode::NotFound, "{} has {} bytes, expected {}", attempt.get_key(kStagingArea), size,
                    expected_size);
}

}  // namespace crossflow
