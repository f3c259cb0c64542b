// Receives one file: in memory while it is small, and otherwise into a content file.
#pragma once

#include "satellite/spool/pack_store.hpp"
#include "satellite/spool/spool_space.hpp"
#include "satellite/spool/volume_space.hpp"

namespace crossflow {

class UploadTarget {
 public:
  virtual ~UploadTarget() = default;

  /// As VolumeSpace::reserve_bytes(), but frees what it can before it refuses. The margin is
  /// kVolumeMarginBytes and the space that `tenant` must leave for others.
  virtual Result<> reserve_volume_space(const std::string& tenant, std::uint64_t byte_count, bool keeps_margin,
                                        EvictionRight right) = 0;
  [[nodiscard]] virtual std::uint64_t count_evictable_bytes(const std::string& tenant, EvictionRight right) const = 0;
  /// Returns the `result` of an access to the volume, or Unavailable if it has failed with the whole volume.
  virtual Result<> explain_error(Result<> result) = 0;
  /// Returns whether a file of `size` bytes that is committed now belongs into a shared pack.
  [[nodiscard]] virtual bool should_inline(std::uint64_t size) const = 0;
  /// A content file is synced, and still has kPartialSuffix. If file.is_stored is set, its record has taken over the
  /// reserved file and bytes, and its overdraft has ended.
  virtual Result<SpoolCommit> commit_upload(NewSpoolFile& file, std::optional<std::int64_t> replaced_sequence) = 0;
};

struct UploadEnvironment {
  FileSystem& file_system;
  PackStore& packs;
  SpoolSpace& space;
  VolumeSpace& volume;
  UploadTarget& target;
};

/// See Spool::create_writer() and SpoolSpace::reserve_amount().
Result<std::unique_ptr<SpoolWriter>> create_upload_writer(const UploadEnvironment& environment,
                                                          const std::string& tenant,
                                                          std::optional<std::uint64_t> declared_size,
                                                          ImportableFile* file, std::uint64_t replaced_bytes,
                                                          EvictionRight right);

}  // namespace crossflow
