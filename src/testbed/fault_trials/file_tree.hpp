// An operator's cp, mv, rm and sync on a simulated disk. The file system is an observer, so no operation fails.
#pragma once

#include <map>
#include <optional>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Maps a path that starts with '/' to the file's contents, or to nullopt for a directory.
using FileTree = std::map<std::string, std::optional<Bytes>>;

/// Returns everything below `directory`, which may be absent.
FileTree read_tree(FileSystem& file_system, const std::string& directory);
/// Durably creates `directory` and copies `tree` over its contents.
void write_tree(FileSystem& file_system, const std::string& directory, const FileTree& tree);
void sync_tree(FileSystem& file_system, const std::string& path);
void remove_durably(FileSystem& file_system, const std::string& path);
/// As unmounting a volume and mounting it at `new_path`. Files that are open still refer to the volume.
void move_volume(FileSystem& file_system, const std::string& path, const std::string& new_path);
/// Returns the first path of `expected` that `directory` lacks or holds with other contents.
std::optional<std::string> find_changed_path(FileSystem& file_system, const std::string& directory,
                                             const FileTree& expected);

}  // namespace crossflow
