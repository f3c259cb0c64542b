// A directory of the configuration that commands read or write.
#pragma once

#include <mutex>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

/// Blocking and thread-safe. Keeps the first result of resolve_trusted_links() that is a directory, so the volume may
/// be mounted after the node's start, but no later link can replace the directory.
class ConfiguredDirectory {
 public:
  explicit ConfiguredDirectory(std::string path);

  Result<std::string> resolve_path();

 private:
  std::mutex mutex_;
  std::string path_;
  bool is_resolved_ = false;
};

}  // namespace crossflow
