#include "testbed/report/report_data.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "testbed/run_record/run_scores.hpp"
#include "testbed/run_record/summary_json.hpp"
#include "text/csv_reader.hpp"
#include "text/text_file.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr std::size_t kMaxSeriesPoints = 300;
constexpr std::size_t kMaxMeshFrames = 36;
constexpr double kMinMeshFrameSeconds = 5;
constexpr std::size_t kMaxFrameLinks = 2500;
constexpr std::size_t kMaxLatencyPoints = 400;
constexpr std::size_t kMaxListedFaults = 500;

double get_number(CsvRow& row, std::string_view column) { return row.get_number(column, -1e18, 1e18).value_or(0); }

/// Equal intervals, each a whole multiple of `min_width_s`, that cover a run.
struct TimeBuckets {
  double width_s;
  std::size_t count;

  TimeBuckets(double duration_s, std::size_t max_count, double min_width_s)
      : width_s(min_width_s * std::max(1.0, std::ceil(duration_s / min_width_s / static_cast<double>(max_count)))),
        count(static_cast<std::size_t>(std::max(1.0, std::ceil(duration_s / width_s)))) {}

  [[nodiscard]] std::size_t get_index(double time_s) const {
    return std::min(count - 1, static_cast<std::size_t>(std::max(0.0, time_s / width_s)));
  }

  /// Returns the seconds from `start_s` to `end_s` that lie in bucket `index`; 0 or less if there are none.
  [[nodiscard]] double get_overlap_s(std::size_t index, double start_s, double end_s) const {
    const double bucket_start_s = static_cast<double>(index) * width_s;
    return std::min(end_s, bucket_start_s + width_s) - std::max(start_s, bucket_start_s);
  }
};

/// Returns each tenant's share and decoded bytes in each bucket.
Result<Json> read_tenants(const Path& directory, const TimeBuckets& buckets) {
  std::map<std::string, std::map<std::string, std::vector<double>>> tenants;
  RETURN_IF_ERROR(
      read_csv_file(directory / "shares.csv", {{"second", "tenant", "share_bytes", "decoded_bytes"}}, [&](CsvRow& row) {
        auto& series = tenants[std::string(row.get_text("tenant"))];
        const std::size_t index = buckets.get_index(get_number(row, "second"));
        for (const char* column : {"share_bytes", "decoded_bytes"}) {
          series.try_emplace(column, buckets.count).first->second[index] += get_number(row, column);
        }
      }));
  return Json(tenants);
}

/// Returns points of each size class's cumulative distribution. Unreleased files keep it below 1.
Result<Json> read_latencies(const Path& directory, double scale, double end_s) {
  std::map<std::string_view, std::vector<double>> classes;
  RETURN_IF_ERROR(read_csv_file(
      directory / "deliveries.csv", {{"size_bytes", "start_s"}, {"released_s", "duplicate_of"}}, [&](CsvRow& row) {
        const double start_s = std::max(0.0, get_number(row, "start_s"));
        if (!row.get_text("duplicate_of").empty() || start_s > end_s) return;
        const double released_s = row.get_text("released_s").empty() ? INFINITY : get_number(row, "released_s");
        classes[get_size_class(get_number(row, "size_bytes"), scale)].push_back(released_s - start_s);
      }));
  Json distributions = Json::object();
  for (auto& [name, latencies] : classes) {
    std::ranges::sort(latencies);
    const auto released_count =
        static_cast<std::size_t>(std::ranges::lower_bound(latencies, INFINITY) - latencies.begin());
    const std::size_t point_count = std::min(released_count, kMaxLatencyPoints);
    for (std::size_t point = 1; point <= point_count; ++point) {
      const std::size_t rank = point * released_count / point_count;
      distributions[std::string(name)].push_back(
          {latencies[rank - 1], static_cast<double>(rank) / static_cast<double>(latencies.size())});
    }
  }
  return distributions;
}

class MeshReader {
 public:
  MeshReader(Path directory, TimeBuckets frames) : directory_(std::move(directory)), frames_(frames) {}

  Result<Json> read_mesh() {
    Json mesh{{"frame_s", frames_.width_s}};
    ASSIGN_OR_RETURN(mesh["nodes"], read_nodes());
    ASSIGN_OR_RETURN(mesh["links"], read_links());
    if (exists(directory_ / "positions.csv")) {
      ASSIGN_OR_RETURN(mesh["positions"], read_positions());
    }
    return mesh;
  }

 private:
  std::size_t get_node_index(CsvRow& row, std::string_view column) const {
    const auto entry = node_indices_.find(row.get_text(column));
    if (entry != node_indices_.end()) return entry->second;
    row.reject_cell(column, "the node is not in nodes.csv");
    return 0;
  }

  Result<Json> read_nodes() {
    Json nodes = Json::array();
    RETURN_IF_ERROR(read_csv_file(directory_ / "nodes.csv", {{"node", "role"}, {"domain"}}, [&](CsvRow& row) {
      node_indices_.emplace(row.get_text("node"), nodes.size());
      nodes.push_back(
          {{"name", row.get_text("node")}, {"role", row.get_text("role")}, {"domain", row.get_text("domain")}});
    }));
    return nodes;
  }

