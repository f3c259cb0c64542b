#include "satellite/watch/watch_status.hpp"

#include <ranges>
#include <utility>

#include "daemon/runtime/log.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {
namespace {

constexpr const char* kStateNames[] = {"rejected", "waiting", "waiting", "ignored"};
constexpr LogLevel kStateLevels[] = {LogLevel::Error, LogLevel::Info, LogLevel::Warning, LogLevel::Info};
constexpr std::array kWaitingStates = {EntryState::Waiting, EntryState::Blocked};
/// An idle watch looks for a request each second.
constexpr Duration kRequestTimeout = 3s;

std::string add_final_slash(const std::string& path) { return path.ends_with('/') ? path : path + '/'; }

bool is_waiting(EntryState state) { return std::ranges::count(kWaitingStates, state) != 0; }

std::size_t to_index(EntryState state) { return static_cast<std::size_t>(state); }

}  // namespace

void WatchStatus::record_entry(const std::string& name, EntryState state, const std::string& reason) {
  if (record_reason(name, state, reason) && is_waiting(state)) observations.observe_file(directory_ + '/' + name);
}

bool WatchStatus::record_reason(const std::string& name, EntryState state, const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  Reasons& reasons = reasons_[to_index(state)];
  if (const auto entry = reasons.find(name); entry != reasons.end() && entry->second == reason) return true;
  for (Reasons& previous : reasons_) previous.erase(name);
  if (reasons.size() < kMaxRecordedEntries) {
    reasons.emplace(name, reason);
  } else if (omitted_names_ && is_waiting(state)) {
    omitted_names_->insert(name);
  }
  if (state == EntryState::Rejected) ++rejection_count;
  log_event(kStateLevels[to_index(state)], fmt::format("watch_entry_{}", kStateNames[to_index(state)]),
            {{"path", directory_ + '/' + name}, {"reason", reason}});
  return reasons.contains(name);
}

void WatchStatus::erase_entry(std::string_view name) {
  observations.erase_file(directory_ + '/' + std::string(name));
  const std::scoped_lock lock(mutex_);
  for (Reasons& reasons : reasons_) {
    if (const auto entry = reasons.find(name); entry != reasons.end()) reasons.erase(entry);
  }
}

void WatchStatus::erase_entries(const std::string& prefix) {
  observations.erase_files(directory_ + '/' + prefix);
  const std::scoped_lock lock(mutex_);
  for (Reasons& reasons : reasons_) erase_prefixed_entries(reasons, prefix);
}

bool WatchStatus::has_blocked_entry(const std::string& name, const std::string& excluded_name) const {
  const std::scoped_lock lock(mutex_);
  return has_entry_within(reasons_[to_index(EntryState::Rejected)], name, excluded_name) ||
         has_entry_within(reasons_[to_index(EntryState::Blocked)], name, excluded_name);
}

std::vector<std::string> WatchStatus::list_names() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const Reasons& reasons : reasons_) {
    for (const auto& [name, reason] : reasons) names.push_back(name);
  }
  return names;
}

Result<std::size_t> WatchStatus::declare_finished(const std::string& path,
                                                  std::function<bool(const std::string&)> is_selected) {
  if (!add_final_slash(path).starts_with(add_final_slash(directory_))) return 0;
  std::unique_lock lock(mutex_);
  CROSSFLOW_CHECK(!request_);
  std::future file_count = request_.emplace(DeclarationRequest{path, std::move(is_selected)}).file_count.get_future();
  lock.unlock();
  if (file_count.wait_for(kRequestTimeout) != std::future_status::ready && take_request())
    return make_error(ErrorCode::Unavailable, "the watch of {} is busy", directory_);
  return file_count.get();
}

std::optional<DeclarationRequest> WatchStatus::take_request() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(request_, std::nullopt);
}

std::map<std::string, Digest> WatchStatus::select_files(const DeclarationRequest& request,
                                                        const std::function<void()>& scan_tree) {
  std::unique_lock lock(mutex_);
  omitted_names_.emplace();
  lock.unlock();
  scan_tree();
  lock.lock();
  std::set<std::string> names = std::exchange(omitted_names_, std::nullopt).value_or(std::set<std::string>());
  for (const EntryState state : kWaitingStates)
    std::ranges::copy(std::views::keys(reasons_[to_index(state)]), std::inserter(names, names.end()));
  lock.unlock();
  const std::string prefix = add_final_slash(request.path);
  std::map<std::string, Digest> files;
  for (const std::string& name : names) {
    const std::string file_path = directory_ + '/' + name;
    struct stat status{};
    if ((file_path + '/').starts_with(prefix) && lstat(file_path.c_str(), &status) == 0 &&
        request.is_selected(file_path))
      files.emplace(name, compute_fingerprint(name, status));
  }
  return files;
}

WatchReport WatchStatus::get_report() const {
  const std::scoped_lock lock(mutex_);
  WatchReport report{directory_, tenant_, pending_count,
                     reasons_[to_index(EntryState::Rejected)].size() + reasons_[to_index(EntryState::Blocked)].size(),
                     reasons_[to_index(EntryState::Ignored)].size()};
  for (std::size_t index = 0; index < reasons_.size(); ++index) {
    for (const auto& [name, reason] : reasons_[index] | std::views::take(kMaxListedEntries))
      report.entries.push_back({name, kStateNames[index], reason});
  }
  return report;
}

}  // namespace crossflow
