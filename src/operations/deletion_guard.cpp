#include "operations/deletion_guard.hpp"

#include <fmt/ranges.h>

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

/// Returns true if the operator can have seen `refusal` before issuing `deletion`.
bool is_known_refusal(const CommandRecord& refusal, const CommandRecord& deletion) {
  if (deletion.acceptance.time_ms() == 0) return refusal.finished_time <= deletion.get_issue_time();
  return std::ranges::count(deletion.acceptance.refusal_ids(), refusal.command.id) > 0;
}

bool is_recent(const CommandRecord& copy, WallTime issue_time) {
  return !is_final(copy.state) || copy.finished_time + kProductDependencyPeriod > issue_time;
}

bool is_resend(const CommandRecord& copy) { return copy.command.body.recover_spool().step() == "resend"; }

bool may_delete_copy(const commands::Command& deletion, const CommandRecord& copy) {
  return deletion.has_change_product() && is_resend(copy) &&
         may_be_in_product(copy.outcome, deletion.change_product().file_id());
}

bool may_delete_source(const CommandRecord& record, const CommandRecord& copy) {
  const commands::Command& deletion = record.command.body;
  const FileKey source = get_content_key(copy.command.body);
  if (!deletion.has_change_product()) return source == get_content_key(deletion);
  // The ground node that has ended `copy` may have a slow clock.
  const bool was_pending = std::ranges::count(record.acceptance.pending_copy_ids(), copy.command.id) > 0;
  return source.tenant == deletion.change_product().tenant() &&
         (was_pending || is_recent(copy, record.get_issue_time()));
}

}  // namespace

bool may_block_deletion(const CommandRecord& record, WallTime issue_time) {
  if (record.state == CommandState::Succeeded) return is_resend(record) && is_recent(record, issue_time);
  return is_recovery_copy(record.command.body);
}

bool is_refusal_of(const CommandRecord& record, const commands::Command& deletion) {
  const commands::Command& body = record.command.body;
  return is_deletion(body) && record.state == CommandState::Failed &&
         get_content_key(body) == get_content_key(deletion) &&
         body.has_change_product() == deletion.has_change_product();
}

Result<bool> check_deletion(const CommandRecord& deletion, std::span<const CommandRecord* const> history) {
  const commands::Command& command = deletion.command.body;
  std::set<FileKey> settled_keys;
  std::string earlier_refusals;
  std::vector<std::string> reasons;
  for (const CommandRecord* earlier : history) {
    const commands::Command& body = earlier->command.body;
    if (is_deletion(body)) {
      if (is_refusal_of(*earlier, command) && is_known_refusal(*earlier, deletion))
        earlier_refusals += earlier->outcome.text();
      continue;
    }
    if (!may_delete_source(deletion, *earlier)) continue;
    if (!is_final(earlier->state)) return false;
    const bool is_latest = settled_keys.insert(get_content_key(body)).second;
    const std::string subject = fmt::format("the earlier command {:016x}", earlier->command.id);
    if (!is_latest || earlier_refusals.find(subject) != std::string::npos) continue;
    if (earlier->state != CommandState::Succeeded) {
      reasons.push_back(fmt::format("{} ({}) has the state {} and may have made no copy", subject,
                                    describe_command(body), to_string(earlier->state)));
    } else if (may_delete_copy(command, *earlier)) {
      reasons.push_back(fmt::format("{} ({}) may have put its copy in this product, so that the copy needs a resend",
                                    subject, describe_command(body)));
    }
  }
  if (reasons.empty()) return true;
  return make_error(ErrorCode::Conflict,
                    "the content was kept, because {}; issue this command again to delete the content without a copy",
                    fmt::join(reasons, ", and "));
}

}  // namespace crossflow
