#include "ground/ledger/release_protocol/upload_cache.hpp"

#include <utility>

namespace crossflow {
namespace {

/// Reading the ledger and the registration again takes two requests, which adds 0.03 to each segment.
constexpr int kMaxUseCount = 64;
/// Sources send segments in order, so the last write of a file is usually among this many at its end. If it is not,
/// the source's file query finds the complete upload.
constexpr std::uint32_t kTailSegmentCount = 8;
constexpr std::size_t kMaxEntryCount = 16'384;

}  // namespace

std::optional<Registration> UploadCache::use_registration(const StagedFile& file) {
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(file.key);
  if (position == entries_.end()) return std::nullopt;
  Entry& entry = position->second;
  if (entry.remaining_use_count == 0 || entry.registration.file != file) return std::nullopt;
  --entry.remaining_use_count;
  return entry.registration;
}

void UploadCache::add_registration(const Registration& registration) {
  const std::lock_guard lock(mutex_);
  if (find_entry(registration) == nullptr) {
    if (entries_.size() == kMaxEntryCount) entries_.clear();
    entries_[registration.file.key] = {.registration = registration, .needs_listing = !registration.is_new};
  }
  entries_.at(registration.file.key).remaining_use_count = kMaxUseCount;
}

void UploadCache::remove_registration(const DeliveryKey& key) {
  const std::lock_guard lock(mutex_);
  entries_.erase(key);
}

bool UploadCache::start_write(const Registration& registration, std::uint32_t index, const Digest& hash) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(registration);
  if (entry == nullptr) return true;
  const Digest known_hash = entry->segments.try_emplace(index, Segment{hash}).first->second.hash.value_or(hash);
  return known_hash == hash;
}

std::optional<DeliveryStatus> UploadCache::finish_write(const Registration& registration, std::uint32_t index,
                                                        std::string entity_tag) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(registration);
  if (entry == nullptr) return std::nullopt;
  entry->segments[index].is_stored = true;
  entry->segments[index].entity_tag = std::move(entity_tag);
  if (std::exchange(entry->needs_listing, false)) return std::nullopt;
  DeliveryStatus status{.has_manifest = entry->manifest.has_value()};
  for (const auto& [segment_index, segment] : entry->segments) {
    if (segment.is_stored) status.stored_segments.push_back(segment_index);
  }
  const std::size_t stored_count = status.stored_segments.size();
  const std::uint64_t segment_count = registration.file.get_segment_count();
  if (stored_count < entry->segments.size()) return status;  // The last of the running writes decides.
  if (stored_count == segment_count && status.has_manifest) return status;
  const std::uint32_t last_index = status.stored_segments.back();
  const bool may_have_other_writer = entry->has_other_writer || stored_count <= last_index;
  if (last_index + (may_have_other_writer ? kTailSegmentCount : 1) >= segment_count) return std::nullopt;
  return status;
}

void UploadCache::set_manifest(const Registration& registration, ByteView manifest) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(registration)) entry->manifest = to_bytes(manifest);
}

std::optional<Bytes> UploadCache::find_manifest(const DeliveryKey& key) {
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(key);
  return position == entries_.end() ? std::nullopt : position->second.manifest;
}

std::optional<UploadProgress> UploadCache::find_complete_upload(const StagedFile& file) {
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(file.key);
  if (position == entries_.end()) return std::nullopt;
  const Entry& entry = position->second;
  if (entry.registration.file != file || entry.segments.size() != file.get_segment_count()) return std::nullopt;
  UploadProgress upload{.registration = entry.registration, .may_have_lease = entry.was_listed};
  for (const auto& [index, segment] : entry.segments) {
    if (segment.entity_tag.empty()) return std::nullopt;
    upload.segments[index] = {.hash = segment.hash, .entity_tag = segment.entity_tag};
  }
  return upload;
}

bool UploadCache::add_segments(const Registration& registration, const StoredSegments& segments) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(registration);
  if (entry == nullptr) return false;
  entry->was_listed = true;
  for (const auto& [index, segment] : segments) {
    const auto [position, is_new] = entry->segments.try_emplace(index);
    position->second.hash = segment.hash;
    position->second.is_stored = true;
    entry->has_other_writer |= is_new;
  }
  return true;
}

UploadCache::Entry* UploadCache::find_entry(const Registration& registration) {
  const auto position = entries_.find(registration.file.key);
  const bool is_found =
      position != entries_.end() && position->second.registration.upload.attempt.id == registration.upload.attempt.id;
  return is_found ? &position->second : nullptr;
}

}  // namespace crossflow
