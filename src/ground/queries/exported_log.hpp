// A copy of a tenant's release log in the first store, for a tenant that can reach neither the catalog nor an API. It
// is .crossflow/log/TENANT/head, and one record for each full page. Nothing else depends on it, and it follows the
// catalog.
#pragma once

#include "ground/queries/exported_log.pb.h"
#include "ground/queries/release_source.hpp"

namespace crossflow {

inline constexpr std::int64_t kExportedPageSize = 128;
/// The shortest pause between two passes of an exporter.
inline constexpr Duration kLogExportInterval = 250ms;

inline std::string get_exported_key(std::string_view tenant, const auto& name) {
  return fmt::format("{}/{}/{}", kExportedLogArea, tenant, name);
}
/// Returns the last sequence number whose release is the same in `head` as it was in the given epoch.
std::int64_t find_retained_sequence(const exported_log::Head& head, std::int64_t lineage_id, std::int64_t epoch);

/// Blocking, for one thread. Several processes may export one log. One that finds its work done skips ever more passes
/// for that tenant, so the last writer keeps the log current, and the others only check that it still does.
class LogExporter {
 public:
  static constexpr int kMaxSkippedPassCount = 31;
  /// One pass in this many also reads the head of the next idle tenant, in turn. A process that has stopped since may
  /// have overwritten that head with an earlier one.
  static constexpr int kHeadCheckPassCount = 4;

  /// Exports the new releases of each tenant of a bucket, or of each that `tenant grant` has admitted to a directory.
  /// With `is_last_pass`, it skips no tenant.
  Result<> export_logs(const CatalogReader& catalog, bool is_last_pass = false);

 private:
  struct TenantState {
    /// The epoch and the last sequence number of the head that this process has last read or written. If it has
    /// overwritten a later head, the catalog is ahead of this position, so the next pass repairs that.
    std::pair<std::int64_t, std::int64_t> position;
    int skipped_pass_count = 0;  ///< After the last read of the head.
    std::int64_t next_pass_number = 0;
    bool needs_head_check = false;
    std::int64_t missing_file_count = 0;
  };

  Result<> count_missing_files(const CatalogReader& catalog);

  std::map<std::string, TenantState> tenants_;
  std::int64_t missing_file_count_ = 0;  ///< Of all tenants.
  std::int64_t pass_number_ = 0;
};

/// `store_locations` replace those that the log names. With `waits_for_export`, an answer that a recent release could
/// change first gives the exporter time to write it.
Result<std::unique_ptr<ReleaseSource>> open_exported_log(std::unique_ptr<BlobStore> store, const std::string& tenant,
                                                         CatalogReader::StoreLocations store_locations,
                                                         bool waits_for_export = false);

}  // namespace crossflow
