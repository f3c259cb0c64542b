// Connects a ground node's stores with what the fleet remembers about them, and checks them periodically.
#pragma once

#include <deque>

#include "base/core/component_fault.hpp"
#include "fleet/agent/store_checkpoint_replica.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "transfer/ground/store_monitor.hpp"

namespace crossflow {

struct GroundStores {
  CatalogSettings catalog;
  DeliveryStoreSettings settings;
};

using StoreReport = CatalogReport::Store;

/// Runs on the node's thread.
class StoreSupervisor {
 public:
  static constexpr Duration kCheckInterval = kStoreCheckInterval;
  static constexpr Duration kRetryInterval = 1s;

  /// Receives the locations that were adopted.
  using AdoptionCallback = std::function<void(Result<std::vector<std::string>>)>;

  /// The referenced objects must outlive the supervisor.
  StoreSupervisor(const GroundStores& stores, NodeId node, StoreCheckpointReplica& checkpoints, TimePoint now,
                  WallTime wall_time = {});

  /// Must precede the first poll. `monitor` runs every call, and gets the results of the checks.
  void set_monitor(StoreMonitor& monitor) { monitor_ = &monitor; }
  /// Call it after each input or job completion, before starting a store job or sending a receipt.
  void poll(TimePoint now, WallTime wall_time);
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// Until then the node announces no store, so that a new node cannot displace the fleet's.
  void allow_announcements();
  /// Adopts each store that is wrong or incomplete (see Recovery::adopt_stores), or only the one at `index`.
  void adopt_stores(std::optional<std::size_t> index, bool may_create, AdoptionCallback callback,
                    std::optional<std::size_t> lost_index = std::nullopt);
  /// Calls CatalogGuard::skip_failed_stores().
  void skip_failed_stores(AdoptionCallback callback);
  /// These call those of CatalogGuard.
  void add_store(const std::string& location, std::function<void(Result<std::size_t>)> callback);
  void retire_store(std::size_t index, bool is_lost, std::function<void(Result<Retirement>)> callback);
  void set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count,
                      std::function<void(Result<>)> callback);
  /// Calls CatalogStore::resolve_publication().
  void resolve_publication(const FileKey& key, bool was_published, std::function<void(Result<>)> callback);
  /// Competes with the release of `key`, and returns the durable record of the winner. Idempotent.
  void cancel_file(const FileKey& key, std::function<void(Result<LedgerRecord>)> callback);
  /// Calls CatalogStore::cancel_product().
  void cancel_product(const FileKey& product, std::function<void(Result<>)> callback);

  [[nodiscard]] CatalogStore& get_store() { return store_; }
  [[nodiscard]] std::shared_ptr<Database> get_database() const { return database_; }
  /// A fault of the catalog is that of each store that is not wrong or incomplete itself.
  [[nodiscard]] std::vector<StoreReport> get_reports() const;
  [[nodiscard]] const CopyCounts& get_copy_counts() const { return copy_counts_; }
  /// Returns the number of files with fewer copies than they should have, as of the last check.
  [[nodiscard]] std::uint64_t get_degraded_file_count() const { return copy_report_.degraded_file_count; }
  /// False until the node has read both of the above from the catalog, and again after a fault of the catalog.
  [[nodiscard]] bool has_copy_report() const { return has_copy_report_; }
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct PeriodicCheck {
    std::string name;
    std::function<Result<>()> run_check;
    OptionalTime due_time;  // nullopt during a check.
    /// Optional. Returns for how long the check is unnecessary.
    std::function<Duration()> get_deferral = {};
    std::optional<Duration> period = {};  // From start to start, instead of kCheckInterval after the end.
  };

  /// Fails while neither the node's state nor a neighbor has told it the fleet's stores. It may then have created a
  /// store in an empty mount point, where a cancellation would prevent no release.
  [[nodiscard]] Result<> check_fleet_knowledge() const;
  void pass_known_stores(WallTime wall_time);
  void add_store_checks(TimePoint now);
  void poll_catalog();
  void start_check(PeriodicCheck& check, TimePoint now);
  void start_repair(TimePoint now, WallTime wall_time);
  void add_copy_fault(std::span<const StoreReport> reports, std::vector<ComponentFault>& faults) const;
  [[nodiscard]] CatalogReport get_catalog_report() const;

  const NodeId node_;
  StoreCheckpointReplica& checkpoints_;
  const std::shared_ptr<Database> database_;
  CatalogStore store_;
  CatalogGuard& guard_ = store_.get_guard();
  std::optional<std::uint64_t> catalog_version_;
  std::deque<PeriodicCheck> checks_;
  std::vector<PeriodicCheck*> store_checks_;  // By store index.
  CopyCounts copy_counts_;
  CopyReport copy_report_;
  bool has_copy_report_ = false;
  OptionalTime repair_time_ = TimePoint();  // nullopt during a repair. It counts only while copy_counts_ is not empty.
  KnownStores passed_stores_;
  std::optional<std::uint64_t> passed_version_;
  bool may_announce_ = false;
  TimePoint poll_time_;
  StoreMonitor* monitor_ = nullptr;
};

}  // namespace crossflow
