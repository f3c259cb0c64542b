#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <mutex>
#include <thread>
#include <tuple>

#include "base/core/posix.hpp"
#include "base/core/random.hpp"
#include "base/file_system/buffer_cursor.hpp"
#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

/// Direct reads have no read-ahead, so only concurrent ones keep a device busy.
constexpr std::size_t kMaxReaderCount = 8;
constexpr std::size_t kBlockBytes = AlignedBuffer::kAlignment;
constexpr std::size_t kTransferBufferBytes = 2 << 20;
/// Without a device to keep busy, a buffer that stays in the L2 cache is cheaper.
constexpr std::size_t kCachedTransferBytes = 256 << 10;
/// Smaller transfers use the page cache, so that they do not wait for the device (journal/storage-io.md).
constexpr std::size_t kMinDirectBytes = 512 << 10;
/// Only a thread that has made this many direct transfers allocates a huge page.
constexpr std::uint64_t kTransfersBeforeHugePage = 32;

ErrorCode to_error_code(int error_number) {
  if (error_number == ENOENT) return ErrorCode::NotFound;
  if (error_number == EEXIST || error_number == ENOTEMPTY) return ErrorCode::AlreadyExists;
  if (error_number == ENOSPC || error_number == EDQUOT) return ErrorCode::NoSpace;
  return ErrorCode::Io;
}

tl::unexpected<Error> make_system_error(std::string_view action, const std::string& path) {
  return make_errno_error(to_error_code(errno), "cannot {} {}", action, path);
}

/// Returns this thread's aligned buffer, through which scattered symbols become one system call.
MutableByteView get_transfer_buffer(bool is_direct) {
  thread_local std::uint64_t direct_transfer_count = 0;
  if (is_direct && ++direct_transfer_count > kTransfersBeforeHugePage) {
    thread_local const AlignedBuffer huge_page_buffer(kTransferBufferBytes, AlignedBuffer::PageSize::Huge);
    return huge_page_buffer.get_bytes();
  }
  thread_local const AlignedBuffer buffer(kTransferBufferBytes);
  return buffer.get_bytes().first(is_direct ? kTransferBufferBytes : kCachedTransferBytes);
}

/// Returns whether a direct transfer can use the caller's buffer.
bool is_block_aligned(std::uint64_t offset, ByteView buffer) {
  return (offset | buffer.size() | reinterpret_cast<std::uintptr_t>(buffer.data())) % kBlockBytes == 0;
}

