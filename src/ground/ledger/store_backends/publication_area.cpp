#include "ground/ledger/store_backends/publication_area.hpp"

#include "base/file_system/path_attributes.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kNonceDigitCount = 16;

std::string get_claim_path(const std::string& workspace) { return workspace + "/claim"; }

Result<> make_change_error(const std::string& path) {
  return make_error(ErrorCode::NotFound, "{} has changed since its read-back", path);
}

}  // namespace

Result<> create_name_directories(FileSystem& file_system, const std::string& directory, const std::string& name) {
  for (std::size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    RETURN_IF_ERROR(
        ignore_error(ErrorCode::AlreadyExists, file_system.create_directory(directory + "/" + name.substr(0, end))));
  }
  return {};
}

Result<> check_change_time(File& content, const std::string& path, ChangeTime verified_change_time) {
  ASSIGN_OR_RETURN(const ChangeTime change_time, content.get_change_time());
  return change_time == verified_change_time ? Result<>() : make_change_error(path);
}

std::string PublicationArea::draw_workspace(const Attempt& attempt) {
  return fmt::format("{}-{:.{}}", get_path(attempt, kPublicationArea), names_.draw_name(), kNonceDigitCount);
}

Result<std::vector<std::string>> PublicationArea::create_workspace(CommittedAttempt& attempt,
                                                                   const std::string& workspace) {
  const std::string staging_path = get_path(attempt, kStagingArea);
  const std::string directory = get_release_directory(workspace);
  RETURN_IF_ERROR(create_name_directories(file_system_, state_path_, attempt.get_key(kPublicationArea)));
  RETURN_IF_ERROR(file_system_.create_private_directory(workspace));
  RETURN_IF_ERROR(copy_quota_project(file_system_, staging_path, workspace));
  RETURN_IF_ERROR(file_system_.create_directory(directory));
  RETURN_IF_ERROR(create_name_directories(file_system_, directory, attempt.release->name));
  for (std::string name = get_parent_path(attempt.release->name); name != "."; name = get_parent_path(name))
    RETURN_IF_ERROR(copy_directory_permissions(file_system_, staging_path + "/" + name, directory + "/" + name));
  RETURN_IF_ERROR(copy_directory_permissions(file_system_, staging_path, directory));
  const std::string staged_path = staging_path + "/" + attempt.release->name;
  const std::string linked_path = directory + "/" + attempt.release->name;
  RETURN_IF_ERROR(track_change_time(staged_path, attempt.verified_change_time,
                                    [&] { return file_system_.link_file(staged_path, linked_path); }));
  std::vector<std::string> directories{get_parent_path(linked_path)};
  while (directories.back() != state_path_) directories.push_back(get_parent_path(directories.back()));
  return directories;
}

Result<> PublicationArea::claim_attempt(const Attempt& attempt, const std::string& workspace) {
  return file_system_.rename_directory(get_path(attempt, kStagingArea), get_claim_path(workspace),
                                       /*leaves_tombstone=*/false);
}

Result<> PublicationArea::remove_staged_link(CommittedAttempt& attempt, const std::string& workspace) {
  const std::string& name = attempt.release->name;
  return track_change_time(get_release_directory(workspace) + "/" + name, attempt.verified_change_time, [&] {
    return ignore_error(ErrorCode::NotFound, file_system_.remove_path(get_claim_path(workspace) + "/" + name));
  });
}

Result<> PublicationArea::track_change_time(const std::string& path, ChangeTime& change_time,
                                            const std::function<Result<>()>& change_links) {
  ASSIGN_OR_RETURN(const std::uint64_t previous_time, read_modification_time(file_system_, path));
  ASSIGN_OR_RETURN(const auto content, file_system_.open_file(path, OpenMode::Read));
  RETURN_IF_ERROR(check_change_time(*content, path, change_time));
  RETURN_IF_ERROR(change_links());
  ASSIGN_OR_RETURN(change_time, content->get_change_time());
  ASSIGN_OR_RETURN(const std::uint64_t modification_time, read_modification_time(file_system_, path));
  return modification_time == previous_time ? Result<>() : make_change_error(path);
}

Result<bool> PublicationArea::has_claim(const std::string& workspace) {
  return file_system_.has_path(get_claim_path(workspace));
}

Result<std::optional<std::string>> PublicationArea::find_claimed_workspace(const Attempt& attempt) {
  ASSIGN_OR_RETURN(const auto workspaces, list_workspaces(attempt));
  for (const std::string& workspace : workspaces) {
    ASSIGN_OR_RETURN(const bool is_claimed, has_claim(workspace));
    if (is_claimed) return workspace;
  }
  return std::nullopt;
}

Result<std::vector<std::string>> PublicationArea::list_workspaces(const Attempt& attempt) {
  const std::string prefix = get_path(attempt, kPublicationArea);
  const std::string directory = get_parent_path(prefix);
  const auto names = file_system_.list_directory(directory);
  if (!names && names.error().code == ErrorCode::NotFound) return {};
  RETURN_IF_ERROR(names);
  const std::string_view attempt_name = std::string_view(prefix).substr(directory.size() + 1);
  std::vector<std::string> workspaces;
  for (const std::string_view name : *names) {
    if (name == attempt_name || name.substr(0, name.size() - kNonceDigitCount - 1) == attempt_name)
      workspaces.push_back(fmt::format("{}/{}", directory, name));
  }
  return workspaces;
}

Result<> PublicationArea::remove_workspaces(const Attempt& attempt) {
  ASSIGN_OR_RETURN(const auto workspaces, list_workspaces(attempt));
  for (const std::string& workspace : workspaces) RETURN_IF_ERROR(remove_tree(file_system_, workspace));
  return {};
}

}  // namespace crossflow
