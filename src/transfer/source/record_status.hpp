// Presents a spool record to clients.
#pragma once

#include "satellite/spool/spool.hpp"
#include "transfer/format/manifest.hpp"

namespace crossflow {

constexpr bool is_in_progress(SpoolState state) {
  return state == SpoolState::Active || state == SpoolState::Cancelling;
}

/// The failure_reason of a transfer in the state Conflict whose file ID or product the ground has cancelled.
inline constexpr std::string_view kGroundCancellationReason =
    "the ground has cancelled this file ID for an operator or another submission";

/// Returns whether a read of the spool has failed for good, and only for that file.
inline bool is_spool_damage(const Error& error) {
  return error.code == ErrorCode::Corrupt || error.code == ErrorCode::NotFound;
}

Result<Manifest> load_spooled_manifest(Spool& spool, const SpoolRecord& record);
Priority get_priority(const SpoolRecord& record);
/// The spool stores no progress, so the state of an active file is Queued or Paused.
TransferState to_transfer_state(const SpoolStatus& status);
TransferStatus to_transfer_status(const SpoolRecord& record);

}  // namespace crossflow
