#include "testbed/fault_trials/file_tree.hpp"

#include <functional>

namespace crossflow {
namespace {

/// Visits `path` and everything below it. The file is null for a directory.
void visit_tree(FileSystem& file_system, const std::string& path,
                const std::function<void(const std::string&, File*)>& visit) {
  if (const auto file = file_system.open_file(path, OpenMode::Read)) return visit(path, file->get());
  const auto names = file_system.list_directory(path);
  if (!names) return;
  visit(path, nullptr);
  for (const std::string& name : *names) visit_tree(file_system, fmt::format("{}/{}", path, name), visit);
}

}  // namespace

FileTree read_tree(FileSystem& file_system, const std::string& directory) {
  FileTree tree;
  visit_tree(file_system, directory, [&](const std::string& path, File* file) {
    if (path == directory) return;
    std::optional<Bytes>& contents = tree[path.substr(directory.size())];
    if (file != nullptr) contents = read_whole_file(file_system, path).value();
  });
  return tree;
}

void write_tree(FileSystem& file_system, const std::string& directory, const FileTree& tree) {
  CROSSFLOW_CHECK(create_directories(file_system, directory));
  for (const auto& [relative_path, contents] : tree) {
    const std::string path = directory + relative_path;
    CROSSFLOW_CHECK(create_directories(file_system, contents ? get_parent_path(path) : path));
    if (!contents) continue;
    const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::Create).value();
    CROSSFLOW_CHECK(file->write_bytes(0, *contents) && file->set_size(contents->size()));
  }
  sync_tree(file_system, directory);
}

void sync_tree(FileSystem& file_system, const std::string& path) {
  visit_tree(file_system, path, [&](const std::string& visited_path, File* file) {
    CROSSFLOW_CHECK(file != nullptr ? file->sync_data() : file_system.sync_directory(visited_path));
  });
}

void remove_durably(FileSystem& file_system, const std::string& path) {
  if (!*file_system.has_path(path)) return;
  CROSSFLOW_CHECK(remove_tree(file_system, path) && file_system.sync_directory(get_parent_path(path)));
}

void move_volume(FileSystem& file_system, const std::string& path, const std::string& new_path) {
  sync_tree(file_system, path);
  CROSSFLOW_CHECK(file_system.rename_path(path, new_path) && file_system.sync_directory(get_parent_path(path)));
}

std::optional<std::string> find_changed_path(FileSystem& file_system, const std::string& directory,
                                             const FileTree& expected) {
  for (const auto& [path, contents] : expected) {
    if (contents && read_whole_file(file_system, directory + path) != *contents) return directory + path;
  }
  return std::nullopt;
}

}  // namespace crossflow
