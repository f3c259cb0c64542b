// The spool and the directory store on the volume of $TMPDIR, with every sync.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <atomic>
#include <thread>

#include "testbed/simulated_disk/simulated_disk.hpp"
#include "testbed/simulator/omitted_content.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kSmallFileBytes = 1000;
constexpr std::size_t kSymbolBytes = 1408;
constexpr std::size_t kSegmentBytes = 96 * 64 * kSymbolBytes;
constexpr std::size_t kSegmentCount = 120;

void run_in_threads(std::int64_t thread_count, std::size_t item_count, const auto& process_item) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (std::ssize(threads) < thread_count) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < item_count; index = next_index++) process_item(index);
    });
  }
}

void configure_benchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(1)->UseRealTime()->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}

FileKey make_key(std::size_t index) { return {"acme", fmt::format("{:032x}", mix_bits(index))}; }

std::unique_ptr<Spool> open_spool(const TemporaryDirectory& directory) {
  return require_value(Spool::open(get_posix_file_system(), {.directory = directory.get_path()}));
}

/// Accepts and reads each file, and acknowledges 16 at a time.
void spool_small_files(benchmark::State& state) {
  constexpr std::size_t kBatchSize = 16;
  constexpr std::size_t kBatchCount = 500;
  const TemporaryDirectory directory;
  const auto spool = open_spool(directory);
  const Bytes content = generate_content(1, state.range(1));
  for (auto _ : state) {
    run_in_threads(state.range(0), kBatchCount, [&](std::size_t batch_index) {
      std::vector<SpoolUpdate> updates;
      while (updates.size() < kBatchSize) {
        const FileKey key = make_key(batch_index * kBatchSize + updates.size());
        const SpoolHandle handle = require_value(spool_file(*spool, key, content)).record.handle;
        Bytes output(content.size());
        require_value(spool->read_content(handle, 0, {{MutableByteView(output)}}));
        CROSSFLOW_CHECK(output == content);
        updates.push_back({key, {.state = SpoolState::Acknowledged}});
      }
      require_value(spool->update_records(updates));
    });
  }
  state.SetItemsProcessed(kBatchSize * kBatchCount);
}
BENCHMARK(spool_small_files)
    ->ArgNames({"threads", "bytes"})
    ->ArgsProduct({{1, 16}, {kSmallFileBytes, 32'768, 32'769}})
    ->Apply(configure_benchmark);

/// Opens a spool with many queued files, and loads every record.
void restart_spool(benchmark::State& state) {
  const TemporaryDirectory directory;
  auto spool = open_spool(directory);
  const Bytes content = generate_content(1, kSmallFileBytes);
  run_in_threads(64, state.range(0),
                 [&](std::size_t index) { require_value(spool_file(*spool, make_key(index), content)); });
  spool.reset();
  for (auto _ : state) {
    spool = open_spool(directory);
    CROSSFLOW_CHECK(std::ssize(require_value(spool->list_records({.limit = INT32_MAX}))) == state.range(0));
  }
}
BENCHMARK(restart_spool)->ArgName("files")->Arg(10'000)->Arg(100'000)->Apply(configure_benchmark);

/// Accepts one file of about 1 GB, and reads it into symbols.
void spool_large_file(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto spool = open_spool(directory);
  const Bytes segment = generate_content(1, kSegmentBytes);
  Bytes output(kSegmentBytes);
  const auto symbols = split_buffer<MutableByteView>(output, kSymbolBytes);
  for (auto _ : state) {
    const auto writer = require_value(spool->create_writer("acme", kSegmentCount * kSegmentBytes));
    for (std::size_t index = 0; index < kSegmentCount; ++index) require_value(writer->append_bytes(segment));
    const SpoolHandle handle = require_value(writer->commit_file({make_key(0), "name"}, {})).record.handle;
    for (std::size_t index = 0; index < kSegmentCount; ++index) {
      require_value(spool->read_content(handle, index * kSegmentBytes, symbols));
      CROSSFLOW_CHECK(output == segment);
    }
  }
  state.SetBytesProcessed(kSegmentCount * kSegmentBytes);
}
BENCHMARK(spool_large_file)->Apply(configure_benchmark);

