#include "testbed/run_record/run_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "testbed/run_record/run_record.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kMarkerFileName = ".crossflow-run";

}  // namespace

Result<FileDescriptor> lock_run_directory(const std::filesystem::path& directory) {
  FileDescriptor marker(::open((directory / kMarkerFileName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!marker) return make_errno_error(ErrorCode::InvalidArgument, "cannot write in {}", directory.string());
  if (::flock(marker.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::InvalidArgument, "another run is using {}; choose another --output",
                      directory.string());
  }
  return marker;
}

Result<FileDescriptor> claim_run_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_error(ErrorCode::InvalidArgument, "cannot create {}: {}", directory.string(), error.message());

  std::vector<std::string_view> names = list_record_file_names();
  names.insert(names.end(), {kStoreDirectoryName, kNodesDirectoryName, kPartialRecordFileName, kReportFileName,
                             kUserFilesFileName, kUserProgressFileName});
  const auto has_entry = [&](std::string_view name) { return exists(symlink_status(directory / name, error)); };
  if (const auto name = std::ranges::find_if(names, has_entry); name != names.end() && !has_entry(kMarkerFileName)) {
    return make_error(
        ErrorCode::InvalidArgument,
        "{} is not the output of an earlier run, and this run would replace its entry {}; choose another --output",
        directory.string(), *name);
  }
  ASSIGN_OR_RETURN(FileDescriptor marker, lock_run_directory(directory));
  for (const std::string_view name : names) {
    std::filesystem::remove_all(directory / name, error);
    if (error) return make_error(ErrorCode::Io, "cannot remove {}: {}", (directory / name).string(), error.message());
  }
  return marker;
}

}  // namespace crossflow
