// One process's view of whether the catalog and each store may be used, and its sessions in those stores.
#pragma once

#include "ground/catalog/recovery.hpp"
#include "ground/catalog/session.hpp"
#include "ground/catalog/shared_checks.hpp"

namespace crossflow {

struct CatalogSettings {
  std::shared_ptr<Database> database;
  std::vector<CatalogLocation> locations;  ///< At least one.
  StoreTable::Opener open_location;        ///< Optional. For the stores that a command adds.
  std::string fleet_id;                    ///< A node without memory of its stores refuses a catalog with another one.
  /// Both are optional. An absent database is created only for a new fleet, or for an adoption.
  std::function<Result<bool>()> find_database;
  std::function<Result<>(bool is_adoption)> create_database;
  /// Optional. Precedes each use of the catalog, and fails until the stores of an earlier version are migrated into it.
  /// Returns true if the call has finished that.
  std::function<Result<bool>(const KnownStores& known, bool is_adoption, bool may_create)> migrate_stores;
  /// Monotonic. No invariant depends on it.
  Clock read_clock = TimePoint::clock::now;
  /// Another node's session is closed once it has blocked a file for this long.
  Duration takeover_delay = 1s;
  /// The real time that an adoption waits for the objection of another node. It must exceed two check intervals.
  Duration challenge_duration = 5s;
};

struct CatalogReport {
  struct Store {
    std::string location;
    std::optional<StoreIdentity> identity;  ///< Set while the store is open.
    std::optional<Error> fault;
    std::vector<FileKey> unresolved_files;
    StoreUse use = StoreUse::Active;
  };

  /// It stops all stores. For both kinds of fault, Conflict means that a repair or an adoption is needed.
  std::optional<Error> fault;
  std::vector<Store> stores;
  CopyCounts copy_counts;

  [[nodiscard]] StoreIndices list_failed_stores() const;
};

/// Thread-safe. It opens the catalog on demand, and a fault lasts until a check succeeds.
class CatalogGuard {
 public:
  using StatePointer = std::shared_ptr<const CatalogState>;

  /// The referenced objects must outlive the guard.
  CatalogGuard(const CatalogSettings& settings, TransactionGroup& transactions, StoreSelector& selector, NodeId node,
               std::uint64_t seed);

  // These do not block.

  [[nodiscard]] const StoreTable& get_locations() const { return locations_; }
  /// With `is_urgent`, the next call compares the catalog with `known` first; otherwise check_catalog() does.
  void set_known_stores(const KnownStores& known, bool is_urgent, WallTime now);
  /// Returns the identities and this node's heads, once the catalog has passed the last urgent comparison.
  [[nodiscard]] KnownStores get_announcement() const;
  [[nodiscard]] CatalogReport get_report() const;
  /// Returns the time of the last set_known_stores().
  [[nodiscard]] WallTime get_wall_time() const {
    const std::lock_guard lock(mutex_);
    return wall_time_;
  }
  /// True while no store can be used.
  [[nodiscard]] bool is_closed() const;
  /// Increases whenever one of the results above may have changed.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// As CatalogStore::get_closure_count().
  [[nodiscard]] std::uint64_t get_closure_count() const { return closure_count_; }
  /// Adds an entry that is behind a receipt to the announcement.
  void record_head(const StoreRow& store, const EntryName& entry);
  /// Call it after each WriterSession::decide_offers().
  void record_batch(const StoreRow& store, const WriterSession& session);
  /// True if the store needs flush_session() or check_store() because of record_batch().
  [[nodiscard]] bool needs_flush(std::size_t store_index) const { return slots_[store_index].needs_flush; }
  /// True if the nodes share the checks of the store. The mount of a directory can differ between processes.
  [[nodiscard]] bool has_shared_checks(std::size_t store_index) const;
  /// Returns for how long the check of another node makes check_store() unnecessary.
  [[nodiscard]] Duration get_check_deferral(std::size_t store_index) const;
  /// Makes the next call check the catalog.
  void request_check() { needs_check_ = true; }
  /// Closes the store if `error` is a Conflict. Returns the error for the caller of CatalogStore.
  Error record_store_error(std::size_t store_index, const Error& error);
  /// Fails while the store is wrong or incomplete.
  [[nodiscard]] Result<> get_store_status(std::size_t store_index) const;

  // Call these two every few seconds. Each store has its own call, because it may hang.

