#include "releases/staging_roots.hpp"

#include <sys/stat.h>

namespace crossflow {
namespace {

bool is_same_directory(const FileDescriptor& first, const FileDescriptor& second) {
  struct stat first_status{};
  struct stat second_status{};
  return ::fstat(first.get(), &first_status) == 0 && ::fstat(second.get(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev && first_status.st_ino == second_status.st_ino;
}

}  // namespace

void StagingRoots::add_root(const std::string& copy_name, FileDescriptor root) {
  const std::lock_guard lock(mutex_);
  Root shared_root = latest_root_.lock();
  if (!shared_root || !is_same_directory(*shared_root, root))
    latest_root_ = shared_root = std::make_shared<const FileDescriptor>(std::move(root));
  roots_[copy_name] = std::move(shared_root);
}

StagingRoots::Root StagingRoots::find_root(const std::string& copy_name) {
  const std::lock_guard lock(mutex_);
  const auto entry = roots_.find(copy_name);
  return entry == roots_.end() ? nullptr : entry->second;
}

void StagingRoots::remove_roots(const std::string& name_prefix) {
  const std::lock_guard lock(mutex_);
  for (auto entry = roots_.lower_bound(name_prefix); entry != roots_.end() && entry->first.starts_with(name_prefix);)
    entry = roots_.erase(entry);
}

}  // namespace crossflow
