// Writes old ledger records into a store's journal, as sessions of epoch 0, and imports those into the catalog.
#pragma once

#include "ground/catalog/session_closer.hpp"
#include "migration/store_format_2/legacy_ledger.hpp"

namespace crossflow {

/// Blocking. Each session is one exclusively created entry, and a writer reads all earlier sessions first. So any
/// number of processes can continue each other's work, and no file gets two proposals.
class JournalImport {
 public:
  /// The referenced objects must outlive it.
  JournalImport(Database& database, const LegacyStore& store, const StoreRow& row, std::uint64_t epoch)
      : store_(store), closer_(database, store.get_blobs(), row, epoch), store_index_(row.identity.index) {}

  /// Imports the sessions that exist, and journals those of `files` that they lack. The files belong to one tenant.
  Result<> import_files(std::span<const LegacyFile* const> files);
  /// Returns true if the content of a Staged file turned out to be damaged, or could not be published.
  Result<bool> is_void(const LegacyFile& file);

 private:
  [[nodiscard]] SessionName get_next_session() const;
  Result<> write_session(std::span<const LegacyFile* const> files);
  /// Returns false if it does not exist.
  Result<bool> import_next_session();

  const LegacyStore& store_;
  SessionCloser closer_;
  const std::uint64_t store_index_;
  std::uint64_t session_count_ = 0;
  TemporaryMap outcomes_;  // Of each proposal that has been read.
};

}  // namespace crossflow
