#include "operations/deletion_guard.hpp"

#include <set>

namespace crossflow {
namespace {

/// The ground does not know a product's files, so its cancellation depends on all of the tenant's copy commands, except
/// those that had ended this long before it was signed.
constexpr Duration kProductDependencyPeriod = 10min;

/// Unidentified content has no tenant.
FileKey get_content_key(const commands::Command& command) {
  if (is_cancellation(command)) return get_changed_key(command);
  const commands::RecoverSpool& recovery = command.recover_spool();
  return {recovery.step().ends_with("-unidentified") ? "" : recovery.tenant(), recovery.name()};
}

bool may_delete_source(const commands::Command& deletion, const CommandRecord& copy) {
  const FileKey source = get_content_key(copy.command.body);
  if (!deletion.has_change_product()) return source == get_content_key(deletion);
  const WallTime issue_time{std::chrono::milliseconds(deletion.issue_time_ms())};
  return source.tenant == deletion.change_product().tenant() &&
         (!is_final(copy.state) || copy.finished_time + kProductDependencyPeriod > issue_time);
}

}  // namespace

Result<bool> check_deletion(const commands::Command& command, std::span<const CommandRecord* const> history) {
  std::set<FileKey> settled_keys;
  bool has_failed_before = false;
  for (const CommandRecord* earlier : history) {
    const commands::Command& body = earlier->command.body;
    if (is_deletion(body)) {
      has_failed_before |= earlier->state == CommandState::Failed &&
                           get_content_key(body) == get_content_key(command) &&
                           body.has_change_product() == command.has_change_product();
      continue;
    }
    if (!may_delete_source(command, *earlier)) continue;
    if (!is_final(earlier->state)) return false;
    const bool is_latest = settled_keys.insert(get_content_key(body)).second;
    if (!is_latest || has_failed_before || earlier->state == CommandState::Succeeded) continue;
    return make_error(ErrorCode::Conflict,
                      "the content was kept, because the earlier command {:016x} ({}) has the state {} and may have "
                      "made no copy; issue this command again to delete the content without one",
                      earlier->command.id, describe_command(body), to_string(earlier->state));
  }
  return true;
}

}  // namespace crossflow
