#include "ground/destinations/mount_check.hpp"

#include <filesystem>
#include <fstream>

#include "base/core/field_parser.hpp"
#include "base/core/posix.hpp"

namespace crossflow {
namespace {

bool contains_path(std::string_view directory, const std::string& path) {
  return directory == "/" || (path + "/").starts_with(std::string(directory) + "/");
}

std::string escape_mount_path(std::string_view path) {
  std::string text;
  for (const char character : path) {
    const bool is_special = character == ' ' || character == '\t' || character == '\n' || character == '\\';
    text += is_special ? fmt::format("\\{:03o}", character) : std::string(1, character);
  }
  return text;
}

}  // namespace

std::string find_mount_point(std::string_view mount_table, const std::string& path) {
  // By mount point, so ancestors come first: the device, and where `path` is in its file system.
  std::map<std::string_view, std::pair<std::string_view, std::filesystem::path>> sources;
  while (!mount_table.empty()) {
    std::string_view line = take_field(mount_table, '\n');
    std::string_view fields[5];
    for (std::string_view& field : fields) field = take_field(line, ' ');
    const auto& [id, parent_id, device, root, mount_point] = fields;
    if (!contains_path(mount_point, path)) continue;
    const std::filesystem::path source_path = fmt::format("/./{}/{}/", root, path.substr(mount_point.size()));
    sources[mount_point] = {device, source_path.lexically_normal()};
  }
  if (sources.empty()) return "/";
  auto mount = std::prev(sources.end());
  while (mount != sources.begin() && std::prev(mount)->second == mount->second) --mount;
  return std::string(mount->first);
}

Result<> MountCheck::check_directory(const std::string& directory) {
  std::string mount_table;
  if (!std::getline(std::ifstream("/proc/self/mountinfo"), mount_table, '\0'))
    return make_errno_error(ErrorCode::Io, "cannot read /proc/self/mountinfo");
  const std::string path = escape_mount_path(directory);
  const std::string mount_point = find_mount_point(mount_table, path);
  const std::vector<std::string> detached_paths = detached_mounts_.list_detached_mounts();
  const std::lock_guard lock(mutex_);
  for (const std::string& detached_path : detached_paths) {
    if (!contains_path(detached_path, path)) continue;
    detachment_result_ =
        make_error(ErrorCode::Io, "the host has unmounted {} or made it private; restart this process", detached_path);
    return detachment_result_;
  }
  if (accepted_paths_ == std::pair(path, mount_point)) return {};
  ASSIGN_OR_RETURN(const std::string text, record_.read_text());
  bool needs_record = mount_point != "/";
  for (std::string_view lines = text; !lines.empty();) {
    const std::string_view recorded_path = take_field(lines, '\n');
    needs_record &= recorded_path != mount_point;
    if (recorded_path.size() > mount_point.size() && contains_path(recorded_path, path)) {
      return make_error(ErrorCode::Io, "no volume is mounted at {}; if that is intended, {}", recorded_path,
                        record_.removal_hint);
    }
  }
  if (needs_record) RETURN_IF_ERROR(record_.write_text(text + mount_point + "\n"));
  accepted_paths_ = {path, mount_point};
  return {};
}

Result<> MountCheck::check_detachment() {
  const std::lock_guard lock(mutex_);
  return detachment_result_;
}

}  // namespace crossflow
