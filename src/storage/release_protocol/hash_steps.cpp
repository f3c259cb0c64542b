#include "storage/release_protocol/hash_steps.hpp"

#include <tuple>

#include "base/field_parser.hpp"

namespace crossflow {
namespace {

/// A smaller file changes its ground node only after a fault, and a read then costs less than a request for every
/// segment.
constexpr std::uint64_t kMinRecordedSegmentCount = 65;
constexpr std::size_t kMaxRecentStepCount = 1 << 15;
constexpr std::string_view kRecordPrefix = "sha256";

/// Covers everything but the chaining value that a step's output depends on.
Digest compute_segment_id(const Digest& segment_hash, std::uint64_t offset, std::uint64_t file_size) {
  return compute_sha256(as_byte_view(fmt::format("{}/{}/{}", to_hex(segment_hash), offset, file_size)));
}

}  // namespace

std::optional<Digest> FileHashSteps::find_output(const Sha256& hash, const ContentRange& segment) const {
  auto [position, end] = steps_.equal_range(compute_segment_id(segment.sha256, segment.offset, file_size_));
  for (; position != end; ++position) {
    if (position->second.input == hash.get_chaining_value()) return position->second.output;
  }
  return std::nullopt;
}

bool HashStepTable::has_records(const StagedFile& file) const {
  return backend_.has_free_reads() || file.get_segment_count() >= kMinRecordedSegmentCount;
}

void HashStepTable::add_step(const Attempt& attempt, const StagedFile& file, std::uint32_t index,
                             const Digest& segment_hash) {
  if (!file.hash_step) return;
  const Digest id = compute_segment_id(segment_hash, index * file.segment_bytes, file.size);
  if (has_records(file)) {
    const std::string name = fmt::format("{}_{}_{}_{}", kRecordPrefix, to_hex(id), to_hex(file.hash_step->input),
                                         to_hex(file.hash_step->output));
    std::ignore = backend_.create_record(get_progress_key(attempt, name), "");
  }
  const std::lock_guard lock(mutex_);
  if (recent_steps_[0].size() == kMaxRecentStepCount) recent_steps_[1] = std::exchange(recent_steps_[0], {});
  recent_steps_[0][id] = *file.hash_step;
}

Result<FileHashSteps> HashStepTable::load_steps(const Attempt& attempt, const StagedFile& file,
                                                std::span<const ContentRange> segments) {
  FileHashSteps result;
  result.file_size_ = file.size;
  for (const ContentRange& segment : segments) {
    const Digest id = compute_segment_id(segment.sha256, segment.offset, file.size);
    const std::lock_guard lock(mutex_);
    for (const auto& steps : recent_steps_) {
      if (const auto position = steps.find(id); position != steps.end()) {
        result.steps_.insert(*position);
        break;
      }
    }
  }
  if (result.steps_.size() == segments.size() || !has_records(file)) return result;
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(attempt.get_key(kProgressArea)));
  for (std::string_view fields : names) {
    if (take_field(fields, '_') != kRecordPrefix) continue;
    const auto take_digest = [&] { return parse_hex(take_field(fields, '_')).and_then(to_digest); };
    const auto [id, input, output] = std::array{take_digest(), take_digest(), take_digest()};
    if (id && input && output) result.steps_.emplace(*id, HashStep{*input, *output});
  }
  return result;
}

}  // namespace crossflow
