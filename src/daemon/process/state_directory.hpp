// Locks a node's state directory, and notices when its volume appears, disappears or is replaced.
#pragma once

#include "api/common/file_identity.hpp"
#include "base/file_system/file_system.hpp"
#include "daemon/process/state_binding.hpp"

namespace crossflow {

/// Compares devices, because a container's bind mount of the mount point is not the volume.
bool has_mounted_volume(const std::string& mount_point);
/// Returns the mount points that the file `table_path`, in the format of fstab(5), lists at or above `directory`.
std::vector<std::string> list_required_mount_points(const std::string& table_path, const std::string& directory);

class StateDirectory {
 public:
  /// The directory is used only while a volume is mounted at each of `mount_points`. A node whose state
  /// cannot be replaced also has a `binding`. With `was_locked`, from before a restart, it creates no missing
  /// directory.
  StateDirectory(std::string path, std::vector<std::string> mount_points, std::optional<StateBinding> binding = {},
                 bool was_locked = false);

  /// Checks the lock, and tries to acquire a missing one. Returns true if the node must load its state again.
  bool refresh_lock();
  /// Records the spool's ID. Call it once the spool has been opened, before a file is accepted.
  void refresh_binding();
  /// Succeeds while the lock is held. Conflict means that another node holds it.
  [[nodiscard]] const Result<>& get_status() const { return status_; }
  /// Fails also while the node works with another directory than before.
  [[nodiscard]] const Result<>& get_fault() const { return status_ ? binding_status_ : status_; }
  [[nodiscard]] bool was_locked() const { return locked_identity_.has_value(); }
  /// While writes would reach the wrong volume or another node's state, returns a path at which every operation fails.
  [[nodiscard]] std::string get_access_path() const;

 private:
  Result<> check_volume() const;
  Result<> acquire_lock();
  /// Returns whether it has adopted the directory.
  bool handle_adoption_request();

  std::string path_;
  std::vector<std::string> mount_points_;
  std::optional<StateBinding> binding_;
  std::unique_ptr<File> lock_;
  std::optional<FileIdentity> locked_identity_;      // Of the directory that was locked last.
  std::optional<FileIdentity> spool_lock_identity_;  // Changes when the spool is replaced or mounted again.
  Result<> status_;
  Result<> binding_status_;
  bool is_accessible_ = false;
  bool has_expired_requests_ = false;  // Since the lock was acquired.
  bool has_logged_binding_failure_ = false;
};

}  // namespace crossflow
