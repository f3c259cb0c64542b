// A store's history lists the ledger records for which receipts were signed, in chains of numbered entries. An entry
// is durable before its receipts and before its successor, so a missing entry or record proves a loss.
#pragma once

#include "ground/store/entry_chains.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

struct HistoryFile {
  FileKey key;
  std::uint32_t outcome_hash =
      0;  ///< Distinguishes the possible ledger records of `key`. 0 if imported or unpublished.

  bool operator==(const HistoryFile&) const = default;
};

HistoryFile make_history_file(const LedgerRecord& record);

struct HistoryEntry {
  /// The entry lists the files of this many entries, up to itself, so that a reader can skip the others.
  std::uint64_t span = 1;
  std::size_t new_file_count = 0;  ///< The last files are those that no earlier entry of the chain has.
  std::vector<HistoryFile> files;

  [[nodiscard]] std::span<const HistoryFile> get_new_files() const { return std::span(files).last(new_file_count); }
  bool operator==(const HistoryEntry&) const = default;
};

std::string encode_history_entry(const HistoryEntry& entry);
/// Fails with Corrupt.
Result<HistoryEntry> parse_history_entry(std::string_view text);

/// The directory of one chain.
struct HistoryDirectory {
  std::uint64_t store_id = 0;
  HistoryChain chain;

  [[nodiscard]] std::string get_key() const;
  [[nodiscard]] std::string get_entry_key(std::uint64_t number) const;
};

/// Returns the chains of the store's present and former identities, oldest first.
Result<std::vector<HistoryDirectory>> list_history_directories(StoreBackend& backend);
/// Returns the number of an entry without a successor, or `head` if that has none, after a logarithmic number of reads.
Result<std::uint64_t> find_history_head(StoreBackend& backend, const HistoryDirectory& directory,
                                        std::uint64_t head = 0);
/// Returns nullopt if the entry is absent or damaged.
Result<std::optional<HistoryEntry>> read_history_entry(StoreBackend& backend, const HistoryDirectory& directory,
                                                       std::uint64_t number);

}  // namespace crossflow
