// Ties a node to one spool, so that an unmounted or wrong volume is never taken for it (docs/spool.md).
#pragma once

#include "storage/spool/spool.hpp"

namespace crossflow {

struct SpoolClaim {
  std::unique_ptr<File> lock;
  /// Its name states the format and the spool's ID, so it exists exactly while the right volume is mounted.
  std::string identity_path;
};

/// Locks the spool, and creates it if the node has never had one. Changes nothing and fails with Unavailable if
/// settings.binding_path names another spool than the directory holds.
Result<SpoolClaim> claim_spool(FileSystem& file_system, const SpoolSettings& settings);

}  // namespace crossflow
