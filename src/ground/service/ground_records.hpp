// What the operations API reads from and writes to the catalog.
#pragma once

#include <atomic>

#include "fleet/operations/record_store.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "ground/queries/release_source.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class GroundRecords {
 public:
  /// `store` must outlive this object.
  GroundRecords(std::shared_ptr<Database> database, CatalogStore& store);

  /// As StoreAccess.
  Result<> access_records(const RecordAccessor& access);
  /// Records the event `name` in a store's journal, so that it outlasts a restore of the catalog.
  Result<> record_event(const std::string& name);
  /// Returns the published releases and the cancellations of a file ID. An empty `key.tenant` selects all tenants.
  Result<std::vector<LedgerRecord>> read_final_records(const FileKey& key);
  /// Returns the latest time of a release by the node `node_id` from `start_time` on, or the epoch.
  Result<WallTime> find_latest_release_time(NodeId node_id, WallTime start_time);
  /// Returns the response of /v1/fleet/usage.
  Result<std::string> read_usage(const std::optional<std::string>& start_time,
                                 const std::optional<std::string>& end_time);
  [[nodiscard]] const std::shared_ptr<OpenCatalog>& get_catalog() const { return catalog_; }

 private:
  /// Returns the rows of `sql` for each selected tenant, which precedes `parameters`.
  Result<std::vector<SqlRow>> query_tenants(const std::optional<std::string>& tenant, const std::string& sql,
                                            std::vector<SqlValue> parameters);

  const std::shared_ptr<OpenCatalog> catalog_ = std::make_shared<OpenCatalog>();
  CatalogStore& store_;
  const TimePoint opening_deadline_;
  std::atomic<bool> has_opened_ = false;
};

}  // namespace crossflow
