// Byte counts and data rates.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/core/time.hpp"

namespace crossflow {

using ByteCount = std::uint64_t;

/// The plain number of a rate, for numeric solvers and recorded samples. Every other interface takes a Rate.
using BytesPerSecond = double;

/// A data rate. Configurations count megabits and the protocols count bytes, so no conversion from or to a number is
/// implicit, and each one names its unit. A difference of rates may be negative.
class Rate {
 public:
  constexpr Rate() = default;

  static constexpr Rate from_bytes_per_second(double value) { return Rate(value); }
  static constexpr Rate from_megabits_per_second(double value) { return Rate(value * kBytesPerMegabit); }
  /// `duration` must be positive.
  static constexpr Rate from_bytes_and_duration(ByteCount byte_count, Duration duration) {
    return Rate(static_cast<double>(byte_count) / to_seconds(duration));
  }

  [[nodiscard]] constexpr double to_bytes_per_second() const { return bytes_per_second_; }
  [[nodiscard]] constexpr double to_megabits_per_second() const { return bytes_per_second_ / kBytesPerMegabit; }
  [[nodiscard]] constexpr bool is_zero() const { return bytes_per_second_ == 0; }
  [[nodiscard]] constexpr bool is_positive() const { return bytes_per_second_ > 0; }

  constexpr auto operator<=>(const Rate&) const = default;

  friend constexpr Rate operator+(Rate left, Rate right) {
    return Rate(left.bytes_per_second_ + right.bytes_per_second_);
  }
  friend constexpr Rate operator-(Rate left, Rate right) {
    return Rate(left.bytes_per_second_ - right.bytes_per_second_);
  }
  friend constexpr Rate operator*(Rate rate, double factor) { return Rate(rate.bytes_per_second_ * factor); }
  friend constexpr Rate operator*(double factor, Rate rate) { return rate * factor; }
  friend constexpr Rate operator/(Rate rate, double divisor) { return Rate(rate.bytes_per_second_ / divisor); }
  friend constexpr double operator/(Rate left, Rate right) { return left.bytes_per_second_ / right.bytes_per_second_; }

  constexpr Rate& operator+=(Rate other) { return *this = *this + other; }
  constexpr Rate& operator-=(Rate other) { return *this = *this - other; }
  constexpr Rate& operator*=(double factor) { return *this = *this * factor; }
  constexpr Rate& operator/=(double divisor) { return *this = *this / divisor; }

  /// Returns the whole bytes that `rate` transfers in `duration`. Saturates at 0 and at 10^18.
  friend constexpr ByteCount operator*(Rate rate, Duration duration) {
    return static_cast<ByteCount>(std::clamp(rate.bytes_per_second_ * to_seconds(duration), 0.0, 1e18));
  }
  /// Returns the time in which `rate` transfers `byte_count`. Saturates as from_seconds() does, so `rate` may be zero.
  friend constexpr Duration operator/(ByteCount byte_count, Rate rate) {
    if (rate.is_zero()) return from_seconds(byte_count == 0 ? 0 : 1e9);
    return from_seconds(static_cast<double>(byte_count) / rate.bytes_per_second_);
  }

 private:
  static constexpr double kBytesPerMegabit = 125'000;

  constexpr explicit Rate(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  double bytes_per_second_ = 0;
};

/// Megabits a second, such as `20_mbps` or `0.25_mbps`.
constexpr Rate operator""_mbps(long double value) { return Rate::from_megabits_per_second(static_cast<double>(value)); }
constexpr Rate operator""_mbps(unsigned long long value) {
  return Rate::from_megabits_per_second(static_cast<double>(value));
}

}  // namespace crossflow
