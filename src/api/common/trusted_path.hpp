// Resolves the paths that a node uses with its own privileges, although a tenant may be able to change them.
#pragma once

#include <string>

#include "base/core/error.hpp"
#include "base/core/posix.hpp"

namespace crossflow {

/// As resolve_links(), but fails with InvalidArgument at a symbolic link that neither root nor this process's user
/// owns.
Result<std::string> resolve_trusted_links(const std::string& path);

/// Returns an O_PATH descriptor of the directory at the canonical `path`. Fails with NotFound if `path` is absent, is
/// no directory, or passes a symbolic link.
Result<FileDescriptor> open_canonical_directory(const std::string& path);

}  // namespace crossflow
