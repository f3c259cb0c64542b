#include "base/core/format_units.hpp"

#include <fmt/core.h>

namespace crossflow {
namespace {

std::string format_with_prefix(double value, std::string_view unit) {
  constexpr std::string_view kPrefixes[] = {"", "k", "M", "G", "T", "P", "E"};
  std::size_t index = 0;
  for (; value >= 999.5 && index + 1 < std::size(kPrefixes); ++index) value /= 1000;
  const int decimal_count = index == 0 || value >= 99.95 ? 0 : value >= 9.995 ? 1 : 2;
  return fmt::format("{:.{}f} {}{}", value, decimal_count, kPrefixes[index], unit);
}

}  // namespace

std::string format_bytes(ByteCount byte_count) { return format_with_prefix(static_cast<double>(byte_count), "B"); }
std::string format_rate(Rate rate) { return format_with_prefix(8 * rate.to_bytes_per_second(), "bit/s"); }

}  // namespace crossflow
