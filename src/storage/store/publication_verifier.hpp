// Hashes committed files that were modified while their publication was delayed.
#pragma once

#include <map>

#include "crypto/sha256.hpp"
#include "storage/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. Progress and results are in memory, so repeated queries read a file only once.
class PublicationVerifier {
 public:
  explicit PublicationVerifier(std::uint64_t bytes_per_call) : bytes_per_call_(bytes_per_call) {}

  /// Fails with Corrupt if `content` does not match release.sha256. Until that is known, each call reads up to
  /// `bytes_per_call` and fails with Conflict, because Unavailable would count as an outage of the whole store.
  /// Another `modification_time` starts the hash again.
  Result<> verify_content(const Attempt& attempt, const ReleaseInfo& release, File& content,
                          WallTime modification_time);

 private:
  struct Progress {
    WallTime modification_time;
    std::uint64_t offset = 0;
    Sha256 hash;
    std::optional<Digest> digest;
  };

  const std::uint64_t bytes_per_call_;
  std::mutex mutex_;
  std::map<std::string, Progress> progress_;  ///< By attempt ID.
};

}  // namespace crossflow
