// What the operations API reads from and writes to the ground's durable state.
#pragma once

#include "daemon/http/http_router.hpp"
#include "fleet/operations/fleet_table.hpp"
#include "fleet/operations/record_store.hpp"
#include "ground/store/delivery_store.hpp"

namespace crossflow {

/// Blocking and thread-safe, except for poll().
class GroundRecords {
 public:
  virtual ~GroundRecords() = default;

  /// As StoreAccess.
  virtual Result<> access_records(const RecordAccessor& access) = 0;
  /// Makes the ground nodes refuse a restored store whose command log lacks the event `name`.
  virtual Result<> record_event(const std::string& name) = 0;
  /// Returns the published releases and the cancellations of a file ID. An empty `key.tenant` selects all tenants.
  virtual Result<std::vector<LedgerRecord>> read_final_records(const FileKey& key) = 0;
  /// The number of ledgers, which fail independently.
  [[nodiscard]] virtual std::size_t get_ledger_count() const { return 1; }
  /// Returns the latest time of a release by the node `node_id`, or the epoch.
  virtual Result<WallTime> find_latest_release_time(std::size_t ledger_index, NodeId node_id) = 0;
  /// Returns the response of /v1/fleet/usage.
  virtual Result<std::string> read_usage(const std::optional<std::string>& start_time,
                                         const std::optional<std::string>& end_time) = 0;
  virtual void add_routes(HttpRouter& /*router*/) {}
  /// Runs on the node's thread every few seconds, and does not block.
  virtual void poll(const FleetSnapshot& fleet, const EntitlementSample& entitlements) = 0;
};

/// `store` must outlive the result.
std::unique_ptr<GroundRecords> make_catalog_records(std::shared_ptr<Database> database, DeliveryStore& store,
                                                    const Credentials& credentials);
/// For stores that have their own ledgers. `store` and `credentials` must outlive the result.
std::unique_ptr<GroundRecords> make_ledger_records(DeliveryStore& store, const std::vector<std::string>& locations,
                                                   const Credentials& credentials);

}  // namespace crossflow