std::chrono::nanoseconds to_duration(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Returns once a write would get a later timestamp than `time`. The kernel takes it from the coarse clock, except on
/// some file systems since Linux 6.13, and a volume may round it down to a second. See inode(7) and clock_gettime(2).
void wait_for_next_timestamp(const statx_timestamp& time) {
  constexpr auto kMaxClockTick = 10ms;
  const std::chrono::nanoseconds resolution = time.tv_nsec == 0 ? 1s : 1ns;
  while (true) {
    timespec now{};
    ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
    const auto remaining =
        to_duration(time) + resolution - std::chrono::seconds(now.tv_sec) - std::chrono::nanoseconds(now.tv_nsec);
    // A time that is further in the future precedes a step of the clock, so it differs from that of any write now.
    if (remaining <= 0s || remaining > resolution + 2 * kMaxClockTick) return;
    std::this_thread::sleep_for(500us);
  }
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}

  Result<std::uint64_t> get_size() override {
    ASSIGN_OR_RETURN(const auto status, read_status());
    return status.stx_size;
  }

  /// A link sets only the change time, after which a write in the same clock tick sets only the modification time.
  Result<ChangeTime> get_change_time() override {
    ASSIGN_OR_RETURN(const auto status, read_status(STATX_CTIME | STATX_MTIME));
    wait_for_next_timestamp(status.stx_mtime);
    return mix_bits(to_duration(status.stx_ctime).count()) ^ to_duration(status.stx_mtime).count();
  }

  Result<> allow_all_readers() override {
    if (::fchmod(descriptor_.get(), 0644) != 0) return make_system_error("set the mode of", path_);
    return {};
  }

  Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) override {
    BufferCursor cursor(buffers);
    const bool is_direct = should_bypass_cache(cursor.get_remaining_bytes());
    if (!is_direct && buffers.size() == 1) return read_range(descriptor_.get(), offset, buffers[0], buffers[0].size());
    if (buffers.size() == 1 && is_block_aligned(offset, buffers[0]))
      return read_range(direct_descriptor_.get(), offset, buffers[0], buffers[0].size());
    const MutableByteView buffer = get_transfer_buffer(is_direct);
    const std::size_t alignment = is_direct ? kBlockBytes : 1;
    while (cursor.get_remaining_bytes() > 0) {
      const std::size_t skipped = offset % alignment;
      const std::size_t end = std::min(skipped + cursor.get_remaining_bytes(), buffer.size());
      const MutableByteView blocks = buffer.first((end + alignment - 1) / alignment * alignment);
      RETURN_IF_ERROR(
          read_range(is_direct ? direct_descriptor_.get() : descriptor_.get(), offset - skipped, blocks, end));
      cursor.scatter_bytes(buffer.subspan(skipped, end - skipped));
      offset += end - skipped;
    }
    return {};
  }

  Result<> write_vectored(std::uint64_t offset, std::span<const ByteView> buffers) override {
    BufferCursor cursor(buffers);
    const bool is_direct = should_bypass_cache(cursor.get_remaining_bytes());
    std::unique_lock<std::mutex> lock;
    if (cursor.get_remaining_bytes() >= kMinDirectBytes && write_mutex_ != nullptr)
      lock = std::unique_lock(*write_mutex_);
    if (!is_direct && buffers.size() == 1) return write_range(descriptor_.get(), offset, buffers[0]);
    if (buffers.size() == 1 && is_block_aligned(offset, buffers[0]))
      return write_range(direct_descriptor_.get(), offset, buffers[0]);
    while (cursor.get_remaining_bytes() > 0) {
      std::size_t size =
          std::min(cursor.get_remaining_bytes(), is_direct ? kTransferBufferBytes : kCachedTransferBytes);
      int descriptor = descriptor_.get();  // A partial block at either end goes through the page cache.
      if (is_direct && offset % kBlockBytes != 0) {
        size = kBlockBytes - offset % kBlockBytes;
      } else if (is_direct && size >= kBlockBytes) {
        size -= size % kBlockBytes;
        descriptor = direct_descriptor_.get();
      }
      const MutableByteView buffer = get_transfer_buffer(is_direct).first(size);
      cursor.gather_bytes(buffer);
      RETURN_IF_ERROR(write_range(descriptor, offset, buffer));
      offset += size;
    }
    return {};
  }

  Result<> set_size(std::uint64_t size) override {
    if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) return make_system_error("resize", path_);
    return {};
  }

  // Not posix_fallocate(), whose emulation would race with other threads' writes.
  Result<> allocate_range(std::uint64_t offset, std::uint64_t length) override {
    if (run_fallocate(0, offset, length)) return {};
    if (errno != EOPNOTSUPP) return make_system_error("allocate space for", path_);
    ASSIGN_OR_RETURN(const std::uint64_t size, get_size());
    return size < offset + length ? write_bytes(size, Bytes(offset + length - size)) : Result<>();
  }

  Result<> erase_range(std::uint64_t offset, std::uint64_t length) override {
    if (run_fallocate(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length)) return {};
    return File::erase_range(offset, length);
  }

  Result<> sync_data() override {
    if (::fdatasync(descriptor_.get()) != 0) return make_system_error("sync", path_);
    return {};
  }

  // Without a WAIT flag this does not consume a writeback error, so sync_data() still reports it.
  void start_writeback() override { ::sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }

  [[nodiscard]] std::size_t get_max_reader_count() const override { return kMaxReaderCount; }

 private:
  /// Bypasses the attribute cache of a network file system, which could show another host's write as unfinished.
  Result<struct statx> read_status(unsigned mask = STATX_SIZE) {
    struct statx status{};
    if (::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, mask, &status) != 0)
      return make_system_error("stat", path_);
    return status;
  }

  bool run_fallocate(int mode, std::uint64_t offset, std::uint64_t length) {
    return TEMP_FAILURE_RETRY(
               ::fallocate(descriptor_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(length))) == 0;
  }

  bool should_bypass_cache(std::size_t size) {
    if (size < kMinDirectBytes) return false;
    std::call_once(direct_open_flag_, [this] {
      if (struct statfs volume{}; ::fstatfs(descriptor_.get(), &volume) == 0 && volume.f_type == TMPFS_MAGIC) {
        static std::array<std::mutex, 251> write_mutexes;
        if (const auto status = read_status(STATX_INO))
          write_mutex_ = &write_mutexes[status->stx_ino % write_mutexes.size()];
        return;
      }
      // Reopens by descriptor, because path_ may name another file by now.
      const int access_mode = ::fcntl(descriptor_.get(), F_GETFL) & O_ACCMODE;
      direct_descriptor_ = FileDescriptor(
          ::open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(), access_mode | O_DIRECT | O_CLOEXEC));
    });
    return direct_descriptor_.get() >= 0;
  }

  Result<> read_range(int descriptor, std::uint64_t offset, MutableByteView buffer, std::size_t min_size) {
    for (std::size_t size = 0; size < min_size;) {
      const ssize_t count = ::pread(descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
      if (count == 0) return make_error(ErrorCode::Corrupt, "{} is shorter than {} bytes", path_, offset + min_size);
      if (count < 0 && !can_retry(descriptor)) return make_system_error("read", path_);
      size += std::max<ssize_t>(count, 0);
      descriptor = descriptor_.get();
    }
    return {};
  }

  Result<> write_range(int descriptor, std::uint64_t offset, ByteView buffer) {
    for (std::size_t size = 0; size < buffer.size();) {
      const ssize_t count =
          ::pwrite(descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
      if (count < 0 && !can_retry(descriptor)) return make_system_error("write", path_);
      size += std::max<ssize_t>(count, 0);
      descriptor = descriptor_.get();
    }
    return {};
  }

  /// A retry uses the page cache: the rest of a short transfer is unaligned, and a volume may need larger blocks.
  [[nodiscard]] bool can_retry(int descriptor) const {
    return errno == EINTR || (errno == EINVAL && descriptor != descriptor_.get());
  }

  const FileDescriptor descriptor_;
  const std::string path_;
  std::once_flag direct_open_flag_;
  FileDescriptor direct_descriptor_;
  /// Set on tmpfs, which admits one writer to a file at a time. The others would spin in the kernel.
  std::mutex* write_mutex_ = nullptr;
};

int to_open_flags(OpenMode mode) {
  if (mode == OpenMode::Read) return O_RDONLY;
  if (mode == OpenMode::Write) return O_RDWR;
  if (mode == OpenMode::Create) return O_RDWR | O_CREAT | O_NOFOLLOW;  // Others may write an upload directory.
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

  Result<PathKind> get_path_kind(const std::string& path) override {
    if (struct stat status{}; ::lstat(path.c_str(), &status) == 0)
      return S_ISDIR(status.st_mode) ? PathKind::Directory : PathKind::Other;
    if (errno == ENOENT) return PathKind::Absent;
    return make_system_error("stat", path);
  }

  Result<> link_file(const std::string& path, const std::string& new_path) override {
    if (::link(path.c_str(), new_path.c_str()) != 0) return make_system_error("create the link", new_path);
    return {};
  }

  Result<> rename_exclusively(const std::string& path, const std::string& new_path) override {
    return rename_without_replacing(path, new_path);
  }

  Result<> rename_path(const std::string& path, const std::string& new_path) override {
    if (std::rename(path.c_str(), new_path.c_str()) != 0) return make_system_error("rename to", new_path);
    return {};
  }

  Result<> rename_directory(const std::string& path, const std::string& new_path, bool leaves_tombstone) override {
    const std::string source = path + "/";  // The kernel then refuses anything but a directory.
    if (leaves_tombstone && ::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, new_path.c_str(), RENAME_WHITEOUT) == 0)
      return {};
    // NFS and overlayfs have no whiteouts, and Linux before 5.8 requires CAP_MKNOD for one.
    const bool needs_plain_rename =
        !leaves_tombstone || errno == EINVAL || errno == EPERM || errno == ENOSYS || errno == EOPNOTSUPP;
    if (needs_plain_rename && std::rename(source.c_str(), new_path.c_str()) == 0) {
      if (leaves_tombstone) std::ignore = open_file(path, OpenMode::Create);
      return {};
    }
    auto failure = make_system_error("rename to", new_path);
    if (get_path_kind(path) == PathKind::Other) failure.value().code = ErrorCode::NotFound;
    return failure;
  }

  Result<> remove_path(const std::string& path) override {
    if (std::remove(path.c_str()) != 0) return make_system_error("remove", path);
    return {};
  }

  Result<> create_directory(const std::string& path) override {
    if (::mkdir(path.c_str(), 0770) != 0) return make_system_error("create the directory", path);
    return {};
  }

  Result<> create_private_directory(const std::string& path) override {
    if (::mkdir(path.c_str(), S_IRWXU) != 0) return make_system_error("create the directory", path);
    return {};
  }

  Result<std::unique_ptr<File>> open_untrusted_file(const std::string& directory,
                                                    const std::string& relative_path) override {
    const std::string path = directory + "/" + relative_path;
    FileDescriptor current(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    // O_PATH neither blocks on a FIFO nor opens a device.
    for (const std::filesystem::path& name : std::filesystem::path(relative_path)) {
      if (current) current = FileDescriptor(::openat(current.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    }
    if (!current && errno != ENOTDIR) return make_system_error("open", path);
    if (struct stat status{}; ::fstat(current.get(), &status) != 0 || !S_ISREG(status.st_mode))
      return make_error(ErrorCode::Corrupt, "{} is not a regular file, or its path has a symbolic link", path);
    const int descriptor = ::open(fmt::format("/proc/self/fd/{}", current.get()).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return make_errno_error(ErrorCode::Io, "cannot open {}", path);
    return std::make_unique<PosixFile>(descriptor, path);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
    if (!directory) return make_system_error("list", path);
    std::vector<std::string> names;
    for (errno = 0; const dirent* entry = ::readdir(directory.get()); errno = 0) {
      if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    }
    if (errno != 0) return make_system_error("list", path);
    std::ranges::sort(names);
    return names;
  }

  Result<> sync_directory(const std::string& path) override {
    const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (descriptor && ::fsync(descriptor.get()) == 0) return {};
    const bool is_unsupported = errno == EACCES || errno == EINVAL || errno == EROFS;
    return make_errno_error(is_unsupported ? ErrorCode::Unavailable : to_error_code(errno),
                            "cannot sync the directory {}", path);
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

Result<> rename_without_replacing(const std::string& path, const std::string& new_path) {
  if (::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) == 0) return {};
  if (errno != EINVAL && errno != ENOSYS) return make_system_error("rename to", new_path);
  // NFS lacks RENAME_NOREPLACE, and FAT lacks hard links, so both methods are needed.
  RETURN_IF_ERROR(get_posix_file_system().link_file(path, new_path));
  return get_posix_file_system().remove_path(path);
}

}  // namespace crossflow
