// Receives one file: in memory while it is small, and otherwise into a content file.
#pragma once

#include "storage/spool/pack_store.hpp"

namespace crossflow {

class UploadTarget {
 public:
  virtual ~UploadTarget() = default;

  virtual Result<> extend_reservation(const std::string& tenant, std::uint64_t old_size, std::uint64_t added_bytes) = 0;
  /// Fails with Unavailable if the volume has disappeared.
  virtual Result<> require_volume() = 0;
  /// Returns whether a file of `size` bytes that is committed now belongs into a shared pack.
  [[nodiscard]] virtual bool should_inline(std::uint64_t size) const = 0;
  virtual void release_reservation(const std::string& tenant, std::uint64_t size) = 0;
  /// A content file is synced, and still has kPartialSuffix. A new record takes over the reservation.
  virtual Result<SpoolCommit> commit_upload(NewSpoolFile file, std::optional<std::int64_t> replaced_sequence) = 0;
};

struct UploadEnvironment {
  FileSystem& file_system;
  PackStore& packs;
  UploadTarget& target;
};

/// Takes over a reservation of one file of `declared_size` bytes.
std::unique_ptr<SpoolWriter> make_upload_writer(const UploadEnvironment& environment, std::string tenant,
                                                std::optional<std::uint64_t> declared_size);

}  // namespace crossflow
