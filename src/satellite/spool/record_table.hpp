// The records of an open spool, in memory.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// The index frames that are reserved for an open record: its final one, and that of its resumption.
inline std::uint64_t count_pending_frames(const SpoolStatus& status) { return status.is_paused ? 2 : 1; }

/// Thread-safe, and performs no I/O.
class RecordTable {
 public:
  explicit RecordTable(HistoryLimit history_limit) : history_limit_(history_limit) {}

  /// Adds `stored`, or replaces the record with its key. Beyond the limit, the oldest final record is forgotten.
  void put_record(StoredRecord stored);
  /// Forgets the final records, except the newest `kept_count` and those of incomplete products. Changes nothing and
  /// returns false if the index would still exceed `max_index_bytes`.
  bool prune_history(std::uint64_t kept_count, std::uint64_t max_index_bytes);
  std::int64_t allocate_sequence();
  /// Returns the record of `key` with a status version that no earlier call has returned, unless it is absent or final.
  std::optional<StoredRecord> start_update(const FileKey& key);
  /// Waits until no other thread has locked `key`.
  void lock_key(const FileKey& key);
  void unlock_key(const FileKey& key);
  void mark_started(const FileKey& key);

  [[nodiscard]] std::optional<SpoolRecord> find_record(const FileKey& key) const;
  [[nodiscard]] std::optional<StoredRecord> find_stored_record(const FileKey& key) const;
  [[nodiscard]] std::vector<SpoolRecord> list_records(const SpoolQuery& query) const;
  [[nodiscard]] bool has_active_files(const std::string& tenant) const;
  /// Returns the bytes of the tenant's evictable files whose priority is below `priority`.
  [[nodiscard]] std::uint64_t count_evictable_bytes(const std::string& tenant, std::uint8_t priority) const;
  /// Returns such files that together have `byte_count` bytes and of which none is superfluous, or none at all. It
  /// prefers the lowest priority, then files that have not started, then the oldest. With `held_sequence`, it omits the
  /// files whose deletion may free no block of the volume: packed ones, clones, and those up to that sequence. The
  /// first files that together have `deferred_bytes` come last.
  [[nodiscard]] std::vector<SpoolRecord> select_evicted_files(const std::string& tenant, std::uint8_t priority,
                                                              std::uint64_t byte_count,
                                                              std::optional<std::int64_t> held_sequence,
                                                              std::uint64_t deferred_bytes) const;
  /// Returns an index that restores the table.
  [[nodiscard]] Bytes encode_index() const;

  struct Totals {
    std::uint64_t record_count = 0;
    // The others count only records that are not final.
    std::uint64_t open_record_count = 0;
    std::uint64_t lost_record_count = 0;
    std::uint64_t inline_bytes = 0;
    std::uint64_t content_bytes = 0;
    /// What the index needs to resume every record and make it final.
    std::uint64_t pending_index_bytes = 0;
  };
  [[nodiscard]] Totals get_totals() const;

 private:
  struct EvictableFiles {
    std::uint64_t bytes = 0;
    std::set<std::pair<bool, std::int64_t>> order;  ///< is_started and the sequence.
  };

  /// `sign` is 1 for a record that is added, and -1 for one that is removed.
  void update_totals(const StoredRecord& stored, int sign);
  void erase_record(std::int64_t sequence);
  void erase_oldest_final_records(std::uint64_t max_count);

  const HistoryLimit history_limit_;
  mutable std::mutex mutex_;
  std::condition_variable key_unlocked_;
  std::set<FileKey> locked_keys_;
  std::map<std::int64_t, StoredRecord> records_;  ///< By sequence.
  std::map<std::reference_wrapper<const FileKey>, StoredRecord*, std::less<FileKey>> records_by_key_;
  std::deque<std::int64_t> history_;  ///< Sequences, in the order of becoming final. Some have been replaced since.
  std::uint64_t history_memory_bytes_ = 0;
  std::int64_t last_sequence_ = 0;
  Totals totals_;
  std::map<std::string, std::int64_t> active_counts_;                               ///< By tenant, without zeros.
  std::map<std::pair<std::string, std::uint8_t>, EvictableFiles> evictable_files_;  ///< By tenant and priority.
};

}  // namespace crossflow
