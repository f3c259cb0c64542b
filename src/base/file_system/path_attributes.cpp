#include "base/file_system/path_attributes.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/core/posix.hpp"
#include "base/core/random.hpp"

namespace crossflow {
namespace {

constexpr const char* kAccessAclName = "system.posix_acl_access";
constexpr const char* kDefaultAclName = "system.posix_acl_default";

bool is_posix(const FileSystem& file_system) { return &file_system == &get_posix_file_system(); }

tl::unexpected<Error> make_path_error(std::string_view action, const std::string& path) {
  return make_errno_error(errno == ENOENT ? ErrorCode::NotFound : ErrorCode::Io, "cannot {} {}", action, path);
}

Result<struct statx> read_status(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS | STATX_BTIME, &status) != 0)
    return make_path_error("stat", path);
  return status;
}

std::uint64_t to_nanoseconds(const statx_timestamp& time) {
  return static_cast<std::uint64_t>(time.tv_sec) * std::nano::den + time.tv_nsec;
}

/// Returns an empty string if `path` has no ACL `name`.
Result<std::string> read_acl(const std::string& path, const char* name) {
  ssize_t size = ::getxattr(path.c_str(), name, nullptr, 0);
  std::string acl(std::max<ssize_t>(size, 0), '\0');
  if (size > 0) size = ::getxattr(path.c_str(), name, acl.data(), acl.size());
  if (size < 0 && errno != ENODATA && errno != EOPNOTSUPP) return make_path_error("read the ACL of", path);
  acl.resize(std::max<ssize_t>(size, 0));
  return acl;
}

Result<> copy_acl(const std::string& source, const char* source_name, const std::string& target,
                  const char* target_name) {
  ASSIGN_OR_RETURN(const std::string acl, read_acl(source, source_name));
  if (acl.empty() || ::setxattr(target.c_str(), target_name, acl.data(), acl.size(), 0) == 0) return {};
  return make_path_error("set the ACL of", target);
}

}  // namespace

Result<std::uint64_t> read_modification_time(FileSystem& file_system, const std::string& path) {
  if (is_posix(file_system))
    return read_status(path).map([](const struct statx& status) { return to_nanoseconds(status.stx_mtime); });
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::Read));
  return file->get_change_time();
}

Result<std::string> read_inode_identity(const std::string& path) {
  ASSIGN_OR_RETURN(const auto status, read_status(path));
  return fmt::format("inode {} birth_time_ns {}\n", status.stx_ino,
                     (status.stx_mask & STATX_BTIME) != 0 ? to_nanoseconds(status.stx_btime) : 0);
}

Result<bool> has_copied_modification_time(const std::string& path) {
  ASSIGN_OR_RETURN(const auto status, read_status(path));
  return (status.stx_mask & STATX_BTIME) != 0 && to_nanoseconds(status.stx_mtime) < to_nanoseconds(status.stx_btime);
}

Result<std::uint64_t> read_creation_time_ms(const std::string& path) {
  ASSIGN_OR_RETURN(const auto status, read_status(path));
  return to_nanoseconds((status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime) / std::micro::den;
}

Result<> check_writable_directory(FileSystem& file_system, const std::string& path) {
  if (is_posix(file_system)) {
    if (::access((path + "/.").c_str(), W_OK) != 0) return make_path_error("write to the directory", path);
    return {};
  }
  ASSIGN_OR_RETURN(const PathKind kind, file_system.get_path_kind(path));
  return kind == PathKind::Other ? make_error(ErrorCode::Io, "{}: Not a directory", path) : Result<>();
}

Result<> copy_quota_project(FileSystem& file_system, const std::string& source, const std::string& target) {
  if (!is_posix(file_system)) return {};
  const FileDescriptor source_directory(::open(source.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!source_directory) return make_path_error("open", source);
  fsxattr source_attributes{};
  // The call fails on a file system without projects.
  if (::ioctl(source_directory.get(), FS_IOC_FSGETXATTR, &source_attributes) != 0 ||
      (source_attributes.fsx_xflags & FS_XFLAG_PROJINHERIT) == 0)
    return {};
  const FileDescriptor directory(::open(target.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  fsxattr attributes{};
  if (!directory || ::ioctl(directory.get(), FS_IOC_FSGETXATTR, &attributes) != 0)
    return make_path_error("read the quota project of", target);
  attributes.fsx_projid = source_attributes.fsx_projid;
  attributes.fsx_xflags |= FS_XFLAG_PROJINHERIT;
  if (::ioctl(directory.get(), FS_IOC_FSSETXATTR, &attributes) == 0) return {};
  if (errno != EINVAL) return make_path_error("set the quota project of", target);
  // Only the initial user namespace may change a project. Elsewhere, a directory can only inherit one.
  const std::string heir = fmt::format("{}/.{}", source, target.substr(target.rfind('/') + 1));
  if (::mkdir(heir.c_str(), S_IRWXU) != 0) return make_path_error("create", heir);
  return ::rename(heir.c_str(), target.c_str()) == 0 ? Result<>() : make_path_error("rename", heir);
}

Result<> initialize_default_acl(FileSystem& file_system, const std::string& source, const std::string& target) {
  if (!is_posix(file_system)) return {};
  ASSIGN_OR_RETURN(const std::string acl, read_acl(target, kDefaultAclName));
  ASSIGN_OR_RETURN(const bool has_source, file_system.has_path(source));
  return acl.empty() && has_source ? copy_acl(source, kAccessAclName, target, kDefaultAclName) : Result<>();
}

Result<> restore_access_acl(FileSystem& file_system, const std::string& source, const std::string& target) {
  if (!is_posix(file_system)) return {};
  return ignore_error(ErrorCode::NotFound, copy_acl(source, kDefaultAclName, target, kAccessAclName));
}

Result<> inherit_directory_owner(FileSystem& file_system, const std::string& path) {
  if (!is_posix(file_system) || ::geteuid() != 0) return {};
  // One descriptor serves both calls, so the directory's owner cannot redirect the second one by a symbolic link.
  const FileDescriptor directory(::open(get_parent_path(path).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const std::string name = path.substr(path.rfind('/') + 1);
  if (struct stat owner{}; directory && ::fstat(directory.get(), &owner) == 0 &&
                           (owner.st_uid == 0 || ::fchownat(directory.get(), name.c_str(), owner.st_uid, owner.st_gid,
                                                            AT_SYMLINK_NOFOLLOW) == 0))
    return {};
  // Root may lack CAP_CHOWN, and another process may have removed `path`.
  return errno == EPERM || errno == ENOENT ? Result<>() : make_path_error("set the owner of", path);
}

void backdate_coarse_timestamp(FileSystem& file_system, const std::string& path) {
  if (!is_posix(file_system)) return;
  const auto status = read_status(path);
  if (!status || status->stx_mtime.tv_nsec != 0) return;
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, timespec{.tv_sec = status->stx_mtime.tv_sec - 1}};
  ::utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
}

}  // namespace crossflow
