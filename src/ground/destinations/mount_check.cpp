#include "ground/destinations/mount_check.hpp"

#include "base/core/field_parser.hpp"
#include "base/file_system/mount_table.hpp"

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

Result<> MountCheck::check_directory(const std::string& directory) {
  ASSIGN_OR_RETURN(const MountTable mounts, MountTable::read());
  const std::string path = escape_mount_path(directory);
  const std::string mount_point = escape_mount_path(mounts.find_mount_point(directory).native());
  const std::lock_guard lock(mutex_);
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

}  // namespace crossflow
