#include "api/common/api_types.hpp"

namespace crossflow {

Result<> check_deliverable(const TransferStatus& status) {
  const bool has_ended = is_final(status.state) || status.state == TransferState::Cancelling;
  if (!has_ended || status.state == TransferState::Acknowledged) return {};
  return make_error(status.state == TransferState::Conflict ? ErrorCode::Conflict : ErrorCode::Io,
                    "transfer {}/{} has the state {}{}{}", status.key.tenant, status.key.file_id,
                    to_string(status.state), status.failure_reason.empty() ? "" : ": ", status.failure_reason);
}

Result<TransferKey> parse_transfer_key(const std::string& text) {
  const std::size_t separator = text.find('/');
  if (separator != std::string::npos) return TransferKey{text.substr(0, separator), text.substr(separator + 1)};
  return make_error(ErrorCode::InvalidArgument, "the transfer is {:?}; expected TENANT/FILE_ID", text);
}

}  // namespace crossflow
