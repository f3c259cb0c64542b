// Lists each published release in its tenant's log exactly once, however many processes try.
#pragma once

#include <atomic>

#include "ground/ledger/release_protocol/release_log.hpp"

namespace crossflow {

/// The releases that a chain lacks although no reader can tell, because its last entries are lost.
struct LostLogEnd {
  std::uint64_t last_number = 0;  ///< The last entry that is known to have existed, from the releases' positions.
  bool follows_head = false;      ///< The entry after the chain's last one has existed too.
  WallTime latest_release_time;
  std::uint64_t release_count = 0;  ///< No more entries than this are lost.
  std::uint64_t min_head = 0;       ///< An entry that exists, or 0. A search from the start can end at a gap before it.
  bool is_imported = false;         ///< An import adds the lost releases, so the head record shows no loss.
};
using LostLogEndFinder = std::function<Result<LostLogEnd>(const std::string& tenant, const HistoryChain& chain)>;

/// Blocking and thread-safe. A ledger record names one chain and a position in it. Any process may append the release
/// to that chain, by an exclusive create of the next entry, once it has seen that no entry after the position lists it.
class ReleaseLogWriter {
 public:
  ReleaseLogWriter(StoreBackend& backend, std::uint64_t store_id, const HistoryChain& own_chain)
      : backend_(backend), store_id_(store_id), own_chain_(own_chain) {}

  /// Returns the position for a new ledger record.
  LogPosition get_position(const std::string& tenant);
  /// False for a record of an earlier version, or from before an adoption. Such a record belongs to the import chain.
  [[nodiscard]] bool has_position(const LedgerRecord& record) const {
    return record.log_position && record.log_position->store_id == store_id_;
  }
  [[nodiscard]] HistoryChain get_import_chain() const { return get_log_import_chain(store_id_); }

  /// Makes a durable entry list each of the published `releases`. The first `import_entry_count` entries of the import
  /// chain are known to list none of them.
  BatchResults log_releases(std::span<const LedgerRecord* const> releases, std::uint64_t import_entry_count = 0);
  /// Closes the chains of this node's other sessions, once. A session that still runs continues in a new chain.
  /// An invalid entry takes the place of each that `find_lost_end` reports, so that every reader notices the loss.
  Result<> close_earlier_chains(const LostLogEndFinder& find_lost_end = {});

 private:
  class ChainWriter;

  std::shared_ptr<ChainWriter> get_chain_writer(const std::string& tenant, const HistoryChain& chain);

  StoreBackend& backend_;
  const std::uint64_t store_id_;
  const HistoryChain own_chain_;
  std::atomic<bool> has_closed_earlier_chains_ = false;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<ChainWriter>> own_writers_;  // By tenant.
  std::map<std::pair<std::string, HistoryChain>, std::shared_ptr<ChainWriter>> other_writers_;
};

}  // namespace crossflow
