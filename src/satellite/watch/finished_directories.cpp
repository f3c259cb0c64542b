#include "satellite/watch/finished_directories.hpp"

#include <sys/inotify.h>

#include "api/common/guarded_file.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {

void FinishedDirectories::record_change(const std::string& name, std::uint32_t mask, bool has_files) {
  if (!settings_.removes_files || settings_.completion != CompletionMode::Rename) return;
  if ((mask & (IN_DELETE | IN_MOVED_FROM)) != 0) renamed_names_.erase(name);
  if ((mask & (IN_CREATE | IN_MOVED_TO)) == 0 || name.find(kRemovalPrefix) != std::string::npos) return;
  // A producer that adds an entry still uses its directories.
  for (std::string_view parent = name; !parent.empty(); parent = get_parent_name(parent))
    renamed_names_.erase(std::string(parent));
  if ((mask & (IN_CREATE | IN_MOVED_TO | IN_ISDIR)) == (IN_MOVED_TO | IN_ISDIR) && has_files)
    renamed_names_.insert(name);
}

void FinishedDirectories::erase_absent_directories() {
  std::erase_if(renamed_names_, [&](const std::string& name) { return !read_entry_status(settings_, name); });
}

void FinishedDirectories::remove_emptied_directories(const WatchedFile& file) {
  std::string finished_name = find_marker_target(settings_, file.name).value_or("");
  if (file.statement && file.statement->marker_name) {
    const std::string target = find_marker_target(settings_, *file.statement->marker_name).value_or("");
    if (!target.empty() && (finished_name.empty() || is_within(finished_name, target))) finished_name = target;
  }
  for (std::string parent = file.name; !parent.empty(); parent.resize(get_parent_name(parent).size())) {
    if (renamed_names_.contains(parent)) finished_name = parent;
  }
  if (finished_name.empty()) return;
  const auto remove_parents = [&](std::string name) {
    do name.resize(get_parent_name(name).size());
    while (is_within(name, finished_name) &&
           remove_empty_directory(settings_, name, "the watch has emptied it, and " + finished_name + " is finished"));
  };
  for (const ChecksumLine& listed : file.listed_files) remove_parents(listed.name);
  remove_parents(file.name);
}

}  // namespace crossflow
