// The SHA-256 compression function for two states and one input, which no library offers (journal/byte-cost.md).
#pragma once

#include <cstddef>
#include <cstdint>

namespace crossflow {

/// Each state is the eight words H0 to H7 of FIPS 180-4.
using Sha256PairKernel = void (*)(std::uint32_t* first_state, std::uint32_t* second_state, const std::uint8_t* blocks,
                                  std::size_t block_count);

/// Returns null unless the processor has the x86 SHA extensions.
Sha256PairKernel find_sha256_pair_kernel();

}  // namespace crossflow
