// Distributions whose results are the same with every standard library, so that a seed reproduces anywhere.
#pragma once

#include <cmath>
#include <vector>

#include "base/core/random.hpp"

namespace crossflow {

class RandomChoices : public Random {
 public:
  using Random::Random;

  bool draw_event(double probability) { return draw_fraction() < probability; }
  /// Both limits are included.
  std::uint32_t draw_integer(std::uint32_t min, std::uint32_t max) { return min + draw_below(max - min + 1); }
  double draw_uniform(double min, double max) { return min + (max - min) * draw_fraction(); }
  double draw_log_uniform(double min, double max) { return min * std::pow(max / min, draw_fraction()); }
  /// Both limits are included, and `min` is positive.
  std::uint32_t draw_log_integer(std::uint32_t min, std::uint32_t max) {
    return static_cast<std::uint32_t>(draw_log_uniform(min, max + 1));
  }

  template <typename Value>
  Value draw_element(const std::vector<Value>& values) {
    return values[draw_below(values.size())];
  }
};

}  // namespace crossflow
