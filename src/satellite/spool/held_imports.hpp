// Files of an earlier spool format that are sent from memory, because the volume has no space for their entries. The
// earlier format's database keeps them durable meanwhile.
#pragma once

#include <mutex>

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// Thread-safe, and performs no I/O. Each file has a pack number of its own.
class HeldImports {
 public:
  explicit HeldImports(std::uint64_t max_bytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] bool is_full() const;
  void add_file(NewSpoolFile file);
  void remove_file(std::uint64_t pack);
  /// Returns null unless the file with this pack number is held.
  [[nodiscard]] std::shared_ptr<const NewSpoolFile> find_file(std::uint64_t pack) const;
  /// Returns null if no file is held.
  [[nodiscard]] std::shared_ptr<const NewSpoolFile> find_any_file() const;

 private:
  const std::uint64_t max_bytes_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const NewSpoolFile>> files_;
  std::uint64_t used_bytes_ = 0;
};

/// As Spool::read_content(), for a file without a content file.
Result<> read_inline_content(const NewSpoolFile& file, std::uint64_t offset, std::span<const MutableByteView> buffers);

}  // namespace crossflow
