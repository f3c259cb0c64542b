#include "ground/queries/release_source.hpp"

#include <unistd.h>

#include <condition_variable>
#include <filesystem>
#include <thread>
#include <tuple>

#include "base/core/field_parser.hpp"
#include "base/naming/s3_scheme.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/recovery.hpp"
#include "ground/database/schema.hpp"
#include "ground/queries/exported_log.hpp"
#include "ground/queries/progress_query.hpp"
#include "ground/queries/release_api.hpp"
#include "ground/queries/usage_query.hpp"

namespace crossflow {
namespace {

/// A ground node recovers the catalog at each start, which usually takes milliseconds.
constexpr int kMaxRecoveryPollCount = 30;
/// The check of a bucket takes five requests, and a removal only one.
constexpr Duration kBucketCheckLifetime = 1s;
constexpr Duration kMonitorInterval = 2s;

class CatalogSource final : public ReleaseSource {
 public:
  explicit CatalogSource(std::unique_ptr<OpenCatalog> catalog) : catalog_(std::move(catalog)) {}

  Result<ReleasePage> read_page(const ReleaseQuery& query) override {
    ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
    return read_release_page(reader, query);
  }

  Result<ListedRelease> read_release(const FileKey& key) override {
    ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
    return find_release(reader, key);
  }

  Result<std::string> read_usage(const std::optional<std::string>& tenant, Period period) override {
    ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
    return query_usage(reader, tenant, period, /*includes_entitlements=*/true).map(encode_usage_response);
  }

  Result<std::string> read_progress(const FileKey& key) override {
    ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
    return query_progress(reader, key, WallTime::clock::now());
  }

  Result<> check_store(const ListedRelease& release) override { return catalog_->check_store(release); }
  void request_repair(const FileKey& key) override { catalog_->stores.request_repair(key); }

