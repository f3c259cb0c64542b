// What the readers of a run record's tables share.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/text/csv_reader.hpp"

namespace crossflow {

/// Returns 0 for an empty cell.
inline double get_number(CsvRow& row, std::string_view column) {
  return row.get_number(column, -1e18, 1e18).value_or(0);
}

/// Equal intervals that cover a run. The width is `min_width_s` times a power of two, so that an interval of a growing
/// run is only ever merged with its neighbor.
struct TimeBuckets {
  double width_s;
  std::size_t count;

  TimeBuckets(double duration_s, double max_count, double min_width_s)
      : width_s(min_width_s * static_cast<double>(std::bit_ceil(
                                  static_cast<std::size_t>(std::ceil(duration_s / min_width_s / max_count))))),
        count(static_cast<std::size_t>(std::max(1.0, std::ceil(duration_s / width_s)))) {}

  /// A time outside the run selects the first or the last bucket.
  [[nodiscard]] std::size_t get_index(double time_s) const {
    return static_cast<std::size_t>(std::clamp(time_s / width_s, 0.0, static_cast<double>(count - 1)));
  }

  /// Calls `visit(index, overlap_s)` for each bucket that overlaps the interval from `start_s` to `end_s`.
  void visit_overlaps(double start_s, double end_s, const auto& visit) const {
    for (std::size_t index = get_index(start_s); index <= get_index(end_s); ++index) {
      const double bucket_start_s = static_cast<double>(index) * width_s;
      const double overlap_s = std::min(end_s, bucket_start_s + width_s) - std::max(start_s, bucket_start_s);
      if (overlap_s > 0) visit(index, overlap_s);
    }
  }
};

}  // namespace crossflow
