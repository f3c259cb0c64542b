// Filtered pages and usage totals in a catalog with a year of releases. CROSSFLOW_RELEASE_COUNT sets their number.
#include <benchmark/benchmark.h>
#include <fcntl.h>

#include "base/core/posix.hpp"
#include "ground/queries/release_index.hpp"
#include "ground/queries/usage_query.hpp"
#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

constexpr Duration kYear = std::chrono::days(365);

double time_call(const std::function<void()>& call) {
  const TimePoint start_time = TimePoint::clock::now();
  call();
  return to_seconds(TimePoint::clock::now() - start_time);
}

/// Of 30 tenants, the first has a quarter of the releases. Each release has a band, and a product of ten members.
void add_releases(TestCatalog& catalog, std::int64_t release_count) {
  Random random(1);
  std::vector<LedgerRecord> batch;
  for (std::int64_t index = 0; index < release_count; ++index) {
    const std::uint64_t product_hash = mix_bits(index / 10);
    const std::uint64_t tenant_index = product_hash % 4 == 0 ? 0 : 1 + product_hash / 4 % 29;
    LedgerRecord& record = batch.emplace_back(TestCatalog::make_record(
        {fmt::format("tenant-{}", tenant_index), fmt::format("{:016x}{:016x}", random(), random())},
        kStartTime + kYear / release_count * index));
    record.release->accept_time -= random() % 600'000 * 1ms;
    record.release->satellite = fmt::format("sat-{}", random() % 600);
    record.release->metadata = {{"band", std::to_string(random() % 4)},
                                {"crossflow.product", fmt::format("order-{}", index / 10)}};
    record.release->signature.resize(64);
    if (batch.size() == 20'000 || index + 1 == release_count) catalog.add_records(std::exchange(batch, {}));
  }
}

/// Drops the SQLite file from the page cache, and the connections with their own caches.
void evict_catalog(TestCatalog& catalog) {
  catalog.database.reset();
  const std::string path = catalog.get_path("catalog");
  CROSSFLOW_CHECK(::posix_fadvise(FileDescriptor(::open(path.c_str(), O_RDONLY)).get(), 0, 0, POSIX_FADV_DONTNEED) ==
                  0);
  catalog.database = require_value(open_database(path, DatabaseAccess::Read));
}

void query_catalog(benchmark::State& state, const std::string& driver) {
  const char* const count_text = std::getenv("CROSSFLOW_RELEASE_COUNT");
  const std::int64_t release_count = count_text != nullptr ? std::stoll(count_text) : 100'000;
  for ([[maybe_unused]] auto iteration : state) {
    TestCatalog catalog(driver);
    add_releases(catalog, release_count);
    state.counters["indexed_per_s"] =
        static_cast<double>(release_count) / time_call([&] {
          while (require_value(update_release_indexes(*catalog.database, catalog.stores, 256))) continue;
        });
    const auto measure = [&](const std::string& name, const std::function<void()>& query) {
      if (driver == "sqlite") evict_catalog(catalog);
      state.counters[name + "_first_ms"] = 1e3 * time_call(query);
      state.counters[name + "_again_ms"] = 1e3 * time_call(query);
    };
    const Period month{kStartTime + kYear / 2 + 1234s, kStartTime + kYear / 2 + std::chrono::days(30) + 1234s};
    const std::map<std::string, ReleaseFilter> filters{
        {"month", {.period = month}},
        {"tenant_month", {.tenant = "tenant-1", .period = month}},
        {"satellite", {.satellite = "sat-7"}},
        {"tenant_satellite_band", {.tenant = "tenant-0", .satellite = "sat-7", .metadata = {{"band", "2"}}}},
        {"product", {.product = fmt::format("order-{}", release_count / 20)}},
        {"band_and_absent_value", {.metadata = {{"band", "2"}, {"cloud", "0"}}}}};
    for (const auto& [name, filter] : filters) {
      measure(name, [&] {
        const ReleasePage page = require_value(read_release_page(catalog.get_reader(), {filter}));
        CROSSFLOW_CHECK(page.releases.empty() == filter.metadata.contains("cloud"));
      });
    }
    measure("usage_month", [&] { require_value(query_usage(catalog.get_reader(), std::nullopt, month, true)); });
    measure("usage_year", [&] {
      std::int64_t file_count = 0;
      for (const auto& usage : require_value(query_usage(catalog.get_reader(), std::nullopt, {}, true)).tenants)
        file_count += static_cast<std::int64_t>(usage.totals.file_count());
      CROSSFLOW_CHECK(file_count == release_count);
    });
    if (driver == "sqlite")
      state.counters["bytes_per_release"] =
          static_cast<double>(std::filesystem::file_size(catalog.get_path("catalog"))) /
          static_cast<double>(release_count);
  }
}
BENCHMARK_CAPTURE(query_catalog, sqlite, "sqlite")->Iterations(1);
BENCHMARK_CAPTURE(query_catalog, postgres, "postgres")->Iterations(1);

}  // namespace
}  // namespace crossflow
