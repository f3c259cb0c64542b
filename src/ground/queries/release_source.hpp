// Where a command gets its answers: an operator from the catalog, and a tenant from its exported log or an API.
#pragma once

#include <thread>

#include "ground/queries/release_options.hpp"
#include "ground/queries/release_query.hpp"

namespace crossflow {

/// Blocking, for one thread.
class ReleaseSource {
 public:
  virtual ~ReleaseSource() = default;

  virtual Result<ReleasePage> read_page(const ReleaseQuery& query) = 0;
  /// As find_release().
  virtual Result<ListedRelease> read_release(const FileKey& key) = 0;
  /// Returns a result of encode_usage_response().
  virtual Result<std::string> read_usage(const std::optional<std::string>& tenant, Period period) = 0;
  /// Returns a result of query_progress().
  virtual Result<std::string> read_progress(const FileKey& /*key*/) {
    return make_error(ErrorCode::InvalidArgument, "a store lists only released files; add --socket or --url");
  }
  /// As OpenCatalog::check_store(). A tenant without the API cannot read the records for that.
  virtual Result<> check_store(const ListedRelease& /*release*/) { return {}; }
  /// As StoreSet::request_repair. Thread-safe. It has no effect for a tenant.
  virtual void request_repair(const FileKey& /*key*/) {}
};

/// Where the options of a command lead.
struct CatalogAddress {
  std::optional<std::string> location;  ///< nullopt if this user cannot read it.
  CatalogReader::StoreLocations store_locations;
  std::optional<std::string> tenant_store;  ///< The first store, if this user has only a tenant's access to it.
  bool is_from_store = false;               ///< Whether `location` is what a store names.
};

Result<CatalogAddress> find_catalog(const ReleaseOptions& options);

/// An open catalog, and its stores.
struct OpenCatalog {
  /// Fails unless the database has this version's schema.
  static Result<std::unique_ptr<OpenCatalog>> open(const CatalogAddress& address, DatabaseAccess access);
  /// Also fails as get_supersession() does. With `is_writer`, it fails with Unavailable on a restored or promoted
  /// catalog that no ground node has recovered, because that may list finished deliveries as waiting.
  Result<CatalogReader> start_query();
  /// For a command that keeps running. Starts a thread that periodically compares the catalog with the stores, because
  /// a catalog that the ground nodes have left gets no further release, and reports no error.
  void start_monitor(const CatalogAddress& address);
  /// Fails with Conflict once the stores name another catalog instead, and with Unavailable while they have seen a
  /// later state of this one.
  Result<> get_supersession();
  /// Fails if the store of `release` is another one than the catalog names, or is restored. An absent file is then no
  /// evidence of its removal.
  Result<> check_store(const ListedRelease& release);

  std::shared_ptr<Database> database;
  CatalogReader::StoreLocations store_locations;
  StoreSet stores;
  bool is_writer = false;  ///< Only a writable SQLite connection has get_history_id().
  std::mutex check_mutex = {};
  std::map<std::string, TimePoint> check_expiry_times = {};  ///< By location.
  Result<> supersession = {};                                ///< Guarded by check_mutex.
  std::jthread monitor = {};
};

/// Uses the socket of `options` only if it cannot open the catalog.
Result<std::unique_ptr<ReleaseSource>> open_release_source(const CatalogAddress& address,
                                                           const ReleaseOptions& options);

}  // namespace crossflow
