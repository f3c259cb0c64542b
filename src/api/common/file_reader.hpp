// Reads a user's file for submission.
#pragma once

#include <sys/stat.h>

#include <functional>

#include "base/core/content_reader.hpp"
#include "base/core/posix.hpp"
#include "base/core/time.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {

inline Duration to_duration(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); }
/// Returns the entry of /proc that leads to the open file.
std::string get_descriptor_path(int descriptor);
/// Returns "DEVICE:INODE:MODIFICATION_TIME_NS", by which a client names a file to its node.
std::string format_file_version(const struct stat& status);
/// Reads `contents` to their end.
Result<Digest> hash_contents(ContentReader& contents);

/// Calls `on_read` with the bytes of each read from `source`. Its error fails that read.
class ObservedReader final : public ContentReader {
 public:
  ObservedReader(ContentReader& source, std::function<Result<>(ByteView)> on_read)
      : source_(source), on_read_(std::move(on_read)) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    ASSIGN_OR_RETURN(const std::size_t count, source_.read_bytes(buffer));
    RETURN_IF_ERROR(on_read_(buffer.first(count)));
    return count;
  }

 private:
  ContentReader& source_;
  std::function<Result<>(ByteView)> on_read_;
};

/// Changes when a file is written or replaced.
struct FileVersion {
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  Duration modification_time{};

  static FileVersion from_status(const struct stat& status);
  bool operator==(const FileVersion&) const = default;
};

/// Withholds the last bytes of a regular file that changes during the read, so that a node never accepts a mixture of
/// two versions.
class FileReader final : public ContentReader {
 public:
  /// `extra_flags` are for open(2).
  static Result<FileReader> open(const std::string& path, int extra_flags = 0);
  /// `path` is for messages only.
  static Result<FileReader> from_descriptor(FileDescriptor descriptor, const std::string& path);
  /// The contents of a regular file start at its present offset.
  static Result<FileReader> open_standard_input();

  Result<std::size_t> read_bytes(MutableByteView buffer) override;

  /// Returns the version at the time of opening, or nullopt for a stream, whose size is unknown.
  [[nodiscard]] const std::optional<FileVersion>& get_version() const { return version_; }
  /// Returns the number of bytes that all reads together return, or nullopt for a stream.
  [[nodiscard]] std::optional<std::uint64_t> get_content_size() const {
    return version_ ? std::optional(version_->size - start_offset_) : std::nullopt;
  }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  /// Returns the file's present absolute path, without symbolic links.
  [[nodiscard]] std::string resolve_path() const;
  /// Returns zeros after a failure.
  [[nodiscard]] struct stat read_status() const;
  [[nodiscard]] bool has_changed() const { return version_ && FileVersion::from_status(read_status()) != *version_; }
  [[nodiscard]] bool is_at_end() const { return version_ && offset_ == version_->size; }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  void close_descriptor() { descriptor_ = FileDescriptor(); }
  /// Restarts at the first byte. Returns false for a stream that has been read.
  bool rewind_contents();
  /// Makes the last read compare the whole file with what was read, because a write through a shared mapping need not
  /// change any timestamp. Call it before the first read.
  void enable_second_read() { read_hash_.emplace(); }
  [[nodiscard]] bool has_second_read() const { return read_hash_.has_value(); }

 private:
  FileReader(std::string path, FileDescriptor descriptor, std::optional<FileVersion> version);
  Result<bool> has_same_contents();

  std::string path_;
  FileDescriptor descriptor_;
  std::optional<FileVersion> version_;
  std::uint64_t start_offset_ = 0;
  std::uint64_t offset_ = 0;
  std::optional<Sha256> read_hash_;  // Of the bytes before offset_.
};

}  // namespace crossflow
