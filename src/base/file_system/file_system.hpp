// The file operations that durable state is built from. The daemon uses POSIX files, the simulator a simulated disk.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

using ChangeTime = std::uint64_t;

/// Uninitialized memory that a direct transfer can use without a copy.
class AlignedBuffer {
 public:
  static constexpr std::size_t kAlignment = 4096;

  /// The kernel pins each page of a direct transfer, which is cheaper for huge pages (journal/node-speed.md).
  enum class PageSize : std::size_t { Small = kAlignment, Huge = 2 << 20 };

  explicit AlignedBuffer(std::size_t size, PageSize page_size = PageSize::Small);
  [[nodiscard]] MutableByteView get_bytes() const { return {bytes_.get(), size_}; }

 private:
  struct Deleter {
    std::align_val_t alignment;
    void operator()(std::uint8_t* bytes) const { ::operator delete(bytes, alignment); }
  };

  std::unique_ptr<std::uint8_t, Deleter> bytes_;
  std::size_t size_;
};

/// An open file. Calls block; several threads may access disjoint ranges concurrently.
class File {
 public:
  virtual ~File() = default;

  virtual Result<std::uint64_t> get_size() = 0;
  /// Returns a value that the kernel changes at each write, and that no program can set. Only equality has a meaning.
  virtual Result<ChangeTime> get_change_time() { return 0; }
  /// Fills `buffers` in order, starting at `offset`. Fails with Corrupt if the file ends first.
  virtual Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) = 0;
  /// Writes all of `buffers` in order, starting at `offset`. A gap before `offset` reads as zeros.
  virtual Result<> write_vectored(std::uint64_t offset, std::span<const ByteView> buffers) = 0;
  /// Added bytes read as zeros and occupy no space.
  virtual Result<> set_size(std::uint64_t size) = 0;
  /// Reserves blocks for the range, and extends the file to its end, so that a full volume does not refuse writes to
  /// it.
  virtual Result<> allocate_range(std::uint64_t /*offset*/, std::uint64_t /*length*/) { return {}; }
  /// Makes the part of the range that is inside the file read as zeros, and frees its blocks where the volume can.
  virtual Result<> erase_range(std::uint64_t offset, std::uint64_t length);
  /// Makes the contents and the size durable, but not the directory entry. After a failure, the data written since the
  /// last successful call is not durable until it is written again, even if a later call succeeds.
  virtual Result<> sync_data() = 0;
  /// A hint that sync_data() follows, so that the writes of several files overlap.
  virtual void start_writeback() {}
  /// The number of threads that a read of the whole file should use.
  [[nodiscard]] virtual std::size_t get_max_reader_count() const { return 1; }
  /// Lets every user who can enter the file's directory read it.
  virtual Result<> allow_all_readers() { return {}; }

  Result<> read_bytes(std::uint64_t offset, MutableByteView buffer) { return read_vectored(offset, {&buffer, 1}); }
  Result<> write_bytes(std::uint64_t offset, ByteView buffer) { return write_vectored(offset, {&buffer, 1}); }
};

enum class OpenMode : std::uint8_t {
  Read,
  Write,            ///< Read and write; NotFound if the file is absent.
  Create,           ///< As Write, but creates an absent file.
  CreateExclusive,  ///< As Create, but AlreadyExists if the file is present.
  Lock              ///< As Create, and holds an exclusive lock while open; Conflict if the lock is held elsewhere.
};

enum class PathKind : std::uint8_t { Absent, Directory, Other };

/// Blocking and thread-safe. A change to a directory is visible at once, and durable only after sync_directory().
/// Errors: NotFound (ENOENT), AlreadyExists (EEXIST, ENOTEMPTY), NoSpace (ENOSPC, EDQUOT), otherwise Io.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  virtual Result<bool> has_path(const std::string& path) = 0;
  virtual Result<PathKind> get_path_kind(const std::string& path) = 0;
  /// Adds a hard link. Never replaces `new_path`.
  virtual Result<> link_file(const std::string& path, const std::string& new_path) = 0;
  /// Atomic. Replaces a file or an empty directory at `new_path`, but never a directory that has entries.
  virtual Result<> rename_path(const std::string& path, const std::string& new_path) = 0;
  /// As rename_path(), but fails with AlreadyExists if `new_path` exists. The default is for a single writer.
  virtual Result<> rename_exclusively(const std::string& path, const std::string& new_path) {
    ASSIGN_OR_RETURN(const bool exists, has_path(new_path));
    return exists ? make_error(ErrorCode::AlreadyExists, "{} exists", new_path) : rename_path(path, new_path);
  }
  /// As rename_path(), but fails with NotFound unless `path` is a directory. A tombstone is an entry of PathKind::Other
  /// at `path`. It appears atomically with the rename where the volume supports that, and otherwise after it.
  virtual Result<> rename_directory(const std::string& path, const std::string& new_path, bool leaves_tombstone) = 0;
  /// Removes a file or an empty directory.
  virtual Result<> remove_path(const std::string& path) = 0;
  virtual Result<> create_directory(const std::string& path) = 0;
  /// Returns the sorted names of the entries.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  /// Fails with Unavailable if the process may not read the directory or the volume cannot sync it.
  virtual Result<> sync_directory(const std::string& path) = 0;
  /// Returns the free space of the volume that holds `path`.
  virtual Result<std::uint64_t> get_available_bytes(const std::string& path) = 0;

  // The defaults are for a file system without users and symbolic links.
  /// As create_directory(), but only the owner has access.
  virtual Result<> create_private_directory(const std::string& path) { return create_directory(path); }
  /// Opens `directory`/`relative_path` for reading, where another user may write below `directory`. Fails with Corrupt
  /// if `relative_path` passes a symbolic link or ends at anything but a regular file.
  virtual Result<std::unique_ptr<File>> open_untrusted_file(const std::string& directory,
                                                            const std::string& relative_path) {
    return open_file(directory + "/" + relative_path, OpenMode::Read);
  }
};

/// The operating system's file system. Large transfers bypass the page cache where the volume allows it.
FileSystem& get_posix_file_system();
/// Atomically renames a file of the operating system's file system. Fails with AlreadyExists if `new_path` exists.
Result<> rename_without_replacing(const std::string& path, const std::string& new_path);

/// Returns "." for a relative path with one component.
std::string get_parent_path(const std::string& path);
/// Converts an error with `code` into success.
Result<> ignore_error(ErrorCode code, Result<> result);

/// Creates `path` if it is absent. On success its entry is durable, even if it existed before.
Result<> create_durable_directory(FileSystem& file_system, const std::string& path);
/// As create_durable_directory(), for `path` and its ancestors.
Result<> create_directories(FileSystem& file_system, const std::string& path);
/// Removes `path` recursively, without a sync. Succeeds if it is absent.
Result<> remove_tree(FileSystem& file_system, const std::string& path);
Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path);
/// Atomically and durably creates or replaces a file, through `path`.tmp. Calls for one `path` must not overlap.
Result<> replace_file(FileSystem& file_system, const std::string& path, ByteView contents);

}  // namespace crossflow
