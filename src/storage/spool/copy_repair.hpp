// Repairs the content file of a failed copy from an upload, on a volume that has no space for both.
#pragma once

#include "storage/spool/upload_writer.hpp"

namespace crossflow {

/// No byte of the copy changes before the whole upload is known to be its original. Until then, the chunks that differ
/// or are unreadable wait in a patch file.
class CopyRepair {
 public:
  /// `content` is the content file of `failed`, opened for writing.
  CopyRepair(const UploadEnvironment& environment, SpoolRecord failed, std::unique_ptr<File> content)
      : spool_(environment), failed_(std::move(failed)), content_(std::move(content)) {}
  ~CopyRepair();

  Result<> append_bytes(ByteView bytes);
  /// Fails with Conflict unless `upload` has the copy's SHA-256. Otherwise patches and syncs the content file, and
  /// returns the number of a new hard link to it, which has kPartialSuffix.
  Result<std::uint64_t> apply_patches(const SpoolRecord& upload);

 private:
  Result<> compare_chunk();
  /// Keeps the volume's margin, because an overwrite can need space too.
  Result<> write_chunk(File& file, std::uint64_t offset);

  const UploadEnvironment spool_;
  const SpoolRecord failed_;
  const std::unique_ptr<File> content_;
  Bytes chunk_;
  std::uint64_t chunk_offset_ = 0;
  std::string patch_path_;
  std::unique_ptr<File> patch_file_;
  std::vector<std::uint64_t> patch_offsets_;  ///< In content_, of each chunk in patch_file_.
};

}  // namespace crossflow