  /// Recovers the catalog if necessary.
  Result<> check_catalog();
  /// Also calls flush_session(), and closes this node's earlier sessions in the store.
  Result<> check_store(std::size_t store_index);

  /// Journals the outcomes of this node's session in the store.
  Result<> flush_session(std::size_t store_index);
  /// As SharedChecks::read_checks().
  Result<> read_shared_checks() { return acquire_state() ? shared_checks_.read_checks() : Result<>(); }
  /// As Recovery::adopt_stores(), but returns locations.
  Result<std::vector<std::string>> adopt_stores(std::optional<std::size_t> store_index, bool may_create,
                                                std::optional<std::size_t> lost_index = std::nullopt);
  /// As Recovery::skip_failed_stores(), but returns locations.
  Result<std::vector<std::string>> skip_failed_stores();
  /// As those of Recovery.
  Result<std::size_t> add_store(const std::string& location);
  Result<Retirement> retire_store(std::size_t store_index, bool is_lost);
  Result<> set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count);

  /// These fail with Unavailable during a fault.
  Result<StatePointer> acquire_state();
  Result<std::shared_ptr<WriterSession>> acquire_session(const CatalogState& state, std::size_t store_index);
  /// Closes the session if its claim has been seen for `delay`, or if it is an ended one of this node. Returns whether
  /// it has. `row` holds the session's node_id, session_id, nonce and store_id, and the claim's number.
  Result<bool> close_stalled_session(const CatalogState& state, const SqlRow& row, Duration delay);

 private:
  struct Slot {
    std::mutex mutex;  // Held during I/O. Guards the next four members.
    std::shared_ptr<WriterSession> session;
    TimePoint session_start_time;
    std::optional<EntryName> latest_entry;
    bool has_failed_opening = false;
    std::atomic<bool> has_ended_sessions = true;
    std::atomic<bool> needs_flush = false;
    std::atomic<std::uint64_t> checked_epoch = 0;  // Of this node's last passed check.
    std::optional<Error> fault;                    // Guarded by mutex_.
  };

  /// Requires mutex_.
  [[nodiscard]] KnownStores combine_known_stores() const;
  /// These require open_mutex_.
  Result<> prepare_database(const KnownStores& known, WallTime now, bool is_adoption);
  Result<StatePointer> refresh_state();
  /// Runs `change(known, now)` on the recovery, and then reads the new state.
  auto run_change(const auto& change);
  /// Fails unless `state` has the store, and it is in service.
  Result<> check_service(const CatalogState& state, std::size_t store_index);
  /// These require the slot's mutex.
  /// Returns the number of the last shared check, with the entry that the store must have.
  SharedChecks::Check prepare_check(std::size_t store_index);
  Result<> verify_store(const CatalogState& state, std::size_t store_index);
  void end_unusable_session(const CatalogState& state, Slot& slot);

  Result<> flush_session(const CatalogState& state, std::size_t store_index);
  Result<> close_ended_sessions(const CatalogState& state, std::size_t store_index);
  /// Returns whether a call of this process may still use the session.
  [[nodiscard]] bool is_in_use(const SessionName& session);
  void set_store_fault(std::size_t store_index, const Result<>& result);

  const CatalogSettings& settings_;
  Database& database_ = *settings_.database;
  TransactionGroup& transactions_;
  StoreSelector& selector_;
  const NodeId node_;
  StoreTable locations_{settings_.locations, settings_.open_location};
  std::vector<Slot> slots_{kMaxStoreCount};
  SharedChecks shared_checks_{database_, settings_.read_clock};
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> closure_count_ = 0;
  std::atomic<bool> needs_check_ = false;

  std::mutex open_mutex_;  // Held during I/O, and before mutex_.
  Recovery recovery_;

  mutable std::mutex mutex_;  // Guards the members below.
  Random random_;
  KnownStores known_;
  WallTime wall_time_;
  std::uint64_t urgent_count_ = 1;
  std::uint64_t compared_urgent_count_ = 0;
  StatePointer state_;  // Null unless the catalog is open.
  std::optional<Error> fault_;
  KnownStores heads_;
  std::vector<std::pair<std::size_t, FileKey>> unresolved_files_;       // With the index of the store.
  std::map<std::uint64_t, std::weak_ptr<WriterSession>> own_sessions_;  // By ID.
  /// When a claim was first seen, by session ID and claim number.
  std::map<std::pair<std::uint64_t, std::uint64_t>, TimePoint> sighting_times_;
};

}  // namespace crossflow
