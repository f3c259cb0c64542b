#include "testbed/baselines/path_loss_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace crossflow {
namespace {

constexpr double kMaxLoss = 0.75;
constexpr double kMaxSampleWeight = 1024;
/// The mean of a half-normal distribution, in standard deviations.
constexpr double kCensoredDeviations = 0.8;

}  // namespace

void PathLossEstimator::add_sample(std::size_t size, std::size_t rank, std::size_t sent_count) {
  const auto weight = static_cast<double>(sent_count);
  double sample = 1 - static_cast<double>(rank) / weight;
  // A complete generation gives only an upper bound, because the ground does not report its surplus.
  if (rank == size) sample = std::min(loss_, sample - kCensoredDeviations * std::sqrt(loss_ * (1 - loss_) / weight));
  loss_ += (std::clamp(sample, 0.0, kMaxLoss) - loss_) * weight / (sample_weight_ + weight);
  sample_weight_ = std::min(kMaxSampleWeight, sample_weight_ + weight);
}

std::size_t PathLossEstimator::get_send_count(std::size_t needed_count, double margin) const {
  const auto needed = static_cast<double>(needed_count);
  const double send_count = (needed + margin * std::sqrt(needed * loss_)) / (1 - loss_);
  return static_cast<std::size_t>(std::lround(std::max(needed, send_count)));
}

}  // namespace crossflow
