// The contents of uploads. They are durable in the catalog, and each ground node serves them from a local copy.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/core/content_reader.hpp"
#include "base/file_system/file_system.hpp"
#include "fleet/operations/command_log.hpp"

namespace crossflow {

/// The local copy is named by the hash. The one in the catalog also depends on the nonce, which the commands of one
/// submission share, so the end of one upload never removes what another ground node is submitting.
std::array<std::string, 2> get_contents_names(const commands::Command& upload);

/// Blocking and thread-safe.
class UploadStore {
 public:
  UploadStore(FileSystem& file_system, const std::string& state_directory, StoreAccess access_store);

  /// Makes a local copy of `contents`, whose name is known only at their end. `nonce` must differ between concurrent
  /// calls. The copy cannot be removed before its publish_contents(), or the second list_contents().
  Result<Digest> add_contents(ContentReader& contents, std::uint64_t nonce) const;
  /// Copies the contents of each unfinished upload to the catalog. Fails with NotFound without a local copy.
  Result<> publish_contents(std::span<const CommandRecord> records) const;
  /// Makes a local copy from the catalog. Fails with Corrupt if the catalog has lost or damaged the contents.
  Result<> fetch_contents(const commands::Command& upload, std::uint64_t nonce) const;
  /// Fails with NotFound without a local copy.
  [[nodiscard]] Result<Bytes> read_contents(const commands::UploadFile& upload, std::uint64_t offset,
                                            std::size_t max_size) const;

  /// Returns the names of all copies.
  [[nodiscard]] std::set<std::string> list_contents() const;
  Result<> remove_contents(const std::string& name) const;

 private:
  Result<Digest> copy_contents(ContentReader& contents, std::uint64_t nonce, bool is_staged) const;

  FileSystem& file_system_;
  std::string local_directory_;
  StoreAccess access_store_;
  mutable std::mutex mutex_;  // Guards the members below, and is held during the removal of a local copy.
  mutable std::multimap<std::string, std::uint64_t> staged_names_;  // Each with the listing_count_ of its addition.
  mutable std::uint64_t listing_count_ = 0;
};

}  // namespace crossflow
