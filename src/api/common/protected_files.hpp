// Recognizes the files of Crossflow itself, which neither `send` nor a watch may send or remove (docs/sending.md).
#pragma once

#include <mutex>
#include <set>

#include "api/common/file_identity.hpp"
#include "api/common/file_reader.hpp"
#include "api/common/mount_table.hpp"

namespace crossflow {

inline constexpr const char* kStateLockName = "node.lock";
/// The contents of that file, because another program can use the same name.
inline constexpr std::string_view kStateLockSignature = "crossflow-state-directory";

/// Fails if the entries of `directory` show that it is any node's state directory, a spool or a delivery store.
Result<> check_ordinary_directory(const std::filesystem::path& directory);

/// Thread-safe. Its errors have the code InvalidArgument, and call the file "it".
class ProtectedFiles {
 public:
  /// `node_paths` are the satellite's state directory, configuration file and certificates. The files of the host's
  /// other nodes are recognized by their contents.
  explicit ProtectedFiles(std::vector<std::string> node_paths) : node_paths_(std::move(node_paths)) {}

  /// Fails for a secret, and for a file of a state directory, spool or store.
  Result<> check_sendable(const FileReader& file);
  /// Fails also for a configuration file or a certificate, which hold no secret but which a node needs.
  Result<> check_ordinary_file(const FileReader& file);

 private:
  [[nodiscard]] bool is_node_path(const std::optional<FileIdentity>& identity) const;
  /// Returns true for the system account that owns the state directory, and so the host's spools and stores.
  [[nodiscard]] bool is_service_account(uid_t user_id) const;
  // These two need mutex_.
  Result<> check_ancestors(const std::filesystem::path& path);
  bool has_link_in_state_directory(const struct stat& status);

  const std::vector<std::string> node_paths_;
  std::mutex mutex_;  // Guards the caches below.
  TimePoint cache_expiry_;
  MountTable mounts_;
  std::set<std::filesystem::path> ordinary_directories_;  // All of their ancestors are ordinary too.
  std::optional<WallTime> link_scan_time_;
  std::set<FileIdentity> linked_state_files_;
};

}  // namespace crossflow
