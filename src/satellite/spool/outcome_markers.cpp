#include "satellite/spool/outcome_markers.hpp"

#include <tuple>

namespace crossflow {
namespace {

constexpr std::string_view kMarkerPrefix = "outcome-";

std::string format_marker_name(const SpoolRecord& record, SpoolState state) {
  return fmt::format("{}{:016x}-{}-{}.{}", kMarkerPrefix, record.handle.pack, record.handle.entry_offset,
                     Duration(record.accept_time.time_since_epoch()).count(),
                     state == SpoolState::Acknowledged ? "acknowledged" : "cancelled");
}

}  // namespace

Result<> OutcomeMarkers::load_markers() {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_directory(directory_));
  names_ = {names.begin(), names.end()};
  std::erase_if(names_, [](const std::string& name) { return !name.starts_with(kMarkerPrefix); });
  unindexed_records_.clear();
  return {};
}

void OutcomeMarkers::apply_marker(StoredRecord& stored) {
  if (names_.empty() || is_final(stored.record.status.state)) return;
  for (const SpoolState state : {SpoolState::Acknowledged, SpoolState::Cancelled}) {
    if (!names_.contains(format_marker_name(stored.record, state))) continue;
    stored.record.status.state = state;
    stored.record.status.failure_reason.clear();
    unindexed_records_.push_back(stored);
    return;
  }
}

Result<> OutcomeMarkers::add_records(std::span<const StoredRecord> records) {
  for (const StoredRecord& stored : records) {
    if (!is_final(stored.record.status.state)) continue;
    const std::string& name = *names_.insert(format_marker_name(stored.record, stored.record.status.state)).first;
    RETURN_IF_ERROR(file_system_.open_file(directory_ + "/" + name, OpenMode::Create));
  }
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  unindexed_records_.insert(unindexed_records_.end(), records.begin(), records.end());
  return {};
}

void OutcomeMarkers::remove_markers() {
  unindexed_records_ = {};
  // The next start removes what fails here.
  for (const std::string& name : std::exchange(names_, {}))
    std::ignore = file_system_.remove_path(directory_ + "/" + name);
}

}  // namespace crossflow
