#include "storage/store/publication_verifier.hpp"

#include "storage/file_system/file_hash.hpp"

namespace crossflow {

Result<> PublicationVerifier::verify_content(const Attempt& attempt, const ReleaseInfo& release, File& content,
                                             WallTime modification_time) {
  constexpr std::size_t kMaxAttemptCount = 100'000;
  const auto make_failure = [&](ErrorCode code, std::string_view state) {
    return make_error(code, "{} was modified after its commit, and {}", attempt.get_key(kStagingArea), state);
  };
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return make_failure(ErrorCode::Conflict, "waits for another read-back");
  if (progress_.size() > kMaxAttemptCount) progress_.clear();
  Progress& progress = progress_[attempt.id];
  if (progress.modification_time != modification_time) progress = {.modification_time = modification_time};
  if (progress.digest == release.sha256) return {};
  if (progress.digest) return make_failure(ErrorCode::Corrupt, "does not match the sha256 of its ledger record");

  const std::uint64_t size = std::min(bytes_per_call_, release.size - progress.offset);
  RETURN_IF_ERROR(hash_content(progress.hash, size, [&](std::uint64_t /*chunk_offset*/, MutableByteView chunk) {
    return content.read_bytes(progress.offset, chunk).map([&] { progress.offset += chunk.size(); });
  }));
  if (progress.offset == release.size) progress.digest = progress.hash.finish();
  return make_failure(ErrorCode::Conflict, "is being read back");
}

}  // namespace crossflow
