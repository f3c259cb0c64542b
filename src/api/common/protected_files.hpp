// Refuses the paths that neither `send` nor a watch may send or remove (docs/sending.md). It reads no file's contents.
#pragma once

#include <mutex>
#include <set>

#include "api/common/api_types.hpp"
#include "api/common/file_identity.hpp"
#include "api/common/file_reader.hpp"
#include "base/file_system/mount_table.hpp"

namespace crossflow {

inline constexpr const char* kStateLockName = "node.lock";
/// The contents of that file, because another program can use the same name.
inline constexpr std::string_view kStateLockSignature = "crossflow-state-directory";

/// Fails if `directory` has the identifying entries of any node's state directory, a spool or a delivery store.
Result<> check_ordinary_directory(const std::filesystem::path& directory);

/// Thread-safe. Its errors have the code InvalidArgument, and call the file "it".
class ProtectedFiles {
 public:
  explicit ProtectedFiles(ProtectedPaths paths) : paths_(std::move(paths)) {}

  /// Allows the nameable paths, so it suits a file that its user has named and that stays.
  Result<> check_sendable(const FileReader& file) { return check_file(file, /*allows_nameable_paths=*/true); }
  Result<> check_ordinary_file(const FileReader& file) { return check_file(file, /*allows_nameable_paths=*/false); }

 private:
  Result<> check_file(const FileReader& file, bool allows_nameable_paths);
  [[nodiscard]] Result<> check_entry(const std::filesystem::path& path, bool allows_nameable_paths) const;
  /// Needs mutex_.
  Result<> check_ancestors(const std::filesystem::path& path);

  const ProtectedPaths paths_;
  std::mutex mutex_;  // Guards the caches below.
  TimePoint cache_expiry_;
  MountTable mounts_;
  std::set<std::filesystem::path> ordinary_directories_;  // All of their ancestors are ordinary too.
};

}  // namespace crossflow
