#include "ground/store/read_back.hpp"

#include <utility>

#include "base/file_system/file_hash.hpp"

namespace crossflow {
namespace {

/// A bad sector needs the file again, but a transient error must not cause a retransmission.
constexpr int kMaxReadErrorCount = 3;
/// Steps follow each other at once unless the store fails, after which earlier reads prove nothing.
constexpr Duration kMaxStepInterval = 30min;
constexpr std::size_t kMaxAttemptCount = 100'000;

/// Adds `segment` to `hash`. Concurrent reads hide the latency of the store.
Result<> read_into_hash(Sha256& hash, File& content, const ContentRange& segment) {
  constexpr std::size_t kPieceBytes = 1 << 20;
  return hash_content(hash, segment.size, [&](std::uint64_t offset, MutableByteView chunk) {
    const auto read_piece = [&](std::size_t index) {
      const MutableByteView rest = chunk.subspan(index * kPieceBytes);
      return content.read_bytes(segment.offset + offset + index * kPieceBytes,
                                rest.first(std::min(rest.size(), kPieceBytes)));
    };
    return run_in_parallel((chunk.size() - 1) / kPieceBytes + 1, read_piece, content.get_max_reader_count())
        .get_first_failure();
  });
}

/// Leaves `hash` unchanged after an error.
Result<> advance_file_hash(Sha256& hash, File& content, std::span<const ContentRange> remaining_segments,
                           const FileHashCheck& check) {
  const ContentRange& segment = remaining_segments.front();
  const std::optional<Digest> output = check.steps.find_output(hash, segment);
  Sha256 next = hash;
  if (!output) RETURN_IF_ERROR(read_into_hash(next, content, segment));
  if (remaining_segments.size() > 1) {
    hash = output ? Sha256(*output, segment.offset + segment.size) : next;
    return {};
  }
  const Digest sha256 = output ? *output : next.finish();
  if (sha256 == check.sha256) return {};
  return make_error(ErrorCode::Corrupt, "the file has SHA-256 {}, expected {}", to_hex(sha256), to_hex(check.sha256));
}

}  // namespace

bool ReadBack::has_known_hash(std::span<const ContentRange> segments, const FileHashCheck& check) {
  std::optional<Digest> value = Sha256().get_chaining_value();
  for (const ContentRange& segment : segments) {
    if (value) value = check.steps.find_output(Sha256(*value, segment.offset), segment);
  }
  return value == check.sha256;
}

Result<std::optional<ChangeTime>> ReadBack::verify_segments(const Attempt& attempt, File& content,
                                                            std::span<const ContentRange> segments, WallTime now,
                                                            const FileHashCheck* check) {
  const Key key{attempt.id, segments.size()};
  Progress progress = get_progress(key, now);
  const std::size_t first_index = progress.next_index;
  const Result<> result = advance_pass(progress, content, segments, check);
  if (progress.next_index != first_index) progress.time = now;
  if (result) {
    const bool is_complete = progress.next_index >= segments.size();
    set_progress(key, is_complete ? std::nullopt : std::optional(progress));
    return is_complete ? std::optional(progress.change_time) : std::nullopt;
  }
  const Error& error = result.error();
  if (progress.unreadable_index != progress.next_index) progress.read_error_count = 0;
  const bool is_unreadable = error.code == ErrorCode::Io && ++progress.read_error_count == kMaxReadErrorCount;
  if (error.code != ErrorCode::Corrupt && !is_unreadable) {
    // A failing medium may damage what it has already returned. A store that is only busy or unreachable does not.
    if (error.code == ErrorCode::Io)
      progress = {.unreadable_index = progress.next_index, .read_error_count = progress.read_error_count, .time = now};
    set_progress(key, progress);
    return tl::make_unexpected(error);
  }
  set_progress(key, std::nullopt);
  return make_error(ErrorCode::Corrupt, "segment {} of {} is damaged, so its source must send the file again: {}",
                    progress.next_index, attempt.get_key(kStagingArea), error.message);
}

Result<> ReadBack::advance_pass(Progress& progress, File& content, std::span<const ContentRange> segments,
                                const FileHashCheck* check) const {
  ASSIGN_OR_RETURN(const ChangeTime change_time, content.get_change_time());
  if (std::exchange(progress.change_time, change_time) != change_time) {
    progress.next_index = 0;
    progress.file_hash = Sha256();
  }
  const std::size_t first_index = progress.next_index;
  std::size_t count = 0;
  for (std::uint64_t size = 0; first_index + count < segments.size() && size < bytes_per_call_; ++count)
    size += segments[first_index + count].size;

  const auto verify_segment = [&](std::size_t index) -> Result<> {
    ASSIGN_OR_RETURN(const bool is_intact, content_handler_.verify_range(content, segments[first_index + index]));
    if (is_intact) return {};
    return make_error(ErrorCode::Corrupt, "its checksum has changed");
  };
  BatchResults results = check != nullptr && check->are_segments_verified
                             ? BatchResults(count)
                             : run_in_parallel(count, verify_segment, content.get_max_reader_count());
  for (std::size_t index = 0; index < count; ++index) {
    RETURN_IF_ERROR(results[index]);
    if (check != nullptr)
      RETURN_IF_ERROR(advance_file_hash(progress.file_hash, content, segments.subspan(first_index + index), *check));
    ++progress.next_index;
  }
  return {};
}

ReadBack::Progress ReadBack::get_progress(const Key& key, WallTime now) {
  const std::lock_guard lock(mutex_);
  const auto position = progress_.find(key);
  if (position == progress_.end() || now - position->second.time > kMaxStepInterval) return {.time = now};
  return position->second;
}

void ReadBack::set_progress(const Key& key, const std::optional<Progress>& progress) {
  const std::lock_guard lock(mutex_);
  if (progress_.size() == kMaxAttemptCount) progress_.clear();
  progress_.erase(key);
  if (progress) progress_.emplace(key, *progress);
}

}  // namespace crossflow
