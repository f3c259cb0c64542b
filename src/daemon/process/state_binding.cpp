#include "daemon/process/state_binding.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "api/common/protected_files.hpp"
#include "base/file_system/mount_table.hpp"
#include "daemon/process/boot_time.hpp"
#include "daemon/process/state_directory.hpp"
#include "daemon/runtime/log.hpp"
#include "migration/satellite_ids/legacy_ids.hpp"
#include "satellite/spool/pack_store.hpp"
#include "satellite/spool/spool_identity.hpp"

namespace crossflow {
namespace {

/// The last line of a record that names a spool. Without it, the record can have the ID of read_legacy_state_id().
constexpr std::string_view kSpoolRecordMarker = "spool";

std::string get_adoption_request_path(const std::string& state_directory) {
  return get_spool_directory(state_directory) + "/adoption-request";
}

Result<> remove_durably(const std::string& path) {
  FileSystem& file_system = get_posix_file_system();
  if (!find_file_identity(path)) return {};
  RETURN_IF_ERROR(file_system.remove_path(path));
  return file_system.sync_directory(get_parent_path(path));
}

/// A bind mount has no device of its own, and a Btrfs subvolume has no entry in the table.
std::string find_mount_point(const MountTable& mounts, const std::string& directory) {
  std::filesystem::path path = resolve_links(std::filesystem::absolute(directory));
  while (path.has_relative_path() && !mounts.has_mount_point(path) && !has_mounted_volume(path))
    path = path.parent_path();
  return path;
}

}  // namespace

std::string get_state_binding_path(const std::filesystem::path& configuration_path) {
  const char* directory = secure_getenv("CROSSFLOW_BINDING_DIRECTORY");
  return (directory != nullptr ? directory : std::filesystem::absolute(configuration_path).parent_path()) /
         fmt::format(".{}.binding", configuration_path.filename().string());
}

Result<> request_spool_adoption(const std::string& state_directory) {
  const std::string directory = get_spool_directory(state_directory);
  const bool is_new = !find_file_identity(directory);
  RETURN_IF_ERROR(create_directories(get_posix_file_system(), directory));
  // An operator runs this as root, but the node has its own user.
  if (struct stat owner{};
      is_new && (stat(state_directory.c_str(), &owner) != 0 || chmod(directory.c_str(), S_IRWXU) != 0 ||
                 (geteuid() == 0 && lchown(directory.c_str(), owner.st_uid, owner.st_gid) != 0)))
    return make_errno_error(ErrorCode::Io, "cannot set the owner and mode of {}", directory);
  const std::string path = get_adoption_request_path(state_directory);
  // The adoption of a full volume must need no block.
  if (!write_current_boot_time(path)) return replace_file(get_posix_file_system(), path, {});
  // A volume without modes, such as FAT, refuses this, and the node can read the request anyway.
  std::ignore = fchmodat(AT_FDCWD, path.c_str(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH, AT_SYMLINK_NOFOLLOW);
  return {};
}

bool StateBinding::has_adoption_request() const {
  const std::string request_path = get_adoption_request_path(state_directory_);
  if (!find_file_identity(request_path)) return false;
  const BootTime request = read_boot_time(request_path);
  const BootTime start = read_boot_time(path_ + kStartTimeSuffix);
  if (request.boot_id.empty() || start.boot_id.empty()) return true;
  if (request.boot_id == start.boot_id) return request.uptime_ns > start.uptime_ns;
  return request.boot_id == read_current_boot_time().boot_id;
}

Result<> StateBinding::expire_covered_requests() const {
  return has_adoption_request() ? Result<>() : write_current_boot_time(path_ + kStartTimeSuffix);
}

Result<> StateBinding::adopt_spool() const {
  FileSystem& file_system = get_posix_file_system();
  const std::string spool_binding_path = get_spool_binding_path(state_directory_);
  ASSIGN_OR_RETURN(const auto ids, list_spool_ids(file_system, get_spool_directory(state_directory_)));
  const auto bound_id = read_spool_binding(file_system, spool_binding_path);
  const bool is_other_spool = !bound_id || (*bound_id && std::ranges::count(ids, **bound_id) == 0);
  if (is_other_spool) RETURN_IF_ERROR(remove_durably(spool_binding_path));
  RETURN_IF_ERROR(remove_durably(path_));
  return remove_durably(get_adoption_request_path(state_directory_));
}

Result<> StateBinding::check_volume() const {
  const std::optional<Record> record = read_record();
  if (!record || record->directory != state_directory_ || has_spool_of(*record)) return {};
  // A record of an earlier version or kernel omits a bind mount, which leaves an empty directory behind.
  const bool has_expired_request = find_file_identity(get_adoption_request_path(state_directory_)).has_value();
  const bool is_empty_mount_point =
      has_entry("") && !has_entry(kStateLockName) && (!has_entry("spool") || has_expired_request);
  if (record->mount_point.empty() && find_separate_mount_point().empty() && !is_empty_mount_point) return {};
  return make_error(ErrorCode::Unavailable,
                    "{} no longer holds this node's state; mount its volume, or run `crossflow spool adopt` to "
                    "continue without its files",
                    record->mount_point.empty() ? state_directory_ : record->mount_point);
}

Result<> StateBinding::bind_directory() {
  const std::array versions{read_file_version(path_), read_file_version(get_spool_binding_path(state_directory_))};
  if (versions == bound_versions_) return {};
  const std::optional<Record> previous = read_record();
  const Record current{read_spool_id(), state_directory_, find_separate_mount_point()};
  if (previous && !has_spool_of(*previous)) {
    return make_error(ErrorCode::Conflict,
                      "this node had other state in {}, whose undelivered files are not sent; restore or uncover "
                      "that directory, or run `crossflow spool adopt` to continue without it",
                      previous->directory);
  }
  if (current.spool_id.empty()) return {};
  FileSystem& file_system = get_posix_file_system();
  if (previous != current) {
    const std::string text =
        fmt::format("{}\n{}\n{}\n{}\n", current.spool_id, current.directory, current.mount_point, kSpoolRecordMarker);
    RETURN_IF_ERROR(replace_file(file_system, path_, as_byte_view(text)));
  }
  if (previous == current) bound_versions_ = versions;
  return {};
}

StateBinding::FileVersion StateBinding::read_file_version(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_dev), static_cast<std::int64_t>(status.st_ino), status.st_size,
          status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

std::string StateBinding::find_separate_mount_point() const {
  const MountTable mounts = MountTable::read().value_or(MountTable());
  const std::string mount_point = find_mount_point(mounts, state_directory_);
  return mount_point == find_mount_point(mounts, get_parent_path(path_)) ? "" : mount_point;
}

std::string StateBinding::read_spool_id() const {
  const auto id =
      read_spool_binding(get_posix_file_system(), get_spool_binding_path(state_directory_)).value_or(std::nullopt);
  return id ? fmt::format("{:016x}", *id) : "";
}

bool StateBinding::has_spool_of(const Record& record) const {
  const auto ids = list_spool_ids(get_posix_file_system(), get_spool_directory(state_directory_));
  return read_spool_id() == record.spool_id ||
         (ids && std::ranges::count(*ids, parse_spool_name(record.spool_id)) > 0) ||
         (record.may_name_legacy_id && read_legacy_state_id(state_directory_) == record.spool_id);
}

std::optional<StateBinding::Record> StateBinding::read_record() const {
  Record record;
  std::ifstream file(path_);
  for (std::string* field : {&record.spool_id, &record.directory, &record.mount_point}) std::getline(file, *field);
  if (!file.good() || has_adoption_request()) return std::nullopt;
  std::string marker;
  std::getline(file, marker);
  record.may_name_legacy_id = marker != kSpoolRecordMarker;
  return record;
}

bool StateBinding::has_entry(std::string_view name) const {
  return find_file_identity(state_directory_ + '/' + std::string(name)).has_value();
}

}  // namespace crossflow
