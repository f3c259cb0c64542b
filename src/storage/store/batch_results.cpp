#include "storage/store/batch_results.hpp"

#include "base/parallel_loop.hpp"

namespace crossflow {

BatchResults run_in_parallel(std::size_t item_count, const std::function<Result<>(std::size_t)>& operation) {
  constexpr std::size_t kMaxThreadCount = 8;
  BatchResults results(item_count);
  ParallelLoop loop(std::min(item_count, kMaxThreadCount));
  loop.run_tasks(item_count,
                 [&](std::size_t index, std::size_t /*worker_index*/) { results[index] = operation(index); });
  return results;
}

}  // namespace crossflow
