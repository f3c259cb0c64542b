#include "ground/service/store_locations.hpp"

#include <filesystem>
#include <regex>

#include "base/crypto/secure_random.hpp"
#include "daemon/runtime/log.hpp"
#include "ground/s3/s3_settings.hpp"

namespace crossflow {
namespace {

Result<> authorize_creation(const NodeConfiguration& configuration, const std::string& location, bool is_adoption) {
  FileSystem& file_system = get_posix_file_system();
  if (!configuration.store.may_create_directories && !location.starts_with(kS3Scheme)) {
    ASSIGN_OR_RETURN(const bool exists, file_system.has_path(location));
    if (!exists)
      return make_error(ErrorCode::NotFound,
                        "the directory does not exist; mount its volume, or create it for a new store");
  }
  // Before stores had an identity, this file was a node's only memory of its store.
  if (!is_adoption && file_system.has_path(configuration.state_directory + "/store.opened").value_or(false))
    return make_error(ErrorCode::Conflict, "it holds no delivery store, but this node has used one before");
  log_event(LogLevel::Info, "store_creating", {{"location", location}});
  return {};
}

/// Returns how a command finds the catalog from `store`. Tenants may read it, so it holds no password.
std::string get_catalog_pointer(const std::string& catalog, const std::string& store) {
  if (is_postgres_uri(catalog)) {
    const std::string uri = std::regex_replace(catalog, std::regex("^([^/]*//[^:@/]*):[^@/]*@"), "$1@");
    // libpq also decodes the name of a parameter, so a name with % may be that of a password.
    return std::regex_replace(uri, std::regex("([?&])(((ssl)?password|[^=&]*%[^=&]*)=[^&]*&?)+"), "$1");
  }
  // A relative path stays right in a copy of the store.
  const std::filesystem::path path = std::filesystem::path(catalog).lexically_relative(store);
  return path.empty() || *path.begin() == ".." ? catalog : path.string();
}

/// An SQLite file may lie in the state directory of a store that is yet to be created.
Result<> create_database(const NodeConfiguration& configuration, const CatalogSettings& settings) {
  const std::string& catalog = configuration.store.catalog;
  for (const CatalogLocation& location : settings.locations) {
    if (get_parent_path(catalog) != fmt::format("{}/{}", location.store->get_location(), kStoreStateDirectory))
      continue;
    RETURN_IF_ERROR(location.authorize_creation(/*is_adoption=*/true));
    RETURN_IF_ERROR(location.store->create_store());
  }
  return open_database(catalog, DatabaseAccess::Create).map([](const auto&) {});
}

Result<CatalogSettings> configure_catalog(const NodeConfiguration& configuration,
                                          DeliveryStoreSettings store_settings) {
  const std::string& catalog = configuration.store.catalog;
  if (const std::size_t count = configuration.store.locations.size(); count > kMaxStoreCount)
    return make_error(ErrorCode::InvalidArgument, "store.locations has {} entries, expected at most {}", count,
                      kMaxStoreCount);
  CatalogSettings settings;
  ASSIGN_OR_RETURN(settings.database, open_database(catalog, DatabaseAccess::Write));
  for (const std::string& location : configuration.store.locations) {
    store_settings.seed = draw_secure_seed();
    ASSIGN_OR_RETURN(auto store, open_blob_store(location, store_settings));
    settings.locations.push_back({std::move(store), get_catalog_pointer(catalog, location),
                                  std::bind_front(authorize_creation, std::cref(configuration), location)});
  }
  settings.create_database = std::bind_front(create_database, std::cref(configuration), settings);
  return settings;
}

}  // namespace

Result<GroundStores> configure_stores(const NodeConfiguration& configuration) {
  GroundStores stores{.settings = {.seed = draw_secure_seed()}};
  if (configuration.store.lease_duration) stores.settings.lease_duration = *configuration.store.lease_duration;
  ASSIGN_OR_RETURN(stores.catalog, configure_catalog(configuration, stores.settings));
  for (const std::string& location : configuration.store.locations) stores.locations.push_back({location});
  return stores;
}

}  // namespace crossflow
