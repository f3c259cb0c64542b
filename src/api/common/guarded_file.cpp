#include "api/common/guarded_file.hpp"

#include <fcntl.h>

#include <cstdio>

#include "api/common/file_identity.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

/// Only a file that the spool has, and that has passed its last check, gets this prefix.
constexpr std::string_view kDeletionPrefix = ".crossflow-deleted.";
/// That of exFAT. FAT and JFFS2 store whole seconds.
constexpr Duration kCoarseTimeResolution = 10ms;

/// Returns false, with `errno` set, on failure.
bool rename_entry(int directory, const std::string& name, const std::string& new_name) {
  return renameat2(directory, name.c_str(), directory, new_name.c_str(), RENAME_NOREPLACE) == 0;
}

/// Describes `errno`. NoSpace would tell the caller that the file was refused.
tl::unexpected<Error> make_removal_error(const std::string& path) {
  return make_errno_error(errno == ENOSPC || errno == EDQUOT ? ErrorCode::Conflict : ErrorCode::Io, "cannot remove {}",
                          path);
}

Result<> set_owner_and_mode(const FileReader& file, uid_t user_id, mode_t mode) {
  if (fchown(file.get_descriptor(), user_id, static_cast<gid_t>(-1)) != 0 || fchmod(file.get_descriptor(), mode) != 0)
    return make_errno_error(ErrorCode::Io, "cannot change the owner and mode of {}", file.get_path());
  return {};
}

}  // namespace

bool is_removal_directory(std::string_view path) {
  return path.substr(path.rfind('/') + 1).starts_with(kRemovalPrefix);
}

bool is_deleted_file(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const auto has_form = [&](std::string_view prefix, std::size_t digit_count) {
    return name.starts_with(prefix) && name.size() == prefix.size() + digit_count &&
           name.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
  };
  return has_form(".nfs", 24) || has_form(".fuse_hidden", 16) || has_form(kDeletionPrefix, 16);
}

bool finish_interrupted_deletion(const std::string& path) {
  return is_deleted_file(path) && std::string_view(path).substr(path.rfind('/') + 1).starts_with(kDeletionPrefix) &&
         unlink(path.c_str()) == 0;
}

std::optional<std::string> find_path_before_removal(std::string_view path) {
  if (is_deleted_file(path)) return std::nullopt;
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  const std::string name = std::filesystem::path(path).filename();
  if (is_removal_directory(directory.native())) return directory.parent_path() / name;
  if (name.starts_with(kRemovalPrefix)) return directory / name.substr(kRemovalPrefix.size());
  return std::nullopt;
}

GuardedFile::GuardedFile(FileReader& reader, std::function<WriterState()> detect_writer)
    : reader_(reader),
      detect_writer_(std::move(detect_writer)),
      lease_result_(acquire_read_lease(reader.get_descriptor())) {
  if (lease_result_ != WriterState::Unknown) return;
  change_time_ = to_duration(reader.read_status().st_ctim);
  const bool has_coarse_times = *change_time_ % kCoarseTimeResolution == 0s;
  if (detect_writer_ && (has_coarse_times || has_untimed_mappings(reader.get_descriptor())))
    writer_events_.emplace(reader.get_descriptor());
}

WriterState GuardedFile::get_writer_state() const {
  if (lease_result_ != WriterState::Unknown)
    return has_read_lease(reader_.get_descriptor()) ? WriterState::Absent : WriterState::Present;
  const WriterState state = detect_writer_ ? detect_writer_() : WriterState::Unknown;
  if (state != WriterState::Absent || !writer_events_) return state;
  return writer_events_->get_writer_state();
}

