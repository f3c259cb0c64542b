// What a backlog of 600 satellites costs the catalog: recording it, querying it, and removing it as it is released.
#include <benchmark/benchmark.h>

#include "ground/acceptances/acceptance_table.hpp"
#include "ground/queries/acceptance_query.hpp"
#include "ground/queries/progress_query.hpp"
#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

constexpr int kSatelliteCount = 600;
/// In each transaction. 6,000 files a second give each satellite 20 entries in 2 s.
constexpr int kBatchCount = 10;
constexpr int kBatchEntryCount = 20;
constexpr int kRoundCount = 10;
constexpr int kReleasedRoundCount = 2;

double time_microseconds(const std::function<void()>& call) {
  const TimePoint start_time = TimePoint::clock::now();
  call();
  return 1e6 * to_seconds(TimePoint::clock::now() - start_time);
}

void record_backlog(benchmark::State& state, const std::string& driver) {
  for ([[maybe_unused]] auto iteration : state) {
    TestCatalog catalog(driver);
    Random random(1);
    std::vector<LedgerRecord> releases;
    FileKey last_key;
    double record_us = 0;
    for (int round = 1; round <= kRoundCount; ++round) {
      std::vector<SatelliteBatch> batches;
      for (int satellite = 0; satellite < kSatelliteCount; ++satellite) {
        acceptances::Batch& batch =
            batches.emplace_back(SatelliteBatch{.satellite = fmt::format("sat-{}", satellite), .time = kStartTime})
                .batch;
        batch.set_stream_id(1);
        batch.set_number(round);
        for (int index = 0; index < kBatchEntryCount; ++index) {
          last_key = {fmt::format("tenant-{}", random() % 4 == 0 ? 0 : random() % 30),
                      fmt::format("{:016x}{:016x}", random(), random())};
          acceptances::Entry& entry = *batch.add_entries();
          entry.set_tenant(last_key.tenant);
          entry.set_file_id(last_key.file_id);
          entry.set_accept_time_ms(2000 * round + index);
          if (round <= kReleasedRoundCount) releases.push_back(TestCatalog::make_record(last_key));
        }
        if (batches.size() < kBatchCount) continue;
        record_us += time_microseconds([&] { require_value(record_batches(*catalog.database, batches, kStartTime)); });
        batches.clear();
      }
    }
    state.counters["record_us_per_file"] = record_us / (kRoundCount * kSatelliteCount * kBatchEntryCount);
    state.counters["list_us"] =
        time_microseconds([&] { require_value(list_acceptances(catalog.get_reader(), {.max_count = 1000})); });
    state.counters["progress_us"] =
        time_microseconds([&] { require_value(query_progress(catalog.get_reader(), last_key, kStartTime)); });
    const auto release_count = static_cast<double>(releases.size());
    state.counters["release_us_per_file"] = time_microseconds([&] { catalog.add_records(releases); }) / release_count;
    state.counters["removal_us_per_file"] =
        time_microseconds([&] {
          while (require_value(follow_ledger(*catalog.database, INT64_MAX, kStartTime)).has_more) {
          }
        }) /
        release_count;
  }
}
BENCHMARK_CAPTURE(record_backlog, sqlite, "sqlite")->Iterations(1);
BENCHMARK_CAPTURE(record_backlog, postgres, "postgres")->Iterations(1);

}  // namespace
}  // namespace crossflow
