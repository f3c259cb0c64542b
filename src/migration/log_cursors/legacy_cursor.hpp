// The cursors of versions 0.2.0 and 0.3.0, which name the last entry that was read of each chain of a release log.
#pragma once

#include <map>

#include "base/naming/known_stores.hpp"
#include "ground/content/blob_store.hpp"
#include "migration/log_cursors/legacy_log.pb.h"

namespace crossflow {

struct LegacyLogEntry {
  HistoryChain chain;
  std::uint64_t number = 0;
};

/// The position in one tenant's log in one store.
struct LegacyPosition {
  HistoryHeads heads;
  bool omits_old_chains = false;  ///< Version 0.2.0 named only the last chains of each node.

  [[nodiscard]] bool has_passed(const LegacyLogEntry& entry) const;
};
using LegacyPositions = std::map<std::size_t, LegacyPosition>;  ///< By store index.

inline std::string get_legacy_index_key(const std::string& tenant) { return fmt::format("log/{}/migrated", tenant); }
inline std::string get_legacy_page_key(const std::string& tenant, std::int64_t page_number) {
  return fmt::format("{}.{}", get_legacy_index_key(tenant), page_number);
}
inline constexpr std::int64_t kLegacyIndexPageSize = 250'000;

/// Returns the part of the cursor `text` for each tenant. Fails with InvalidArgument if it is damaged.
Result<std::map<std::string, std::string>> split_legacy_cursor(std::string_view text);
/// Uses only the summaries of `index`. Fails with InvalidArgument if `text` is damaged.
Result<LegacyPositions> parse_legacy_cursor(std::string_view text, const std::string& tenant,
                                            const legacy_log::Index& index);

struct PassedReleases {
  std::int64_t lineage_id = 0;
  std::int64_t epoch = 0;  ///< 0 if the store had no log of the tenant.
  /// The first and the last sequence number of each range, in ascending order.
  std::vector<std::int64_t> bounds;
};

/// Returns the releases of `tenant` that the cursor `text` has passed.
Result<PassedReleases> convert_legacy_cursor(BlobStore& first_store, std::string_view text, const std::string& tenant);

}  // namespace crossflow
