#include "api/common/mount_table.hpp"

#include <algorithm>
#include <charconv>
#include <sstream>

#include "api/common/file_identity.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// The kernel writes white space and backslashes as a backslash and three octal digits.
std::string decode_escapes(std::string text) {
  for (std::size_t index = 0; index + 4 <= text.size(); ++index) {
    unsigned char byte = 0;
    if (text[index] == '\\' && std::from_chars(&text[index + 1], &text[index + 4], byte, 8).ec == std::errc())
      text.replace(index, 4, 1, static_cast<char>(byte));
  }
  return text;
}

fs::path replace_prefix(const fs::path& path, const fs::path& prefix, const fs::path& new_prefix) {
  return path == prefix ? new_prefix : new_prefix / path.lexically_relative(prefix);
}

}  // namespace

MountTable::MountTable(std::istream& input) {
  for (std::string line; std::getline(input, line);) {
    std::string id;
    std::string device;
    std::string root;
    std::string mount_point;
    if (std::istringstream(line) >> id >> id >> device >> root >> mount_point)
      mounts_.push_back({device, decode_escapes(root), decode_escapes(mount_point)});
  }
}

bool MountTable::has_mount_point(const fs::path& canonical_path) const {
  return std::ranges::find(mounts_, canonical_path, &Mount::mount_point) != mounts_.end();
}

std::vector<fs::path> MountTable::list_aliases(const fs::path& path) const {
  std::vector<fs::path> aliases{path};
  for (const Mount& mount : mounts_) {
    if (mount.root.native() == "/" || !is_within_directory(path, mount.mount_point)) continue;
    const fs::path volume_path = replace_prefix(path, mount.mount_point, mount.root);
    for (const Mount& other : mounts_) {
      if (&other != &mount && other.device == mount.device && is_within_directory(volume_path, other.root))
        aliases.push_back(replace_prefix(volume_path, other.root, other.mount_point));
    }
  }
  return aliases;
}

}  // namespace crossflow
