// The tenant can write to this directory, so no symbolic link below it is followed.
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <tuple>

#include "base/posix.hpp"
#include "crypto/secure_random.hpp"
#include "releases/destination.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
constexpr std::string_view kStagedPrefix = ".partial-";
/// Marks a staged copy that may have been published by a hard link.
constexpr const char* kLinkedSuffix = ".linked";

/// Fails with AlreadyExists if `path` exists.
Result<> move_staged_copy(const std::string& staged_path, const std::string& path) {
  if (::renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) return {};
  if (errno != EINVAL && errno != ENOSYS)
    return make_errno_error(errno == EEXIST ? ErrorCode::AlreadyExists : ErrorCode::Io, "cannot rename {}",
                            staged_path);
  // NFS and FUSE lack RENAME_NOREPLACE. A link does not consume the copy, so a rename does that first.
  FileSystem& file_system = get_posix_file_system();
  const std::string linked_path = staged_path + kLinkedSuffix;
  RETURN_IF_ERROR(file_system.rename_path(staged_path, linked_path));
  Result<> result = file_system.link_file(linked_path, path);
  RETURN_IF_ERROR(result ? file_system.remove_path(linked_path) : file_system.rename_path(linked_path, staged_path));
  return result;
}

class DirectoryDestination final : public Destination {
 public:
  explicit DirectoryDestination(std::string root) : root_(std::move(root)) {}

  [[nodiscard]] std::string get_location() const override { return root_; }

  Result<bool> has_path(const std::string& path) override {
    if (path.starts_with(kStagedPrefix)) return true;
    fs::path current = root_;
    for (const fs::path& name : fs::path(path)) {
      struct stat status{};
      current /= name;
      if (::lstat(current.c_str(), &status) != 0) {
        if (errno == ENOENT || errno == ENAMETOOLONG) return errno == ENAMETOOLONG;
        return make_errno_error(ErrorCode::Io, "cannot access {}", current.string());
      }
      if (!S_ISDIR(status.st_mode)) break;
    }
    return true;
  }

  Result<bool> has_content(const std::string& path, const ReleaseInfo& release) override {
    return matches_release(get_posix_file_system().open_untrusted_file(root_, path), release);
  }

  Result<std::string> start_copy(const std::string& /*path*/) override {
    return fmt::format("{:016x}", draw_secure_seed());
  }

  Result<std::string> stage_copy(const std::string& /*path*/, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override {
    const std::string staged_path = get_staged_path(handle);
    const auto make_write_error = [&] { return make_errno_error(ErrorCode::Io, "cannot write to {}", root_); };
    const FileDescriptor copy(::open(staged_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!copy) return make_write_error();
    RETURN_IF_ERROR(verify_content(content, release, [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
      while (!chunk.empty()) {
        const ssize_t count = TEMP_FAILURE_RETRY(::write(copy.get(), chunk.data(), chunk.size()));
        if (count < 0) return make_write_error();
        chunk = chunk.subspan(count);
      }
      return {};
    }));
    if (::fdatasync(copy.get()) != 0) return make_write_error();
    RETURN_IF_ERROR(get_posix_file_system().sync_directory(root_));
    return handle;
  }

  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override {
    ASSIGN_OR_RETURN(const bool is_staged, get_posix_file_system().has_path(get_staged_path(handle)));
    if (!is_staged) {
      struct stat status{};
      if (::lstat(get_staged_path(handle + kLinkedSuffix).c_str(), &status) != 0 || status.st_nlink < 2)
        return CopyOutcome::Absent;
      RETURN_IF_ERROR(discard_copy(path, handle));
      return CopyOutcome::Published;
    }
    FileDescriptor directory(::open(root_.c_str(), kDirectoryFlags));
    for (const fs::path& name : fs::path(path).parent_path()) {
      if (!directory) break;
      const bool exists =
          (::mkdirat(directory.get(), name.c_str(), 0777) == 0 || errno == EEXIST) && ::fsync(directory.get()) == 0;
      directory = FileDescriptor(exists ? ::openat(directory.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW) : -1);
    }
    if (!directory) return make_errno_error(ErrorCode::Io, "cannot create the directory of {}/{}", root_, path);
    const fs::path directory_path = fmt::format("/proc/self/fd/{}", directory.get());
    const Result<> result = move_staged_copy(get_staged_path(handle), directory_path / fs::path(path).filename());
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
    RETURN_IF_ERROR(get_posix_file_system().sync_directory(directory_path));
    return result ? CopyOutcome::Published : CopyOutcome::Refused;
  }

  Result<> discard_copy(const std::string& /*path*/, const std::string& handle) override {
    for (const std::string& name : {handle, handle + kLinkedSuffix})
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, get_posix_file_system().remove_path(get_staged_path(name))));
    return {};
  }

 private:
  [[nodiscard]] std::string get_staged_path(const std::string& handle) const {
    return fmt::format("{}/{}{}", root_, kStagedPrefix, handle.substr(0, handle.find('/')));
  }

  const std::string root_;
};

}  // namespace

std::unique_ptr<Destination> make_directory_destination(const std::string& directory) {
  return std::make_unique<DirectoryDestination>((fs::current_path() / directory / "").lexically_normal().parent_path());
}

}  // namespace crossflow
