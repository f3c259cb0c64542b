// Integer operations that C++20 lacks.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace crossflow {

constexpr std::size_t subtract_saturating(std::size_t value, std::size_t amount) {
  return value - std::min(value, amount);
}

/// Returns a mask of the `count` lowest bits; `count` is at most 64.
constexpr std::uint64_t make_low_mask(std::size_t count) {
  return count >= 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
}

}  // namespace crossflow
