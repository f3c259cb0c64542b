// Each tenant's log of releases: its format and its reader. The log is an index of the ledger. It consists of chains of
// numbered entries, one for each session of a ground node, and lists each published release once.
#pragma once

#include "base/naming/known_stores.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

class ParallelLoop;

/// Names the chains, so that a reader need not list the entries.
inline constexpr std::string_view kLogChainArea = "log-chains";

struct ReleaseLogEntry {
  WallTime latest_release_time;  ///< In this entry and its predecessors, so it never decreases.
  std::vector<LedgerRecord> releases;

  bool operator==(const ReleaseLogEntry&) const = default;
};

/// `lines` are results of encode_ledger_record().
std::string encode_release_log_entry(WallTime latest_release_time, const std::string& lines);
Result<ReleaseLogEntry> parse_release_log_entry(std::string_view text);

std::string get_log_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t number);
/// Returns the key of the record that names `chain` once its first entry exists.
std::string get_log_chain_key(const std::string& tenant, const HistoryChain& chain);
/// A chain is closed by an entry without releases. That entry and each later one have a record with this key, so that
/// readers need not poll the chain.
std::string get_log_end_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t number);

/// The content of a chain's head record, which follows each entry with releases and precedes their receipts. It shows
/// a tenant the loss of the last entries. It is a lower bound, because earlier versions do not write it.
struct LogHead {
  std::uint64_t store_id = 0;  ///< A backup can have a head record that is newer than its log.
  std::uint64_t number = 0;    ///< Of an entry that has been durable.
  WallTime latest_release_time;
  std::uint64_t base_number = 0;  ///< Not encoded. If it is not 0, later numbers are in the record with this suffix.
};

std::string get_log_head_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t base_number = 0);
std::string encode_log_head(const LogHead& head);
/// The result has the number 0 if the record is absent or damaged.
Result<LogHead> read_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain);
/// `head` has the base_number of its predecessor, and the result the new one. A long chain changes the key regularly,
/// because a versioned bucket keeps every write, and MinIO rewrites the list of a key's versions each time.
Result<LogHead> write_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain,
                               LogHead head);

/// Chain summary N is an immutable record of the ends of at least N * kChainSummaryInterval closed chains, so that a
/// cursor need not list them.
inline constexpr std::size_t kChainSummaryInterval = 64;
std::string get_chain_summary_key(const std::string& tenant, std::uint64_t number);
std::string encode_chain_summary(const HistoryHeads& ends);
HistoryHeads parse_chain_summary(std::string_view text);
/// The result is empty if the record is absent.
Result<HistoryHeads> read_chain_summary(StoreBackend& backend, const std::string& tenant, std::uint64_t number);

/// Returns the key of the record that exists once a node has completed an import into the store with `store_id`.
std::string get_log_import_key(std::uint64_t store_id);
/// Returns the chain to which that import appends.
inline HistoryChain get_log_import_chain(std::uint64_t store_id) {
  return {.nonce = static_cast<std::uint32_t>(store_id)};
}

struct LogChain {
  HistoryChain chain;
  std::optional<std::uint64_t> end_number;  ///< Set if the chain is closed.
};

/// Returns the chains in the order of their sessions' starts.
Result<std::vector<LogChain>> list_log_chains(StoreBackend& backend, const std::string& tenant);
Result<std::vector<std::string>> list_log_tenants(StoreBackend& backend);
/// Returns the number of an entry without a successor, or `head` if that has none, after a logarithmic number of reads.
Result<std::uint64_t> find_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain,
                                    std::uint64_t head = 0);

struct ReleaseLogPage {
  std::vector<LedgerRecord> releases;
  std::vector<std::string> losses;          ///< Describes entries that are missing or damaged.
  std::vector<HistoryChain> closed_chains;  ///< Those whose closing entry was read.
  bool is_last = true;
};

/// The release times after `start_time`, up to and including `end_time`.
struct HoldPeriod {
  WallTime start_time;
  WallTime end_time;

  [[nodiscard]] bool contains_time(WallTime time) const { return time > start_time && time <= end_time; }
};

/// Blocking. Needs only a tenant's access.
class ReleaseLogReader {
 public:
  /// Starts after `cursor`, which has the number of the last entry that was read of each chain.
  ReleaseLogReader(StoreBackend& backend, std::string tenant, HistoryHeads cursor, std::size_t thread_count = 8)
      : backend_(backend), tenant_(std::move(tenant)), cursor_(std::move(cursor)), thread_count_(thread_count) {}

  /// Omits the releases before `start_time` that the log has now, but none that it gets later.
  Result<> skip_early_releases(WallTime start_time);
  /// Completes a cursor of an earlier version, which omits all but the last chains of each node.
  Result<> skip_superseded_chains();
  /// Makes each chain end at its entry in `heads`, or before that at the first entry with a release in `hold_period`.
  void set_limit(HistoryHeads heads, HoldPeriod hold_period) {
    max_heads_ = std::move(heads);
    hold_period_ = hold_period;
  }
  /// Returns whether every chain is known to be at that limit. Does not block.
  [[nodiscard]] bool is_at_limit() const;
  /// Adds a bounded number of releases to `page`. The cursor covers what was added, also after an error.
  Result<> extend_page(ReleaseLogPage& page);
  [[nodiscard]] const HistoryHeads& get_cursor() const { return cursor_; }

 private:
  /// Returns how many more entries of `chain` the limit allows.
  [[nodiscard]] std::uint64_t count_allowed_entries(const HistoryChain& chain) const;
  /// Returns whether `entry`, the next of `chain`, has a release in hold_period_.
  bool hold_entry(const HistoryChain& chain, const ReleaseLogEntry& entry);
  /// Gives each release that is dated before start_time_, unlike its entry, the time of its ledger record.
  Result<> correct_early_times(ReleaseLogEntry& entry);
  Result<> read_chains(ReleaseLogPage& page);
  /// Starts `threads` at the first read of several entries.
  Result<> read_chain(const HistoryChain& chain, std::optional<ParallelLoop>& threads, ReleaseLogPage& page);
  /// Decides with a few reads whether to list all entries.
  Result<bool> may_have_gap(const HistoryChain& chain, std::uint64_t number);
  /// Returns whether the chain has entries after its closing entry `end_number`, which then has taken a lost number.
  Result<bool> is_closed_inside_gap(const HistoryChain& chain, std::uint64_t end_number);
  /// Returns the last of the lost entries that directly follow `number`, or `number` if the chain ends there.
  Result<std::uint64_t> find_gap_end(const HistoryChain& chain, std::uint64_t number);

  StoreBackend& backend_;
  const std::string tenant_;
  HistoryHeads cursor_;
  WallTime start_time_;
  HistoryHeads filtered_heads_;  // The last entries to which start_time_ applies.
  const std::size_t thread_count_;
  std::vector<HistoryChain> unread_chains_;  // The rest of the latest listing, in reverse order.
  HistoryHeads checked_ends_;                // Where find_gap_end() has found no gap.
  HistoryHeads end_numbers_;                 // Of the closed chains among those that were read.
  std::optional<HistoryHeads> max_heads_;
  HoldPeriod hold_period_;
  std::map<HistoryChain, WallTime> held_times_;  // A release time of the next entry.
};

}  // namespace crossflow
