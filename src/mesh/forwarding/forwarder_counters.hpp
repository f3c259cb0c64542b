// What a satellite has forwarded and dropped.
#pragma once

#include <cstdint>

namespace crossflow {

struct ForwarderCounters {
  std::uint64_t source_symbols = 0;
  std::uint64_t relayed_symbols = 0;
  std::uint64_t disjoint_paths = 0;       ///< A gauge.
  std::uint64_t protected_symbols = 0;    ///< Own symbols that left with redundancy on another path.
  std::uint64_t unprotected_symbols = 0;  ///< Own symbols for which there was no second path or no budget.
  std::uint64_t redundant_symbols = 0;
  std::uint64_t dropped_redundant_symbols = 0;
  std::uint64_t hop_limit_dropped_symbols = 0;
  std::uint64_t age_limit_dropped_symbols = 0;
};

}  // namespace crossflow
