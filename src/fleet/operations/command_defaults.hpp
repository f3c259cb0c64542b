// The defaults that the command line and the operations page share.
#pragma once

#include <cstdint>

namespace crossflow {

inline constexpr std::uint32_t kDefaultCommandLifetimeHours = 168;
inline constexpr std::uint32_t kDefaultRollbackSeconds = 600;
inline constexpr std::uint32_t kDefaultSoakSeconds = 30;
inline constexpr std::uint32_t kDefaultLogLineCount = 100;

}  // namespace crossflow
