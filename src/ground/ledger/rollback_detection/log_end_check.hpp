// Detects the loss of a log chain's last entries, which leaves no gap, by a comparison with its session's history.
#pragma once

#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/ledger/rollback_detection/store_history.hpp"

namespace crossflow {

struct UnloggedReleases {
  std::vector<LedgerRecord> releases;  ///< If their chain is open, their entry may still be written.
  bool has_gap = false;                ///< A missing or damaged entry before the chain's end may have listed them.
  std::uint64_t head = 0;              ///< The chain's last entry, also beyond a gap, or 0 if none was read.
  std::size_t position_count = 0;      ///< The distinct log positions of the compared releases.
  bool is_complete = true;             ///< False if a record was skipped because of an error.
};

/// Blocking. Needs the operator's access. Its calls fail only with Unavailable, and read each history entry once
/// unless they find a release, or the last releases were concurrent.
class LogEndCheck {
 public:
  /// `checked_heads` has, for a log chain, the last history entry that needs no comparison.
  explicit LogEndCheck(StoreBackend& backend, HistoryHeads checked_heads = {})
      : backend_(backend), checked_heads_(std::move(checked_heads)) {}

  /// Returns the last history entry that this object compares with `chain`. The first call for a session reads it.
  Result<std::uint64_t> find_compared_head(const HistoryChain& chain);
  /// Returns those of the tenant's last releases in the history that `chain` lacks up to its entry `last_number`.
  /// Compares ever more of them for as long as that finds more.
  Result<UnloggedReleases> find_unlogged_releases(const std::string& tenant, const HistoryChain& chain,
                                                  std::uint64_t last_number = UINT64_MAX);

 private:
  /// A pass over one session's history, from its newest entry.
  struct Scan {
    HistoryDirectory directory;
    std::uint64_t head = 0;
    std::uint64_t next_number = 0;
    std::map<std::string, std::vector<HistoryFile>> last_files;  ///< By tenant.
    std::size_t max_file_count = 0;                              ///< For each tenant.
  };

  Result<Scan*> open_scan(const HistoryChain& chain);
  /// Continues `scan` until it has the last files of `tenant`. Fails with Corrupt at a missing or damaged entry.
  Result<> advance_scan(Scan& scan, const std::string& tenant, std::uint64_t checked_number);
  Result<UnloggedReleases> compare_last_files(Scan& scan, const std::string& tenant, const HistoryChain& chain,
                                              std::uint64_t last_number);

  StoreBackend& backend_;
  HistoryHeads checked_heads_;
  std::map<HistoryChain, Scan> scans_;  // By session, which is a chain without a nonce.
};

}  // namespace crossflow
