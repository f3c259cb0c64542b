// Keeps a command from deleting spooled content that an earlier command has yet to copy (docs/recovery.md).
#pragma once

#include "fleet/operations/command_record.hpp"

namespace crossflow {

/// Returns the content that `command` copies or deletes. Unidentified content has no tenant.
FileKey get_content_key(const commands::Command& command);

/// Returns true if check_deletion() can refuse a deletion because of `copy`, which must be a final copy command.
bool may_refuse_deletion(const CommandRecord& copy);

/// Returns true if `record` is a copy command for which check_deletion() may hold or refuse a deletion.
bool may_block_deletion(const CommandRecord& record);

/// Returns true if `record` is a failed deletion of the same content as `deletion`.
bool is_refusal_of(const CommandRecord& record, const commands::Command& deletion);

struct DeletionRefusal : Error {
  std::vector<std::uint64_t> blocking_ids;  ///< As in CommandRecord.
};

/// Returns true if `deletion` may be sent, and false while it must wait. Fails if it deletes content whose latest copy
/// command has not succeeded, or also deletes the copy, unless a refusal of the same deletion had named that command
/// before `deletion` was submitted. `history` has the satellite's earlier commands that copy or delete content, newest
/// first. No clock affects the result.
tl::expected<bool, DeletionRefusal> check_deletion(const CommandRecord& deletion,
                                                   std::span<const CommandRecord* const> history);

}  // namespace crossflow
