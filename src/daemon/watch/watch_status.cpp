#include "daemon/watch/watch_status.hpp"

#include <ranges>
#include <utility>

#include "daemon/runtime/log.hpp"
#include "daemon/watch/entry_rules.hpp"

namespace crossflow {
namespace {

constexpr const char* kStateNames[] = {"rejected", "waiting", "waiting", "waiting", "ignored"};
constexpr LogLevel kStateLevels[] = {LogLevel::Error, LogLevel::Info, LogLevel::Warning, LogLevel::Warning,
                                     LogLevel::Info};

std::size_t to_index(EntryState state) { return static_cast<std::size_t>(state); }

}  // namespace

void WatchStatus::record_entry(const std::string& name, EntryState state, const std::string& reason) {
  if (record_reason(name, state, reason) && state != EntryState::Rejected && state != EntryState::Ignored)
    observations.observe_file(directory_ + '/' + name);
}

bool WatchStatus::record_reason(const std::string& name, EntryState state, const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  Reasons& reasons = reasons_[to_index(state)];
  if (const auto entry = reasons.find(name); entry != reasons.end() && entry->second == reason) return true;
  for (Reasons& previous : reasons_) previous.erase(name);
  if (reasons.size() < kMaxRecordedEntries) reasons.emplace(name, reason);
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
  for (Reasons& reasons : reasons_) {
    for (auto entry = reasons.lower_bound(prefix); entry != reasons.end() && entry->first.starts_with(prefix);)
      entry = reasons.erase(entry);
  }
}

bool WatchStatus::has_rejected_entry(const std::string& name, const std::string& excluded_name) const {
  const std::scoped_lock lock(mutex_);
  return has_entry_within(reasons_[to_index(EntryState::Rejected)], name, excluded_name) ||
         has_entry_within(reasons_[to_index(EntryState::Ambiguous)], name, excluded_name);
}

std::vector<std::string> WatchStatus::list_names() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const Reasons& reasons : reasons_) {
    for (const auto& [name, reason] : reasons) names.push_back(name);
  }
  return names;
}

std::size_t WatchStatus::declare_finished(const std::string& path,
                                          const std::function<bool(const std::string&)>& is_selected) {
  const std::string prefix = path.ends_with('/') ? path : path + '/';
  if (!prefix.starts_with(directory_)) return 0;
  std::vector<std::string> names;
  std::unique_lock lock(mutex_);
  for (const EntryState state : {EntryState::Waiting, EntryState::Undeclared, EntryState::Ambiguous})
    std::ranges::copy(std::views::keys(reasons_[to_index(state)]), std::back_inserter(names));
  lock.unlock();
  std::map<std::string, Digest> files;
  for (const std::string& name : names) {
    const std::string file_path = directory_ + '/' + name;
    struct stat status{};
    if ((file_path + '/').starts_with(prefix) && lstat(file_path.c_str(), &status) == 0 && is_selected(file_path))
      files.emplace(name, compute_fingerprint(name, status));
  }
  lock.lock();
  for (const auto& [name, fingerprint] : files) declared_files_[name] = fingerprint;
  return files.size();
}

std::map<std::string, Digest> WatchStatus::take_declared_files() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(declared_files_, {});
}

WatchReport WatchStatus::get_report() const {
  const std::scoped_lock lock(mutex_);
  WatchReport report{directory_, tenant_, pending_count,
                     reasons_[to_index(EntryState::Rejected)].size() +
                         reasons_[to_index(EntryState::Undeclared)].size() +
                         reasons_[to_index(EntryState::Ambiguous)].size(),
                     reasons_[to_index(EntryState::Ignored)].size()};
  for (std::size_t index = 0; index < reasons_.size(); ++index) {
    for (const auto& [name, reason] : reasons_[index] | std::views::take(kMaxListedEntries))
      report.entries.push_back({name, kStateNames[index], reason});
  }
  return report;
}

}  // namespace crossflow
