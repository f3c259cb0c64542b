#include "storage/store/upload_cache.hpp"

#include <utility>

namespace crossflow {
namespace {

/// Reading the ledger and the election again takes two requests, which adds 0.06 to each segment.
constexpr int kMaxUseCount = 32;
/// Sources send segments in order, so the last write of a file is usually among this many at its end. If it is not,
/// the source's file query finds the complete upload.
constexpr std::uint32_t kTailSegmentCount = 8;
constexpr std::size_t kMaxEntryCount = 16'384;

}  // namespace

std::optional<Election> UploadCache::use_election(const StagedFile& file) {
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(file.key);
  if (position == entries_.end()) return std::nullopt;
  Entry& entry = position->second;
  if (entry.remaining_use_count == 0 || entry.election.file != file) return std::nullopt;
  --entry.remaining_use_count;
  return entry.election;
}

void UploadCache::add_election(const Election& election) {
  const std::lock_guard lock(mutex_);
  if (find_entry(election) == nullptr) {
    if (entries_.size() == kMaxEntryCount) entries_.clear();
    entries_[election.file.key] = {.election = election, .needs_listing = !election.is_new};
  }
  entries_.at(election.file.key).remaining_use_count = kMaxUseCount;
}

void UploadCache::remove_election(const DeliveryKey& key) {
  const std::lock_guard lock(mutex_);
  entries_.erase(key);
}

Result<> UploadCache::start_write(const Election& election, std::uint32_t index, const Digest& hash) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(election);
  if (entry == nullptr) return {};
  const Digest known_hash = entry->segments.try_emplace(index, Segment{hash}).first->second.hash.value_or(hash);
  if (known_hash == hash) return {};
  return make_error(ErrorCode::Conflict, "segment {} has hash {}, expected {}", index, to_hex(hash),
                    to_hex(known_hash));
}

std::optional<std::vector<std::uint32_t>> UploadCache::finish_write(const Election& election, std::uint32_t index) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(election);
  if (entry == nullptr) return std::nullopt;
  entry->segments[index].is_stored = true;
  std::vector<std::uint32_t> stored_indices;
  std::uint32_t preceding_count = 0;
  for (const auto& [segment_index, segment] : entry->segments) {
    if (segment.is_stored) stored_indices.push_back(segment_index);
    if (segment_index < index) ++preceding_count;
  }
  const std::uint64_t segment_count = election.file.get_segment_count();
  if (std::exchange(entry->needs_listing, false) || stored_indices.size() >= segment_count) return std::nullopt;
  if (entry->segments.size() == segment_count) return stored_indices;  // This process is writing all the others.
  const bool may_have_other_writer = entry->has_other_writer || preceding_count < index;
  if (entry->segments.contains(segment_count - 1) ||
      (may_have_other_writer && index + kTailSegmentCount >= segment_count))
    return std::nullopt;
  return stored_indices;
}

bool UploadCache::add_segments(const Election& election, const StoredSegments& segments) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(election);
  if (entry == nullptr) return false;
  for (const auto& [index, segment] : segments)
    entry->has_other_writer |= entry->segments.insert_or_assign(index, Segment{segment.hash, true}).second;
  return true;
}

UploadCache::Entry* UploadCache::find_entry(const Election& election) {
  const auto position = entries_.find(election.file.key);
  const bool is_found =
      position != entries_.end() && position->second.election.upload.attempt.id == election.upload.attempt.id;
  return is_found ? &position->second : nullptr;
}

}  // namespace crossflow
