#include "api/common/trusted_path.hpp"

#include <fcntl.h>

#include <climits>
#include <deque>
#include <filesystem>

#include "api/common/file_reader.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLinkCount = 40;  // As in path_resolution(7).

}  // namespace

Result<std::string> resolve_trusted_links(const std::string& path) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  if (error) return make_error(ErrorCode::InvalidArgument, "cannot resolve {:?}: {}", path, error.message());
  std::deque<fs::path> components(absolute_path.begin(), absolute_path.end());
  fs::path resolved;
  for (int link_count = 0; !components.empty();) {
    const fs::path entry_path = ((resolved / components.front()).lexically_normal() / "").parent_path();
    components.pop_front();
    // One descriptor gives the owner and the target, so both belong to the same link.
    const FileDescriptor entry(open(entry_path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    struct stat status{};
    if (!entry || fstat(entry.get(), &status) != 0 || !S_ISLNK(status.st_mode)) {
      resolved = entry_path;
      continue;
    }
    if (status.st_uid != 0 && status.st_uid != geteuid()) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} is a symbolic link of user {}; the node follows only links that root or its own user owns",
                        entry_path.string(), status.st_uid);
    }
    char buffer[PATH_MAX];
    const ssize_t size = readlinkat(entry.get(), "", buffer, sizeof(buffer));
    if (size < 0) return make_errno_error(ErrorCode::Io, "cannot read the link {}", entry_path.string());
    if (++link_count > kMaxLinkCount)
      return make_error(ErrorCode::InvalidArgument, "{} passes more than {} symbolic links", path, kMaxLinkCount);
    const fs::path target(buffer, buffer + size);
    components.insert(components.begin(), target.begin(), target.end());
  }
  return resolved.string();
}

Result<FileDescriptor> open_canonical_directory(const std::string& path) {
  FileDescriptor directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    const bool is_absent = errno == ENOENT || errno == ENOTDIR || errno == ELOOP;
    return make_errno_error(is_absent ? ErrorCode::NotFound : ErrorCode::Io, "cannot open the directory {}", path);
  }
  std::error_code error;
  const fs::path opened_path = fs::read_symlink(get_descriptor_path(directory.get()), error);
  if (error) return make_error(ErrorCode::Io, "cannot resolve the directory {}: {}", path, error.message());
  if (opened_path / "" != fs::path(path) / "")
    return make_error(ErrorCode::NotFound, "{} passes a symbolic link, or has been moved", path);
  return directory;
}

}  // namespace crossflow