 private:
  const std::unique_ptr<OpenCatalog> catalog_;
};

bool is_same_catalog(const std::string& first_location, const std::string& second_location) {
  std::error_code error;
  return first_location == second_location || std::filesystem::equivalent(first_location, second_location, error);
}

/// Any machine can read a bucket, but only one has its SQLite file.
bool is_absent_file(const std::string& catalog_location) {
  return !is_postgres_uri(catalog_location) && get_posix_file_system().has_path(catalog_location) == false;
}

/// Adds what the record .crossflow/catalog of `store` says.
Result<> add_store(BlobStore& store, CatalogAddress& address) {
  ASSIGN_OR_RETURN(const auto record, store.read_record("catalog"));
  std::string_view text = record ? *record : std::string_view();
  std::int64_t store_id = 0;
  if (take_field(text, ' ') != "store" || !take_number(text, '\n', store_id) || text.empty()) {
    return make_error(ErrorCode::InvalidArgument, "{}/{}/catalog is absent or damaged; name the catalog with --catalog",
                      store.get_location(), kStoreStateDirectory);
  }
  std::string location(take_field(text, '\n'));
  if (!is_postgres_uri(location)) location = std::filesystem::path(store.get_location()) / location;
  if (!address.location) address.location = location;
  // The store of another catalog must not stand in for this one's, because a delivery removes files from it.
  if (!is_same_catalog(location, *address.location)) return {};
  std::error_code error;
  address.store_locations.try_emplace(  // A later store with the same ID is a copy.
      store_id,
      store.is_remote() ? store.get_location() : std::filesystem::absolute(store.get_location(), error).string());
  return {};
}

/// Uses the first store of the fleet that answers. `reader` may be of an earlier epoch, or of a catalog that is gone.
Result<> check_supersession(OpenCatalog& catalog, const CatalogReader& reader, const CatalogAddress& address) {
  for (const auto& [store_id, location] : reader.get_store_locations()) {
    const Result<BlobStore*> store = catalog.stores.get_store(location);
    if (!store || reader.get_retired_stores().contains(store_id)) continue;
    const auto record = read_latest_epoch_record(**store).value_or(std::nullopt);
    if (!record || !reader.has_lineage_of(*record)) continue;
    const auto rows = catalog.database->read_rows(
        {"SELECT 1 FROM epochs WHERE epoch = $1 AND nonce = $2", {record->epoch, record->nonce}});
    if (rows && !rows->empty()) return {};
    catalog.database->refresh_primary();
    CatalogAddress current;
    if (address.is_from_store && add_store(**store, current) && !is_same_catalog(*current.location, *address.location))
      return make_error(ErrorCode::Conflict, "store {} now names another catalog than {}", location,
                        catalog.database->get_name());
    if (!rows) return {};  // Each query reports that error.
    return make_error(ErrorCode::Unavailable, "catalog {} is superseded: it lacks epoch {} of store {}",
                      catalog.database->get_name(), record->epoch, location);
  }
  return {};
}

}  // namespace

Result<CatalogAddress> find_catalog(const ReleaseOptions& options) {
  CatalogAddress address{.location = options.catalog, .is_from_store = !options.catalog};
  if (options.api_url || (options.socket_path && options.stores.empty() && !options.catalog)) return CatalogAddress();
  if (options.stores.empty() && options.catalog) return address;
  if (options.stores.empty())
    return make_error(ErrorCode::InvalidArgument, "name the delivery store with --store or CROSSFLOW_STORE");
  StoreSet stores;
  ASSIGN_OR_RETURN(BlobStore* const first_store, stores.get_store(options.stores[0]));
  if (!options.catalog) {
    const Result<bool> is_store = has_catalog_store(*first_store);
    // The first store may be down or lost. Every other one names the catalog too, but has no tenant's log.
    if (!is_store.value_or(false) && options.stores.size() > 1) {
      ReleaseOptions remaining_options = options;
      remaining_options.stores.erase(remaining_options.stores.begin());
      Result<CatalogAddress> other = find_catalog(remaining_options);
      if (other && !other->tenant_store && !is_absent_file(*other->location)) return other;
    }
    if (!is_store)
      return make_error(is_store.error().code, "store {}: {}", options.stores[0], is_store.error().message);
    if (!*is_store) return make_error(ErrorCode::NotFound, "{} is not a delivery store", options.stores[0]);
  }
  const Result<> result = add_store(*first_store, address);
  if (!result && !options.catalog) {
    const bool is_denied = result.error().code == ErrorCode::Io || result.error().code == ErrorCode::Unauthenticated;
    if (is_denied) return CatalogAddress{.tenant_store = options.stores[0]};
    RETURN_IF_ERROR(result);
  }
  const std::string state_directory = fmt::format("{}/{}", options.stores[0], kStoreStateDirectory);
  if (!options.catalog && !first_store->is_remote() && ::access(state_directory.c_str(), R_OK) != 0 && errno == EACCES)
    address.tenant_store = options.stores[0];
  // The catalog knows every store. A directory is read here in case this machine mounts it elsewhere.
  for (const std::string& location : std::span(options.stores).subspan(1)) {
    ASSIGN_OR_RETURN(BlobStore* const store, stores.get_store(location));
    if (!store->is_remote()) std::ignore = add_store(*store, address);
  }
  return address;
}

Result<std::unique_ptr<OpenCatalog>> OpenCatalog::open(const CatalogAddress& address, DatabaseAccess access) {
  if (!address.location) {
    return make_error(ErrorCode::Unauthenticated,
                      "this command needs the operator's access to {}/catalog of a store, or --catalog",
                      kStoreStateDirectory);
  }
  auto catalog = std::make_unique<OpenCatalog>();
  ASSIGN_OR_RETURN(catalog->database, open_database(*address.location, access));
  RETURN_IF_ERROR(check_schema(*catalog->database).map_error([](Error error) {
    // A ground node may be about to create it, and NotFound would be taken for the absence of a release.
    if (error.code == ErrorCode::NotFound) error.code = ErrorCode::Unavailable;
    return error;
  }));
  catalog->store_locations = address.store_locations;
  catalog->is_writer = access != DatabaseAccess::Read;
  // After a failure, as without write access, the next scrub finds the damage.
  catalog->stores.request_repair = [location = *address.location](const FileKey& key) {
    if (const auto database = open_database(location, DatabaseAccess::Write))
      std::ignore = (*database)->run_write({make_damage_report(key)});
  };
  for (int count = 0; count < kMaxRecoveryPollCount && !catalog->start_query(); ++count)
    std::this_thread::sleep_for(100ms);
  return catalog;
}

Result<CatalogReader> OpenCatalog::start_query() {
  RETURN_IF_ERROR(get_supersession());
  ASSIGN_OR_RETURN(CatalogReader reader, CatalogReader::open(*database, stores, store_locations));
  if (!is_writer) return reader;
  ASSIGN_OR_RETURN(const auto rows,
                   reader.read_rows({"SELECT 1 FROM catalog_state WHERE complete_history_id = get_history_id()"}));
  if (!rows.empty()) return reader;
  return make_error(ErrorCode::Unavailable, "catalog {} was restored or promoted; start a ground node to recover it",
                    database->get_name());
}

void OpenCatalog::start_monitor(const CatalogAddress& address) {
  const auto open_reader = [this] { return CatalogReader::open(*database, stores, store_locations); };
  monitor =
      std::jthread([this, address, open_reader, reader = open_reader()](const std::stop_token& stop_token) mutable {
        std::condition_variable_any condition;
        std::unique_lock lock(check_mutex);
        while (!condition.wait_for(lock, stop_token, kMonitorInterval, [&] { return stop_token.stop_requested(); })) {
          lock.unlock();
          if (auto current_reader = open_reader()) reader = std::move(current_reader);
          const Result<> result = reader ? check_supersession(*this, *reader, address) : Result<>();
          lock.lock();
          supersession = result;
        }
      });
}

Result<> OpenCatalog::get_supersession() {
  const std::lock_guard lock(check_mutex);
  return supersession;
}

Result<> OpenCatalog::check_store(const ListedRelease& release) {
  if (release.is_store_retired) return {};
  ASSIGN_OR_RETURN(BlobStore* const store, stores.get_store(release.store_location));
  const TimePoint now = TimePoint::clock::now();
  std::unique_lock lock(check_mutex);
  if (store->is_remote() && now < check_expiry_times[release.store_location]) return {};
  lock.unlock();
  ASSIGN_OR_RETURN(const CatalogState state, read_catalog_state(*database));
  std::optional<EntryName> latest_entry;
  const Result<> result =
      crossflow::check_store(*database, *store, state.stores.at(release.record.store_index), latest_entry);
  lock.lock();
  if (result) check_expiry_times[release.store_location] = now + kBucketCheckLifetime;
  if (result) return {};
  return make_error(ErrorCode::Unavailable, "store {}: {}", release.store_location, result.error().message);
}

Result<std::unique_ptr<ReleaseSource>> open_release_source(const CatalogAddress& address,
                                                           const ReleaseOptions& options) {
  if (options.api_url) return open_api_source(options);
  const bool lacks_catalog = address.is_from_store && address.location && options.stores[0].starts_with(kS3Scheme) &&
                             !options.socket_path && is_absent_file(*address.location);
  if ((address.tenant_store || lacks_catalog) && options.tenant) {
    if (lacks_catalog)
      fmt::print(stderr,
                 "crossflow: note: this machine lacks catalog {}; reading the store's copy of the tenant's log\n",
                 *address.location);
    ASSIGN_OR_RETURN(auto store, open_blob_store(options.stores[0], {}));
    return open_exported_log(std::move(store), *options.tenant, address.store_locations, !options.should_follow);
  }
  auto catalog = OpenCatalog::open(address, DatabaseAccess::Read);
  const auto gaps =
      catalog ? (*catalog)->database->read_rows({"SELECT 1 FROM journal_gaps LIMIT 1"}) : std::vector<SqlRow>();
  if (gaps && !gaps->empty())
    fmt::print(stderr,
               "crossflow: warning: the catalog omits the files of lost journal entries; see 'crossflow store lost'\n");
  if (catalog && options.should_follow) (*catalog)->start_monitor(address);
  if (catalog) return std::make_unique<CatalogSource>(std::move(*catalog));
  if (options.socket_path && !options.catalog) return open_api_source(options);
  return make_error(catalog.error().code, "{}{}", catalog.error().message,
                    address.tenant_store ? "; a tenant needs --tenant" : "");
}

}  // namespace crossflow
