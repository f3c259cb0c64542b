#include "testbed/run_record/run_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/file_system/file_system.hpp"
#include "base/text/text_file.hpp"
#include "testbed/run_record/run_record.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// Has a line from describe_entry() for each entry that the next run may remove.
constexpr std::string_view kMarkerFileName = ".crossflow-run";

/// Hashes the name, size and modification time of each file at or below `path`. Returns 0 if there is no file.
Result<std::uint64_t> compute_fingerprint(const fs::path& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0) {
    if (errno == ENOENT) return 0;
    return make_errno_error(ErrorCode::Io, "cannot inspect {}", path.string());
  }
  if (!S_ISDIR(status.st_mode)) {
    return std::hash<std::string>()(fmt::format("{} {} {} {}", path.filename().string(), status.st_size,
                                                status.st_mtim.tv_sec, status.st_mtim.tv_nsec));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, get_posix_file_system().list_directory(path));
  std::uint64_t sum = 0;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const std::uint64_t fingerprint, compute_fingerprint(path / name));
    sum += fingerprint;
  }
  return sum;
}

/// Returns the marker's line for the entry's current state, which is empty if the entry holds no file.
Result<std::string> describe_entry(const fs::path& directory, std::string_view name) {
  ASSIGN_OR_RETURN(const std::uint64_t fingerprint, compute_fingerprint(directory / name));
  return fingerprint == 0 ? "" : fmt::format("{:016x} {}\n", fingerprint, name);
}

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
                             kUserFilesFileName, kUserProgressFileName, kHeapFileName});
  ASSIGN_OR_RETURN(FileDescriptor marker, lock_run_directory(directory));
  ASSIGN_OR_RETURN(const std::string marked_entries, read_text_file(directory / kMarkerFileName));
  for (const std::string_view name : names) {
    ASSIGN_OR_RETURN(const std::string line, describe_entry(directory, name));
    if (marked_entries.find(line) != std::string::npos) continue;
    return make_error(ErrorCode::InvalidArgument,
                      "{} has data that is not the output of an earlier run, and this run would replace its entry {}; "
                      "move or remove that entry, or choose another --output",
                      directory.string(), name);
  }
  for (const std::string_view name : names) {
    std::filesystem::remove_all(directory / name, error);
    if (error) return make_error(ErrorCode::Io, "cannot remove {}: {}", (directory / name).string(), error.message());
  }
  if (::ftruncate(marker.get(), 0) != 0)
    return make_errno_error(ErrorCode::Io, "cannot write in {}", directory.string());
  return marker;
}

Result<> mark_run_entry(const std::filesystem::path& directory, std::string_view name) {
  const FileDescriptor marker(::open((directory / kMarkerFileName).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!marker && errno == ENOENT) return {};
  ASSIGN_OR_RETURN(const std::string line, describe_entry(directory, name));
  if (::write(marker.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return make_errno_error(ErrorCode::Io, "cannot write {}", (directory / kMarkerFileName).string());
}

Result<> write_run_file(const std::filesystem::path& directory, std::string_view name, std::string_view text) {
  RETURN_IF_ERROR(write_text_file(directory / name, text));
  return mark_run_entry(directory, name);
}

}  // namespace crossflow
