#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

std::string describe_failure(const SpoolStatus& status) {
  if (status.reason == CancellationReason::Cancelled || status.state == SpoolState::Acknowledged)
    return status.failure_reason;
  return fmt::format("{}{}",
                     status.reason == CancellationReason::Evicted ? "evicted for a file of higher priority"
                                                                  : "expired before its delivery",
                     is_final(status.state) ? "" : ", unless the ground has already released it");
}

}  // namespace

TransferState to_transfer_state(const SpoolStatus& status) {
  switch (status.state) {
    case SpoolState::Active:
      return status.is_paused ? TransferState::Paused : TransferState::Queued;
    case SpoolState::Cancelling:
      return TransferState::Cancelling;
    case SpoolState::Conflict:
      return TransferState::Conflict;
    case SpoolState::Acknowledged:
      return TransferState::Acknowledged;
    case SpoolState::Cancelled:
      if (status.reason == CancellationReason::Evicted) return TransferState::Evicted;
      return status.reason == CancellationReason::Expired ? TransferState::Expired : TransferState::Cancelled;
    case SpoolState::Failed:
      break;
  }
  return TransferState::Failed;
}

Result<Manifest> load_spooled_manifest(Spool& spool, const SpoolRecord& record) {
  ASSIGN_OR_RETURN(Bytes spooled, spool.read_manifest(record.handle));
  return parse_spooled_manifest(spooled, record.manifest_hash);
}

Priority get_priority(const SpoolRecord& record) {
  return std::min(static_cast<Priority>(record.status.priority), Priority::Urgent);
}

TransferStatus to_transfer_status(const SpoolRecord& record) {
  const TransferState state = to_transfer_state(record.status);
  const std::uint64_t delivered_bytes = state == TransferState::Acknowledged ? record.size : 0;
  return {.key = record.key,
          .name = record.name,
          .priority = get_priority(record),
          .state = state,
          .size = record.size,
          .sent_bytes = delivered_bytes,
          .confirmed_bytes = delivered_bytes,
          .content_hash = record.sha256,
          .manifest_hash = record.manifest_hash,
          .accepted_time = record.accept_time,
          .finished_time = is_final(state) ? std::optional(record.status.update_time) : std::nullopt,
          .failure_reason = describe_failure(record.status),
          .deadline = record.status.deadline,
          .product = record.product,
          .removal = record.removal};
}

}  // namespace crossflow
