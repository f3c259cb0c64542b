// Ties a node to one spool, so that an unmounted or wrong volume is never taken for it (docs/durability.md).
#pragma once

#include "satellite/spool/spool.hpp"

namespace crossflow {

struct SpoolClaim {
  std::unique_ptr<File> lock;
  /// Its name states the format and the spool's ID, so it exists exactly while the right volume is mounted.
  std::string identity_path;
  std::uint64_t id = 0;
  bool has_identity = false;  ///< Otherwise the volume has had no space for that file.
};

/// Returns the IDs of the spool in `directory`: none if it is empty or absent, and several if one spool was copied over
/// another.
Result<std::vector<std::uint64_t>> list_spool_ids(FileSystem& file_system, const std::string& directory);
/// Returns the ID in the file of SpoolSettings::binding_path, or nullopt if the file is absent or damaged.
Result<std::optional<std::uint64_t>> read_spool_binding(FileSystem& file_system,
                                                        const std::optional<std::string>& path);

/// Locks the spool, and creates it if the node has never had one. Changes nothing and fails with Unavailable if
/// settings.binding_path names another spool than the directory holds.
Result<SpoolClaim> claim_spool(FileSystem& file_system, const SpoolSettings& settings);
/// Creates the identity file and the binding if they are absent.
Result<> write_spool_identity(FileSystem& file_system, const SpoolSettings& settings, SpoolClaim& claim);
/// Fails if the claimed spool is no longer at `directory`, or is read-only. Another mount of the same spool fails too,
/// because it can lack what was not synced, and the open files belong to the earlier one. Calls must not overlap,
/// because one would take the lock that the other is testing for the claim's.
Result<> check_spool_claim(FileSystem& file_system, const std::string& directory, const SpoolClaim& claim);
std::string get_spool_lock_path(const std::string& spool_directory);

}  // namespace crossflow
