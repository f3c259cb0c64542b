#include "daemon/ground/store_startup.hpp"

#include "crypto/secure_random.hpp"
#include "daemon/runtime/signals.hpp"
#include "storage/store/s3_client.hpp"

namespace crossflow {
namespace {

std::string get_marker_path(const NodeConfiguration& configuration) {
  return configuration.state_directory + "/store.opened";
}

/// `absence` is the error that names the missing store.
Result<> authorize_creation(const NodeConfiguration& configuration, const Error& absence) {
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(const bool has_opened_store, file_system.has_path(get_marker_path(configuration)));
  if (has_opened_store) {
    return make_error(ErrorCode::NotFound,
                      "{}. This node has used a store before: mount its volume or correct store.locations. To create "
                      "an empty store instead, remove {}",
                      absence.message, get_marker_path(configuration));
  }
  for (const std::string& location : configuration.store.locations) {
    if (configuration.is_emulated || location.starts_with(kS3Scheme)) continue;
    ASSIGN_OR_RETURN(const bool exists, file_system.has_path(location));
    if (!exists) {
      return make_error(ErrorCode::NotFound,
                        "the store directory {} does not exist; mount its volume, or create it for a new store",
                        location);
    }
  }
  return {};
}

Result<std::unique_ptr<DeliveryStore>> open_store(const NodeConfiguration& configuration) {
  const StoreSettings& settings = configuration.store;
  if (const auto existing = open_delivery_store(settings.locations, {.is_read_only = true}); !existing) {
    if (existing.error().code != ErrorCode::NotFound) return tl::make_unexpected(existing.error());
    RETURN_IF_ERROR(authorize_creation(configuration, existing.error()));
    log_event(LogLevel::Warning, "store_creating", {{"reason", existing.error().message}});
  }
  ASSIGN_OR_RETURN(auto store,
                   open_delivery_store(settings.locations, {.seed = draw_secure_seed(),
                                                            .lease_duration = settings.lease_duration.value_or(
                                                                DeliveryStoreSettings().lease_duration)}));
  FileSystem& file_system = get_posix_file_system();
  RETURN_IF_ERROR(file_system.open_file(get_marker_path(configuration), OpenMode::Create));
  RETURN_IF_ERROR(file_system.sync_directory(configuration.state_directory));
  return store;
}

}  // namespace

Result<std::unique_ptr<DeliveryStore>> wait_for_store(const NodeConfiguration& configuration) {
  while (true) {
    Result<std::unique_ptr<DeliveryStore>> store = open_store(configuration);
    if (store || store.error().code != ErrorCode::Unavailable) return store;
    log_event(LogLevel::Warning, "store_unavailable", {{"error", store.error().message}});
    if (wait_for_stop_signal(1s)) return nullptr;
  }
}

}  // namespace crossflow
