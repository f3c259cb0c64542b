#include "api/guarded_file.hpp"

#include <fcntl.h>

#include <cstdio>

#include "api/file_identity.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {
namespace {

/// Returns false, with `errno` set, on failure.
bool rename_entry(int directory, const std::string& name, const std::string& new_name) {
  return renameat2(directory, name.c_str(), directory, new_name.c_str(), RENAME_NOREPLACE) == 0;
}

}  // namespace

GuardedFile::GuardedFile(FileReader& reader, std::function<WriterState()> detect_writer)
    : reader_(reader),
      detect_writer_(std::move(detect_writer)),
      lease_result_(acquire_read_lease(reader.get_descriptor())) {
  if (lease_result_ == WriterState::Unknown) change_time_ = to_duration(reader.read_status().st_ctim);
}

WriterState GuardedFile::get_writer_state() const {
  if (lease_result_ == WriterState::Unknown) return detect_writer_();
  return has_read_lease(reader_.get_descriptor()) ? WriterState::Absent : WriterState::Present;
}

Result<> GuardedFile::check_finished() const {
  const std::string& path = reader_.get_path();
  const WriterState state = get_writer_state();
  if (state == WriterState::Present)
    return make_error(ErrorCode::Conflict, "{} is open for writing, or was opened for writing meanwhile", path);
  if (state == WriterState::Unknown) {
    return make_error(ErrorCode::Conflict,
                      "cannot tell whether {} has a writer, because the kernel reveals that only for a local file, to "
                      "its owner or with CAP_LEASE",
                      path);
  }
  if (reader_.has_changed() || (change_time_ && to_duration(reader_.read_status().st_ctim) != *change_time_))
    return make_error(ErrorCode::Conflict, "{} changed after it was opened", path);
  return {};
}

Result<std::size_t> GuardedFile::read_bytes(MutableByteView buffer) {
  ASSIGN_OR_RETURN(const std::size_t count, reader_.read_bytes(buffer));
  if (reader_.is_at_end()) RETURN_IF_ERROR(check_finished());
  return count;
}

Result<> GuardedFile::check_removable() const {
  const std::string directory = get_parent_path(reader_.get_path());
  struct stat status{};
  if (eaccess(directory.c_str(), W_OK) != 0 || stat(directory.c_str(), &status) != 0)
    return make_errno_error(ErrorCode::Io, "cannot remove a file from {}", directory);
  const uid_t user_id = geteuid();
  if ((status.st_mode & S_ISVTX) != 0 && user_id != 0 && user_id != status.st_uid &&
      user_id != reader_.read_status().st_uid)
    return make_error(ErrorCode::Io, "cannot remove another user's file from {}, which has the sticky bit", directory);
  return {};
}

Result<> GuardedFile::remove_file() {
  const std::string& path = reader_.get_path();
  const std::string name = std::filesystem::path(path).filename();
  const FileDescriptor directory(open(get_parent_path(path).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return errno == ENOENT ? Result<>() : make_errno_error(ErrorCode::Io, "cannot remove {}", path);
  if (Result<> checked = check_entry(directory.get(), name); !checked)
    return ignore_error(ErrorCode::NotFound, std::move(checked));

  // No system call unlinks a name only if it belongs to a given file. Under a private name, no producer can replace or
  // open the file between the check and the unlink.
  const std::string private_name = std::string(kRemovalPrefix) + name;
  if (!rename_entry(directory.get(), name, private_name)) {
    // A full volume, a long name or a file system without RENAME_NOREPLACE must not keep the space occupied.
    return unlink_entry(directory.get(), name);
  }
  change_time_.reset();  // The rename has changed it.
  Result<> result = unlink_entry(directory.get(), private_name);
  if (!result && !rename_entry(directory.get(), private_name, name))
    return make_errno_error(ErrorCode::Conflict, "{}; it is kept as {}", result.error().message, private_name);
  return result;
}

Result<> GuardedFile::move_file(const std::string& new_path) {
  const std::string& path = reader_.get_path();
  const std::string private_path = get_private_path();
  RETURN_IF_ERROR(check_entry(AT_FDCWD, path));
  RETURN_IF_ERROR(rename_without_replacing(path, private_path));
  change_time_.reset();
  Result<> result = check_entry(AT_FDCWD, private_path);
  if (result) result = rename_without_replacing(private_path, new_path);
  const std::string& current_path = result ? new_path : private_path;
  if (result) result = get_posix_file_system().sync_directory(get_parent_path(new_path));
  if (!result && !rename_without_replacing(current_path, path))
    return make_error(ErrorCode::Conflict, "{}; it is kept as {}", result.error().message, current_path);
  return result;
}

void GuardedFile::restore_name() {
  if (find_file_identity(get_private_path()) == FileIdentity::from_status(reader_.read_status()) &&
      rename_without_replacing(get_private_path(), reader_.get_path()))
    change_time_.reset();
}

std::string GuardedFile::get_private_path() const {
  const std::string& path = reader_.get_path();
  return fmt::format("{}/{}{}", get_parent_path(path), kRemovalPrefix, std::filesystem::path(path).filename().string());
}

Result<> GuardedFile::check_entry(int directory, const std::string& name) const {
  struct stat status{};
  if (fstatat(directory, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0)
    return make_errno_error(errno == ENOENT ? ErrorCode::NotFound : ErrorCode::Io, "cannot access {}",
                            reader_.get_path());
  if (FileIdentity::from_status(status) != FileIdentity::from_status(reader_.read_status()))
    return make_error(ErrorCode::Conflict, "{} was replaced by another file", reader_.get_path());
  return check_finished();
}

Result<> GuardedFile::unlink_entry(int directory, const std::string& name) const {
  Result<> checked = check_entry(directory, name);
  if (checked && unlinkat(directory, name.c_str(), 0) != 0 && errno != ENOENT)
    return make_errno_error(ErrorCode::Io, "cannot remove {}", reader_.get_path());
  return ignore_error(ErrorCode::NotFound, std::move(checked));
}

}  // namespace crossflow
