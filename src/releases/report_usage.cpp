#include <nlohmann/json.hpp>

#include "base/format_units.hpp"
#include "base/json_text.hpp"
#include "releases/release_feed.hpp"
#include "releases/release_selection.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<12}  {:>9}  {:>9}  {:>11}  {:>11}  {:>11}  {:>11}  {:>15}\n";

struct Sample {
  WallTime accept_time;
  WallTime release_time;
  std::size_t file_id_hash = 0;
  std::uint64_t size = 0;

  auto operator<=>(const Sample&) const = default;
};

void print_usage(const std::string& tenant, std::vector<Sample>& samples, bool is_json) {
  std::ranges::sort(samples);
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());  // The log can repeat a release.
  std::uint64_t byte_count = 0;
  std::vector<double> latencies;
  double backlogged_seconds = 0;
  WallTime covered_time;
  for (const Sample& sample : samples) {
    byte_count += sample.size;
    // The two times come from different clocks.
    const WallTime start_time = std::min(std::max(sample.accept_time, WallTime()), sample.release_time);
    latencies.push_back(to_seconds(sample.release_time - start_time));
    backlogged_seconds += std::max(0.0, to_seconds(sample.release_time - std::max(start_time, covered_time)));
    covered_time = std::max(covered_time, sample.release_time);
  }
  std::ranges::sort(latencies);
  const auto get_latency = [&](std::size_t percent) { return latencies[(latencies.size() * percent - 1) / 100]; };
  const double rate_mbps = backlogged_seconds > 0 ? 8e-6 * static_cast<double>(byte_count) / backlogged_seconds : 0;
  if (is_json) {
    return fmt::print("{}\n", dump_json(nlohmann::ordered_json{{"tenant", tenant},
                                                               {"file_count", samples.size()},
                                                               {"size_bytes", byte_count},
                                                               {"latency_p50_s", get_latency(50)},
                                                               {"latency_p99_s", get_latency(99)},
                                                               {"latency_max_s", get_latency(100)},
                                                               {"backlogged_s", backlogged_seconds},
                                                               {"backlogged_rate_mbps", rate_mbps}}));
  }
  const auto format_seconds = [](double seconds) { return fmt::format("{:.2f} s", seconds); };
  fmt::print(kRowFormat, tenant, samples.size(), format_bytes(byte_count), format_seconds(get_latency(50)),
             format_seconds(get_latency(99)), format_seconds(get_latency(100)), format_seconds(backlogged_seconds),
             fmt::format("{:.3f} Mbit/s", rate_mbps));
}

}  // namespace

Result<> report_usage(const ReleaseOptions& options) {
  RETURN_IF_ERROR(open_selected_store(options));
  ASSIGN_OR_RETURN(const auto end_time, parse_time_option("--until", options.end_time));
  ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(options, /*cursor=*/std::nullopt));
  std::map<std::string, std::vector<Sample>> samples;  // By tenant.
  while (true) {
    ASSIGN_OR_RETURN(const auto releases, feed.read_releases());
    if (releases.empty()) break;
    for (const LedgerRecord& record : releases) {
      const ReleaseInfo& release = *record.release;
      if (end_time && release.release_time >= *end_time) continue;
      samples[record.key.file.tenant].push_back(
          {release.accept_time, release.release_time, std::hash<std::string>()(record.key.file.file_id), release.size});
    }
  }
  if (options.tenant && samples.empty())
    fmt::print(stderr, "crossflow: note: tenant {} has no release in this period\n", *options.tenant);
  if (!options.is_json)
    fmt::print(kRowFormat, "TENANT", "FILES", "SIZE", "LATENCY P50", "P99", "MAX", "BACKLOGGED", "BACKLOGGED RATE");
  for (auto& [tenant, tenant_samples] : samples) print_usage(tenant, tenant_samples, options.is_json);
  return feed.check_completeness();
}

}  // namespace crossflow
