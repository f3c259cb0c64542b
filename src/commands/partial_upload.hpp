// The file of an upload in progress.
#pragma once

#include "commands/commands.pb.h"
#include "storage/file_system/file_system.hpp"

namespace crossflow {

/// Blocking; calls must not overlap. The contents have a hidden name until they are complete, verified and durable.
class PartialUpload {
 public:
  /// Also the interval between syncs.
  static constexpr std::size_t kMaxAppendBytes = 256 << 10;

  PartialUpload(FileSystem& file_system, std::string directory, commands::UploadFile upload);

  /// Returns the offset from which contents are needed.
  Result<std::uint64_t> open_file();
  Result<> append_bytes(std::uint64_t offset, ByteView contents);
  /// Verifies the contents and gives them their name. Returns the path.
  Result<std::string> publish_file();
  Result<> remove_file();

 private:
  Result<bool> has_signed_contents(File& file) const;
  /// Returns true if the final path already has the contents. Fails if it has others that must not be replaced.
  Result<bool> check_destination() const;

  FileSystem& file_system_;
  std::string directory_;
  commands::UploadFile upload_;
  std::string path_;
  std::string partial_path_;
  std::unique_ptr<File> file_;  // Null if the final path already has the contents.
};

}  // namespace crossflow
