// The cost of a file, from a restarted sender's queue to its acknowledgement, as the queue grows.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

void drain_queued_files(benchmark::State& state) {
  const auto file_count = static_cast<std::uint64_t>(state.range(0));
  TransferNetwork network({.sender = {.symbol_format = {.has_payload = false}}, .symbols_per_step = 1000});
  for (std::uint64_t index = 0; index < file_count; ++index) {
    network.submit_file({fmt::format("{:032x}", network.random()), 1 + network.random.draw_below(20'000)});
  }
  network.restart_source();
  const std::size_t heap_bytes = mallinfo2().uordblks;
  network.sources[0].sender.reset();
  state.counters["sender_bytes_per_file"] =
      static_cast<double>(heap_bytes - mallinfo2().uordblks) / static_cast<double>(file_count);

  const TimePoint start_time = network.now;
  for ([[maybe_unused]] auto iteration : state) {
    network.restart_source();
    if (!network.run_until([&] { return network.get_sender().get_counters().acknowledged_files == file_count; }, 1h)) {
      state.SkipWithError("some files were not acknowledged");
    }
  }
  state.counters["virtual_seconds"] = to_seconds(network.now - start_time);
  state.SetItemsProcessed(state.range(0));
}
BENCHMARK(drain_queued_files)->Arg(10'000)->Arg(100'000)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace crossflow
