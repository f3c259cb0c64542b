// One ground node's use of one store, from its opening until the node finds that the store has lost something.
#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "ground/ledger/release_protocol/release_log_import.hpp"
#include "ground/ledger/rollback_detection/history_index.hpp"
#include "ground/ledger/rollback_detection/history_writer.hpp"

namespace crossflow {

/// Blocking and thread-safe, except that open_history() and check_heads() must not overlap themselves.
class StoreSession {
 public:
  /// Proof that the store is not the one that signed the fleet's receipts, or is no longer complete.
  struct Loss {
    std::string message;
    /// Succeeds on a later session if the store has been repaired.
    std::function<Result<>(StoreSession&)> check_repair;
  };

  StoreSession(std::unique_ptr<StoreBackend> backend, const DeliveryStoreSettings& settings,
               const StoreIdentity& identity, const HistoryChain& chain);

  /// Fills the index from the history. No other call may precede it, except check_heads().
  Result<> open_history();
  /// Checks that the store has the entry of each head.
  Result<> check_heads(const HistoryHeads& heads);
  /// Checks, usually with one read, that the store was not swapped or rolled back since the last call.
  Result<> check_continuity();
  /// Checks that the ledger has a record for `key`, which the history lists.
  Result<> check_ledger_record(const FileKey& key);
  /// Must precede each commit. Marks the file IDs, and checks that the ledger has not lost the record of any.
  BatchResults admit_file_ids(std::span<const FileKey> keys);
  /// Lists durable `records` in the history. Afterwards their receipts may be signed.
  Result<> append_records(std::span<const LedgerRecord* const> records);
  /// As DeliveryStore::collect_staging().
  Result<std::size_t> collect_staging(WallTime now);
  /// Checks the store's own records, and compares a bounded part of the history with the ledger, unless another
  /// call is doing that.
  Result<> audit_store();
  /// Returns whether the location now holds another copy of the store than at open_history().
  bool is_replaced_by_copy() {
    backend_.update_origin_time();
    return backend_.read_copy_id().value_or(copy_id_) != copy_id_;
  }

  [[nodiscard]] bool is_in_history(const FileKey& key) { return index_.find_outcome_hash(key).has_value(); }
  [[nodiscard]] bool has_free_reads() const { return backend_.has_free_reads(); }
  [[nodiscard]] DeliveryStore& get_store() { return *store_; }
  [[nodiscard]] const StoreIdentity& get_identity() const { return identity_; }
  /// Returns the head of this session's chain, if it has one.
  [[nodiscard]] HistoryHeads get_own_head() const;
  /// Once this is set, the session is of no further use.
  [[nodiscard]] std::optional<Loss> get_loss();

 private:
  /// The entries after `start`, up to `end`.
  struct EntryRange {
    HistoryChain chain;
    std::uint64_t start = 0;
    std::uint64_t end = 0;
  };

  tl::unexpected<Error> record_loss(Loss loss);
  Result<> check_identity();
  Result<> check_entry(const HistoryChain& chain, std::uint64_t number);
  Result<> check_newest_heads();
  Result<> confirm_entry(std::uint64_t number, const Result<>& write_result);
  Result<HistoryEntry> read_entry(const HistoryChain& chain, std::uint64_t number);
  BatchResults create_marks(std::span<const FileKey> keys);
  /// Checks the ledger record of each of `keys` that the history lists after one of `marks`.
  Result<> search_history(const std::set<FileKey>& keys, const std::set<HistoryHeads>& marks);
  /// Marks and lists some of the ledger records that are older than the store's identity.
  Result<> import_ledger();
  /// Adds the entries up to seen_heads_ to the index, as far as it has room.
  Result<> load_entries();
  Result<> advance_audit();
  Result<> audit_ledger(int read_count);
  /// Adds some of the files that any process has marked as unresolved to store_->list_unresolved_files().
  void audit_unresolved_markers();

  StoreBackend& backend_;
  const std::shared_ptr<ReleaseLogWriter> log_;
  const std::unique_ptr<DeliveryStore> store_;  // Owns backend_.
  ReleaseLogImport log_import_;
  const StoreIdentity identity_;
  const HistoryChain chain_;
  HistoryWriter writer_;
  HistoryIndex index_;
  std::atomic<std::uint64_t> own_head_ = 0;
  std::atomic<bool> is_auditing_ = false;

  std::mutex mutex_;  // Guards this group.
  std::optional<Loss> loss_;
  HistoryHeads seen_heads_;
  HistoryHeads checked_heads_;  // Those that have been in newest_heads_.
  HistoryHeads newest_heads_;   // The last entry that this session wrote, and the heads that it has seen since.
  std::optional<FileKey> newest_key_;

  // For open_history() and advance_audit().
  std::string copy_id_;
  HistoryHeads loaded_heads_;
  std::deque<EntryRange> unaudited_ranges_;
  std::vector<HistoryFile> unaudited_files_;
  std::vector<FileKey> unaudited_marked_keys_;
  std::optional<FileKey> oldest_key_;
  std::uint64_t audit_count_ = 0;
  bool is_ledger_imported_;
  std::optional<std::vector<std::string>> unimported_tenants_;  // nullopt until they are listed.
  std::vector<FileKey> unimported_keys_;
};

}  // namespace crossflow
