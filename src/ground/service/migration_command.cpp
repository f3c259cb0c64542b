#include "ground/service/migration_command.hpp"

#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/core/posix.hpp"
#include "daemon/configuration/rotated_key.hpp"
#include "fleet/agent/store_checkpoint_replica.hpp"
#include "ground/service/store_locations.hpp"
#include "migration/store_format_2/background_migration.hpp"

namespace crossflow {
namespace {

/// The node could not open a catalog that root has created, nor update the times of root's records.
Result<> switch_to_node_user(const std::string& state_directory) {
  struct stat status{};
  if (::geteuid() != 0 || ::stat(state_directory.c_str(), &status) != 0 || status.st_uid == 0) return {};
  ::umask(0007);                                         // That of the packaged service.
  const passwd* const user = ::getpwuid(status.st_uid);  // NOLINT(concurrency-mt-unsafe): no other thread runs.
  const gid_t group_id = user != nullptr ? user->pw_gid : status.st_gid;
  if ((user != nullptr ? ::initgroups(user->pw_name, group_id) : ::setgroups(0, nullptr)) == 0 &&
      ::setgid(group_id) == 0 && ::setuid(status.st_uid) == 0)
    return {};
  return make_errno_error(ErrorCode::Io, "cannot switch to user {}, who owns {}", status.st_uid, state_directory);
}

}  // namespace

void enable_migration(CatalogSettings& settings, const NodeConfiguration& configuration,
                      const Credentials& credentials) {
  const MigrationOptions options{.credentials = &credentials, .needs_single_node = configuration.store.catalog.empty()};
  settings.migrate_stores = std::bind_front(&BackgroundMigration::advance_migration,
                                            std::make_shared<BackgroundMigration>(settings, options));
}

Result<> run_migrate_command(const std::string& path, MigrationOptions options) {
  ASSIGN_OR_RETURN(const NodeConfiguration configuration, load_node_configuration(path));
  if (configuration.store.locations.empty())
    return make_error(ErrorCode::InvalidArgument, "{} has no store.locations, expected a ground node's", path);
  RETURN_IF_ERROR(switch_to_node_user(configuration.state_directory));
  ASSIGN_OR_RETURN(const auto credentials, load_current_credentials(configuration));
  ASSIGN_OR_RETURN(const GroundStores stores, configure_stores(configuration));
  const CatalogSettings& settings = stores.catalog;
  ASSIGN_OR_RETURN(const bool is_due, is_migration_due(settings));
  if (!is_due) return fmt::print("No store needs a migration.\n"), Result<>();
  const Result<KnownStores> known =
      load_known_stores(get_posix_file_system(), configuration.state_directory + "/fleet");
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, known.map([](const KnownStores&) {})));
  options.credentials = credentials.get();
  options.report_progress = [print_time = TimePoint::clock::now() + 2s](const std::string& text) mutable {
    if (TimePoint::clock::now() < print_time) return;
    fmt::print(stderr, "crossflow: {}\n", text);
    print_time = TimePoint::clock::now() + 2s;
  };
  Result<LegacyStateCounts> result = migrate_stores(settings, known.value_or(KnownStores()), options);
  if (!result && result.error().code == ErrorCode::Conflict && !options.is_adoption)
    result.error().message += ". Mount or repair the fleet's store; to continue with this one instead, add --adopt";
  ASSIGN_OR_RETURN(LegacyStateCounts counts, std::move(result));
  fmt::print("{} {}:\n", options.is_dry_run ? "Would migrate into" : "Migrated into", settings.database->get_name());
  for (const auto& [state, description] : {std::pair(LegacyState::Published, "releases"),
                                           {LegacyState::Unproved, "releases whose receipt needs the intact file"},
                                           {LegacyState::Staged, "committed files to publish"},
                                           {LegacyState::Lost, "committed files to send again"},
                                           {LegacyState::Unresolved, "unresolved files"},
                                           {LegacyState::Cancelled, "cancellations"}}) {
    if (counts[state] > 0 || state == LegacyState::Published) fmt::print("{:>10} {}\n", counts[state], description);
  }
  return {};
}

}  // namespace crossflow
