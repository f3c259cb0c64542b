// The tenant can write to this directory, so no symbolic link below it is followed. Copies are staged in one
// directory that the tenant can list but not change, and only their owner can read them there. A handle has the copy's
// name, and a second line with its final mode. If another user has that directory, a copy gets one of its own, and its
// handle a third line. A handle of an earlier version names a plain file, or a directory.
#include <acl/libacl.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstdio>
#include <filesystem>
#include <set>
#include <tuple>

#include "base/core/field_parser.hpp"
#include "base/core/posix.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/destinations/destination.hpp"
#include "ground/destinations/staging_roots.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
constexpr std::string_view kStagedPrefix = ".partial-";
/// Marks a staged copy that may have been published by a hard link.
constexpr const char* kLinkedSuffix = ".linked";
/// A recursive scan that skips hidden file names skips this one too.
constexpr const char* kStagedName = ".partial-content";
constexpr const char* kSharedStagingName = ".partial-staging.d";
constexpr const char* kOwnDirectoryLine = "own directory\n";
/// Another process, or the tenant, can remove that directory while it is empty.
constexpr int kMaxStagingTryCount = 5;
constexpr std::size_t kMaxRefusedPathCount = 4096;

/// Returns the code for the errno of a call that has tried to create a name.
ErrorCode get_creation_error_code() {
  if (errno == EINVAL || errno == EILSEQ) return ErrorCode::InvalidArgument;
  if (errno == EXDEV) return ErrorCode::Conflict;
  const bool is_occupied = errno == EEXIST || errno == ENOTDIR || errno == ELOOP;
  return is_occupied ? ErrorCode::AlreadyExists : ErrorCode::Io;
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

std::string get_plain_staged_name(const std::string& handle) {
  return fmt::format("{}{}", kStagedPrefix, handle.substr(0, handle.find_first_of("/\n")));
}

/// The suffix keeps an earlier version from publishing the directory itself.
std::string get_staging_name(const std::string& handle) { return get_plain_staged_name(handle) + ".d"; }

std::string get_entry_name(const std::string& handle, bool is_shared) {
  return is_shared ? get_plain_staged_name(handle) : kStagedName;
}

std::optional<mode_t> find_final_mode(std::string_view handle) {
  take_field(handle, '\n');
  mode_t mode = 0;
  return take_number(handle, '\n', mode) ? std::optional(mode & 0660) : std::nullopt;
}

bool uses_shared_directory(const std::string& handle) {
  return find_final_mode(handle) && !handle.ends_with(kOwnDirectoryLine);
}

struct StagingDirectory {
  FileDescriptor descriptor;
  bool is_shared = true;
};

struct StagedCopy {
  FileDescriptor directory;  ///< Empty if the copy has no staging directory.
  std::string path;
};

Result<StagedCopy> locate_staged_copy(const FileDescriptor& root, const std::string& handle, bool is_shared) {
  const std::string name = is_shared ? kSharedStagingName : get_staging_name(handle);
  FileDescriptor directory(::openat(root.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW));
  if (!directory && errno != ENOENT) return make_errno_error(ErrorCode::Io, "cannot open {} in the destination", name);
  std::string path = fmt::format("{}/{}", get_descriptor_path(directory ? directory : root),
                                 get_entry_name(handle, is_shared || !directory));
  return StagedCopy{std::move(directory), std::move(path)};
}

Result<> remove_staged_copy(const FileDescriptor& root, const std::string& handle, bool is_shared) {
  ASSIGN_OR_RETURN(const StagedCopy copy, locate_staged_copy(root, handle, is_shared));
  const std::string directory_path = get_descriptor_path(root) + "/" + get_staging_name(handle);
  for (const std::string& path : {copy.path, copy.path + kLinkedSuffix, directory_path})
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, get_posix_file_system().remove_path(path)));
  return {};
}

void try_change_owner(const FileDescriptor& descriptor, std::optional<uid_t> owner) {
  if (owner) std::ignore = ::fchown(descriptor.get(), *owner, static_cast<gid_t>(-1));
}

