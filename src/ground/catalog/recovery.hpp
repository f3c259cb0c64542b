// Makes a catalog agree with its stores and with the fleet's heads. Each start of the database begins an epoch. A
// restore or a promotion counts as a loss of transactions, and a rebuild is the recovery of an empty catalog
// (docs/durability.md).
#pragma once

#include <future>

#include "base/core/random.hpp"
#include "ground/catalog/epoch_records.hpp"
#include "ground/catalog/journal.hpp"
#include "ground/catalog/store_table.hpp"

namespace crossflow {

/// The state of a store after a request to retire it.
struct Retirement {
  StoreUse use = StoreUse::Active;
  std::size_t upload_count = 0;
  std::size_t copy_count = 0;                         ///< Of the second copies that have yet to move.
  std::map<std::string, std::size_t> release_counts;  ///< By tenant.

  [[nodiscard]] bool is_empty() const { return upload_count == 0 && copy_count == 0 && release_counts.empty(); }
};

struct EntryName {
  SessionName session;
  std::uint64_t number = 0;

  bool operator==(const EntryName&) const = default;
};

/// Fails with Conflict unless a node that knows `known` may use the store with `identity`.
Result<> check_identity(const KnownStores& known, const StoreIdentity& identity);
/// Fails with Conflict unless `store` is that of `row`, has been used with no other catalog, and has the latest entries
/// that the catalog names. `latest_entry` must be there too, and becomes the latest one after a success.
/// With `answers_challenge`, a success also prevents an adoption that is in progress.
Result<> check_store(Database& database, BlobStore& store, const StoreRow& row, std::optional<EntryName>& latest_entry,
                     bool answers_challenge = false);

/// Gives a store the record of the current epoch, after which no earlier session can start there.
Result<> record_epoch(Database& database, const CatalogLocation& location, const CatalogState& state,
                      std::size_t store_index);
/// Does for a store that has passed check_store() what the recovery of the current epoch has skipped.
Result<> recover_skipped_store(Database& database, const CatalogLocation& location, const CatalogState& state,
                               std::size_t store_index);

/// Blocking, for one thread at a time. Any number of processes may run it, and each continues the work of the others.
class Recovery {
 public:
  Recovery(Database& database, StoreTable& locations, std::string fleet_id, std::uint64_t seed)
      : database_(database), locations_(locations), fleet_id_(std::move(fleet_id)), random_(seed) {}

  /// Fails unless the locations may become the stores of a new fleet. It does not use the database.
  Result<> check_new_stores(const KnownStores& known, WallTime now);
  /// Returns the state of the recovered catalog. Creates the catalog and the stores of a new fleet. Fails with Conflict
  /// if they need a repair or an adoption.
  Result<CatalogState> open_catalog(const KnownStores& known, WallTime now);
  /// Accepts the catalog and the stores as they are, in a new epoch. Each store that is incomplete or not the fleet's
  /// gets a new identity, which `store_index` allows for only that one. An empty location needs `may_create`. Returns
  /// the indices of the stores that had a fault. Fails if another node shows within `challenge_duration` that it can
  /// use one of them. `lost_index` names a store that is gone for good, and is given up.
  Result<std::vector<std::size_t>> adopt_stores(std::optional<std::size_t> store_index, bool may_create,
                                                std::optional<std::size_t> lost_index, const KnownStores& known,
                                                WallTime now, Duration challenge_duration);
  /// Starts an epoch whose recovery omits the stores that fail their check, on an operator's word that the catalog has
  /// lost no transaction. Returns their indices.
  Result<std::vector<std::size_t>> skip_failed_stores(const KnownStores& known);
  /// Creates a store in the empty location `name`, or lets a draining one take files again. Returns its index.
  Result<std::size_t> add_store(const std::string& name, const KnownStores& known, WallTime now);
  /// Lets the store drain, and retires it once it is empty. With `is_lost`, gives up the files of a store that no
  /// running node can use. Idempotent.
  Result<Retirement> retire_store(std::size_t store_index, bool is_lost, const KnownStores& known, WallTime now,
                                  Duration challenge_duration);
  /// Sets the copy count of the later files of `tenant`, or with an empty name of the fleet. Without `count`, the
  /// tenant follows the fleet again.
  Result<> set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count, const KnownStores& known,
                          WallTime now);

 private:
  struct RecordedStores {
    std::vector<StoreRow> rows;  ///< As the catalog or a later epoch record lists them.
    std::vector<std::optional<EpochRecord>> records;
    CopyCounts copy_counts;
  };

  static Statement make_loss_statement();
  static bool has_working_store(const CatalogState& state, const BatchResults& results);
  [[nodiscard]] bool is_own_catalog(const CatalogState& state, const KnownStores& known) const;
  /// Sets `row` in a new epoch, unless one of `statements` fails, and returns the recovered state.
  Result<CatalogState> change_store(CatalogState state, const StoreRow& row, const KnownStores& known, WallTime now,
                                    Statements statements = {});
  Result<RecordedStores> read_epoch_records(const CatalogState& state, std::optional<std::size_t> lost_index);
  /// Gives up the uploads and the copies of a store. The recovery of the epoch closes its sessions.
  static void add_store_loss(std::size_t store_index, Statements& statements);
  /// For a store that gets a new identity.
  Result<> add_loss_statements(std::size_t store_index, const KnownStores& known, Statements& statements);
  Result<CatalogState> read_state();
  Result<> register_new_stores(const KnownStores& known, WallTime now);
  StoreRow draw_store_row(std::size_t index, WallTime now);
  /// Returns the part of `known` that the catalog lacks.
  Result<KnownStores> find_unknown_heads(const CatalogState& state, const KnownStores& known);
  Result<> check_store_and_heads(const StoreRow& row, const KnownStores& heads);
  /// Also writes the rows of `state.stores`. Succeeds if another process has ended state.epoch first.
  Result<> start_epoch(const CatalogState& state, std::uint64_t epoch, Statements statements = {});
  BatchResults check_stores(const CatalogState& state, const KnownStores& heads, bool has_timeout);
  /// `results` are those of check_stores().
  Result<> finish_epoch(const CatalogState& state, BatchResults results);
  /// Returns the row that `store_index` has after an adoption in `epoch`, and sets the key of an entry that it lacks.
  Result<StoreRow> adopt_store(const CatalogState& state, std::size_t store_index,
                               const std::optional<EpochRecord>& record, std::uint64_t epoch, bool may_create,
                               const KnownStores& known, WallTime now, std::string& missing_entry);
  /// `missing_entries` has each challenged store's index, with the key of an entry that it lacks or an empty string.
  Result<> challenge_stores(const CatalogState& state, const std::map<std::size_t, std::string>& missing_entries,
                            std::span<const std::optional<EpochRecord>> records, Duration duration);
  /// As find_missing_entry(), for the whole journal.
  Result<std::string> find_journal_gap(const StoreRow& row, const KnownStores& known);
  /// Names the store in an error. Each process starts with another store, so that they share the work.
  /// It omits the stores that are retired, or have failed in `earlier_results`.
  BatchResults visit_stores(const CatalogState& state, const std::function<Result<>(std::size_t store_index)>& visit,
                            std::optional<BatchResults> earlier_results = std::nullopt);

  Database& database_;
  StoreTable& locations_;
  const std::string fleet_id_;
  Random random_;
  std::vector<std::future<Result<>>> probes_;  // By store. One that has timed out is awaited again.
  KnownStores verified_heads_;                 // The catalog had them when it had verified_claim_number_.
  std::uint64_t verified_claim_number_ = 0;
};

}  // namespace crossflow
