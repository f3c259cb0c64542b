#include "ground/destinations/staging_roots.hpp"

#include <sys/stat.h>
#include <sys/vfs.h>

namespace crossflow {
namespace {

bool is_same_directory(const FileDescriptor& first, const FileDescriptor& second) {
  struct stat first_status{};
  struct stat second_status{};
  return ::fstat(first.get(), &first_status) == 0 && ::fstat(second.get(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev && first_status.st_ino == second_status.st_ino;
}

/// As after the crash of a FUSE server. Unlike fstat(), fstatfs() is never answered from a cache.
bool is_disconnected(const FileDescriptor& directory) {
  struct statfs volume_status{};
  struct stat status{};
  return (::fstatfs(directory.get(), &volume_status) != 0 || ::fstat(directory.get(), &status) != 0) &&
         (errno == ENOTCONN || errno == ESTALE);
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
  std::unique_lock lock(mutex_);
  const auto entry = roots_.find(copy_name);
  Root root = entry == roots_.end() ? nullptr : entry->second;
  lock.unlock();
  if (!root || !is_disconnected(*root)) return root;
  lock.lock();
  std::erase_if(roots_, [&](const auto& other) { return other.second == root; });
  return nullptr;
}

void StagingRoots::remove_roots(const std::string& name_prefix) {
  const std::lock_guard lock(mutex_);
  for (auto entry = roots_.lower_bound(name_prefix); entry != roots_.end() && entry->first.starts_with(name_prefix);)
    entry = roots_.erase(entry);
}

}  // namespace crossflow
