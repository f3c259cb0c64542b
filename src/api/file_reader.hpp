// Reads a user's file for submission.
#pragma once

#include <sys/stat.h>

#include "base/posix.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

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
  static FileReader open_standard_input();

  Result<std::size_t> read_bytes(MutableByteView buffer) override;

  /// Returns the version at the time of opening, or nullopt for a stream, whose size is unknown.
  [[nodiscard]] const std::optional<FileVersion>& get_version() const { return version_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Returns whether any process has the file open for writing. The kernel answers only the owner of a local file, or a
  /// process with CAP_LEASE.
  [[nodiscard]] std::optional<bool> detect_writer() const;
  /// Restarts at the first byte. Returns false for a stream that has been read.
  bool rewind_contents();
  /// Removes the file, unless its path now names another version than the one that was read.
  [[nodiscard]] Result<> remove_file() const;

 private:
  FileReader(std::string path, FileDescriptor descriptor, std::optional<FileVersion> version);

  std::string path_;
  FileDescriptor descriptor_;
  std::optional<FileVersion> version_;
  std::uint64_t offset_ = 0;
};

}  // namespace crossflow
