#include "testbed/report/mesh_data.hpp"

#include <array>
#include <map>
#include <nlohmann/json.hpp>

namespace crossflow {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr double kMaxFrameCount = 36;
constexpr double kMinFrameSeconds = 5;
constexpr std::size_t kMaxFrameLinks = 2500;
/// Makes a fault without a duration overlap its frame.
constexpr double kMinFaultSeconds = 1e-3;

/// Includes the crashes.
Result<> read_fault_rows(const Path& directory, const std::function<void(CsvRow&, std::string_view action)>& handler) {
  RETURN_IF_ERROR(read_csv_file(directory / "faults.csv", {{"at_s", "node", "action", "duration_s"}},
                                [&](CsvRow& row) { handler(row, row.get_text("action")); }));
  if (!exists(directory / "crashes.csv")) return {};
  return read_csv_file(directory / "crashes.csv", {{"at_s", "node", "duration_s"}},
                       [&](CsvRow& row) { handler(row, "crash"); });
}

struct LinkTotals {
  double sent_bytes = 0;
  double link_bytes = 0;
  double backhaul_bytes = 0;
};

struct Frame {
  std::map<std::pair<std::size_t, std::size_t>, LinkTotals> links;
  std::map<std::size_t, LinkTotals> stations;
  /// The sample that is nearest to the frame's middle, as its distance in seconds, latitude and longitude.
  std::map<std::size_t, std::array<double, 3>> positions;
  std::map<std::size_t, std::string> faults;
};

std::uint64_t round_bytes(double bytes) { return static_cast<std::uint64_t>(std::clamp(std::round(bytes), 0.0, 1e18)); }

Json encode_frame(const Frame& frame) {
  std::vector<std::array<std::uint64_t, 4>> links;
  links.reserve(frame.links.size());
  for (const auto& [ends, totals] : frame.links)
    links.push_back({ends.first, ends.second, round_bytes(totals.sent_bytes), round_bytes(totals.link_bytes)});
  std::ranges::stable_sort(links, std::greater{}, [](const auto& link) {
    return static_cast<double>(link[2]) / std::max(1.0, static_cast<double>(link[3]));
  });
  links.resize(std::min(links.size(), kMaxFrameLinks));
  Json stations = Json::array();
  for (const auto& [node, totals] : frame.stations) {
    stations.push_back(
        {node, round_bytes(totals.sent_bytes), round_bytes(totals.link_bytes), round_bytes(totals.backhaul_bytes)});
  }
  Json positions = Json::array();
  for (const auto& [node, sample] : frame.positions) positions.push_back({node, sample[1], sample[2]});
  return {{"links", links},
          {"link_count", frame.links.size()},
          {"stations", std::move(stations)},
          {"positions", std::move(positions)},
          {"faults", frame.faults}};
}

class MeshReader {
 public:
  MeshReader(Path directory, TimeBuckets buckets)
      : directory_(std::move(directory)), buckets_(buckets), frames_(buckets.count) {}

  Result<Json> read_mesh() {
    RETURN_IF_ERROR(read_nodes());
    RETURN_IF_ERROR(read_links());
    RETURN_IF_ERROR(read_faults());
    if (exists(directory_ / "backhaul.csv")) RETURN_IF_ERROR(read_backhaul());
    const bool has_positions = exists(directory_ / "positions.csv");
    if (has_positions) RETURN_IF_ERROR(read_positions());
    Json mesh{{"frame_s", buckets_.width_s}, {"has_positions", has_positions}, {"nodes", nodes_}};
    for (const Frame& frame : frames_) mesh["frames"].push_back(encode_frame(frame));
    return mesh;
  }

 private:
  std::size_t get_node_index(CsvRow& row, std::string_view column) const {
    const auto entry = node_indices_.find(row.get_text(column));
    if (entry != node_indices_.end()) return entry->second;
    row.reject_cell(column, "the node is not in nodes.csv");
    return 0;
  }

