#include "ground/service/store_locations.hpp"

#include "base/crypto/secure_random.hpp"
#include "daemon/runtime/log.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/s3_backend.hpp"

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

}  // namespace

Result<GroundStores> configure_stores(const NodeConfiguration& configuration) {
  GroundStores stores{.settings = {.seed = draw_secure_seed()}};
  if (configuration.store.lease_duration) stores.settings.lease_duration = *configuration.store.lease_duration;
  for (const std::string& location : configuration.store.locations) {
    RETURN_IF_ERROR(open_store_backend(location, {.is_read_only = true}));
    stores.locations.push_back({location, std::bind_front(open_store_backend, location),
                                std::bind_front(authorize_creation, std::cref(configuration), location),
                                location.starts_with(kS3Scheme)});
  }
  return stores;
}

}  // namespace crossflow
