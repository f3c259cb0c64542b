#include "ground/releases/open_log_ends.hpp"

#include <fmt/ranges.h>

#include "ground/ledger/rollback_detection/log_end_check.hpp"
#include "ground/releases/checked_stores.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxReportedCount = 32;

struct LostEnds {
  std::vector<LedgerRecord> releases;
  std::vector<std::string> entry_keys;  ///< The last entries of the chains for which the history shows no release.
};

Result<> add_unlogged_releases(LogEndCheck& check, std::uint64_t store_id, const std::string& tenant,
                               const HistoryChain& chain, std::vector<LedgerRecord>& releases) {
  ASSIGN_OR_RETURN(const UnloggedReleases unlogged, check.find_unlogged_releases(tenant, chain));
  for (const LedgerRecord& record : unlogged.releases) {
    if (record.log_position->store_id != store_id) continue;  // The import chain lists it.
    // A reader reports a gap by itself.
    if (!unlogged.has_gap || record.log_position->entry_count >= unlogged.head) releases.push_back(record);
  }
  return {};
}

Result<> add_lost_ends(StoreBackend& backend, const std::optional<std::string>& selected_tenant, WallTime start_time,
                       LostEnds& lost_ends) {
  const auto stored_identity = read_store_identity(backend);  // A tenant may lack access to it.
  if (!stored_identity && stored_identity.error().code == ErrorCode::Unavailable)
    return tl::make_unexpected(stored_identity.error());
  const std::optional<StoreIdentity> identity = stored_identity.value_or(std::nullopt);
  LogEndCheck check(backend);
  ASSIGN_OR_RETURN(const auto tenants, selected_tenant ? std::vector{*selected_tenant} : list_log_tenants(backend));
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend, tenant));
    for (const auto& [chain, end_number] : chains) {
      if (end_number) continue;
      const std::size_t release_count = lost_ends.releases.size();
      if (identity) RETURN_IF_ERROR(add_unlogged_releases(check, identity->id, tenant, chain, lost_ends.releases));
      if (lost_ends.releases.size() > release_count) continue;
      ASSIGN_OR_RETURN(const LogHead head, read_log_head(backend, tenant, chain));
      if (head.number == 0 || head.latest_release_time < start_time || (identity && head.store_id != identity->id))
        continue;
      std::string key = get_log_key(tenant, chain, head.number);
      ASSIGN_OR_RETURN(const bool has_entry, backend.has_entry(key));
      if (!has_entry) lost_ends.entry_keys.push_back(std::move(key));
    }
  }
  return {};
}

}  // namespace

Result<> check_open_log_ends(const ReleaseOptions& options, WallTime start_time, WallTime end_time) {
  ASSIGN_OR_RETURN(const auto backends, open_read_only_backends(options.stores));
  LostEnds lost_ends;
  for (const auto& backend : backends) RETURN_IF_ERROR(add_lost_ends(*backend, options.tenant, start_time, lost_ends));
  std::vector<std::string> names = std::move(lost_ends.entry_keys);
  for (const LedgerRecord& record : lost_ends.releases) {
    if (record.release->release_time >= start_time && record.release->release_time < end_time)
      names.push_back(record.key.file.tenant + "/" + record.key.file.file_id);
  }
  if (names.empty()) return {};
  names.resize(std::min(names.size(), kMaxReportedCount));
  return make_error(ErrorCode::Corrupt,
                    "the end of the release log lacks at least {}; a plain 'releases list' reads the ledger instead",
                    fmt::join(names, ", "));
}

}  // namespace crossflow
