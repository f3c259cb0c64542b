#include "satellite/service/configured_directory.hpp"

#include <filesystem>

#include "api/common/trusted_path.hpp"

namespace crossflow {

ConfiguredDirectory::ConfiguredDirectory(std::string path) : path_(std::move(path)) { std::ignore = resolve_path(); }

Result<std::string> ConfiguredDirectory::resolve_path() {
  const std::scoped_lock lock(mutex_);
  if (is_resolved_) return path_;
  ASSIGN_OR_RETURN(std::string resolved_path, resolve_trusted_links(path_));
  std::error_code error;
  is_resolved_ = std::filesystem::is_directory(std::filesystem::symlink_status(resolved_path, error));
  if (is_resolved_) path_ = resolved_path;
  return resolved_path;
}

}  // namespace crossflow
