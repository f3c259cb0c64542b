// The file of an upload in progress.
#pragma once

#include "base/file_system/file_system.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

/// Returns the hash in the name of the upload's partial file.
std::uint64_t get_partial_id(const commands::UploadFile& upload);
/// Blocks. Gives an outcome to each upload of `journal` that was published just before the last process ended.
void recover_uploads(FileSystem& file_system, const std::string& directory, commands::Journal& journal);
/// Blocks. Removes the partial files of `directory`, except those of `kept_ids`.
Result<> remove_partial_files(FileSystem& file_system, const std::string& directory,
                              std::span<const std::uint64_t> kept_ids);

/// Blocking; calls must not overlap. The contents have a hidden name until they are complete, verified and durable.
class PartialUpload {
 public:
  /// Also the interval between syncs.
  static constexpr std::size_t kMaxAppendBytes = 256 << 10;

  PartialUpload(FileSystem& file_system, const std::string& directory, commands::UploadFile upload);

  /// Returns the offset from which contents are needed. All accesses to the directory use `pinned_directory`.
  Result<std::uint64_t> open_file(std::shared_ptr<const std::string> pinned_directory);
  Result<> append_bytes(std::uint64_t offset, ByteView contents);
  /// Makes the contents durable, and compares them with the signed hash.
  Result<> verify_file();
  /// Gives the verified contents their name. Returns false if that is not yet durable, so that the call must be
  /// repeated.
  Result<bool> publish_file();
  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  Result<bool> has_signed_contents(File& file) const;
  /// Returns true if the final path already has the contents. Fails if it has others that must not be replaced.
  Result<bool> check_destination() const;

  FileSystem& file_system_;
  std::shared_ptr<const std::string> directory_;
  commands::UploadFile upload_;
  std::string path_;
  std::string partial_path_;
  std::unique_ptr<File> file_;  // Null if the final path already has the contents.
};

}  // namespace crossflow
