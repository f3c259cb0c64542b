#include "api/common/api_types.hpp"

#include "base/core/zoned_time.hpp"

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

Result<WallTime> parse_deadline_time(std::string_view name, const std::string& text, WallTime now) {
  const std::optional<WallTime> time = parse_zoned_time(text);
  if (time && *time <= now + from_seconds(kMaxDeadlineSeconds)) return *time;
  return make_error(ErrorCode::InvalidArgument,
                    "{} is {:?}; expected a time with a zone, such as 2027-03-01T12:00:00Z, at most 365 days ahead",
                    name, text);
}

}  // namespace crossflow
