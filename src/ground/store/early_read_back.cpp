#include "ground/store/early_read_back.hpp"

namespace crossflow {
namespace {

/// A final read-back of a large file also reads its first segment this long before the commit.
constexpr Duration kMaxUploadDuration = 1min;
/// With more concurrent uploads, the final read-back of one overlaps the transfers of the others.
constexpr std::size_t kMaxUploadCount = 8;

}  // namespace

void EarlyReadBack::watch_upload(const Attempt& attempt, const std::string& path, std::uint64_t size) {
  const TimePoint now = TimePoint::clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(uploads_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  if (size < kMinFileBytes || uploads_.size() == kMaxUploadCount) return;
  if (auto watch = AccessWatch::start(path))
    uploads_.emplace(attempt.id, WatchedUpload{std::move(*watch), now + kMaxUploadDuration});
}

bool EarlyReadBack::is_watched(const Attempt& attempt) {
  const std::lock_guard lock(mutex_);
  const auto position = uploads_.find(attempt.id);
  return position != uploads_.end() && TimePoint::clock::now() < position->second.expiry_time &&
         !position->second.watch.has_foreign_access();
}

void EarlyReadBack::set_verified(const Attempt& attempt, std::uint32_t index, bool is_verified) {
  const std::lock_guard lock(mutex_);
  const auto position = uploads_.find(attempt.id);
  if (position == uploads_.end()) return;
  position->second.verified_indices.erase(index);
  if (is_verified) position->second.verified_indices.insert(index);
}

bool EarlyReadBack::finish_upload(const Attempt& attempt, std::uint64_t segment_count) {
  const bool is_valid = is_watched(attempt);
  std::unique_lock lock(mutex_);
  const auto upload = uploads_.extract(attempt.id);
  lock.unlock();
  return is_valid && upload && upload.mapped().verified_indices.size() == segment_count;
}

}  // namespace crossflow
