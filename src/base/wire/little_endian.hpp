// Unaligned access to little-endian integers.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <type_traits>

namespace crossflow {

static_assert(std::endian::native == std::endian::little);

template <std::integral Integer>
Integer load_little_endian(const std::uint8_t* input) {
  Integer value;
  std::memcpy(&value, input, sizeof(value));
  return value;
}

template <std::integral Integer>
void store_little_endian(std::uint8_t* output, std::type_identity_t<Integer> value) {
  std::memcpy(output, &value, sizeof(value));
}

}  // namespace crossflow