/// Gives the owner of the destination `root` the access that the group has to the new `entry`. Other users get none,
/// whatever the umask is. On a volume without ACLs, the tenant needs the entry's group.
void try_grant_destination_owner(const FileDescriptor& root, const FileDescriptor& entry) {
  struct stat root_status{};
  struct stat status{};
  if (::fstat(root.get(), &root_status) != 0 || ::fstat(entry.get(), &status) != 0 ||
      root_status.st_uid == status.st_uid || root_status.st_uid == 0)
    return;
  acl_t acl = acl_get_fd(entry.get());
  if (acl == nullptr) return;
  const auto add_entry = [&](acl_tag_t tag) {
    acl_entry_t added = nullptr;
    acl_permset_t permissions = nullptr;
    if (acl_create_entry(&acl, &added) != 0 || acl_get_permset(added, &permissions) != 0) return;
    acl_set_tag_type(added, tag);
    if (tag == ACL_USER) acl_set_qualifier(added, &root_status.st_uid);
    acl_add_perm(permissions, (status.st_mode & S_IRWXG) >> 3);
  };
  if (acl_equiv_mode(acl, nullptr) == 0) add_entry(ACL_MASK);
  add_entry(ACL_USER);
  if (acl_valid(acl) == 0) acl_set_fd(entry.get(), acl);  // Invalid if a default ACL has already named that user.
  acl_free(acl);
}

/// Creates the directory for `owner` unless it exists, and makes it durable. Sets errno if the result is empty.
FileDescriptor open_subdirectory(const FileDescriptor& root, const FileDescriptor& parent, const char* name,
                                 mode_t mode, std::optional<uid_t> owner) {
  const bool is_new = ::mkdirat(parent.get(), name, mode) == 0;
  if (!is_new && errno != EEXIST) return FileDescriptor(-1);
  FileDescriptor directory(::openat(parent.get(), name, kDirectoryFlags | O_NOFOLLOW));
  if (directory && is_new) {
    try_change_owner(directory, owner);
    try_grant_destination_owner(root, directory);
  }
  return directory && ::fsync(parent.get()) == 0 ? std::move(directory) : FileDescriptor(-1);
}

/// Durably creates the directories above `path`, and opens the last. Fails with AlreadyExists if a file has its name.
Result<FileDescriptor> open_parent_directory(const FileDescriptor& root, const std::string& path,
                                             std::optional<uid_t> owner) {
  FileDescriptor directory(::openat(root.get(), ".", kDirectoryFlags));
  for (const fs::path& name : fs::path(path).parent_path()) {
    if (directory) directory = open_subdirectory(root, directory, name.c_str(), 0770, owner);
  }
  if (directory) return directory;
  return make_errno_error(get_creation_error_code(), "cannot create the directory of {} in the destination", path);
}

bool is_access_denied(const std::string& path, int mode) {
  return ::access(path.c_str(), mode) != 0 && (errno == EACCES || errno == EPERM);  // EPERM: it is immutable.
}

/// Returns whether `path` exists, but is no directory that this process can read and write.
bool is_foreign_entry(const std::string& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && (!S_ISDIR(status.st_mode) || is_access_denied(path, R_OK | W_OK));
}

/// A tombstone is a whiteout that the rename of a publication leaves in place of the staged copy.
bool is_tombstone(const std::string& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && S_ISCHR(status.st_mode) && status.st_rdev == 0;
}

bool is_same_directory(const FileDescriptor& directory, const FileDescriptor& other) {
  const auto read_identity = [](const FileDescriptor& descriptor) {
    struct statx status{};
    ::statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_MNT_ID, &status);
    return std::tuple{status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
  };
  return read_identity(directory) == read_identity(other);
}

/// Fails with AlreadyExists if `path` exists, with Conflict if it is on another mount or has another directory quota,
/// and with InvalidArgument if its name is refused.
Result<> move_staged_copy(const std::string& staged_path, const std::string& path) {
  if (::renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) return {};
  if (errno != EINVAL && errno != ENOSYS)
    return make_errno_error(get_creation_error_code(), "cannot rename {}", staged_path);
  // NFS and FUSE lack RENAME_NOREPLACE. A link does not consume the copy, so a rename does that first.
  FileSystem& file_system = get_posix_file_system();
  const std::string linked_path = staged_path + kLinkedSuffix;
  RETURN_IF_ERROR(file_system.rename_path(staged_path, linked_path));
  Result<> result;
  if (::link(linked_path.c_str(), path.c_str()) != 0) {
    const bool lacks_links = errno == EPERM;
    result = make_errno_error(get_creation_error_code(), "cannot link {} to {}", linked_path, path);
    // FAT has no links, but it has the flag, so the first rename has failed for its name.
    if (lacks_links && ::renameat2(AT_FDCWD, linked_path.c_str(), AT_FDCWD, staged_path.c_str(), RENAME_NOREPLACE) == 0)
      return make_error(ErrorCode::InvalidArgument, "the volume refuses the name {}", path);
  }
  RETURN_IF_ERROR(result ? file_system.remove_path(linked_path) : file_system.rename_path(linked_path, staged_path));
  return result;
}

