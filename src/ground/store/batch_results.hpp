// Batches whose items fail separately.
#pragma once

#include <functional>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

class BatchResults {
 public:
  explicit BatchResults(std::size_t item_count) : results_(item_count) {}

  /// Calls `step(index)` in order for each item that has not failed.
  void apply_step(const auto& step) {
    for (std::size_t index = 0; index < results_.size(); ++index) {
      if (results_[index]) results_[index] = step(index);
    }
  }
  Result<>& operator[](std::size_t index) { return results_[index]; }
  const Result<>& operator[](std::size_t index) const { return results_[index]; }
  [[nodiscard]] Result<> get_first_failure() const {
    for (const Result<>& result : results_) RETURN_IF_ERROR(result);
    return {};
  }

 private:
  std::vector<Result<>> results_;
};

/// Calls `operation(index)` for each item on a few threads, to overlap the latency of a store.
BatchResults run_in_parallel(std::size_t item_count, const std::function<Result<>(std::size_t)>& operation,
                             std::size_t max_thread_count = 8);

}  // namespace crossflow
