// A progress bar on standard error.
#pragma once

#include <cstdint>
#include <string>

#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// Draws only if standard error is a terminal.
class ProgressLine {
 public:
  static constexpr Duration kRefreshInterval = 200ms;

  explicit ProgressLine(bool is_enabled);
  ~ProgressLine() { clear_line(); }

  [[nodiscard]] bool is_visible() const { return is_visible_; }
  /// True if the line is visible and older than kRefreshInterval.
  [[nodiscard]] bool needs_refresh() const;
  void draw_line(std::uint64_t done_bytes, std::uint64_t total_bytes, std::string_view activity);
  /// Call it before other output.
  void clear_line();

 private:
  bool is_visible_;
  bool is_drawn_ = false;
  TimePoint draw_time_ = TimePoint::clock::now();
  std::uint64_t drawn_bytes_ = 0;
  Rate rate_;
};

}  // namespace crossflow