class DirectoryDestination final : public Destination {
 public:
  DirectoryDestination(std::string root, DirectoryCheck check_directory, std::optional<uid_t> staging_owner)
      : root_(std::move(root)), check_directory_(std::move(check_directory)), staging_owner_(staging_owner) {}

  ~DirectoryDestination() override { ::rmdir((root_ + "/" + kSharedStagingName).c_str()); }

  [[nodiscard]] std::string get_location() const override { return root_; }

  Result<bool> has_path(const std::string& path) override {
    if (path.starts_with(kStagedPrefix) || ends_with_refused_path(path)) return true;
    fs::path current = root_;
    struct stat root_status{};
    if (::stat(root_.c_str(), &root_status) != 0) return make_write_error();
    for (const fs::path& name : fs::path(path)) {
      struct statx status{};
      current /= name;
      if (::statx(AT_FDCWD, current.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0) {
        const bool is_nested = current.parent_path() != root_;
        if (errno == ENOENT) return is_nested && is_access_denied(current.parent_path(), W_OK);
        if (errno == ENAMETOOLONG || (errno == EACCES && is_nested)) return true;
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
    if (is_access_denied(get_descriptor_path(root) + "/" + path, R_OK)) return false;
    const auto file = get_posix_file_system().open_untrusted_file(get_descriptor_path(root), path);
    ASSIGN_OR_RETURN(const bool is_match, matches_release(file, release));
    if (!is_match) return false;
    RETURN_IF_ERROR((*file)->sync_data());
    ASSIGN_OR_RETURN(const FileDescriptor directory, open_parent_directory(root, path, staging_owner_));
    RETURN_IF_ERROR(sync_descriptor(directory));
    return true;
  }

  Result<std::string> start_copy(const std::string& /*path*/, const std::string& tag) override {
    return fmt::format("{}{:016x}", tag, draw_secure_seed());
  }

  std::vector<std::string> list_copies(const std::string& tag) override {
    // Otherwise each copy has a directory of its own.
    const bool is_shared = !is_foreign_entry(root_ + "/" + kSharedStagingName);
    const FileDescriptor directory(
        is_shared ? ::open((root_ + "/" + kSharedStagingName).c_str(), kDirectoryFlags | O_NOFOLLOW)
                  : ::open(root_.c_str(), kDirectoryFlags));
    std::vector<std::string> handles;
    if (!directory) return handles;
    const std::string prefix = get_plain_staged_name(tag);
    for (const std::string& name :
         get_posix_file_system().list_directory(get_descriptor_path(directory)).value_or(handles)) {
      // A name with kLinkedSuffix belongs to the same handle.
      if (name.starts_with(prefix) && name != kSharedStagingName)
        handles.push_back(name.substr(kStagedPrefix.size(), name.find('.', 1) - kStagedPrefix.size()));
    }
    return handles;
  }

  void close_copies(const std::string& tag) override { staging_roots_.remove_roots(get_plain_staged_name(tag)); }

  Result<std::string> stage_copy(const std::string& /*path*/, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override {
    ASSIGN_OR_RETURN(FileDescriptor root, open_root());
    // Where the volume allows it, the copy has no name until it is complete, so not even root can take a part of it.
    FileDescriptor copy(::openat(root.get(), ".", O_WRONLY | O_TMPFILE | O_CLOEXEC, 0660));
    const bool is_unnamed = static_cast<bool>(copy);
    const auto prepare_entry = [&](int parent, const char* name) {
      if (is_unnamed) return ::faccessat(parent, ".", W_OK, 0) == 0;
      copy = FileDescriptor(::openat(parent, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0660));
      return static_cast<bool>(copy);
    };
    ASSIGN_OR_RETURN(StagingDirectory directory, create_staging_entry(root, handle, prepare_entry));
    struct stat status{};
    if (::fstat(copy.get(), &status) != 0) return make_write_error();
    try_grant_destination_owner(root, copy);
    std::ignore = ::fchmod(copy.get(), status.st_mode & S_IRWXU);  // Some volumes have no modes.
    RETURN_IF_ERROR(verify_content(content, release, [&](std::uint64_t offset, ByteView chunk) -> Result<> {
      while (!chunk.empty()) {
        // The hang monitor ignores write().
        const ssize_t count =
            TEMP_FAILURE_RETRY(::pwrite(copy.get(), chunk.data(), chunk.size(), static_cast<off_t>(offset)));
        if (count < 0) return make_write_error();
        chunk = chunk.subspan(count);
        offset += count;
      }
      return {};
    }));
    const auto link_copy = [&](int parent, const char* name) {
      return ::linkat(AT_FDCWD, get_descriptor_path(copy).c_str(), parent, name, AT_SYMLINK_FOLLOW) == 0;
    };
    if (is_unnamed && !link_copy(directory.descriptor.get(), get_entry_name(handle, directory.is_shared).c_str())) {
      ASSIGN_OR_RETURN(directory, create_staging_entry(root, handle, link_copy));
    }
    try_change_owner(copy, staging_owner_);
    RETURN_IF_ERROR(sync_descriptor(copy));
    RETURN_IF_ERROR(sync_descriptor(directory.descriptor));
    staging_roots_.add_root(get_plain_staged_name(handle), std::move(root));
    return fmt::format("{}\n{}\n{}", handle, status.st_mode & 0666, directory.is_shared ? "" : kOwnDirectoryLine);
  }

  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override {
    ASSIGN_OR_RETURN(const FileDescriptor root, open_root());
    const std::optional<mode_t> mode = find_final_mode(handle);
    const StagingRoots::Root staging_root = staging_roots_.find_root(get_plain_staged_name(handle));
    ASSIGN_OR_RETURN(const StagedCopy staged,
                     locate_staged_copy(staging_root ? *staging_root : root, handle, uses_shared_directory(handle)));
    ASSIGN_OR_RETURN(const bool has_entry, get_posix_file_system().has_path(staged.path));
    struct stat status{};
    if (!has_entry && (::lstat((staged.path + kLinkedSuffix).c_str(), &status) != 0 || status.st_nlink < 2))
      return CopyOutcome::Absent;
    ASSIGN_OR_RETURN(const bool is_refused, has_entry ? has_path(path) : false);
    const bool is_staged = has_entry && !is_tombstone(staged.path);
    if (is_staged && is_refused) return CopyOutcome::Refused;
    if (!is_staged) return sync_earlier_publication(root, staged, path);
    const Result<> result = open_parent_directory(root, path, staging_owner_).and_then([&](const auto& parent) {
      const std::string target_path = get_descriptor_path(parent) / fs::path(path).filename();
      return (mode ? expose_staged_copy(staged.path, target_path, *mode) : move_staged_copy(staged.path, target_path))
          .and_then([&] { return sync_descriptor(parent); });
    });
    const bool crosses_devices = !result && result.error().code == ErrorCode::Conflict;
    if (crosses_devices && staging_root && !is_same_directory(*staging_root, root)) return CopyOutcome::Refused;
    if (crosses_devices || (!result && result.error().code == ErrorCode::InvalidArgument)) {
      const std::lock_guard lock(mutex_);
      if (refused_paths_.size() == kMaxRefusedPathCount) refused_paths_.clear();
      refused_paths_.insert(path);
      return CopyOutcome::Refused;
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
    return result ? CopyOutcome::Published : CopyOutcome::Refused;
  }

  void remove_tombstone(const std::string& handle) override { std::ignore = discard_copy({}, handle); }

  Result<> discard_copy(const std::string& /*path*/, const std::string& handle) override {
    const StagingRoots::Root staging_root = staging_roots_.find_root(get_plain_staged_name(handle));
    const FileDescriptor current_root(::open(root_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    const FileDescriptor& root = staging_root ? *staging_root : current_root;
    if (!root && errno != ENOENT) return make_write_error();
    if (!root) return {};
    RETURN_IF_ERROR(remove_staged_copy(root, handle, uses_shared_directory(handle)));
    // Until a copy is complete, its handle does not show its directory. Such a copy is never published, so it may stay.
    if (!find_final_mode(handle) && !is_foreign_entry(get_descriptor_path(root) + "/" + kSharedStagingName))
      RETURN_IF_ERROR(remove_staged_copy(root, handle, /*is_shared=*/true));
    staging_roots_.remove_roots(get_plain_staged_name(handle));
    return {};
  }

 private:
  bool ends_with_refused_path(std::string_view path) {
    const std::lock_guard lock(mutex_);
    for (; !path.empty(); take_field(path, '/')) {
      if (refused_paths_.contains(path)) return true;
    }
    return false;
  }

  /// `create_entry` gets the directory's descriptor and the copy's name there, and sets errno if it returns false.
  Result<StagingDirectory> create_staging_entry(const FileDescriptor& root, const std::string& handle,
                                                const std::function<bool(int, const char*)>& create_entry) const {
    bool is_shared = true;
    for (int try_count = 1;; ++try_count) {
      const std::string name = is_shared ? kSharedStagingName : get_staging_name(handle);
      FileDescriptor directory = open_subdirectory(root, root, name.c_str(), 0755, staging_owner_);
      if (directory && create_entry(directory.get(), get_entry_name(handle, is_shared).c_str()))
        return StagingDirectory{std::move(directory), is_shared};
      const bool is_foreign = errno == EACCES || errno == ENOTDIR || errno == ELOOP;
      if ((errno != ENOENT && !is_foreign) || try_count == kMaxStagingTryCount) return make_write_error();
      // A killed process of another user can leave the directory, and a recursive chown can take it over.
      if (is_foreign && ::unlinkat(root.get(), name.c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT) is_shared = false;
    }
  }

  /// Gives the copy `mode`, and moves it as move_staged_copy() does. Leaves a tombstone where the volume allows it.
  Result<> expose_staged_copy(const std::string& staged_path, const std::string& path, mode_t mode) const {
    const FileDescriptor copy(::open(staged_path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    struct stat status{};
    if (!copy || ::fstat(copy.get(), &status) != 0)
      return make_errno_error(ErrorCode::Io, "cannot open the staged copy in {}/{}*", root_, kStagedPrefix);
    // Without the lock, this process could rename the tombstone of another.
    const bool is_locked = ::flock(copy.get(), LOCK_EX | LOCK_NB) == 0;
    if ((!is_locked && errno == EWOULDBLOCK) || is_tombstone(staged_path) || !S_ISREG(status.st_mode))
      return make_error(ErrorCode::Unavailable, "another process is publishing a staged copy in {}", root_);
    if ((status.st_mode & 0666) != mode && ::fchmod(copy.get(), mode) != 0) return make_write_error();
    if (!is_locked ||
        ::renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE | RENAME_WHITEOUT) != 0)
      RETURN_IF_ERROR(move_staged_copy(staged_path, path));
    return sync_descriptor(copy);
  }

  /// The tenant may have removed or replaced the directories of `path` since.
  Result<CopyOutcome> sync_earlier_publication(const FileDescriptor& root, const StagedCopy& staged,
                                               const std::string& path) const {
    const fs::path parent_path = (get_descriptor_path(root) / fs::path(path)).parent_path();
    const FileDescriptor parent(::open(parent_path.c_str(), kDirectoryFlags));
    if (!parent && errno != ENOENT && errno != ENOTDIR) return make_write_error();
    if (parent) RETURN_IF_ERROR(sync_descriptor(parent));
    if (staged.directory) RETURN_IF_ERROR(sync_descriptor(staged.directory));
    return CopyOutcome::Published;
  }

  /// The descriptor stays on the checked volume, even if that is unmounted later.
  [[nodiscard]] Result<FileDescriptor> open_root() const {
    // An NFS client keeps a name that the server has replaced until it has new attributes of the parent.
    fs::path ancestor;
    for (const fs::path& name : fs::path(root_) / "..") {
      struct statx status{};
      ancestor /= name;
      ::statx(AT_FDCWD, ancestor.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status);
    }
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
  StagingRoots staging_roots_;
  std::mutex mutex_;
  /// The naming rules of Windows, or a directory quota, refuse these, but no lookup shows that.
  std::set<std::string, std::less<>> refused_paths_;
};

}  // namespace

std::unique_ptr<Destination> make_directory_destination(const std::string& directory, DirectoryCheck check_directory,
                                                        std::optional<uid_t> staging_owner) {
  fs::path root;
  for (const fs::path& name : fs::current_path() / directory / "") {
    std::error_code error;
    // The parent of a symbolic link is that of its target.
    if (name == ".." && fs::is_symlink(root, error)) root = fs::weakly_canonical(root, error);
    root = (root / name / "").lexically_normal().parent_path();
  }
  return std::make_unique<DirectoryDestination>(root, std::move(check_directory), staging_owner);
}

}  // namespace crossflow
