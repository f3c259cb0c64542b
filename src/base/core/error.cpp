#include "base/core/error.hpp"

#include <cstdio>
#include <cstdlib>

namespace crossflow {

std::string_view to_string(ErrorCode code) {
  constexpr std::string_view kNames[] = {
      "invalid_argument", "not_found", "already_exists", "conflict",        "no_space",
      "unavailable",      "io",        "corrupt",        "unauthenticated", "unsupported_format"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(ErrorCode::UnsupportedFormat) + 1);
  return kNames[static_cast<std::size_t>(code)];
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: internal check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace crossflow
