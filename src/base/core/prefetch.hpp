// Requests symbols from memory before they are used. A link keeps symbols for a round trip, longer than a cache does.
#pragma once

#include <cstddef>
#include <cstdint>

namespace crossflow {

/// A loop over packets prefetches this many ahead, because memory latency exceeds the time to encrypt one.
inline constexpr std::size_t kPrefetchDistance = 2;

/// GCC removes calls to a function that only prefetches, so this and each wrapper must be inlined.
[[gnu::always_inline]] inline void prefetch_bytes(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) __builtin_prefetch(data + offset);
}

}  // namespace crossflow
