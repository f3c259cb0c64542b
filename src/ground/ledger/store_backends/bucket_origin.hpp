// Recognizes a copy of an S3 store, as store_origin.hpp does for a directory. The server sets an object's
// Last-Modified, so a copy has another one.
//
//   origin        empty, or kCopyText after an adoption; its Last-Modified identifies this copy of the store
//   origin-time   the Last-Modified of `origin` in the original store
//   copies/TIME   empty; created when a node first uses the copy whose `origin` has that time
//   ledger/TENANT/.FILE_ID.ATTEMPT_ID.copy   the ID of the copy, for a record whose times may not follow its first use
#pragma once

#include <atomic>
#include <mutex>

#include "ground/s3/s3_client.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. Creates the records that are absent.
class BucketOrigin {
 public:
  BucketOrigin(StoreBackend& backend, S3Client& client) : backend_(backend), client_(client) {}

  struct Copy {
    std::string id;
    std::int64_t first_use_time_s = 0;
  };

  /// Returns nullopt for the original store.
  Result<std::optional<Copy>> find_copy();
  /// Sends no request. Returns whether find_copy(), which each store session calls as it opens, has seen a copy or
  /// has only failed.
  [[nodiscard]] bool may_be_copy() const { return verdict_ == Verdict::PossibleCopy; }
  /// Returns whether the ledger record of `attempt` was committed in this copy of the store.
  Result<bool> is_original_record(const CommittedAttempt& attempt);
  /// Call it for `attempts` that this process has just committed. Without its proof, a record only needs an operator's
  /// answer, so errors are ignored.
  void prove_early_records(std::span<const CommittedAttempt> attempts);
  /// In a copy of the store, records that the object `object_key` of `attempt` is present there, unless the times of
  /// its ledger record are proof enough. Creates no record in a store that lacks its origin, as during a restore.
  Result<> renew_proof(const Attempt& attempt, const std::string& object_key);

 private:
  Result<bool> is_committed_after(const CommittedAttempt& attempt, std::int64_t first_use_time_s);
  Result<S3Response> fetch_record(const std::string& key);
  /// Creates the record with the text of `make_text` if it is absent.
  Result<S3Response> fetch_or_create_record(const std::string& key,
                                            const std::function<Result<std::string>()>& make_text);

  StoreBackend& backend_;
  S3Client& client_;
  enum class Verdict : std::uint8_t { Unchecked, PossibleCopy, Original };
  std::atomic<Verdict> verdict_ = Verdict::Unchecked;
  std::mutex mutex_;
  std::optional<Copy> last_copy_;  ///< The latest copy that find_copy() has found.
  TimePoint last_copy_time_;       ///< When it first found that copy.
};

}  // namespace crossflow
