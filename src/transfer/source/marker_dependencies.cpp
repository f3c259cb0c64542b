#include "transfer/source/marker_dependencies.hpp"

namespace crossflow {
namespace {

/// Returns the key of the first `length` bytes of the record's name.
std::pair<std::uint64_t, std::int64_t> make_key(const SpoolRecord& record, std::size_t length) {
  const WatchOrigin& origin = record.origin;
  return {origin.watch_id ^ std::hash<std::string_view>()(std::string_view(record.name).substr(0, length)),
          origin.first_sequence != 0 ? origin.first_sequence : record.handle.sequence};
}

}  // namespace

std::vector<Transfer*> MarkerDependencies::update_transfer(Transfer& transfer) {
  const SpoolRecord& record = transfer.record;
  std::vector<Transfer*> changed_markers;
  if (record.origin.watch_id == 0) return changed_markers;
  const bool is_spooled = !is_final(record.status.state);
  if (record.origin.target_length) {
    const Key key = make_key(record, *record.origin.target_length);
    markers_.erase(key);
    if (is_spooled) markers_.emplace(key, &transfer);
  }
  for (std::size_t length = 0; length <= record.name.size(); ++length) {
    if (length != 0 && length != record.name.size() && record.name[length] != '/') continue;
    const Key key = make_key(record, length);
    const std::int64_t previous_sequence = find_first_sequence(key.first);
    files_.erase(key);
    if (is_spooled) files_.insert(key);
    const auto [low, high] = std::minmax({previous_sequence, find_first_sequence(key.first)});
    const auto end = markers_.upper_bound({key.first, high});
    for (auto marker = markers_.upper_bound({key.first, low}); marker != end; ++marker)
      changed_markers.push_back(marker->second);
  }
  return changed_markers;
}

bool MarkerDependencies::is_blocked(const Transfer& transfer) const {
  const std::optional<std::uint32_t>& target_length = transfer.record.origin.target_length;
  // The segments of an upload cannot complete a file.
  if (!target_length || transfer.is_upload()) return false;
  const auto [path_hash, sequence] = make_key(transfer.record, *target_length);
  return find_first_sequence(path_hash) < sequence;
}

std::int64_t MarkerDependencies::find_first_sequence(std::uint64_t path_hash) const {
  const auto first = files_.lower_bound({path_hash, 0});
  return first != files_.end() && first->first == path_hash ? first->second : INT64_MAX;
}

}  // namespace crossflow
