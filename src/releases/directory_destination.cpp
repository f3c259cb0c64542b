// The tenant can write to this directory, so no symbolic link below it is followed. Each copy is staged in a
// private directory of its own. A handle of an earlier version names a plain file instead.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstdio>
#include <filesystem>
#include <tuple>

#include "base/posix.hpp"
#include "crypto/secure_random.hpp"
#include "releases/destination.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
constexpr std::string_view kStagedPrefix = ".partial-";
/// Marks a staged copy that may have been published by a hard link.
constexpr const char* kLinkedSuffix = ".linked";
/// A recursive scan that skips hidden file names skips this one too.
constexpr const char* kStagedName = ".partial-content";

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

std::string get_plain_staged_name(const std::string& handle) {
  return fmt::format("{}{}", kStagedPrefix, handle.substr(0, handle.find('/')));
}

/// The suffix keeps an earlier version from publishing the directory itself.
std::string get_staging_name(const std::string& handle) { return get_plain_staged_name(handle) + ".d"; }

struct StagedCopy {
  FileDescriptor directory;  ///< Empty if the copy has no staging directory.
  std::string path;
};

Result<StagedCopy> locate_staged_copy(const FileDescriptor& root, const std::string& handle) {
  const std::string name = get_staging_name(handle);
  FileDescriptor directory(::openat(root.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW));
  if (!directory && errno != ENOENT) return make_errno_error(ErrorCode::Io, "cannot open {} in the destination", name);
  std::string path = directory ? get_descriptor_path(directory) + "/" + kStagedName
                               : get_descriptor_path(root) + "/" + get_plain_staged_name(handle);
  return StagedCopy{std::move(directory), std::move(path)};
}

Result<> remove_staged_copy(const FileDescriptor& root, const std::string& handle) {
  ASSIGN_OR_RETURN(const StagedCopy copy, locate_staged_copy(root, handle));
  const std::string directory_path = get_descriptor_path(root) + "/" + get_staging_name(handle);
  for (const std::string& path : {copy.path, copy.path + kLinkedSuffix, directory_path})
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, get_posix_file_system().remove_path(path)));
  return {};
}

/// Durably creates the directories above `path`, and opens the last. Fails with AlreadyExists if a file has its name.
Result<FileDescriptor> open_parent_directory(const FileDescriptor& root, const std::string& path) {
  FileDescriptor directory(::openat(root.get(), ".", kDirectoryFlags));
  for (const fs::path& name : fs::path(path).parent_path()) {
    if (!directory) break;
    const bool exists =
        (::mkdirat(directory.get(), name.c_str(), 0777) == 0 || errno == EEXIST) && ::fsync(directory.get()) == 0;
    directory = FileDescriptor(exists ? ::openat(directory.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW) : -1);
  }
  if (directory) return directory;
  return make_errno_error(errno == ENOTDIR || errno == ELOOP ? ErrorCode::AlreadyExists : ErrorCode::Io,
                          "cannot create the directory of {} in the destination", path);
}

/// Fails with AlreadyExists if `path` exists.
Result<> move_staged_copy(const std::string& staged_path, const std::string& path) {
  if (::renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) return {};
  if (errno != EINVAL && errno != ENOSYS)
    return make_errno_error(errno == EEXIST ? ErrorCode::AlreadyExists : ErrorCode::Io, "cannot rename {}",
                            staged_path);
  // NFS and FUSE lack RENAME_NOREPLACE. A link does not consume the copy, so a rename does that first.
  FileSystem& file_system = get_posix_file_system();
  const std::string linked_path = staged_path + kLinkedSuffix;
  RETURN_IF_ERROR(file_system.rename_path(staged_path, linked_path));
  Result<> result = file_system.link_file(linked_path, path);
  RETURN_IF_ERROR(result ? file_system.remove_path(linked_path) : file_system.rename_path(linked_path, staged_path));
  return result;
}

class DirectoryDestination final : public Destination {
 public:
  DirectoryDestination(std::string root, DirectoryCheck check_directory, std::optional<uid_t> staging_owner)
      : root_(std::move(root)), check_directory_(std::move(check_directory)), staging_owner_(staging_owner) {}

  [[nodiscard]] std::string get_location() const override { return root_; }

