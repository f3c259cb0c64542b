// Writes a file that gets its name only when it is complete and durable.
#pragma once

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Owns a temporary file, and removes it unless it is committed or released.
class AtomicFileWriter {
 public:
  /// `temporary_path` must be on the volume of the final path. With OpenMode::Create, a file that a crash has left
  /// there is emptied and reused. In a directory that others write to, use a random name and OpenMode::CreateExclusive.
  static Result<AtomicFileWriter> create(FileSystem& file_system, std::string temporary_path, OpenMode mode);

  AtomicFileWriter(AtomicFileWriter&&) = default;
  AtomicFileWriter& operator=(AtomicFileWriter&&) = delete;
  ~AtomicFileWriter();

  [[nodiscard]] File& get_file() const { return *file_; }
  Result<> append_bytes(ByteView bytes);
  /// Syncs the file, renames it to `path`, where it replaces any file, and syncs the directory of `path`.
  Result<> commit_file(const std::string& path) &&;
  /// Syncs the file and returns its temporary path, for a caller that gives it its name in another way.
  Result<std::string> release_file() &&;

 private:
  AtomicFileWriter(FileSystem& file_system, std::string temporary_path, std::unique_ptr<File> file)
      : file_system_(file_system), temporary_path_(std::move(temporary_path)), file_(std::move(file)) {}

  FileSystem& file_system_;
  std::string temporary_path_;
  std::unique_ptr<File> file_;  // Null once the temporary file is no longer owned.
  std::uint64_t size_ = 0;
};

}  // namespace crossflow