  Result<> read_nodes() {
    return read_csv_file(directory_ / "nodes.csv", {{"node", "role"}, {"domain"}}, [&](CsvRow& row) {
      node_indices_.emplace(row.get_text("node"), nodes_.size());
      is_station_.push_back(row.get_text("role") == "station");
      nodes_.push_back(
          {{"name", row.get_text("node")}, {"role", row.get_text("role")}, {"domain", row.get_text("domain")}});
    });
  }

  /// A row that spans several frames is divided among them by time.
  Result<> read_links() {
    const CsvColumns columns{{"start_s", "end_s", "node", "peer", "sent_bytes", "link_bytes"}};
    return read_csv_file(directory_ / "link_traffic.csv", columns, [&](CsvRow& row) {
      const double start_s = get_number(row, "start_s");
      const double end_s = get_number(row, "end_s");
      const std::pair ends{get_node_index(row, "node"), get_node_index(row, "peer")};
      const double sent_bytes = get_number(row, "sent_bytes");
      const double link_bytes = get_number(row, "link_bytes");
      if (row.has_error()) return;
      buckets_.visit_overlaps(start_s, end_s, [&](std::size_t index, double overlap_s) {
        const auto add_row = [&, fraction = overlap_s / (end_s - start_s)](LinkTotals& totals) {
          totals.sent_bytes += fraction * sent_bytes;
          totals.link_bytes += fraction * link_bytes;
        };
        add_row(frames_[index].links[ends]);
        if (is_station_[ends.second]) add_row(frames_[index].stations[ends.second]);
      });
    });
  }

  Result<> read_backhaul() {
    return read_csv_file(directory_ / "backhaul.csv", {{"start_s", "end_s", "node", "sent_bytes"}}, [&](CsvRow& row) {
      const double start_s = get_number(row, "start_s");
      const double end_s = get_number(row, "end_s");
      buckets_.visit_overlaps(start_s, end_s, [&](std::size_t index, double overlap_s) {
        frames_[index].stations[get_node_index(row, "node")].backhaul_bytes +=
            get_number(row, "sent_bytes") * overlap_s / (end_s - start_s);
      });
    });
  }

  Result<> read_faults() {
    return read_fault_rows(directory_, [&](CsvRow& row, std::string_view action) {
      const double start_s = get_number(row, "at_s");
      const double end_s = start_s + std::max(kMinFaultSeconds, get_number(row, "duration_s"));
      if (action == "slow" && !node_indices_.contains(row.get_text("node"))) return;  // The map has no stores.
      const std::size_t node = get_node_index(row, "node");
      buckets_.visit_overlaps(start_s, end_s, [&](std::size_t index, double /*overlap_s*/) {
        frames_[index].faults.emplace(node, action);
      });
    });
  }

  Result<> read_positions() {
    const CsvColumns columns{{"time_s", "node", "latitude_deg", "longitude_deg"}};
    return read_csv_file(directory_ / "positions.csv", columns, [&](CsvRow& row) {
      const double time_s = get_number(row, "time_s");
      const std::size_t index = buckets_.get_index(time_s);
      const std::array sample{std::abs(time_s - (static_cast<double>(index) + 0.5) * buckets_.width_s),
                              get_number(row, "latitude_deg"), get_number(row, "longitude_deg")};
      auto& nearest = frames_[index].positions.try_emplace(get_node_index(row, "node"), sample).first->second;
      nearest = std::min(nearest, sample);
    });
  }

  Path directory_;
  TimeBuckets buckets_;
  std::vector<Frame> frames_;
  Json nodes_ = Json::array();
  std::vector<bool> is_station_;
  std::map<std::string, std::size_t, std::less<>> node_indices_;
};

}  // namespace

Result<Json> read_mesh_data(const Path& directory, double end_s) {
  return MeshReader(directory, {std::floor(end_s), kMaxFrameCount, kMinFrameSeconds}).read_mesh();
}

Result<Json> read_fault_data(const Path& directory) {
  Json rows = Json::array();
  RETURN_IF_ERROR(read_fault_rows(directory, [&](CsvRow& row, std::string_view action) {
    rows.push_back({{"at_s", get_number(row, "at_s")},
                    {"node", row.get_text("node")},
                    {"action", action},
                    {"duration_s", get_number(row, "duration_s")}});
  }));
  return rows;
}

}  // namespace crossflow
