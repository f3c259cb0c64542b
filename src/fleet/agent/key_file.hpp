// A file of a node's stream keys: its contents, then their SHA-256.
#pragma once

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Fails with Corrupt if the file is damaged.
Result<Bytes> read_key_file(FileSystem& file_system, const std::string& path);
/// Replaces the file atomically. Creates its directory, to which only the owner has access.
Result<> write_key_file(FileSystem& file_system, const std::string& path, Bytes contents);

}  // namespace crossflow