Result<> GuardedFile::check_finished() const {
  const std::string& path = reader_.get_path();
  const WriterState state = get_writer_state();
  if (state == WriterState::Present)
    return make_error(ErrorCode::Conflict, "{} is open for writing, or was opened for writing meanwhile", path);
  if (state == WriterState::Unknown && writer_events_ && !writer_events_->is_active()) {
    return make_error(ErrorCode::Conflict,
                      "cannot tell whether {} has a writer without a lease or an inotify watch (see "
                      "fs.inotify.max_user_instances and fs.inotify.max_user_watches)",
                      path);
  }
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
  if (rename_entry(directory.get(), name, private_name))
    return unlink_private_entry(directory.get(), private_name, name);
  // That name is too long or exists, or the file system lacks RENAME_NOREPLACE.
  return remove_through_subdirectory(directory.get(), name);
}

Result<> GuardedFile::remove_through_subdirectory(int directory, const std::string& name) {
  const std::string subdirectory = fmt::format("{}{:016x}", kRemovalPrefix, draw_secure_seed());
  if (mkdirat(directory, subdirectory.c_str(), S_IRWXU) != 0) return make_removal_error(reader_.get_path());
  const std::string private_name = subdirectory + '/' + name;
  Result<> result;
  if (renameat(directory, name.c_str(), directory, private_name.c_str()) == 0) {
    // NFS and libfuse keep a deleted file in its directory while it is open, which must not be the subdirectory.
    result = unlink_private_entry(directory, private_name, name,
                                  fmt::format("{}{:016x}", kDeletionPrefix, draw_secure_seed()));
    if (result) reader_.close_descriptor();
  } else if (errno != ENOENT || has_original_path()) {  // A scan can have removed the subdirectory.
    result = make_removal_error(reader_.get_path());
  }
  unlinkat(directory, subdirectory.c_str(), AT_REMOVEDIR);
  return result;
}

Result<> GuardedFile::move_file(const std::string& new_path) {
  const std::string& path = reader_.get_path();
  const std::string private_path = get_private_path();
  RETURN_IF_ERROR(check_entry(AT_FDCWD, path));
  RETURN_IF_ERROR(rename_without_replacing(path, private_path));
  change_time_.reset();
  // Whoever has the file open for reading could otherwise reopen it for writing through /proc, after the last check.
  const struct stat original = reader_.read_status();
  Result<> result = set_owner_and_mode(reader_, geteuid(), S_IRUSR | S_IWUSR);
  if (result) result = check_entry(AT_FDCWD, private_path);
  if (result) result = rename_without_replacing(private_path, new_path);
  const std::string& current_path = result ? new_path : private_path;
  if (result) result = get_posix_file_system().sync_directory(get_parent_path(new_path));
  if (result) return {};
  std::ignore = set_owner_and_mode(reader_, original.st_uid, original.st_mode & ALLPERMS);
  if (!rename_without_replacing(current_path, path))
    return make_error(ErrorCode::Conflict, "{}; it is kept as {}", result.error().message, current_path);
  return result;
}

void GuardedFile::restore_name() {
  if (find_file_identity(get_private_path()) == FileIdentity::from_status(reader_.read_status()) &&
      rename_without_replacing(get_private_path(), reader_.get_path()))
    change_time_.reset();
}

bool GuardedFile::has_original_path() const {
  return find_file_identity(reader_.get_path()) == FileIdentity::from_status(reader_.read_status());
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

Result<> GuardedFile::unlink_private_entry(int directory, const std::string& private_name, const std::string& name,
                                           const std::string& final_name) {
  change_time_.reset();  // The rename has changed it.
  Result<> result = check_entry(directory, private_name);
  const bool is_renamed =
      result && !final_name.empty() && renameat(directory, private_name.c_str(), directory, final_name.c_str()) == 0;
  if (result && unlinkat(directory, (is_renamed ? final_name : private_name).c_str(), 0) != 0 && errno != ENOENT)
    result = make_removal_error(reader_.get_path());
  if (result || result.error().code == ErrorCode::NotFound) return {};
  const std::string prefix = get_descriptor_path(directory) + '/';
  const std::string& kept_name = is_renamed ? final_name : private_name;
  if (rename_without_replacing(prefix + kept_name, prefix + name)) return result;
  return make_error(ErrorCode::Conflict, "{}; it is kept as {}", result.error().message, kept_name);
}

}  // namespace crossflow
