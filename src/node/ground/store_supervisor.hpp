// Connects a ground node's stores with what the fleet remembers about them, and checks them periodically.
#pragma once

#include "base/core/component_fault.hpp"
#include "fleet/agent/store_checkpoint_replica.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "transfer/ground/store_monitor.hpp"

namespace crossflow {

struct GroundStores {
  std::vector<StoreLocation> locations;  ///< At least one. With a catalog, only their names are used.
  DeliveryStoreSettings settings;
  std::optional<CatalogSettings> catalog;
};

struct StoreReport {
  std::string location;
  StoreCondition condition;
  std::vector<FileKey> unresolved_files;
};

/// Runs on the node's thread.
class StoreSupervisor {
 public:
  static constexpr Duration kCheckInterval = 2s;
  static constexpr Duration kRetryInterval = 1s;

  /// Receives the locations that were adopted.
  using AdoptionCallback = std::function<void(Result<std::vector<std::string>>)>;

  /// The referenced objects must outlive the supervisor.
  StoreSupervisor(const GroundStores& stores, NodeId node, StoreCheckpointReplica& checkpoints, TimePoint now,
                  WallTime wall_time = {}, const Credentials* credentials = nullptr);

  /// Must precede the first poll. `monitor` runs every call, and gets the results of the checks.
  void set_monitor(StoreMonitor& monitor) { monitor_ = &monitor; }
  /// Call it after each input or job completion, before starting a store job or sending a receipt.
  void poll(TimePoint now, WallTime wall_time);
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// Until then the node announces no store, so that a new node cannot displace the fleet's.
  void allow_announcements();
  /// Adopts each store that is wrong or incomplete (see GuardedStore::adopt_store), or only the one at `index`.
  void adopt_stores(std::optional<std::size_t> index, bool may_create, AdoptionCallback callback);
  /// Calls CatalogGuard::skip_failed_stores().
  void skip_failed_stores(AdoptionCallback callback);
  /// Calls DeliveryStore::resolve_publication().
  void resolve_publication(const FileKey& key, bool was_published, std::function<void(Result<>)> callback);
  /// Competes with the release of `key`, and returns the durable record of the winner. Idempotent.
  void cancel_file(const FileKey& key, std::function<void(Result<LedgerRecord>)> callback);
  /// Calls crossflow::cancel_product().
  void cancel_product(const FileKey& product, std::function<void(Result<>)> callback);

  [[nodiscard]] DeliveryStore& get_store() { return *combined_store_; }
  /// Returns null for stores without a catalog.
  [[nodiscard]] std::shared_ptr<Database> get_database() const { return database_; }
  /// A fault of the catalog is that of each store that is not wrong or incomplete itself.
  [[nodiscard]] std::vector<StoreReport> get_reports() const;
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct SupervisedStore {
    GuardedStore* store;
    std::optional<std::uint64_t> version;
  };
  struct PeriodicCheck {
    std::string name;
    std::size_t store_index;  // For the monitor.
    std::function<Result<>()> run_check;
    OptionalTime due_time;  // nullopt during a check.
  };

  /// Fails while neither the node's state nor a neighbor has told it the fleet's stores. It may then have created a
  /// store in an empty mount point, where a cancellation would prevent no release.
  [[nodiscard]] Result<> check_fleet_knowledge() const;
  void pass_known_stores(WallTime wall_time);
  void set_known_stores(bool is_urgent, WallTime wall_time);
  void announce_stores(const KnownStores& announcement);
  void poll_catalog();
  void start_check(PeriodicCheck& check, TimePoint now);
  [[nodiscard]] CatalogReport get_catalog_report() const;

  const NodeId node_;
  StoreCheckpointReplica& checkpoints_;
  std::vector<SupervisedStore> stores_;  // Empty if there is a catalog.
  CatalogStore* catalog_ = nullptr;
  std::shared_ptr<Database> database_;
  std::optional<std::uint64_t> catalog_version_;
  std::vector<PeriodicCheck> checks_;
  std::unique_ptr<DeliveryStore> combined_store_;  // Owns the stores.
  KnownStores passed_stores_;
  std::optional<std::uint64_t> passed_version_;
  bool may_announce_ = false;
  TimePoint poll_time_;
  StoreMonitor* monitor_ = nullptr;
};

}  // namespace crossflow
