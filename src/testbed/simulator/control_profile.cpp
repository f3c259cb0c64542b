#include "testbed/simulator/control_profile.hpp"

#include <cmath>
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

// The constants are a fit to recorded rounds of 600 and 3,000 satellites (journal/faster-solver.md).
Duration estimate_solver_time(const RoundInput& input, const RoundOutput& output) {
  constexpr double kRecordSeconds = 120e-9;
  constexpr double kPivotSeconds = 32e-9;  // Times the square root of the record count.
  constexpr double kStartRouteSeconds = 730e-9;
  std::size_t record_count = 0;
  for (const SatelliteState& satellite : input.satellites)
    record_count += satellite.links.size() + satellite.flows.size();
  std::size_t route_count = 0;
  for (const SatelliteAllocation& satellite : output.satellites) route_count += satellite.start_routes.size();
  return from_seconds(kRecordSeconds * record_count + kPivotSeconds * output.pivot_count * std::sqrt(record_count) +
                      kStartRouteSeconds * route_count);
}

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
    round->modeled_time = estimate_solver_time(*input, *round->output);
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
  const Duration delay =
      from_seconds(settings_.core_slowdown * to_seconds(round->modeled_time)) - settings_.poll_interval / 2;
  if (delay <= Duration{}) return callback(round->output);
  pending_rounds_.emplace(now_ + delay, [finish = std::move(callback), round] { finish(round->output); });
}

void ControlProfile::advance_time(TimePoint now) {
  now_ = now;
  while (get_wake_time() <= now) pending_rounds_.extract(pending_rounds_.begin()).mapped()();
}

}  // namespace crossflow
