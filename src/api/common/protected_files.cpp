#include "api/common/protected_files.hpp"

#include <fcntl.h>
#include <fnmatch.h>

#include "satellite/spool/spool_identity.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCacheLifetime = 1s;

bool has_state_lock(const fs::path& directory) {
  if (std::error_code error; !fs::is_regular_file(directory / kStateLockName, error)) return false;
  Result<FileReader> lock = FileReader::open(directory / kStateLockName, O_NONBLOCK);
  Bytes contents(kStateLockSignature.size());
  return lock && lock->read_bytes(contents) && as_string_view(contents) == kStateLockSignature;
}

bool has_spool_identity(const fs::path& directory) {
  return find_file_identity(directory / "spool.db") ||
         !list_spool_ids(get_posix_file_system(), directory).value_or(std::vector<std::uint64_t>()).empty();
}

}  // namespace

Result<> check_ordinary_directory(const fs::path& directory) {
  const auto has_entry = [&](const char* name) { return find_file_identity(directory / name).has_value(); };
  const auto refuse = [&](const char* kind) {
    return make_error(ErrorCode::InvalidArgument, "it belongs to the {} {}", kind, directory.string());
  };
  if (has_state_lock(directory)) return refuse("state directory");
  if (has_entry("content") && has_entry("lock") && has_spool_identity(directory)) return refuse("spool");
  if (has_entry(".crossflow/format") || has_entry(".crossflow/ledger")) return refuse("delivery store");
  return {};
}

Result<> ProtectedFiles::check_file(const FileReader& file, bool allows_nameable_paths) {
  const struct stat status = file.read_status();
  if (!S_ISREG(status.st_mode)) return {};
  const fs::path path = file.resolve_path();
  std::unique_lock lock(mutex_);
  if (const TimePoint now = TimePoint::clock::now(); now >= cache_expiry_) {
    cache_expiry_ = now + kCacheLifetime;
    mounts_ = MountTable::read().value_or(MountTable());
    ordinary_directories_.clear();
  }
  auto aliases = mounts_.list_aliases(path);
  std::erase_if(aliases, [&](const fs::path& alias) {
    return alias != path && find_file_identity(alias) != FileIdentity::from_status(status);
  });
  for (const fs::path& alias : aliases) RETURN_IF_ERROR(check_ancestors(alias));
  lock.unlock();  // The rest takes a system call for each protected path.
  for (const fs::path& alias : aliases) RETURN_IF_ERROR(check_entry(alias, allows_nameable_paths));
  return {};
}

Result<> ProtectedFiles::check_entry(const fs::path& path, bool allows_nameable_paths) const {
  const auto is_same_file = [](const std::optional<FileIdentity>& identity, const fs::path& other) {
    return identity && identity == find_file_identity(other);
  };
  const std::optional<FileIdentity> identity = find_file_identity(path);
  for (const fs::path pattern : paths_.paths) {
    if (allows_nameable_paths && std::ranges::count(paths_.nameable_paths, pattern.native()) != 0) continue;
    if (is_same_file(identity, pattern) ||
        (fnmatch(pattern.filename().c_str(), path.filename().c_str(), 0) == 0 &&
         is_same_file(find_file_identity(path.parent_path()), pattern.parent_path())))
      return make_error(ErrorCode::InvalidArgument, "it belongs to the protected path {}", pattern.string());
  }
  return {};
}

Result<> ProtectedFiles::check_ancestors(const fs::path& path) {
  for (fs::path directory = path.parent_path(); !ordinary_directories_.contains(directory);
       directory = directory.parent_path()) {
    RETURN_IF_ERROR(check_ordinary_directory(directory));
    RETURN_IF_ERROR(check_entry(directory, /*allows_nameable_paths=*/true));
    if (!directory.has_relative_path()) break;
  }
  ordinary_directories_.insert(path.parent_path());
  return {};
}

}  // namespace crossflow
