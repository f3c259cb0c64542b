// Presents a spool record to clients.
#pragma once

#include "storage/spool/spool.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

constexpr bool is_in_progress(SpoolState state) {
  return state == SpoolState::Active || state == SpoolState::Cancelling;
}

Priority get_priority(const SpoolRecord& record);
/// The spool stores no progress, so the state of an active file is Queued or Paused.
TransferState to_transfer_state(const SpoolStatus& status);
TransferStatus to_transfer_status(const SpoolRecord& record);

}  // namespace crossflow
