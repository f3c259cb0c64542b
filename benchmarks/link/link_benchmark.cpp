// The CPU cost, efficiency and delay of links. The channels run in virtual time, so only CPU figures vary between runs.
#include <benchmark/benchmark.h>

#include <ctime>

#include "testbed/baselines/baselines.hpp"
#include "tests/mesh/link/relay_chain.hpp"

namespace crossflow {
namespace {

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double divide_counts(std::uint64_t numerator, std::uint64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

/// A relay between two full 10 Gbit/s links with 5% loss and a 20 ms round trip. Only the relay's work is timed:
/// decrypting, solving, recoding, encrypting and feedback, without system calls. The sink verifies every byte.
void measure_relay(benchmark::State& state) {
  LinkPairOptions options{
      .settings = {.symbol_format = {.mtu = static_cast<std::size_t>(state.range(0))},
                   .baseline_repair = kBaselines.get_repair_scheme(static_cast<CodingMode>(state.range(2))),
                   .poll_interval = 250us},
      .conditions = {10'000_mbps, 10ms, 0.05}};
  LinkPair first_hop(options);
  ++options.seed;
  LinkPair second_hop(options);
  first_hop.run_for(2s);
  second_hop.run_for(2s);
  std::deque<SymbolBatch> queue;
  first_hop.receiver.relay_queue = &queue;
  first_hop.sender.batch_row_mask = make_low_mask(static_cast<std::size_t>(state.range(1)));
  first_hop.sender.backlog_symbols = std::numeric_limits<std::size_t>::max();
  Link& input = *first_hop.receiver.link;
  Link& output = *second_hop.sender.link;

  double cpu_seconds = 0;
  std::size_t forwarded_symbols = 0;
  std::size_t peak_symbols = 0;
  TimePoint now = first_hop.now;
  const auto run_relay_for = [&](Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += options.settings.poll_interval) {
      first_hop.sender.poll_link(first_hop.reverse, first_hop.forward, now);
      first_hop.forward.load_arrived_datagrams(now);
      cpu_seconds -= read_thread_cpu_seconds();
      first_hop.forward.deliver_datagrams(input, now);
      second_hop.reverse.deliver_datagrams(output, now);
      for (; !queue.empty() && output.get_ready_time() <= now; queue.pop_front()) {
        const std::size_t symbol_count = queue.front().get_symbol_count();
        if (symbol_count > output.get_status().credit_symbols) break;
        output.send_batch(std::move(queue.front()), now);
        input.release_symbols(symbol_count, now);
        forwarded_symbols += symbol_count;
      }
      output.poll_transmit(now, second_hop.forward);
      input.poll_transmit(now, first_hop.reverse);
      cpu_seconds += read_thread_cpu_seconds();
      first_hop.reverse.send_appended_datagrams(now);
      second_hop.forward.send_appended_datagrams(now, second_hop.options.settings.symbol_format.has_payload);
      second_hop.receiver.poll_link(second_hop.forward, second_hop.reverse, now);
      peak_symbols =
          std::max(peak_symbols, first_hop.receiver.received_symbols - forwarded_symbols +
                                     input.get_status().receiving_symbols + output.get_status().unconfirmed_symbols);
    }
  };

  run_relay_for(1s);
  cpu_seconds = 0;
  const std::size_t initial_symbols = second_hop.receiver.received_symbols;
  while (state.KeepRunning()) run_relay_for(1s);
  if (second_hop.receiver.invalid_symbols > 0) state.SkipWithError("the sink received a wrong or repeated symbol");
  const std::size_t symbol_bytes = options.settings.symbol_format.get_symbol_bytes();
  const double gigabits =
      8e-9 * static_cast<double>((second_hop.receiver.received_symbols - initial_symbols) * symbol_bytes);
  state.counters["gbit_per_cpu_s"] = gigabits / cpu_seconds;
  state.counters["goodput_gbit_s"] = gigabits / static_cast<double>(state.iterations());
  state.counters["peak_mib"] = divide_counts(peak_symbols * (symbol_bytes + Symbol::kHeadroomBytes), 1 << 20);
}
BENCHMARK(measure_relay)
    ->ArgNames({"mtu", "handoff", "coding"})
    ->Args({1500, 64, 0})
    ->Args({1500, 16, 0})
    ->Args({1500, 64, 2})
    ->Args({9000, 64, 0})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

/// A full link with 5% loss and a 20 ms round trip, without payload.
void measure_saturated_link(benchmark::State& state) {
  LinkPairOptions options{
      .conditions = {Rate::from_megabits_per_second(static_cast<double>(state.range(0))), 10ms, 0.05},
      .reverse_rate = Rate::from_megabits_per_second(static_cast<double>(state.range(1))) / 1000};
  options.settings.poll_interval = state.range(0) < 100 ? 10ms : 1ms;
  options.settings.baseline_repair = kBaselines.get_repair_scheme(static_cast<CodingMode>(state.range(3)));
  LinkPair pair(options);
  pair.sender.batch_row_mask = make_low_mask(static_cast<std::size_t>(state.range(2)));
  pair.measure_efficiency(3s);

  const Duration duration = ByteCount{1'000'000'000} / options.conditions.rate;
  while (state.KeepRunning()) {
    const LinkCounters initial = pair.receiver.get_counters();
    const double initial_cpu_seconds = read_thread_cpu_seconds();
    state.counters["efficiency"] = pair.measure_efficiency(duration);
    const LinkCounters& counters = pair.receiver.get_counters();
    state.counters["ns_per_packet"] =
        1e9 * (read_thread_cpu_seconds() - initial_cpu_seconds) /
        static_cast<double>(counters.received_data_packets - initial.received_data_packets);
    state.counters["feedback_kbit_s"] =
        8e-3 * static_cast<double>(counters.sent_bytes - initial.sent_bytes) / to_seconds(duration);
  }
}
BENCHMARK(measure_saturated_link)
    ->ArgNames({"mbit", "reverse_kbit", "handoff", "coding"})
    ->ArgsProduct({{20}, {250}, {8, 64}, {0}})
    ->ArgsProduct({{1000}, {256}, {8, 16, 64}, {0, 2}})
    ->Args({2500, 2'500'000, 64, 0})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

/// The time to move 1 MB over one idle 1 Gbit/s link with 5% loss and a 20 ms round trip.
void measure_burst_delay(benchmark::State& state, CodingMode coding, Role receiver_role, bool is_express) {
  constexpr std::size_t kBurstSymbols = 711;
  LinkPairOptions options{.conditions = {1000_mbps, 10ms, 0.05, state.range(0) * 1ms}, .receiver_role = receiver_role};
  options.settings.poll_interval = 1ms;
  options.settings.baseline_repair = kBaselines.get_repair_scheme(coding);
  LinkPair pair(options);
  pair.sender.is_express = is_express;
  pair.run_until_usable();

  std::vector<double> delays_ms;
  while (state.KeepRunning()) {
    const TimePoint start = pair.now;
    const std::size_t expected_symbols = pair.receiver.received_symbols + kBurstSymbols;
    pair.sender.backlog_symbols = kBurstSymbols;
    if (!pair.run_until([&] { return pair.receiver.received_symbols == expected_symbols; }, 10s)) {
      return state.SkipWithError("a burst was not delivered within 10 s");
    }
    delays_ms.push_back(1e3 * to_seconds(pair.now - start));
    pair.run_for(100ms);
  }
  std::ranges::sort(delays_ms);
  state.counters["p50_ms"] = delays_ms[delays_ms.size() / 2];
  state.counters["p99_ms"] = delays_ms[delays_ms.size() * 99 / 100];
  state.counters["packets_per_symbol"] =
      divide_counts(pair.sender.get_counters().sent_data_packets, pair.sender.sent_symbols);
}

void configure_burst_delay(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgName("fade_ms")->Arg(0)->Arg(20)->Iterations(1000);
}
// A link to a ground node sends no proactive mixtures.
BENCHMARK_CAPTURE(measure_burst_delay, retransmission, CodingMode::None, Role::Satellite, false)
    ->Apply(configure_burst_delay);
BENCHMARK_CAPTURE(measure_burst_delay, reactive, CodingMode::Recode, Role::Ground, false)->Apply(configure_burst_delay);
BENCHMARK_CAPTURE(measure_burst_delay, proactive_bulk, CodingMode::Recode, Role::Satellite, false)
    ->Apply(configure_burst_delay);
BENCHMARK_CAPTURE(measure_burst_delay, proactive_express, CodingMode::Recode, Role::Satellite, true)
    ->Apply(configure_burst_delay);

/// What each of five relays adds, beyond propagation, to the time of 1 MB over idle 2.5 Gbit/s links with 5% loss.
void measure_relay_delay(benchmark::State& state) {
  constexpr std::size_t kBurstSymbols = 711;
  constexpr std::size_t kRelayCount = 5;
  LinkPairOptions options{.conditions = {2500_mbps, 9500us, 0.05}};
  options.settings.poll_interval = 1ms;
  options.settings.baseline_repair = kBaselines.get_repair_scheme(static_cast<CodingMode>(state.range(0)));
  const auto measure_mean_delay = [&](std::size_t hop_count) {
    constexpr int kBurstCount = 300;
    RelayChain chain(options, hop_count);
    chain.get_source().is_express = state.range(1) != 0;
    Duration total_delay{};
    for (int index = 1; index <= kBurstCount; ++index) {
      chain.get_source().backlog_symbols = kBurstSymbols;
      for (; chain.get_sink().received_symbols < index * kBurstSymbols; total_delay += 1ms) chain.run_step();
      chain.run_for(100ms);
    }
    return total_delay / kBurstCount;
  };
  while (state.KeepRunning()) {
    const Duration added_delay = (measure_mean_delay(1 + kRelayCount) - measure_mean_delay(1)) / int{kRelayCount};
    state.counters["ms_per_relay"] = 1e3 * to_seconds(added_delay - options.conditions.delay);
  }
}
BENCHMARK(measure_relay_delay)
    ->ArgNames({"coding", "express"})
    ->Args({0, 1})
    ->Args({0, 0})
    ->Args({2, 1})
    ->Iterations(1);

}  // namespace
}  // namespace crossflow
