#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <mutex>
#include <system_error>

#include "storage/buffer_cursor.hpp"
#include "storage/file_system.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kTransferBufferBytes = 1 << 20;
/// Below this size, waiting for the device costs more than the page cache does (journal/storage-io.md).
constexpr std::size_t kMinDirectBytes = 512 << 10;

ErrorCode to_error_code(int error_number) {
  if (error_number == ENOENT) return ErrorCode::NotFound;
  if (error_number == EEXIST || error_number == ENOTEMPTY) return ErrorCode::AlreadyExists;
  if (error_number == ENOSPC || error_number == EDQUOT) return ErrorCode::NoSpace;
  return ErrorCode::Io;
}

tl::unexpected<Error> make_system_error(std::string_view action, const std::string& path, int error_number = errno) {
  return make_error(to_error_code(error_number), "cannot {} {}: {}", action, path,
                    std::generic_category().message(error_number));
}

/// Returns this thread's aligned buffer, through which scattered symbols become one system call.
MutableByteView get_transfer_buffer() {
  struct alignas(kBlockBytes) Buffer {
    std::uint8_t bytes[kTransferBufferBytes];
  };
  thread_local const auto buffer = std::make_unique_for_overwrite<Buffer>();
  return buffer->bytes;
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~PosixFile() override {
    ::close(descriptor_);
    if (direct_descriptor_ >= 0) ::close(direct_descriptor_);
  }

  Result<std::uint64_t> get_size() override {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) return make_system_error("stat", path_);
    return status.st_size;
  }

  Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) override {
    BufferCursor cursor(buffers);
    const bool is_direct = should_bypass_cache(cursor.get_remaining_bytes());
    if (!is_direct && buffers.size() == 1) return read_range(descriptor_, offset, buffers[0], buffers[0].size());
    const MutableByteView buffer = get_transfer_buffer();
    const std::size_t alignment = is_direct ? kBlockBytes : 1;
    while (cursor.get_remaining_bytes() > 0) {
      const std::size_t skipped = offset % alignment;
      const std::size_t end = std::min(skipped + cursor.get_remaining_bytes(), buffer.size());
      const MutableByteView blocks = buffer.first((end + alignment - 1) / alignment * alignment);
      RETURN_IF_ERROR(read_range(is_direct ? direct_descriptor_ : descriptor_, offset - skipped, blocks, end));
      cursor.scatter_bytes(buffer.subspan(skipped, end - skipped));
      offset += end - skipped;
    }
    return {};
  }

  Result<> write_vectored(std::uint64_t offset, std::span<const ByteView> buffers) override {
    BufferCursor cursor(buffers);
    const bool is_direct = should_bypass_cache(cursor.get_remaining_bytes());
    if (!is_direct && buffers.size() == 1) return write_range(descriptor_, offset, buffers[0]);
    while (cursor.get_remaining_bytes() > 0) {
      std::size_t size = std::min(cursor.get_remaining_bytes(), kTransferBufferBytes);
      int descriptor = descriptor_;  // A partial block at either end goes through the page cache.
      if (is_direct && offset % kBlockBytes != 0) {
        size = kBlockBytes - offset % kBlockBytes;
      } else if (is_direct && size >= kBlockBytes) {
        size -= size % kBlockBytes;
        descriptor = direct_descriptor_;
      }
      const MutableByteView buffer = get_transfer_buffer().first(size);
      cursor.gather_bytes(buffer);
      RETURN_IF_ERROR(write_range(descriptor, offset, buffer));
      offset += size;
    }
    return {};
  }

  Result<> set_size(std::uint64_t size) override {
    if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) return make_system_error("resize", path_);
    return {};
  }

  Result<> sync_data() override {
    if (::fdatasync(descriptor_) != 0) return make_system_error("sync", path_);
    return {};
  }

  // Without a WAIT flag this does not consume a writeback error, so sync_data() still reports it.
  void start_writeback() override { ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE); }

 private:
  bool should_bypass_cache(std::size_t size) {
    if (size < kMinDirectBytes) return false;
    std::call_once(direct_open_flag_, [this] {
      // Reopens by descriptor, because path_ may name another file by now.
      const int access_mode = ::fcntl(descriptor_, F_GETFL) & O_ACCMODE;
      direct_descriptor_ =
          ::open(fmt::format("/proc/self/fd/{}", descriptor_).c_str(), access_mode | O_DIRECT | O_CLOEXEC);
    });
    return direct_descriptor_ >= 0;
  }

  Result<> read_range(int descriptor, std::uint64_t offset, MutableByteView buffer, std::size_t min_size) {
    for (std::size_t size = 0; size < min_size;) {
      const ssize_t count = ::pread(descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
      if (count == 0) return make_error(ErrorCode::Corrupt, "{} is shorter than {} bytes", path_, offset + min_size);
      if (count < 0 && !can_retry(descriptor)) return make_system_error("read", path_);
      size += std::max<ssize_t>(count, 0);
      descriptor = descriptor_;
    }
    return {};
  }

  Result<> write_range(int descriptor, std::uint64_t offset, ByteView buffer) {
    for (std::size_t size = 0; size < buffer.size();) {
      const ssize_t count =
          ::pwrite(descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
      if (count < 0 && !can_retry(descriptor)) return make_system_error("write", path_);
      size += std::max<ssize_t>(count, 0);
      descriptor = descriptor_;
    }
    return {};
  }

  /// A retry uses the page cache: the rest of a short transfer is unaligned, and a volume may need larger blocks.
  [[nodiscard]] bool can_retry(int descriptor) const {
    return errno == EINTR || (errno == EINVAL && descriptor != descriptor_);
  }

  const int descriptor_;
  const std::string path_;
  std::once_flag direct_open_flag_;
  int direct_descriptor_ = -1;
};

int to_open_flags(OpenMode mode) {
  if (mode == OpenMode::Read) return O_RDONLY;
  if (mode == OpenMode::Write) return O_RDWR;
  return O_RDWR | O_CREAT | (mode == OpenMode::CreateExclusive ? O_EXCL : 0);
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    const int descriptor = ::open(path.c_str(), to_open_flags(mode) | O_CLOEXEC, 0660);
    if (descriptor < 0) return make_system_error("open", path);
    auto file = std::make_unique<PosixFile>(descriptor, path);
    if (mode == OpenMode::Lock && ::flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
      if (errno == EWOULDBLOCK) return make_error(ErrorCode::Conflict, "another process has locked {}", path);
      return make_system_error("lock", path);
    }
    return file;
  }

  Result<bool> has_path(const std::string& path) override {
    if (::access(path.c_str(), F_OK) == 0) return true;
    if (errno == ENOENT) return false;
    return make_system_error("access", path);
  }

  Result<> link_file(const std::string& path, const std::string& new_path) override {
    if (::link(path.c_str(), new_path.c_str()) != 0) return make_system_error("create the link", new_path);
    return {};
  }

  Result<> rename_path(const std::string& path, const std::string& new_path) override {
    if (std::rename(path.c_str(), new_path.c_str()) != 0) return make_system_error("rename to", new_path);
    return {};
  }

  Result<> remove_path(const std::string& path) override {
    if (std::remove(path.c_str()) != 0) return make_system_error("remove", path);
    return {};
  }

  Result<> create_directory(const std::string& path) override {
    if (::mkdir(path.c_str(), 0770) != 0) return make_system_error("create the directory", path);
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_system_error("list", path, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<> sync_directory(const std::string& path) override {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    const int error_number = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
    if (descriptor >= 0) ::close(descriptor);
    if (error_number == 0) return {};
    auto error = make_system_error("sync the directory", path, error_number);
    if (error_number == EACCES || error_number == EINVAL || error_number == EROFS) {
      error.value().code = ErrorCode::Unavailable;
    }
    return error;
  }

  Result<std::uint64_t> get_available_bytes(const std::string& path) override {
    struct statvfs status{};
    if (::statvfs(path.c_str(), &status) != 0) return make_system_error("query the free space of", path);
    return std::uint64_t{status.f_bavail} * status.f_frsize;
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace crossflow
