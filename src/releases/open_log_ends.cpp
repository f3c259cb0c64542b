#include "releases/open_log_ends.hpp"

#include <fmt/ranges.h>

#include "releases/checked_stores.hpp"
#include "storage/rollback_detection/log_end_check.hpp"
#include "storage/store/store_identity.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxReportedCount = 32;

Result<> add_unlogged_releases(StoreBackend& backend, const std::optional<std::string>& selected_tenant,
                               std::vector<LedgerRecord>& releases) {
  const auto identity = read_store_identity(backend);  // A tenant may lack access to it.
  if (!identity && identity.error().code == ErrorCode::Unavailable) return tl::make_unexpected(identity.error());
  if (!identity || !*identity) return {};
  LogEndCheck check(backend);
  ASSIGN_OR_RETURN(const auto tenants, selected_tenant ? std::vector{*selected_tenant} : list_log_tenants(backend));
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend, tenant));
    for (const auto& [chain, end_number] : chains) {
      if (end_number) continue;
      ASSIGN_OR_RETURN(const UnloggedReleases unlogged, check.find_unlogged_releases(tenant, chain));
      for (const LedgerRecord& record : unlogged.releases) {
        if (record.log_position->store_id != (*identity)->id) continue;  // The import chain lists it.
        // A reader reports a gap by itself.
        if (!unlogged.has_gap || record.log_position->entry_count >= unlogged.head) releases.push_back(record);
      }
    }
  }
  return {};
}

}  // namespace

Result<> check_open_log_ends(const ReleaseOptions& options, WallTime start_time, WallTime end_time) {
  ASSIGN_OR_RETURN(const auto backends, open_read_only_backends(options.stores));
  std::vector<LedgerRecord> releases;
  for (const auto& backend : backends) RETURN_IF_ERROR(add_unlogged_releases(*backend, options.tenant, releases));
  std::vector<std::string> names;
  for (const LedgerRecord& record : releases) {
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
