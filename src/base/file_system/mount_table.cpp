#include "base/file_system/mount_table.hpp"

#include <libmount.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>

#include "base/core/posix.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// Returns nullopt unless `path` is `prefix` or is below it.
std::optional<fs::path> replace_prefix(const fs::path& path, const fs::path& prefix, const fs::path& new_prefix) {
  const fs::path rest = path.lexically_relative(prefix);
  if (rest.empty() || *rest.begin() == "..") return std::nullopt;
  return rest == "." ? new_prefix : new_prefix / rest;
}

}  // namespace

Result<MountTable> MountTable::read(const char* table_path) {
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(mnt_new_table_from_file(table_path),
                                                                        mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  if (!table || !iterator) return make_errno_error(ErrorCode::Io, "cannot read {}", table_path);
  MountTable result;
  for (libmnt_fs* mount = nullptr; mnt_table_next_fs(table.get(), iterator.get(), &mount) == 0;)
    result.mounts_.push_back({mnt_fs_get_devno(mount), mnt_fs_get_root(mount), mnt_fs_get_target(mount)});
  return result;
}

bool MountTable::has_mount_point(const fs::path& path) const {
  return std::ranges::find(mounts_, path, &Mount::mount_point) != mounts_.end();
}

fs::path MountTable::find_mount_point(const fs::path& path) const {
  // By mount point, so ancestors come first: the device, and where `path` is in its volume.
  std::map<fs::path, std::pair<dev_t, fs::path>> sources;
  for (const Mount& mount : mounts_) {
    if (const auto volume_path = replace_prefix(path, mount.mount_point, mount.root))
      sources[mount.mount_point] = {mount.device, *volume_path};
  }
  if (sources.empty()) return "/";
  auto source = std::prev(sources.end());
  while (source != sources.begin() && std::prev(source)->second == source->second) --source;
  return source->first;
}

std::vector<fs::path> MountTable::list_aliases(const fs::path& path) const {
  std::vector<fs::path> aliases{path};
  for (const Mount& mount : mounts_) {
    const auto volume_path = mount.root == "/" ? std::nullopt : replace_prefix(path, mount.mount_point, mount.root);
    if (!volume_path) continue;
    for (const Mount& other : mounts_) {
      if (&other == &mount || other.device != mount.device) continue;
      if (const auto alias = replace_prefix(*volume_path, other.root, other.mount_point)) aliases.push_back(*alias);
    }
  }
  return aliases;
}

}  // namespace crossflow