void release_small_files(benchmark::State& state) {
  constexpr std::size_t kFileCount = 8192;
  const TemporaryDirectory directory;
  const auto store = create_local_store(directory.get_path());
  const Bytes content = generate_content(1, kSmallFileBytes);
  const ByteView pieces[] = {content};
  const ReleaseInfo release{.name = "name", .size = content.size(), .signature = Bytes(72), .certificate = Bytes(400)};
  const std::size_t batch_size = state.range(1);
  for (auto _ : state) {
    run_in_threads(state.range(0), kFileCount / batch_size, [&](std::size_t batch_index) {
      std::vector<WholeFile> batch;
      while (batch.size() < batch_size)
        batch.push_back({{make_key(batch_index * batch_size + batch.size())}, release, pieces});
      for (const auto& record : store->release_files(batch)) CROSSFLOW_CHECK(record);
    });
  }
  for (std::size_t index = 0; index < kFileCount; ++index) {
    CROSSFLOW_CHECK(require_value(read_release(*store, *require_value(store->read_record(make_key(index))))) ==
                    content);
  }
  state.SetItemsProcessed(kFileCount);
}
BENCHMARK(release_small_files)
    ->ArgNames({"threads", "batch"})
    ->ArgsProduct({{1, 4}, {1, 64}})
    ->Apply(configure_benchmark);

/// Writes one file of about 1 GB from symbols, and commits it.
void release_large_file(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto store = create_local_store(directory.get_path());
  const Bytes segment = generate_content(1, kSegmentBytes);
  const auto symbols = split_buffer<ByteView>(segment, kSymbolBytes);
  const StagedFile file{{make_key(0)}, kSegmentCount * kSegmentBytes, kSegmentBytes};
  DeliveryStatus status;
  for (auto _ : state) {
    require_value(store->write_manifest(file, as_byte_view("manifest"), kStartTime));
    run_in_threads(state.range(0), kSegmentCount, [&](std::size_t index) {
      require_value(store->write_segment(file, index, {}, symbols, kStartTime));
    });
    const auto commit_time = std::chrono::steady_clock::now();
    do {
      status = require_value(store->commit_file(file, std::vector<Digest>(kSegmentCount),
                                                {.name = "name", .size = file.size}, kStartTime));
    } while (status.is_reading_back);
    state.counters["read_back_gb_per_s"] =
        static_cast<double>(file.size) / 1e9 / to_seconds(std::chrono::steady_clock::now() - commit_time);
  }
  const auto released_file = require_value(store->open_release(status.record.value()));
  Bytes output(kSegmentBytes);
  for (std::size_t index = 0; index < kSegmentCount; ++index) {
    require_value(released_file->read_bytes(index * kSegmentBytes, output));
    CROSSFLOW_CHECK(output == segment);
  }
  state.SetBytesProcessed(static_cast<std::int64_t>(file.size));
}
BENCHMARK(release_large_file)->ArgName("threads")->Arg(1)->Arg(4)->Apply(configure_benchmark);

/// The cost of a file's progress records alone, up to the maximum number of segments.
void stage_empty_segments(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto store =
      create_local_store(directory.get_path(), {.content_handler = &select_content_handler(/*has_payload=*/false)});
  const StagedFile file{{make_key(0)}, state.range(0) * kSegmentBytes, kSegmentBytes};
  for (auto _ : state) {
    for (std::uint32_t index = 0; index < file.get_segment_count(); ++index) {
      require_value(store->write_segment(file, index, {}, {}, kStartTime));
    }
  }
  state.SetItemsProcessed(state.range(0));
}
BENCHMARK(stage_empty_segments)
    ->ArgName("segments")
    ->Arg(1000)
    ->Arg(kMaxStoredSegmentCount)
    ->Apply(configure_benchmark);

/// A large simulation: each satellite opens a spool and accepts three files without payload.
void open_simulated_spools(benchmark::State& state) {
  std::vector<std::unique_ptr<FileSystem>> file_systems;
  std::vector<std::unique_ptr<Spool>> spools;
  const std::size_t initial_heap_bytes = mallinfo2().uordblks;
  for (auto _ : state) {
    while (std::ssize(spools) < state.range(0)) {
      file_systems.push_back(SimulatedDisk(spools.size()).mount_file_system());
      spools.push_back(require_value(Spool::open(*file_systems.back(), {.directory = "spool"})));
      for (std::size_t index = 0; index < 3; ++index) require_value(spool_file(*spools.back(), make_key(index), {}));
    }
  }
  state.counters["heap_bytes_per_spool"] =
      static_cast<double>(mallinfo2().uordblks - initial_heap_bytes) / static_cast<double>(spools.size());
}
BENCHMARK(open_simulated_spools)->Arg(6000)->Apply(configure_benchmark);

}  // namespace
}  // namespace crossflow
