// The catalog's epoch and its list of stores.
#pragma once

#include <map>

#include "base/naming/known_stores.hpp"
#include "ground/database/database.hpp"

namespace crossflow {

/// Every identity has this count, so that the list of stores can grow without making the others competitors.
inline constexpr std::uint32_t kMaxStoreCount = kMaxKnownStoreCount;

enum class StoreUse : std::uint8_t {
  Active,
  Draining,  ///< It takes no new file.
  Retired,   ///< It was empty, and another store has its archives. Nothing accesses it.
  Lost       ///< As Retired, but an operator has given up its files.
};
std::string_view to_string(StoreUse use);

/// The columns of the table `stores` have the descriptions.
struct StoreRow {
  StoreIdentity identity;
  std::string location;
  StoreUse use = StoreUse::Active;
  std::uint64_t adoption_epoch = 0;
  std::uint64_t recorded_epoch = 0;
  std::uint64_t imported_epoch = 0;
  bool is_challenged = false;

  [[nodiscard]] bool is_in_service() const { return use <= StoreUse::Draining; }
  /// The recovery of `epoch` has gone on without the store, and the store has not returned since.
  [[nodiscard]] bool is_skipped(std::uint64_t epoch) const { return imported_epoch < epoch; }
  /// An operator has adopted the store since this session, so it may lack the session's entries and content.
  [[nodiscard]] bool may_lack_session(std::uint64_t session_id) const;
};

/// By tenant. The empty name has the fleet's default. It is not empty once any file has had two copies.
using CopyCounts = std::map<std::string, std::uint32_t>;
/// Returns whether the new files of any tenant need a second copy.
bool needs_second_store(const CopyCounts& copy_counts);

struct CatalogState {
  std::uint64_t epoch = 0;
  std::uint64_t claim_number = 0;
  bool has_same_incarnation = false;  ///< Otherwise the database may have lost transactions since the epoch began.
  bool is_recovered = false;
  bool is_complete = false;  ///< It has lost no claim, so its recovery does not need every store.
  std::string fleet_id;
  std::vector<StoreRow> stores;  ///< By index.
  CopyCounts copy_counts;

  [[nodiscard]] bool needs_second_copy(const std::string& tenant) const;
};

/// Returns the index of the first store that takes new files.
std::optional<std::size_t> find_active_store(const CatalogState& state);
Result<CatalogState> read_catalog_state(Database& database);
/// Returns a statement that fails its transaction with Conflict unless `epoch` is current, in its own incarnation.
Statement make_epoch_assertion(std::uint64_t epoch);
/// Fails with Unavailable if `epoch` has ended.
Result<> write_in_epoch(Database& database, std::uint64_t epoch, Statements statements);
/// Returns a statement that inserts `store`, or replaces its row.
Statement make_store_update(const StoreRow& store);

}  // namespace crossflow
