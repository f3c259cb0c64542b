// Each tenant's log of releases. Every session of a ground node appends one chain of entries, and an entry is durable
// before the receipts of its files. A release that several nodes confirm can appear several times.
#pragma once

#include "storage/naming/known_stores.hpp"
#include "storage/store/chain_writer.hpp"

namespace crossflow {

inline constexpr std::string_view kLogArea = "log";
/// Names the chains, so that a reader need not list the entries.
inline constexpr std::string_view kLogChainArea = "log-chains";

struct ReleaseLogEntry {
  WallTime latest_release_time;  ///< In this entry and its predecessors, so it never decreases.
  std::vector<LedgerRecord> releases;

  bool operator==(const ReleaseLogEntry&) const = default;
};

std::string encode_release_log_entry(const ReleaseLogEntry& entry);
Result<ReleaseLogEntry> parse_release_log_entry(std::string_view text);

class ReleaseLogWriter final : public ChainWriter<LedgerRecord> {
 public:
  ReleaseLogWriter(StoreBackend& backend, std::string tenant, const HistoryChain& chain)
      : ChainWriter(backend), tenant_(std::move(tenant)), chain_(chain) {}

 private:
  [[nodiscard]] std::string get_entry_key(std::uint64_t number) const override;
  std::string encode_entry(std::uint64_t number, const std::vector<LedgerRecord>& items) override;
  Result<> confirm_entry(std::uint64_t number, const Result<>& write_result) override;

  const std::string tenant_;
  const HistoryChain chain_;
  WallTime latest_release_time_;
};

struct ReleaseLogPage {
  std::vector<LedgerRecord> releases;
  std::vector<std::string> losses;  ///< Describes entries that are missing or damaged.
  bool is_last = true;
};

/// Blocking. Needs only a tenant's access.
class ReleaseLogReader {
 public:
  /// Starts after `cursor`, and omits releases before `start_time`.
  ReleaseLogReader(StoreBackend& backend, std::string tenant, HistoryHeads cursor, std::optional<WallTime> start_time,
                   std::size_t thread_count = 8)
      : backend_(backend),
        tenant_(std::move(tenant)),
        cursor_(std::move(cursor)),
        start_time_(start_time),
        thread_count_(thread_count) {}

  /// Adds a bounded number of releases to `page`. The cursor covers what was added, also after an error.
  Result<> extend_page(ReleaseLogPage& page);
  [[nodiscard]] const HistoryHeads& get_cursor() const { return cursor_; }

 private:
  Result<> read_chain(const HistoryChain& chain, std::uint64_t& number, ReleaseLogPage& page);
  /// Advances `number` past the entries before start_time_, with a logarithmic number of reads.
  Result<> skip_early_entries(const HistoryChain& chain, std::uint64_t& number);
  /// Decides with a few reads whether to list all entries.
  Result<bool> may_have_gap(const HistoryChain& chain, std::uint64_t number);
  /// Returns the last of the lost entries that directly follow `number`, or `number` if the chain ends there.
  Result<std::uint64_t> find_gap_end(const HistoryChain& chain, std::uint64_t number);

  StoreBackend& backend_;
  const std::string tenant_;
  HistoryHeads cursor_;
  const std::optional<WallTime> start_time_;
  const std::size_t thread_count_;
  HistoryHeads checked_ends_;  // Where find_gap_end() has found no gap.
};

}  // namespace crossflow
