// Moves the ledgers of earlier versions into an empty catalog (docs/deploy.md, journal/migration.md). Any number of
// processes may run it, and each continues the work of the others. It ends before the catalog's first recovery.
#pragma once

#include "base/crypto/credentials.hpp"
#include "ground/catalog/catalog_guard.hpp"
#include "migration/store_format_2/legacy_ledger.hpp"

namespace crossflow {

struct MigrationOptions {
  const Credentials* credentials = nullptr;
  bool is_dry_run = false;
  bool is_adoption = false;  ///< Accept stores that are restored, incomplete or foreign.
  bool may_create = false;   ///< An adoption also accepts an empty location.
  /// Refuse a shareable store that several ground nodes have used, because a catalog file serves only one machine.
  bool needs_single_node = false;
  std::function<void(const std::string&)> report_progress;
  std::stop_token stop_token;
};

using LegacyStateCounts = std::map<LegacyState, std::uint64_t>;

/// Reads the stores only while the catalog is absent or empty.
Result<bool> is_migration_due(const CatalogSettings& settings);

/// Requires is_migration_due(). Fails with Conflict, and before any write, if a store needs a repair or an adoption.
/// `known` is what the node remembers of the fleet's stores.
Result<LegacyStateCounts> migrate_stores(const CatalogSettings& settings, const KnownStores& known,
                                         const MigrationOptions& options);

/// Fails with Conflict if `known` shows that a migrated store was restored or foreign, which a neighbor may reveal only
/// after the migration. An adoption ends this check.
Result<> check_migrated_stores(Database& database, const KnownStores& known, bool is_adoption);

}  // namespace crossflow
