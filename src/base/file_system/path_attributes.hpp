// Owners, permissions and inode attributes. Only the operating system's file system has them.
#pragma once

#include <optional>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Returns a value that changes with each write, but unlike the change time, not with the number of links.
Result<std::uint64_t> read_modification_time(FileSystem& file_system, const std::string& path);
/// Returns the inode number and the birth time of a path of the operating system. No copy of a file preserves them.
Result<std::string> read_inode_identity(const std::string& path);
/// Returns whether a path of the operating system was modified before its birth time, as a copy by `tar` or `cp -a` is.
Result<bool> has_copied_modification_time(const std::string& path);
/// Returns the birth time of `path` in milliseconds since the epoch, or its change time on a volume without birth
/// times.
Result<std::uint64_t> read_creation_time_ms(const std::string& path);
/// Fails unless the process may create entries in the directory `path`.
Result<> check_writable_directory(FileSystem& file_system, const std::string& path);

/// Gives the empty directory `target` the quota project that the entries of the directory `source` inherit, if any. A
/// link or a rename into another project fails with EXDEV.
Result<> copy_quota_project(FileSystem& file_system, const std::string& source, const std::string& target);
/// Makes the access ACL of `source`, if it has one, the default ACL of the directory `target`, unless that has one.
Result<> initialize_default_acl(FileSystem& file_system, const std::string& source, const std::string& target);
/// Makes the default ACL of `source`, if it has one, the access ACL of the directory `target`.
Result<> restore_access_acl(FileSystem& file_system, const std::string& source, const std::string& target);
/// In a process of root, gives `path` the owner of its directory, so that this user's processes can use it.
Result<> inherit_directory_owner(FileSystem& file_system, const std::string& path);

/// On a volume with timestamps in seconds, subtracts one from the modification time of `path`, so that
/// File::get_change_time() need not wait for the next second. A failure is ignored. This hides an earlier write, so
/// call it only for a file that no process has read back yet.
void backdate_coarse_timestamp(FileSystem& file_system, const std::string& path);

}  // namespace crossflow
