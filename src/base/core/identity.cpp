#include "base/core/identity.hpp"

#include "base/core/enum_names.hpp"

namespace crossflow {
namespace {
constexpr std::string_view kRoleNames[] = {"satellite", "station", "ground"};
}

std::string_view to_string(Role role) { return kRoleNames[static_cast<std::size_t>(role)]; }
Result<Role> parse_role(std::string_view text) { return parse_enum<Role>("role", kRoleNames, text); }

}  // namespace crossflow
