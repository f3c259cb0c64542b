#include "testbed/simulator/control_profile.hpp"

#include <ctime>
#include <utility>

namespace crossflow {
namespace {

constexpr int kIntervalsPerSample = 16;
constexpr std::size_t kCachedRoundCount = 8;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

std::shared_ptr<const RoundCache::Round> RoundCache::find_or_solve_round(
    const std::shared_ptr<const RoundInput>& input) {
  std::unique_lock lock(mutex_);
  auto position = std::ranges::find_if(rounds_, [&](const auto& cached) { return *cached->input == *input; });
  if (position == rounds_.end()) {
    if (rounds_.size() == kCachedRoundCount) rounds_.pop_back();
    rounds_.emplace_front(std::make_shared<Round>())->input = input;
    position = rounds_.begin();
  }
  const std::shared_ptr<Round> round = *position;
  lock.unlock();
  std::call_once(round->solved_flag, [&] {
    const Duration start = get_thread_cpu_time();
    round->output = std::make_shared<const RoundOutput>(solve_round(*input));
    round->cpu_time = get_thread_cpu_time() - start;
  });
  return round;
}

void ControlProfile::start_interval() {
  if (random_.draw_below(kIntervalsPerSample) == 0) start_ = get_thread_cpu_time();
}

void ControlProfile::stop_interval() {
  if (start_) estimated_total_ += kIntervalsPerSample * (get_thread_cpu_time() - *std::exchange(start_, std::nullopt));
}

void ControlProfile::start_round(std::shared_ptr<const RoundInput> input, ControlInputs::RoundCallback callback) {
  const bool was_timed = start_.has_value();
  stop_interval();
  const std::shared_ptr<const RoundCache::Round> round = cache_.find_or_solve_round(input);
  estimated_total_ += round->cpu_time;
  if (was_timed) {
    sampled_rounds_.push_back(round->cpu_time);
    start_ = get_thread_cpu_time();
  }
  callback(round->output);
}

}  // namespace crossflow
