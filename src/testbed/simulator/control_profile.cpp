#include "testbed/simulator/control_profile.hpp"

#include <ctime>
#include <utility>

namespace crossflow {
namespace {

constexpr int kIntervalsPerSample = 16;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

void ControlProfile::start_interval() {
  if (random_.draw_below(kIntervalsPerSample) == 0) start_ = get_thread_cpu_time();
}

void ControlProfile::stop_interval(bool has_solved_round) {
  if (!start_) return;
  const Duration cpu_time = get_thread_cpu_time() - *std::exchange(start_, std::nullopt);
  estimated_total_ += kIntervalsPerSample * cpu_time;
  if (has_solved_round) sampled_rounds_.push_back(cpu_time);
}

}  // namespace crossflow
