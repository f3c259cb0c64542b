// What a satellite has forwarded and dropped.
#pragma once

#include <cstdint>

namespace crossflow {

struct ForwarderCounters {
  std::uint64_t source_symbols = 0;
  std::uint64_t relayed_symbols = 0;
  std::uint64_t hop_limit_dropped_symbols = 0;
  std::uint64_t age_limit_dropped_symbols = 0;
};

}  // namespace crossflow
