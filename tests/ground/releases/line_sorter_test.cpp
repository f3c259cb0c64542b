#include "ground/releases/line_sorter.hpp"

#include <gtest/gtest.h>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

TEST(LineSorterTest, SortsInMemoryAndThroughSeveralLevelsOfRuns) {
  for (const std::size_t buffer_bytes : {1 << 20, 4096, 100}) {
    Random random(buffer_bytes);
    LineSorter sorter(buffer_bytes);
    std::vector<TimedLine> expected_lines;
    for (int index = 0; index < 3000; ++index) {
      expected_lines.push_back({WallTime(random.draw_below(500) * 1s), std::string(random.draw_below(40), '\n')});
      require_value(sorter.add_line(expected_lines.back()));
    }
    std::ranges::sort(expected_lines);
    std::vector<TimedLine> lines;
    require_value(sorter.drain_lines([&](const TimedLine& line) { lines.push_back(line); }));
    EXPECT_TRUE(lines == expected_lines) << "buffer_bytes " << buffer_bytes;
  }
}

}  // namespace
}  // namespace crossflow
