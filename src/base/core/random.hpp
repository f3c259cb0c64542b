// Seeded, non-cryptographic randomness. The daemon seeds it from the operating system, the simulator from its seed.
#pragma once

#include <cstdint>
#include <limits>

namespace crossflow {

/// The SplitMix64 finalizer: a bijection that is nonlinear over GF(2).
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// SplitMix64. Satisfies std::uniform_random_bit_generator.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit constexpr Random(std::uint64_t seed) : state_(seed) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  constexpr result_type operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  /// Returns a value in [0, 1).
  constexpr double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  /// Returns a value in [0, bound); `bound` must be positive.
  constexpr std::uint64_t draw_below(std::uint64_t bound) { return (*this)() % bound; }

 private:
  std::uint64_t state_;
};

/// Returns an independent seed for each `label` under one `seed`.
constexpr std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t label) {
  return Random(Random(seed)() ^ label)();
}

}  // namespace crossflow