  Result<bool> has_path(const std::string& path) override {
    if (path.starts_with(kStagedPrefix)) return true;
    fs::path current = root_;
    struct stat root_status{};
    if (::stat(root_.c_str(), &root_status) != 0) return make_write_error();
    for (const fs::path& name : fs::path(path)) {
      struct statx status{};
      current /= name;
      if (::statx(AT_FDCWD, current.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0) {
        if (errno == ENOENT || errno == ENAMETOOLONG) return errno == ENAMETOOLONG;
        return make_errno_error(ErrorCode::Io, "cannot access {}", current.string());
      }
      // A staged copy cannot be renamed into another mount or subvolume.
      if (!S_ISDIR(status.stx_mode) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
          makedev(status.stx_dev_major, status.stx_dev_minor) != root_status.st_dev)
        break;
    }
    return true;
  }

  Result<bool> has_content(const std::string& path, const ReleaseInfo& release) override {
    ASSIGN_OR_RETURN(const FileDescriptor root, open_root());
    const auto file = get_posix_file_system().open_untrusted_file(get_descriptor_path(root), path);
    ASSIGN_OR_RETURN(const bool is_match, matches_release(file, release));
    if (!is_match) return false;
    RETURN_IF_ERROR((*file)->sync_data());
    ASSIGN_OR_RETURN(const FileDescriptor directory, open_parent_directory(root, path));
    RETURN_IF_ERROR(sync_descriptor(directory));
    return true;
  }

  Result<std::string> start_copy(const std::string& /*path*/) override {
    return fmt::format("{:016x}", draw_secure_seed());
  }

  Result<std::string> stage_copy(const std::string& /*path*/, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override {
    ASSIGN_OR_RETURN(const FileDescriptor root, open_root());
    if (::mkdirat(root.get(), get_staging_name(handle).c_str(), 0700) != 0) return make_write_error();
    ASSIGN_OR_RETURN(const StagedCopy staged, locate_staged_copy(root, handle));
    const int directory = staged.directory.get();
    if (staging_owner_) std::ignore = ::fchown(directory, *staging_owner_, static_cast<gid_t>(-1));
    // Where the volume allows it, the copy has no name until it is complete, so not even root can take a part of it.
    FileDescriptor copy(::openat(directory, ".", O_WRONLY | O_TMPFILE | O_CLOEXEC, 0666));
    const bool needs_link = static_cast<bool>(copy);
    if (!copy) copy = FileDescriptor(::openat(directory, kStagedName, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!copy) return make_write_error();
    RETURN_IF_ERROR(verify_content(content, release, [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
      while (!chunk.empty()) {
        const ssize_t count = TEMP_FAILURE_RETRY(::write(copy.get(), chunk.data(), chunk.size()));
        if (count < 0) return make_write_error();
        chunk = chunk.subspan(count);
      }
      return {};
    }));
    if (needs_link &&
        ::linkat(AT_FDCWD, get_descriptor_path(copy).c_str(), directory, kStagedName, AT_SYMLINK_FOLLOW) != 0)
      return make_write_error();
    RETURN_IF_ERROR(sync_descriptor(copy));
    RETURN_IF_ERROR(sync_descriptor(staged.directory));
    RETURN_IF_ERROR(sync_descriptor(root));
    return handle;
  }

  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override {
    ASSIGN_OR_RETURN(const FileDescriptor root, open_root());
    ASSIGN_OR_RETURN(const StagedCopy staged, locate_staged_copy(root, handle));
    ASSIGN_OR_RETURN(const bool is_staged, get_posix_file_system().has_path(staged.path));
    struct stat status{};
    if (!is_staged && (::lstat((staged.path + kLinkedSuffix).c_str(), &status) != 0 || status.st_nlink < 2))
      return CopyOutcome::Absent;
    const Result<FileDescriptor> directory = open_parent_directory(root, path);
    const Result<> result = directory.and_then([&](const FileDescriptor& parent) {
      return is_staged ? move_staged_copy(staged.path, get_descriptor_path(parent) / fs::path(path).filename())
                       : Result<>();
    });
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
    if (!result) return CopyOutcome::Refused;
    std::ignore = remove_staged_copy(root, handle);  // An error must not hide the publication from the caller.
    RETURN_IF_ERROR(sync_descriptor(*directory));
    return CopyOutcome::Published;
  }

  Result<> discard_copy(const std::string& /*path*/, const std::string& handle) override {
    const FileDescriptor root(::open(root_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!root && errno != ENOENT) return make_write_error();
    return root ? remove_staged_copy(root, handle) : Result<>();
  }

 private:
  /// The descriptor stays on the checked volume, even if that is unmounted later.
  [[nodiscard]] Result<FileDescriptor> open_root() const {
    FileDescriptor root(::open(root_.c_str(), kDirectoryFlags));
    if (!root) return make_write_error();
    std::error_code error;
    const fs::path canonical_path = fs::canonical(root_, error);
    if (!error) RETURN_IF_ERROR(check_directory_(canonical_path));
    if (!error && fs::equivalent(canonical_path, get_descriptor_path(root), error)) return root;
    return make_error(ErrorCode::Io, "{} was replaced while it was opened", root_);
  }

  [[nodiscard]] tl::unexpected<Error> make_write_error() const {
    return make_errno_error(ErrorCode::Io, "cannot write to {}", root_);
  }

  [[nodiscard]] Result<> sync_descriptor(const FileDescriptor& descriptor) const {
    if (::fsync(descriptor.get()) != 0) return make_write_error();
    return {};
  }

  const std::string root_;
  const DirectoryCheck check_directory_;
  const std::optional<uid_t> staging_owner_;
};

}  // namespace

std::unique_ptr<Destination> make_directory_destination(const std::string& directory, DirectoryCheck check_directory,
                                                        std::optional<uid_t> staging_owner) {
  return std::make_unique<DirectoryDestination>((fs::current_path() / directory / "").lexically_normal().parent_path(),
                                                std::move(check_directory), staging_owner);
}

}  // namespace crossflow
