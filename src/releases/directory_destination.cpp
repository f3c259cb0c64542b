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

class DirectoryDestination final : public Destination {
 public:
  explicit DirectoryDestination(std::string root) : root_(std::move(root)) {}

  [[nodiscard]] std::string get_location() const override { return root_; }

  Result<bool> has_path(const std::string& path) override {
    fs::path current = root_;
    for (const fs::path& name : fs::path(path)) {
      struct stat status{};
      current /= name;
      if (::lstat(current.c_str(), &status) != 0) {
        if (errno == ENOENT) return false;
        return make_errno_error(ErrorCode::Io, "cannot access {}", current.string());
      }
      if (!S_ISDIR(status.st_mode)) break;
    }
    return true;
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    return get_posix_file_system().open_untrusted_file(root_, path);
  }

  Result<std::string> stage_copy(const std::string& path, File& content, const ReleaseInfo& release) override {
    std::string handle = fmt::format("{:016x}", draw_secure_seed());
    const std::string staged_path = get_staged_path(handle);
    const auto make_write_error = [&] { return make_errno_error(ErrorCode::Io, "cannot write to {}", root_); };
    const FileDescriptor copy(::open(staged_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0660));
    if (!copy) return make_write_error();
    Result<> result = verify_content(content, release, [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
      while (!chunk.empty()) {
        const ssize_t count = TEMP_FAILURE_RETRY(::write(copy.get(), chunk.data(), chunk.size()));
        if (count < 0) return make_write_error();
        chunk = chunk.subspan(count);
      }
      return {};
    });
    if (result && ::fdatasync(copy.get()) != 0) result = make_write_error();
    if (result) result = get_posix_file_system().sync_directory(root_);
    if (result) return handle;
    std::ignore = discard_copy(path, handle);
    return tl::make_unexpected(result.error());
  }

  Result<> publish_copy(const std::string& path, const std::string& handle) override {
    ASSIGN_OR_RETURN(const bool is_staged, get_posix_file_system().has_path(get_staged_path(handle)));
    if (!is_staged) return make_error(ErrorCode::NotFound, "{} does not exist", get_staged_path(handle));
    FileDescriptor directory(::open(root_.c_str(), kDirectoryFlags));
    for (const fs::path& name : fs::path(path).parent_path()) {
      if (!directory) break;
      const bool exists =
          (::mkdirat(directory.get(), name.c_str(), 0770) == 0 || errno == EEXIST) && ::fsync(directory.get()) == 0;
      directory = FileDescriptor(exists ? ::openat(directory.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW) : -1);
    }
    if (!directory) return make_errno_error(ErrorCode::Io, "cannot create the directory of {}/{}", root_, path);
    const fs::path directory_path = fmt::format("/proc/self/fd/{}", directory.get());
    RETURN_IF_ERROR(rename_without_replacing(get_staged_path(handle), directory_path / fs::path(path).filename()));
    return get_posix_file_system().sync_directory(directory_path);
  }

  Result<> discard_copy(const std::string& /*path*/, const std::string& handle) override {
    return ignore_error(ErrorCode::NotFound, get_posix_file_system().remove_path(get_staged_path(handle)));
  }

 private:
  [[nodiscard]] std::string get_staged_path(const std::string& handle) const {
    return fmt::format("{}/.partial-{}", root_, handle.substr(0, handle.find('/')));
  }

  const std::string root_;
};

}  // namespace

std::unique_ptr<Destination> make_directory_destination(const std::string& directory) {
  return std::make_unique<DirectoryDestination>((fs::current_path() / directory / "").lexically_normal().parent_path());
}

}  // namespace crossflow
