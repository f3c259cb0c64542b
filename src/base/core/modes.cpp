#include "base/core/modes.hpp"

#include "base/core/enum_names.hpp"

namespace crossflow {
namespace {
constexpr std::string_view kRoutingNames[] = {"bargaining", "shortest-path", "ecmp", "backpressure"};
constexpr std::string_view kCodingNames[] = {"recode", "end-to-end", "none"};
}  // namespace

std::string_view to_string(RoutingMode mode) { return kRoutingNames[static_cast<std::size_t>(mode)]; }
std::string_view to_string(CodingMode mode) { return kCodingNames[static_cast<std::size_t>(mode)]; }

Result<RoutingMode> parse_routing_mode(std::string_view text) {
  if (text == "prices")
    return make_error(ErrorCode::InvalidArgument,
                      "routing \"prices\" has been removed; delete the setting on all nodes to use \"bargaining\"");
  return parse_enum<RoutingMode>("routing", kRoutingNames, text);
}
Result<CodingMode> parse_coding_mode(std::string_view text) {
  return parse_enum<CodingMode>("coding", kCodingNames, text);
}

}  // namespace crossflow
