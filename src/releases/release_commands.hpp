// The commands of a tenant on the ground (docs/receiving.md). They only read the delivery store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace crossflow {

struct ReleaseOptions {
  std::vector<std::string> stores;
  std::optional<std::string> tenant;  ///< nullopt selects every tenant.
  std::vector<std::string> file_ids;  ///< Empty selects every release.
  bool is_json = false;
  bool should_follow = false;
  std::string ca_certificate_path;
  /// Verifies this manifest and `file_path` instead of a store.
  std::optional<std::string> manifest_path;
  std::string file_path;
  /// Also copies each verified file to TENANT/FILE_ID/NAME in this directory.
  std::optional<std::string> output_directory;
};

/// Both print one line for each release, continue after a release that fails, and then return an error.
Result<> list_releases(const ReleaseOptions& options);
Result<> verify_releases(const ReleaseOptions& options);

}  // namespace crossflow
