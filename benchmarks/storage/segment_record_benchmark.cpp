// How many segments 32 ground nodes record in one PostgreSQL catalog, and how long a release's transaction waits
// meanwhile. The segments have 4 kB and go to memory, so the catalog is the limit.
#include <benchmark/benchmark.h>

#include "ground/catalog/catalog_store.hpp"
#include "tests/support/postgres_server.hpp"

namespace crossflow {
namespace {

constexpr std::uint32_t kNodeCount = 32;
constexpr std::uint32_t kThreadCount = 2 * kNodeCount;
constexpr std::uint32_t kFileCount = 64;
constexpr std::uint32_t kSegmentCount = 256;
constexpr std::size_t kSegmentBytes = 4096;

void record_segments(benchmark::State& state) {
  PostgresServer server;
  server.kill_process();
  server.start_process("-N 300");
  const std::string directory = fmt::format("/dev/shm/crossflow-segments-{}", ::getpid());
  const auto open_server = [&] { return require_value(open_database(server.get_uri(), DatabaseAccess::Write)); };
  std::vector<std::unique_ptr<CatalogStore>> nodes;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    const DeliveryStoreSettings settings{.seed = node};
    const CatalogSettings catalog{open_server(), {{require_value(open_blob_store(directory, settings))}}};
    require_value(
        nodes.emplace_back(std::make_unique<CatalogStore>(catalog, settings, node))->get_guard().check_catalog());
  }
  const Bytes content = generate_content(1, kSegmentBytes);
  const auto write_segments = [&](std::uint32_t thread_index, std::uint32_t first_index, std::uint32_t end_index) {
    const ByteView pieces[] = {content};
    for (std::uint32_t index = first_index; index < end_index; ++index) {
      const StagedFile file{{{"acme", fmt::format("scene-{}", (thread_index + index) % kFileCount)}},
                            kSegmentBytes * (kSegmentCount + 1),
                            kSegmentBytes};
      require_value(nodes[thread_index % kNodeCount]->write_segment(file, index, {}, pieces, kStartTime));
    }
  };
  const auto run_threads = [&](std::uint32_t first_index, std::uint32_t end_index) {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 0; index < kThreadCount; ++index)
      threads.emplace_back(write_segments, index, first_index, end_index);
  };
  run_threads(0, kFileCount);  // Each node then knows each upload.
  std::vector<Duration> latencies;
  std::jthread writer([&, database = open_server()](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
      const TimePoint start_time = TimePoint::clock::now();
      CROSSFLOW_CHECK(database->run_write({{"UPDATE catalog_state SET claim_number = claim_number + 1"}}));
      latencies.push_back(TimePoint::clock::now() - start_time);
    }
  });
  for ([[maybe_unused]] auto iteration : state) run_threads(kFileCount, kSegmentCount);
  writer = {};
  state.SetItemsProcessed(std::int64_t{kThreadCount} * (kSegmentCount - kFileCount));
  std::ranges::sort(latencies);
  state.counters["write_p50_ms"] = 1e3 * to_seconds(latencies[latencies.size() / 2]);
  std::filesystem::remove_all(directory);
}
BENCHMARK(record_segments)->Iterations(1)->UseRealTime();

}  // namespace
}  // namespace crossflow
