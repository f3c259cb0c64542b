#include "api/file_reader.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <csignal>

namespace crossflow {

FileVersion FileVersion::from_status(const struct stat& status) {
  return {status.st_ino, static_cast<std::uint64_t>(status.st_size),
          std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec)};
}

Result<FileReader> FileReader::open(const std::string& path, int extra_flags) {
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | extra_flags));
  struct stat status{};
  if (!descriptor || fstat(descriptor.get(), &status) != 0) {
    return make_errno_error(ErrorCode::InvalidArgument, "cannot open {}", path);
  }
  // A file in /proc reports a size of 0 although it has contents.
  std::uint8_t first_byte = 0;
  const bool has_size =
      S_ISREG(status.st_mode) && (status.st_size > 0 || pread(descriptor.get(), &first_byte, 1, 0) == 0);
  return FileReader(path, std::move(descriptor),
                    has_size ? std::optional(FileVersion::from_status(status)) : std::nullopt);
}

FileReader FileReader::open_standard_input() {
  return {"standard input", FileDescriptor(dup(STDIN_FILENO)), std::nullopt};
}

FileReader::FileReader(std::string path, FileDescriptor descriptor, std::optional<FileVersion> version)
    : path_(std::move(path)), descriptor_(std::move(descriptor)), version_(version) {}

Result<std::size_t> FileReader::read_bytes(MutableByteView buffer) {
  if (version_ && offset_ == version_->size) return 0;
  const ssize_t count = TEMP_FAILURE_RETRY(read(descriptor_.get(), buffer.data(), buffer.size()));
  if (count < 0) return make_errno_error(ErrorCode::Io, "cannot read {}", path_);
  offset_ += static_cast<std::uint64_t>(count);
  if (version_ && (count == 0 || offset_ >= version_->size)) {
    struct stat status{};
    if (offset_ != version_->size || fstat(descriptor_.get(), &status) != 0 ||
        FileVersion::from_status(status) != *version_) {
      return make_error(ErrorCode::Io, "{} changed while it was read", path_);
    }
  }
  return static_cast<std::size_t>(count);
}

std::optional<bool> FileReader::detect_writer() const {
  const int descriptor = descriptor_.get();
  // The kernel refuses a read lease on a file that is open for writing. A network file system also refuses it whenever
  // its server has not delegated the file.
  constexpr std::uint32_t kNetworkTypes[] = {NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC};
  struct statfs volume{};
  if (fstatfs(descriptor, &volume) != 0 ||
      std::ranges::count(kNetworkTypes, static_cast<std::uint32_t>(volume.f_type)) > 0)
    return std::nullopt;
  fcntl(descriptor, F_SETSIG, SIGURG);  // A lease break would otherwise raise SIGIO, which ends the process.
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0) return errno == EAGAIN ? std::optional(true) : std::nullopt;
  fcntl(descriptor, F_SETLEASE, F_UNLCK);
  return false;
}

bool FileReader::rewind_contents() {
  if (version_ && lseek(descriptor_.get(), 0, SEEK_SET) == 0) offset_ = 0;
  return offset_ == 0;
}

Result<> FileReader::remove_file() const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0 && errno == ENOENT) return {};
  if (FileVersion::from_status(status) != version_) {
    return make_error(ErrorCode::Conflict, "{} was not removed, because it changed after it was read", path_);
  }
  if (unlink(path_.c_str()) != 0) return make_errno_error(ErrorCode::Io, "cannot remove {}", path_);
  return {};
}

}  // namespace crossflow
