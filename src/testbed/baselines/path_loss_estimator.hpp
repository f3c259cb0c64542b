// Sizes the source's redundancy under CodingMode::EndToEnd, in which no link repairs its own loss.
#pragma once

#include <cstddef>

namespace crossflow {

class PathLossEstimator {
 public:
  /// A generation of `size` symbols reached `rank` from its first `sent_count` symbols.
  void add_sample(std::size_t size, std::size_t rank, std::size_t sent_count);
  /// Returns how many symbols to send so that `needed_count` arrive if the loss is `margin` standard deviations above
  /// its mean. The result is at least `needed_count`.
  [[nodiscard]] std::size_t get_send_count(std::size_t needed_count, double margin) const;

 private:
  double loss_ = 0.1;
  double sample_weight_ = 32;  ///< The symbols that `loss_` represents.
};

}  // namespace crossflow
