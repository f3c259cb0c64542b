// An external merge sort of output lines by time. What exceeds its buffer waits in temporary files.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct TimedLine {
  WallTime time;
  std::string text;

  auto operator<=>(const TimedLine&) const = default;
};

class LineSorter {
 public:
  explicit LineSorter(std::size_t buffer_bytes = 8 << 20) : buffer_bytes_(buffer_bytes) {}

  Result<> add_line(TimedLine line);
  /// Visits and removes all lines, in ascending order.
  Result<> drain_lines(const std::function<void(const TimedLine&)>& visit);

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };
  /// A temporary file of sorted lines.
  struct Run {
    std::unique_ptr<std::FILE, FileCloser> file;
    int level = 0;  // The number of merges that its lines have passed.
  };

  /// Visits and removes the buffered lines and the runs from `first_run_index` on, in ascending order.
  Result<> merge_lines(std::size_t first_run_index, const std::function<void(const TimedLine&)>& visit);

  const std::size_t buffer_bytes_;
  std::vector<TimedLine> lines_;
  std::size_t used_bytes_ = 0;
  std::vector<Run> runs_;  // By descending level.
};

}  // namespace crossflow
