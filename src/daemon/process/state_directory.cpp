#include "daemon/process/state_directory.hpp"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/vfs.h>

#include "api/common/protected_files.hpp"
#include "base/core/posix.hpp"
#include "daemon/runtime/log.hpp"
#include "satellite/spool/spool_identity.hpp"

namespace crossflow {

bool has_mounted_volume(const std::string& mount_point) {
  const std::optional<FileIdentity> root = find_file_identity(mount_point);
  const std::optional<FileIdentity> parent = find_file_identity(resolve_links(mount_point).parent_path());
  return root && parent && (root->device != parent->device || *root == *parent);
}

std::vector<std::string> list_required_mount_points(const std::string& table_path, const std::string& directory) {
  std::vector<std::string> mount_points;
  FILE* table = setmntent(table_path.c_str(), "re");
  if (table == nullptr) return mount_points;
  mntent entry{};
  for (char buffer[8192]; getmntent_r(table, &entry, buffer, sizeof(buffer)) != nullptr;) {
    const auto has_option = [&](const char* option) { return hasmntopt(&entry, option) != nullptr; };
    if (entry.mnt_dir[0] != '/' || has_option("bind") || has_option("rbind")) continue;
    if (is_within_directory(resolve_links(directory), resolve_links(entry.mnt_dir)))
      mount_points.emplace_back(entry.mnt_dir);
  }
  endmntent(table);
  return mount_points;
}

StateDirectory::StateDirectory(std::string path, std::vector<std::string> mount_points,
                               std::optional<StateBinding> binding, bool was_locked)
    : path_(std::move(path)), mount_points_(std::move(mount_points)), binding_(std::move(binding)) {
  if (was_locked) locked_identity_.emplace();
  refresh_lock();
}

bool StateDirectory::refresh_lock() {
  if (lock_ && find_file_identity(path_) == locked_identity_) {
    // A refused spool opens again by itself, so the node keeps relaying. One that was open must be closed first.
    if (handle_adoption_request() && spool_lock_identity_ &&
        !find_file_identity(get_spool_lock_path(get_spool_directory(path_)))) {
      spool_lock_identity_.reset();
      return true;
    }
    const std::optional<FileIdentity> previous_identity = spool_lock_identity_;
    refresh_binding();
    return previous_identity && previous_identity != spool_lock_identity_;
  }
  const bool had_lock = std::exchange(lock_, nullptr) != nullptr;
  const Result<> volume_status = check_volume();
  status_ = volume_status ? acquire_lock() : volume_status;
  const bool is_accessible = volume_status && (status_ || status_.error().code != ErrorCode::Conflict);
  return std::exchange(is_accessible_, is_accessible) != is_accessible || had_lock || lock_;
}

bool StateDirectory::handle_adoption_request() {
  if (!binding_ || !binding_->has_adoption_request()) return false;
  const Result<> result = binding_->adopt_spool();
  if (!result) log_event(LogLevel::Error, "spool_adoption_failed", {{"error", result.error().message}});
  return result.has_value();
}

void StateDirectory::refresh_binding() {
  if (!binding_ || !lock_) return;
  if (const auto identity = find_file_identity(get_spool_lock_path(get_spool_directory(path_))))
    spool_lock_identity_ = identity;
  binding_status_ = binding_->bind_directory();
  if (binding_status_ && !has_expired_requests_) {
    binding_status_ = binding_->expire_covered_requests();
    has_expired_requests_ = binding_status_.has_value();
  }
  if (binding_status_ || binding_status_.error().code == ErrorCode::Conflict) return;
  const Error error = std::exchange(binding_status_, {}).error();
  if (std::exchange(has_logged_binding_failure_, true)) return;
  log_event(LogLevel::Warning, "state_binding_failed",
            {{"error", error.message}, {"fix", "set CROSSFLOW_BINDING_DIRECTORY or state_mount_point"}});
}

std::string StateDirectory::get_access_path() const {
  return is_accessible_ ? path_ : "/dev/null/unavailable-state_directory";
}

Result<> StateDirectory::check_volume() const {
  for (const std::string& mount_point : mount_points_) {
    if (!has_mounted_volume(mount_point)) {
      return make_error(ErrorCode::Unavailable,
                        "no volume is mounted at {}, which /etc/fstab or state_mount_point requires for {}",
                        mount_point, path_);
    }
  }
  if (binding_ && binding_->has_adoption_request()) return {};
  if (locked_identity_ && !find_file_identity(path_ + '/' + kStateLockName)) {
    return make_error(ErrorCode::Unavailable,
                      "{} was removed or unmounted; restore it, or restart the node to begin with empty state", path_);
  }
  return binding_ ? binding_->check_volume() : Result<>();
}

Result<> StateDirectory::acquire_lock() {
  FileSystem& file_system = get_posix_file_system();
  if (!find_file_identity(path_)) {
    RETURN_IF_ERROR(create_directories(file_system, path_));
    if (chmod(path_.c_str(), S_IRWXU) != 0) return make_errno_error(ErrorCode::Io, "cannot set the mode of {}", path_);
  }
  const bool is_new = !find_file_identity(path_ + '/' + kStateLockName);
  Result<std::unique_ptr<File>> lock = file_system.open_file(path_ + '/' + kStateLockName, OpenMode::Lock);
  if (!lock && lock.error().code == ErrorCode::Conflict)
    return make_error(ErrorCode::Conflict, "another node is running with state_directory {}", path_);
  ASSIGN_OR_RETURN(lock_, std::move(lock));
  locked_identity_ = find_file_identity(path_);
  std::ignore = lock_->write_bytes(0, as_byte_view(kStateLockSignature));  // A full volume must not stop the node.
  std::ignore = chmod((path_ + "/stream-keys").c_str(), S_IRWXU);  // A copy or a restore can have widened its mode.
  handle_adoption_request();
  has_expired_requests_ = false;
  if (is_new) {
    log_event(LogLevel::Warning, "state_directory_created",
              {{"directory", path_}, {"fix", "if this node has run before, mount its volume before files are sent"}});
  }
  if (struct statfs volume{}; statfs(path_.c_str(), &volume) == 0 && volume.f_type == TMPFS_MAGIC) {
    log_event(LogLevel::Warning, "state_directory_volatile",
              {{"directory", path_}, {"fix", "use a disk, because a tmpfs loses all accepted files at a reboot"}});
  }
  return {};
}

}  // namespace crossflow
