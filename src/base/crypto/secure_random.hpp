// Randomness from the operating system, for drivers and commands. Protocol code takes a seed instead.
#pragma once

#include <cstdint>

#include "base/core/bytes.hpp"

namespace crossflow {

void fill_secure_random(MutableByteView bytes);
std::uint64_t draw_secure_seed();

}  // namespace crossflow
