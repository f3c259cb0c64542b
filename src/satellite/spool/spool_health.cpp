#include "satellite/spool/spool_health.hpp"

#include <fmt/format.h>

#include <utility>

namespace crossflow {

void SpoolHealth::edit_state(const std::function<void(State&)>& edit) {
  const std::lock_guard lock(mutex_);
  edit(state_);
  has_faults_ =
      state_.error || !state_.unidentified_names.empty() || !state_.read_errors.empty() || state_.has_lost_files;
  has_warnings_ = !state_.warnings.empty();
}

Result<> SpoolHealth::check_available() const {
  const std::lock_guard lock(mutex_);
  if (!state_.error) return {};
  return make_error(ErrorCode::Unavailable, "the spool is unavailable: {}", state_.error->message);
}

bool SpoolHealth::is_unidentified(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return state_.unidentified_names.contains(name);
}

std::vector<std::string> SpoolHealth::list_faults() const {
  constexpr std::ptrdiff_t kMaxListedNames = 5;
  std::vector<std::string> faults;
  if (const Result<> result = check_available(); !result) faults.push_back(result.error().message);
  const std::lock_guard lock(mutex_);
  // During a migration, content files that are not imported yet have no description.
  if (const std::set<std::string>& names = state_.unidentified_names; !names.empty() && !state_.error) {
    const auto listed_end = std::next(names.begin(), std::min(std::ssize(names), kMaxListedNames));
    faults.push_back(fmt::format(
        "{} has content that no intact record describes, which is kept for 'crossflow fleet send-unidentified' "
        "and 'crossflow fleet remove-unidentified': {}{}",
        content_directory_, fmt::join(names.begin(), listed_end, ", "), listed_end == names.end() ? "" : " and more"));
  }
  if (!state_.read_errors.empty()) {
    faults.push_back(fmt::format("a pack is kept but not fully recovered; repair the volume and restart the node: {}",
                                 state_.read_errors.front()));
  }
  if (state_.has_lost_files) {
    faults.push_back(
        fmt::format("{} lacks files that the spool has accepted; `crossflow status --state failed` lists them",
                    content_directory_));
  }
  return faults;
}

std::vector<std::string> SpoolHealth::take_warnings() {
  std::vector<std::string> warnings;
  if (has_warnings_) edit_state([&](State& state) { warnings = std::exchange(state.warnings, {}); });
  return warnings;
}

}  // namespace crossflow
