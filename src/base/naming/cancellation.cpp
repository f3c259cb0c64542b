#include "base/naming/cancellation.hpp"

#include "base/core/enum_names.hpp"
#include "base/naming/cancellation.pb.h"

namespace crossflow {
namespace {
using std::chrono::microseconds;
constexpr std::string_view kReasonNames[] = {"cancelled", "evicted", "expired"};

WallTime to_wall_time(std::int64_t count) {
  return WallTime(microseconds(std::clamp<std::int64_t>(count, 0, Duration::max() / 1us)));
}
}  // namespace

std::string_view to_string(CancellationReason reason) { return kReasonNames[static_cast<std::size_t>(reason)]; }

Result<CancellationReason> parse_cancellation_reason(std::string_view text) {
  return parse_enum<CancellationReason>("reason", kReasonNames, text);
}

std::string encode_cancellation(const Cancellation& cancellation) {
  cancellation_format::Cancellation message;
  message.set_reason(static_cast<std::uint32_t>(cancellation.reason));
  message.set_name(cancellation.name);
  message.set_size(cancellation.size);
  message.set_satellite(cancellation.satellite);
  message.set_product(cancellation.product);
  message.set_accept_time(cancellation.accept_time.time_since_epoch() / 1us);
  message.set_time(cancellation.time.time_since_epoch() / 1us);
  return message.SerializeAsString();
}

Result<Cancellation> parse_cancellation(const std::string& bytes) {
  cancellation_format::Cancellation message;
  if (!message.ParseFromString(bytes) || message.reason() >= std::size(kReasonNames) || message.size() > INT64_MAX ||
      message.satellite().find('\0') != std::string::npos)
    return make_error(ErrorCode::Corrupt, "the description of a cancellation is malformed");
  if (!message.name().empty()) RETURN_IF_ERROR(validate_file_name(message.name()));
  if (!message.product().empty()) RETURN_IF_ERROR(validate_file_id(message.product()));
  RETURN_IF_ERROR(validate_utf8("the satellite's name", message.satellite()));
  return Cancellation{static_cast<CancellationReason>(message.reason()),
                      message.name(),
                      message.size(),
                      message.satellite(),
                      message.product(),
                      to_wall_time(message.accept_time()),
                      to_wall_time(message.time())};
}

}  // namespace crossflow
