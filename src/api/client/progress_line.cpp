#include "api/client/progress_line.hpp"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <utility>

#include "base/core/arithmetic.hpp"
#include "base/core/format_units.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kBarWidth = 16;
constexpr double kRateSmoothing = 0.3;

std::size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 100;
}

}  // namespace

ProgressLine::ProgressLine(bool is_enabled) : is_visible_(is_enabled && isatty(STDERR_FILENO) != 0) {}

bool ProgressLine::needs_refresh() const {
  return is_visible_ && TimePoint::clock::now() - draw_time_ >= kRefreshInterval;
}

void ProgressLine::draw_line(std::uint64_t done_bytes, std::uint64_t total_bytes, std::string_view activity) {
  const TimePoint now = TimePoint::clock::now();
  const ByteCount added_bytes = subtract_saturating(done_bytes, std::exchange(drawn_bytes_, done_bytes));
  const Rate sample = Rate::from_bytes_and_duration(added_bytes, now - std::exchange(draw_time_, now));
  rate_ = rate_.is_zero() ? sample : rate_ + kRateSmoothing * (sample - rate_);
  const std::uint64_t percent = done_bytes >= total_bytes ? 100 : 100 * done_bytes / total_bytes;
  const std::string line =
      fmt::format("[{:<{}}] {:3}% of {}, {}, {}", std::string(percent * kBarWidth / 100, '#'), kBarWidth, percent,
                  format_bytes(std::max(done_bytes, total_bytes)), format_rate(rate_), activity);
  std::fputs(fmt::format("\r{}\x1b[K", line.substr(0, get_terminal_width() - 1)).c_str(), stderr);
  is_drawn_ = true;
}

void ProgressLine::clear_line() {
  if (std::exchange(is_drawn_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace crossflow
