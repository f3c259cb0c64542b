#include "ground/service/store_locations.hpp"

#include <regex>

#include "base/crypto/pem_file.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "daemon/runtime/log.hpp"
#include "ground/catalog/catalog_file.hpp"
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

/// The stores name their catalog, and tenants may read that record.
std::string remove_passwords(const std::string& uri) {
  const std::string text = std::regex_replace(uri, std::regex("^([^/]*//[^:@/]*):[^@/]*@"), "$1@");
  // libpq also decodes the name of a parameter, so a name with % may be that of a password.
  return std::regex_replace(text, std::regex("([?&])(((ssl)?password|[^=&]*%[^=&]*)=[^&]*&?)+"), "$1");
}

/// Returns a hash of the CA's certificate, without the revocations that its file also holds.
Result<std::string> read_fleet_id(const NodeConfiguration& configuration) {
  ASSIGN_OR_RETURN(std::string text, read_certificate_file(configuration.credential_files.ca_certificate));
  text.erase(0, text.find("-----BEGIN CERTIFICATE"));
  text.resize(std::min(text.size(), text.find("-----END")));
  std::erase_if(text, [](unsigned char character) { return std::isspace(character) != 0; });
  return to_hex(compute_sha256(as_byte_view(text)));
}

Result<CatalogSettings> configure_catalog(const NodeConfiguration& configuration,
                                          const DeliveryStoreSettings& store_settings,
                                          const std::stop_token& read_stop_token) {
  const std::string& catalog = configuration.store.catalog;
  if (const std::size_t count = configuration.store.locations.size(); count > kMaxStoreCount)
    return make_error(ErrorCode::InvalidArgument, "store.locations has {} entries, expected at most {}", count,
                      kMaxStoreCount);
  CatalogSettings settings;
  ASSIGN_OR_RETURN(settings.fleet_id, read_fleet_id(configuration));
  settings.open_location = [&configuration, store_settings,
                            read_stop_token](const std::string& location) -> Result<CatalogLocation> {
    DeliveryStoreSettings own_settings = store_settings;
    own_settings.seed = draw_secure_seed();
    ASSIGN_OR_RETURN(auto store, open_blob_store(location, own_settings, read_stop_token));
    const std::string& uri = configuration.store.catalog;
    return CatalogLocation{std::move(store), is_postgres_uri(uri) ? remove_passwords(uri) : "",
                           std::bind_front(authorize_creation, std::cref(configuration), location)};
  };
  for (const std::string& location : configuration.store.locations) {
    ASSIGN_OR_RETURN(settings.locations.emplace_back(), settings.open_location(location));
  }
  if (is_postgres_uri(catalog)) {
    ASSIGN_OR_RETURN(settings.database, open_database(catalog, DatabaseAccess::Write));
  } else {
    RETURN_IF_ERROR(catalog.empty() ? use_default_catalog_file(settings, configuration.state_directory)
                                    : use_catalog_file(settings, catalog));
  }
  return settings;
}

}  // namespace

Result<GroundStores> configure_stores(const NodeConfiguration& configuration, const std::stop_token& read_stop_token) {
  GroundStores stores{.settings = {.seed = draw_secure_seed()}};
  if (configuration.store.lease_duration) stores.settings.lease_duration = *configuration.store.lease_duration;
  ASSIGN_OR_RETURN(stores.catalog, configure_catalog(configuration, stores.settings, read_stop_token));
  return stores;
}

Result<> check_store_count(const NodeConfiguration& configuration) {
  const std::size_t count = configuration.store.locations.size();
  if (count < 2 || !get_posix_file_system().has_path(configuration.state_directory + "/fleet").value_or(false))
    return {};
  ASSIGN_OR_RETURN(const GroundStores stores, configure_stores(configuration));
  if (stores.catalog.find_database) std::ignore = stores.catalog.find_database();
  const Result<CatalogState> state = read_catalog_state(*stores.catalog.database);
  if (!state || state->stores.empty() || count <= state->stores.size()) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "{}: store.locations has {} entries, but the catalog has {}; use 'crossflow store add' instead",
                    configuration.path.string(), count, state->stores.size());
}

}  // namespace crossflow
