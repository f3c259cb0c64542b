#include "transfer/format/transfer_types.hpp"

#include "base/core/enum_names.hpp"

namespace crossflow {
namespace {
constexpr std::string_view kPriorityNames[] = {"bulk", "normal", "urgent"};
constexpr std::string_view kStateNames[] = {"queued",     "sending",      "awaiting_receipt", "paused",
                                            "cancelling", "acknowledged", "cancelled",        "conflict",
                                            "failed",     "evicted",      "expired"};
}  // namespace

std::string_view to_string(Priority priority) { return kPriorityNames[static_cast<std::size_t>(priority)]; }
std::string_view to_string(TransferState state) { return kStateNames[static_cast<std::size_t>(state)]; }

Result<Priority> parse_priority(std::string_view text) {
  return parse_enum<Priority>("priority", kPriorityNames, text);
}
Result<TransferState> parse_transfer_state(std::string_view text) {
  return parse_enum<TransferState>("state", kStateNames, text);
}

}  // namespace crossflow
