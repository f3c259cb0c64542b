#include "daemon/process/state_binding.hpp"

#include <fstream>

#include "crypto/secure_random.hpp"
#include "daemon/process/state_directory.hpp"
#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

constexpr const char* kIdFileName = "/state.id";
constexpr const char* kAdoptionFileName = "/adoption-request";

std::string find_mount_point(const std::string& directory) {
  std::filesystem::path path = resolve_links(std::filesystem::absolute(directory));
  while (path.has_relative_path() && !has_mounted_volume(path)) path = path.parent_path();
  return path;
}

}  // namespace

std::string get_state_binding_path(const std::filesystem::path& configuration_path) {
  const char* directory = secure_getenv("CROSSFLOW_BINDING_DIRECTORY");
  return (directory != nullptr ? directory : std::filesystem::absolute(configuration_path).parent_path()) /
         fmt::format(".{}.binding", configuration_path.filename().string());
}

Result<> request_state_adoption(const std::string& state_directory) {
  RETURN_IF_ERROR(create_directories(get_posix_file_system(), state_directory));
  return replace_file(get_posix_file_system(), state_directory + kAdoptionFileName, {});
}

Result<> StateBinding::check_volume() const {
  const std::optional<Record> record = read_record();
  if (!record || record->directory != state_directory_) return {};
  if (std::string id; std::ifstream(state_directory_ + kIdFileName) >> id && id == record->id) return {};
  // A bind mount of the same volume has no device of its own, so only the directory that it leaves behind reveals it.
  const bool is_unmounted = record->mount_point.empty()
                                ? has_entry("") && !has_entry(kIdFileName) && !has_entry("/spool")
                                : !has_mounted_volume(record->mount_point);
  if (!is_unmounted) return {};
  return make_error(ErrorCode::Unavailable,
                    "{} no longer holds this node's state; mount its volume, or run `crossflow spool adopt` to "
                    "continue without its files",
                    record->mount_point.empty() ? state_directory_ : record->mount_point);
}

Result<> StateBinding::bind_directory() const {
  FileSystem& file_system = get_posix_file_system();
  const std::optional<Record> previous = read_record();
  Record current{.directory = state_directory_, .mount_point = find_mount_point(state_directory_)};
  if (current.mount_point == find_mount_point(get_parent_path(path_))) current.mount_point.clear();
  Result<> result;
  if (!(std::ifstream(state_directory_ + kIdFileName) >> current.id)) {
    current.id = fmt::format("{:016x}", draw_secure_seed());
    result = replace_file(file_system, state_directory_ + kIdFileName, as_byte_view(current.id));
  }
  if (previous && previous->id != current.id) {
    return make_error(ErrorCode::Conflict,
                      "this node had other state in {}, whose undelivered files are not sent; restore or uncover "
                      "that directory, or run `crossflow spool adopt` to continue without it",
                      previous->directory);
  }
  const std::string text = fmt::format("{}\n{}\n{}\n", current.id, current.directory, current.mount_point);
  if (result && previous != current) result = replace_file(file_system, path_, as_byte_view(text));
  if (result) result = ignore_error(ErrorCode::NotFound, file_system.remove_path(state_directory_ + kAdoptionFileName));
  if (!result) {
    log_event(LogLevel::Warning, "state_binding_failed",
              {{"error", result.error().message}, {"fix", "set CROSSFLOW_BINDING_DIRECTORY or state_mount_point"}});
  }
  return {};
}

std::optional<StateBinding::Record> StateBinding::read_record() const {
  Record record;
  std::ifstream file(path_);
  for (std::string* field : {&record.id, &record.directory, &record.mount_point}) std::getline(file, *field);
  return file.good() && !has_entry(kAdoptionFileName) ? std::optional(record) : std::nullopt;
}

bool StateBinding::has_entry(std::string_view name) const {
  return find_file_identity(state_directory_ + std::string(name)).has_value();
}

}  // namespace crossflow
