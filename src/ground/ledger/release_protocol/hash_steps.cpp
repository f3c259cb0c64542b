#include "ground/ledger/release_protocol/hash_steps.hpp"

#include <fmt/ranges.h>

#include <tuple>

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

/// A smaller file changes its ground node only after a fault, and a read then costs less than a request for every
/// segment.
constexpr std::uint64_t kMinRecordedSegmentCount = 65;
constexpr std::size_t kMaxRecentStepCount = 1 << 15;
constexpr std::size_t kMaxAttemptCount = 4096;
/// An empty record's name is one step, and a group record's text has the names of several.
constexpr std::string_view kRecordPrefix = "sha256";
constexpr std::string_view kGroupPrefix = "steps_";
constexpr std::size_t kGroupStepCount = 16;

}  // namespace

bool HashStepTable::has_records(const StagedFile& file) const {
  return backend_.has_free_reads() || file.get_segment_count() >= kMinRecordedSegmentCount;
}

void HashStepTable::add_step(const Attempt& attempt, const StagedFile& file, std::uint32_t index,
                             const Digest& segment_hash) {
  if (!file.hash_step) return;
  const Digest id = compute_segment_id(segment_hash, index * file.segment_bytes, file.size);
  std::unique_lock lock(mutex_);
  if (recent_steps_[0].size() == kMaxRecentStepCount) recent_steps_[1] = std::exchange(recent_steps_[0], {});
  recent_steps_[0][{attempt.id, id}] = *file.hash_step;
  if (!has_records(file)) return;
  const auto record = make_record(attempt, index,
                                  fmt::format("{}_{}_{}_{}", kRecordPrefix, to_hex(id), to_hex(file.hash_step->input),
                                              to_hex(file.hash_step->output)));
  lock.unlock();
  if (record) std::ignore = backend_.create_record(record->key, record->text);
}

std::optional<StoreRecord> HashStepTable::make_record(const Attempt& attempt, std::uint32_t index,
                                                      const std::string& name) {
  if (attempt_steps_.size() == kMaxAttemptCount) attempt_steps_.clear();
  auto& [count, unrecorded_names] = attempt_steps_[attempt.id];
  // Each node of a striped file gets about half of its segments at most. A node that gets them all will also commit the
  // file, so only a fault needs its records.
  const bool is_only_writer = ++count > 2 + index * 3 / 4 && index >= kGroupStepCount / 2;
  if (backend_.has_free_reads() || !is_only_writer) return StoreRecord{get_progress_key(attempt, name)};
  unrecorded_names.push_back(name);
  if (unrecorded_names.size() < kGroupStepCount) return std::nullopt;
  return StoreRecord{get_progress_key(attempt, fmt::format("{}{}", kGroupPrefix, index)),
                     fmt::format("{}\n", fmt::join(std::exchange(unrecorded_names, {}), "\n"))};
}

Result<FileHashSteps> HashStepTable::load_steps(const Attempt& attempt, const StagedFile& file,
                                                std::span<const ContentRange> segments) {
  FileHashSteps result{file.size};
  for (const ContentRange& segment : segments) {
    const Digest id = compute_segment_id(segment.sha256, segment.offset, file.size);
    const std::lock_guard lock(mutex_);
    for (const auto& steps : recent_steps_) {
      if (const auto position = steps.find({attempt.id, id}); position != steps.end()) {
        result.steps.emplace(id, position->second);
        break;
      }
    }
  }
  if (result.steps.size() == segments.size() || !has_records(file)) return result;
  ASSIGN_OR_RETURN(auto names, backend_.list_entries(attempt.get_key(kProgressArea)));
  std::vector<std::optional<std::string>> groups(names.size());
  const auto read_group = [&](std::size_t index) -> Result<> {
    if (!names[index].starts_with(kGroupPrefix)) return {};
    ASSIGN_OR_RETURN(groups[index], backend_.read_record(get_progress_key(attempt, names[index])));
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(names.size(), read_group, backend_.get_max_caller_count()).get_first_failure());
  for (const std::optional<std::string>& group : groups) {
    for (std::string_view lines = group ? std::string_view(*group) : ""; !lines.empty();)
      names.emplace_back(take_field(lines, '\n'));
  }
  for (std::string_view fields : names) {
    if (take_field(fields, '_') != kRecordPrefix) continue;
    const auto take_digest = [&] { return parse_hex(take_field(fields, '_')).and_then(to_digest); };
    const auto [id, input, output] = std::array{take_digest(), take_digest(), take_digest()};
    if (id && input && output) result.steps.emplace(*id, HashStep{*input, *output});
  }
  return result;
}

}  // namespace crossflow
