#include "storage/batch_results.hpp"

#include <atomic>
#include <thread>

namespace crossflow {

BatchResults run_in_parallel(std::size_t item_count, const std::function<Result<>(std::size_t)>& operation) {
  constexpr std::size_t kMaxThreadCount = 8;
  BatchResults results(item_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_items = [&] {
    for (std::size_t index = next_index++; index < item_count; index = next_index++) results[index] = operation(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(item_count, kMaxThreadCount)) threads.emplace_back(run_items);
  run_items();
  threads.clear();
  return results;
}

}  // namespace crossflow
