#include "ground/store/batch_results.hpp"

#include "base/core/parallel_loop.hpp"

namespace crossflow {

BatchResults run_in_parallel(std::size_t item_count, const std::function<Result<>(std::size_t)>& operation,
                             std::size_t max_thread_count) {
  BatchResults results(item_count);
  ParallelLoop loop(std::min(item_count, max_thread_count));
  loop.run_tasks(item_count,
                 [&](std::size_t index, std::size_t /*worker_index*/) { results[index] = operation(index); });
  return results;
}

}  // namespace crossflow