  /// Returns each frame's busiest links, as [sender, peer, bytes sent, bytes that the link could carry]. A row that
  /// spans several frames is divided among them by time.
  Result<Json> read_links() const {
    std::vector<std::map<std::pair<std::size_t, std::size_t>, std::pair<std::uint64_t, std::uint64_t>>> totals(
        frames_.count);
    RETURN_IF_ERROR(read_csv_file(
        directory_ / "link_traffic.csv", {{"start_s", "end_s", "node", "peer", "sent_bytes", "link_bytes"}},
        [&](CsvRow& row) {
          const double start_s = get_number(row, "start_s");
          const double end_s = get_number(row, "end_s");
          for (std::size_t frame = frames_.get_index(start_s); frame <= frames_.get_index(end_s); ++frame) {
            const double overlap_s = frames_.get_overlap_s(frame, start_s, end_s);
            if (overlap_s <= 0) continue;
            const double fraction = overlap_s / (end_s - start_s);
            auto& [sent_bytes, link_bytes] = totals[frame][{get_node_index(row, "node"), get_node_index(row, "peer")}];
            sent_bytes += static_cast<std::uint64_t>(fraction * std::abs(get_number(row, "sent_bytes")));
            link_bytes += static_cast<std::uint64_t>(fraction * std::abs(get_number(row, "link_bytes")));
          }
        }));
    Json frames = Json::array();
    for (const auto& frame : totals) {
      std::vector<std::array<std::uint64_t, 4>> links;
      for (const auto& [ends, bytes] : frame) links.push_back({ends.first, ends.second, bytes.first, bytes.second});
      std::ranges::sort(links, std::greater{}, [](const auto& link) { return link[2]; });
      links.resize(std::min(links.size(), kMaxFrameLinks));
      frames.push_back(links);
    }
    return frames;
  }

  /// Returns, for each frame, [node, latitude, longitude] of each node's sample that is nearest to the frame's middle.
  /// A frame omits a node that has no sample in it.
  Result<Json> read_positions() const {
    std::vector<std::map<std::size_t, std::array<double, 3>>> samples(frames_.count);
    RETURN_IF_ERROR(read_csv_file(
        directory_ / "positions.csv", {{"time_s", "node", "latitude_deg", "longitude_deg"}}, [&](CsvRow& row) {
          const double time_s = get_number(row, "time_s");
          const std::size_t frame = frames_.get_index(time_s);
          const std::array sample{std::abs(time_s - (static_cast<double>(frame) + 0.5) * frames_.width_s),
                                  get_number(row, "latitude_deg"), get_number(row, "longitude_deg")};
          auto& nearest = samples[frame].try_emplace(get_node_index(row, "node"), sample).first->second;
          nearest = std::min(nearest, sample);
        }));
    Json frames = Json::array();
    for (const auto& frame : samples) {
      Json& positions = frames.emplace_back(Json::array());
      for (const auto& [node, sample] : frame) positions.push_back({node, sample[1], sample[2]});
    }
    return frames;
  }

  Path directory_;
  TimeBuckets frames_;
  std::map<std::string, std::size_t, std::less<>> node_indices_;
};

Result<Json> read_faults(const Path& directory) {
  Json rows = Json::array();
  std::size_t count = 0;
  RETURN_IF_ERROR(read_csv_file(directory / "faults.csv", {{"at_s", "node", "action", "duration_s"}}, [&](CsvRow& row) {
    if (++count > kMaxListedFaults) return;
    rows.push_back(
        {get_number(row, "at_s"), row.get_text("node"), row.get_text("action"), get_number(row, "duration_s")});
  }));
  return Json{{"count", count}, {"rows", rows}};
}

/// Throws Json::exception if summary.json is malformed.
Result<Json> read_record(const Path& directory) {
  ASSIGN_OR_RETURN(const std::string summary_text, read_text_file(directory / "summary.json"));
  const Json summary = Json::parse(summary_text);
  if (const int version = summary.at("format_version"); version != kRunSummaryVersion) {
    return make_error(ErrorCode::InvalidArgument, "{}/summary.json has format_version {}, expected {}",
                      directory.string(), version, kRunSummaryVersion);
  }
  const double end_s = summary.at("end_s");
  const double duration_s = summary.at("duration_s");
  const double scored_s = std::floor(summary.at("is_finished") ? duration_s : std::min(end_s, duration_s));
  const TimeBuckets buckets(scored_s, kMaxSeriesPoints, /*min_width_s=*/1);
  Json data{{"summary", summary}, {"scored_s", scored_s}, {"bucket_s", buckets.width_s}};
  ASSIGN_OR_RETURN(data["tenants"], read_tenants(directory, buckets));
  ASSIGN_OR_RETURN(data["latencies"], read_latencies(directory, summary.at("scale"), end_s));
  ASSIGN_OR_RETURN(data["mesh"],
                   MeshReader(directory, {std::floor(end_s), kMaxMeshFrames, kMinMeshFrameSeconds}).read_mesh());
  ASSIGN_OR_RETURN(data["faults"], read_faults(directory));
  return data;
}

}  // namespace

Result<std::string> read_report_data(const std::filesystem::path& run_directory) {
  try {
    ASSIGN_OR_RETURN(const Json data, read_record(run_directory));
    return boost::algorithm::replace_all_copy(data.dump(), "<", "\\u003c");
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::InvalidArgument, "{}/summary.json is not a run summary: {}", run_directory.string(),
                      error.what());
  }
}

}  // namespace crossflow
