#include "api/api_types.hpp"

namespace crossflow {

Result<> check_deliverable(const TransferStatus& status) {
  const bool has_ended = is_final(status.state) || status.state == TransferState::Cancelling;
  if (!has_ended || status.state == TransferState::Acknowledged) return {};
  return make_error(status.state == TransferState::Conflict ? ErrorCode::Conflict : ErrorCode::Io,
                    "transfer {}/{} has the state {}{}{}", status.key.tenant, status.key.file_id,
                    to_string(status.state), status.failure_reason.empty() ? "" : ": ", status.failure_reason);
}

}  // namespace crossflow
