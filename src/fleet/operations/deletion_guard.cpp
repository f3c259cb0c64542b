#include "fleet/operations/deletion_guard.hpp"

#include <fmt/ranges.h>

#include <set>

namespace crossflow {
namespace {

/// Returns true if the operator can have seen `refusal` before issuing `deletion`. An earlier release
/// records no acceptance, so its deletions follow no known refusal.
bool is_known_refusal(const CommandRecord& refusal, const CommandRecord& deletion) {
  return std::ranges::count(deletion.acceptance.refusal_ids(), refusal.command.id) > 0;
}

bool is_resend(const CommandRecord& copy) { return copy.command.body.recover_spool().step() == "resend"; }

bool may_delete_copy(const commands::Command& deletion, const CommandRecord& copy) {
  return deletion.has_change_product() && is_resend(copy) &&
         may_be_in_product(copy.outcome, deletion.change_product().file_id());
}

/// The ground does not know a product's files, so any file of the tenant can be one of them.
bool may_delete_source(const commands::Command& deletion, const CommandRecord& copy) {
  const FileKey source = get_content_key(copy.command.body);
  return deletion.has_change_product() ? source.tenant == deletion.change_product().tenant()
                                       : source == get_content_key(deletion);
}

}  // namespace

FileKey get_content_key(const commands::Command& command) {
  if (is_cancellation(command)) return get_changed_key(command);
  const commands::RecoverSpool& recovery = command.recover_spool();
  return {recovery.step().ends_with("-unidentified") ? "" : recovery.tenant(), recovery.name()};
}

bool may_block_deletion(const CommandRecord& record) {
  if (record.state == CommandState::Succeeded) return is_resend(record);
  return is_recovery_copy(record.command.body);
}

bool may_refuse_deletion(const CommandRecord& copy) {
  return copy.state != CommandState::Succeeded || (is_resend(copy) && may_be_in_any_product(copy.outcome));
}

bool is_refusal_of(const CommandRecord& record, const commands::Command& deletion) {
  const commands::Command& body = record.command.body;
  return is_deletion(body) && record.state == CommandState::Failed &&
         get_content_key(body) == get_content_key(deletion) &&
         body.has_change_product() == deletion.has_change_product();
}

tl::expected<bool, DeletionRefusal> check_deletion(const CommandRecord& deletion,
                                                   std::span<const CommandRecord* const> history) {
  const commands::Command& command = deletion.command.body;
  std::set<FileKey> settled_keys;
  std::set<std::uint64_t> named_ids;
  std::vector<std::uint64_t> blocking_ids;
  std::vector<std::string> reasons;
  for (const CommandRecord* earlier : history) {
    const commands::Command& body = earlier->command.body;
    if (is_deletion(body)) {
      if (is_refusal_of(*earlier, command) && is_known_refusal(*earlier, deletion))
        named_ids.insert(earlier->blocking_ids.begin(), earlier->blocking_ids.end());
      continue;
    }
    if (!may_delete_source(command, *earlier)) continue;
    if (!is_final(earlier->state)) return false;
    const bool is_latest = settled_keys.insert(get_content_key(body)).second;
    const std::string subject = fmt::format("the earlier command {:016x}", earlier->command.id);
    if (!is_latest || named_ids.contains(earlier->command.id)) continue;
    if (earlier->state != CommandState::Succeeded) {
      reasons.push_back(fmt::format("{} ({}) has the state {} and may have made no copy", subject,
                                    describe_command(body), to_string(earlier->state)));
    } else if (may_delete_copy(command, *earlier)) {
      reasons.push_back(fmt::format("{} ({}) may have put its copy in this product, so that the copy needs a resend",
                                    subject, describe_command(body)));
    }
    blocking_ids.resize(reasons.size(), earlier->command.id);
  }
  if (reasons.empty()) return true;
  const std::string message = fmt::format(
      "the content was kept, because {}; issue this command again{} to delete the content without a copy",
      fmt::join(reasons, ", and "), deletion.acceptance.time_ms() == 0 ? " through an upgraded ground node" : "");
  return tl::make_unexpected(DeletionRefusal{{ErrorCode::Conflict, message}, std::move(blocking_ids)});
}

}  // namespace crossflow
