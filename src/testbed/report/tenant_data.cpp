#include "testbed/report/tenant_data.hpp"

#include <array>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "testbed/run_record/run_directory.hpp"
#include "testbed/run_record/run_scores.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr std::size_t kMaxLatencyPoints = 100;
constexpr const char* kRefusedState = "refused";

struct FileRow {
  std::string name;
  std::string node;
  std::string tenant;
  std::string state;
  double size_bytes = 0;
  double start_s = 0;
  bool is_released = false;
  double latency_s = 0;  ///< Of an unreleased file, the time that it has waited, which is a lower bound.
};

using FileList = std::vector<const FileRow*>;

struct SatelliteTotals {
  double backlog_bytes = 0;
  double decoded_bytes = 0;
  std::size_t waiting_count = 0;
  double max_latency_s = 0;
};

/// The files of one tenant, or of all.
struct Group {
  explicit Group(std::size_t bucket_count)
      : decoded_bytes(bucket_count),
        user_bytes(bucket_count),
        share_bytes(bucket_count),
        backlog_changes(bucket_count) {}

  // By bucket.
  std::vector<double> decoded_bytes;
  std::vector<double> user_bytes;
  std::vector<double> share_bytes;
  std::vector<double> backlog_changes;

  double scored_decoded_bytes = 0;
  std::map<std::size_t, TenantSecond> scored_seconds;  ///< Empty for the fleet.
  FileList files;
  std::map<std::string_view, FileList> classes;
  std::map<std::string, SatelliteTotals> satellites;
};

double round_to_milliseconds(double seconds) { return std::round(1000 * seconds) / 1000; }

/// Returns arrays, which make the page half as large as objects would. run.js names their elements.
Json encode_files(const FileList& files) {
  Json rows = Json::array();
  for (const FileRow* file : files) {
    rows.push_back({file->name, file->node, file->tenant, file->state, static_cast<std::int64_t>(file->size_bytes),
                    round_to_milliseconds(file->start_s), file->is_released, round_to_milliseconds(file->latency_s)});
  }
  return rows;
}

/// A percentile is [seconds, whether it is exact]. One that falls on an unreleased file has only a lower bound. The
/// points are those of the cumulative distribution, which unreleased files keep below 1.
Json encode_latencies(const FileList& files) {
  std::vector<double> released;
  std::vector<double> lower_bounds;
  for (const FileRow* file : files) {
    lower_bounds.push_back(file->latency_s);
    if (file->is_released) released.push_back(file->latency_s);
  }
  std::ranges::sort(released);
  std::ranges::sort(lower_bounds);
  const auto encode_percentile = [&](std::size_t percent) {
    const std::size_t rank = files.size() * percent / 100;
    if (rank < released.size()) return Json{released[rank], true};
    return files.empty() ? Json() : Json{lower_bounds[rank], false};
  };
  Json points = Json::array();
  const std::size_t point_count = std::min(released.size(), kMaxLatencyPoints);
  for (std::size_t point = 0; point < point_count; ++point) {
    const std::size_t rank = point * (released.size() - 1) / std::max<std::size_t>(1, point_count - 1);
    points.push_back(
        {round_to_milliseconds(released[rank]), static_cast<double>(rank + 1) / static_cast<double>(files.size())});
  }
  return {{"file_count", files.size()},
          {"released_count", released.size()},
          {"p50", encode_percentile(50)},
          {"p99", encode_percentile(99)},
          {"points", std::move(points)}};
}

/// Orders the satellites by their backlog, then by their slowest file. run.js names the elements of a row.
Json encode_satellites(const Group& group) {
  std::vector<std::pair<std::string, SatelliteTotals>> satellites(group.satellites.begin(), group.satellites.end());
  std::ranges::stable_sort(satellites, std::greater{}, [](const auto& entry) {
    return std::pair(entry.second.backlog_bytes, entry.second.max_latency_s);
  });
  Json rows = Json::array();
  for (const auto& [name, totals] : satellites) {
    rows.push_back({name, std::llround(std::max(0.0, totals.backlog_bytes)), std::llround(totals.decoded_bytes),
                    totals.waiting_count, round_to_milliseconds(totals.max_latency_s)});
  }
  return rows;
}

Json encode_worst_window(const Group& group, double scored_s) {
  if (group.scored_seconds.empty()) return {};
  const std::size_t second_count =
      std::min(static_cast<std::size_t>(scored_s), group.scored_seconds.rbegin()->first + kShareWindowSeconds);
  std::vector<std::vector<TenantSecond>> seconds(second_count, std::vector<TenantSecond>(1));
  for (const auto& [second, sample] : group.scored_seconds) {
    if (second < second_count) seconds[second].front() = sample;
  }
  const std::optional<ShareWindow> window = score_windows(seconds).worst_window;
  if (!window) return {};
  return {{"ratio", window->ratio}, {"start_s", window->start_s}, {"end_s", window->start_s + kShareWindowSeconds}};
}

Json encode_group(std::string_view name, const Group& group, double scored_s) {
  std::vector<double> backlog_bytes(group.backlog_changes.size());
  std::partial_sum(group.backlog_changes.begin(), group.backlog_changes.end(), backlog_bytes.begin());
  Json json = encode_latencies(group.files);
  json.erase("points");
  json.update({{"name", name},
               {"decoded_bytes", group.decoded_bytes},
               {"user_bytes", group.user_bytes},
               {"share_bytes", group.share_bytes},
               {"backlog_bytes", backlog_bytes},
               {"scored_decoded_bytes", group.scored_decoded_bytes},
               {"worst_window", encode_worst_window(group, scored_s)},
               {"satellites", encode_satellites(group)},
               {"refused_count", std::ranges::count(group.files, kRefusedState, &FileRow::state)},
               {"classes", Json::object()}});
  for (const auto& [file_class, files] : group.classes) json["classes"][file_class] = encode_latencies(files);
  return json;
}

class TenantReader {
 public:
  TenantReader(const RunExtent& extent, const TimeBuckets& buckets)
      : extent_(extent), buckets_(buckets), fleet_(buckets.count) {}

  Result<Json> read_tenants(const Path& directory) {
    RETURN_IF_ERROR(read_shares(directory / "shares.csv"));
    RETURN_IF_ERROR(read_deliveries(directory / "deliveries.csv"));
    RETURN_IF_ERROR(read_progress(directory / "progress.csv", &Group::decoded_bytes));
    if (exists(directory / kUserFilesFileName)) {
      RETURN_IF_ERROR(read_user_files(directory / kUserFilesFileName));
      RETURN_IF_ERROR(read_progress(directory / kUserProgressFileName, &Group::user_bytes));
    }
    Json data{{"fleet", encode_group("", fleet_, extent_.scored_s)},
              {"tenants", Json::array()},
              {"files", encode_files(fleet_.files)},
              {"user_files", encode_files(user_files_)}};
    for (const auto& [name, group] : tenants_) data["tenants"].push_back(encode_group(name, group, extent_.scored_s));
    return data;
  }

 private:
  Group& get_tenant(CsvRow& row) {
    return tenants_.try_emplace(std::string(row.get_text("tenant")), buckets_.count).first->second;
  }
  std::array<Group*, 2> get_groups(CsvRow& row) { return {&fleet_, &get_tenant(row)}; }

  void change_backlog(CsvRow& row, double time_s, double bytes) {
    for (Group* group : get_groups(row)) {
      group->backlog_changes[buckets_.get_index(time_s)] += bytes;
      group->satellites[std::string(row.get_text("node"))].backlog_bytes += bytes;
    }
  }

  Result<> read_shares(const Path& path) {
    const CsvColumns columns{{"second", "tenant", "share_bytes", "decoded_bytes"},
                             {"demand_bytes", "reachable_demand_bytes"}};
    return read_csv_file(path, columns, [&](CsvRow& row) {
      const std::size_t second = row.get_integer("second", 0, 1'000'000'000).value_or(0);
      const TenantSecond sample{get_number(row, "demand_bytes"), get_number(row, "share_bytes"),
                                get_number(row, "decoded_bytes"), get_number(row, "reachable_demand_bytes")};
      get_tenant(row).scored_seconds[second] = sample;
      for (Group* group : get_groups(row)) {
        group->share_bytes[buckets_.get_index(static_cast<double>(second))] += sample.share;
        group->scored_decoded_bytes += sample.decoded;
      }
    });
  }

  Result<> read_progress(const Path& path, std::vector<double> Group::* series) {
    return read_csv_file(path, {{"second", "node", "tenant", "decoded_bytes"}}, [&](CsvRow& row) {
      const double second = get_number(row, "second");
      const double bytes = get_number(row, "decoded_bytes");
      change_backlog(row, second, -bytes);
      for (Group* group : get_groups(row)) {
        (group->*series)[buckets_.get_index(second)] += bytes;
        group->satellites[std::string(row.get_text("node"))].decoded_bytes += bytes;
      }
    });
  }

  /// `end_column` is empty while the file waits.
  FileRow& add_file(CsvRow& row, std::string_view name_column, std::string_view end_column) {
    const double start_s = std::max(0.0, get_number(row, "start_s"));
    const double end_s = row.get_text(end_column).empty() ? extent_.end_s : get_number(row, end_column);
    files_.push_back({.name = std::string(row.get_text(name_column)),
                      .node = std::string(row.get_text("node")),
                      .tenant = std::string(row.get_text("tenant")),
                      .size_bytes = get_number(row, "size_bytes"),
                      .start_s = start_s,
                      .latency_s = std::max(0.0, end_s - start_s)});
    return files_.back();
  }

  void add_latency(CsvRow& row, const FileRow& file) {
    for (Group* group : get_groups(row)) {
      group->files.push_back(&file);
      group->classes[get_size_class(file.size_bytes, extent_.scale)].push_back(&file);
      if (row.get_text("priority") == to_string(Priority::Urgent)) group->classes["urgent"].push_back(&file);
      SatelliteTotals& satellite = group->satellites[file.node];
      satellite.waiting_count += !file.is_released && file.state != kRefusedState;
      satellite.max_latency_s = std::max(satellite.max_latency_s, file.latency_s);
    }
  }

  Result<> read_deliveries(const Path& path) {
    const CsvColumns columns{{"file_id", "node", "tenant", "size_bytes", "start_s"},
                             {"accepted_s", "released_s", "duplicate_of", "priority", "refusal_count"}};
    return read_csv_file(path, columns, [&](CsvRow& row) {
      const bool is_accepted = !row.get_text("accepted_s").empty();
      const bool is_submitted =
          is_accepted || get_number(row, "start_s") <= std::min(extent_.end_s, extent_.duration_s);
      if (!is_submitted || !row.get_text("duplicate_of").empty()) return;
      FileRow& file = add_file(row, "file_id", "released_s");
      file.is_released = !row.get_text("released_s").empty();
      const bool was_refused = get_number(row, "refusal_count") > 0;
      file.state = file.is_released ? "released"
                   : is_accepted    ? "waiting"
                   : was_refused    ? kRefusedState
                                    : "not_accepted";
      // A released file without accepted_s was accepted too, but its client got no answer.
      if (is_accepted || file.is_released)
        change_backlog(row, std::max(file.start_s, get_number(row, "accepted_s")), file.size_bytes);
      add_latency(row, file);
    });
  }

  Result<> read_user_files(const Path& path) {
    const CsvColumns columns{{"node", "tenant", "state", "priority", "size_bytes", "decoded_bytes", "start_s"},
                             {"name", "finished_s"}};
    return read_csv_file(path, columns, [&](CsvRow& row) {
      FileRow& file = add_file(row, "name", "finished_s");
      file.state = row.get_text("state");
      file.is_released = file.state == to_string(TransferState::Acknowledged);
      user_files_.push_back(&file);
      change_backlog(row, file.start_s, file.size_bytes);
      const bool is_finished = !row.get_text("finished_s").empty();
      // The rest of a cancelled or failed file is no backlog, and such a file has no latency.
      if (is_finished)
        change_backlog(row, get_number(row, "finished_s"), get_number(row, "decoded_bytes") - file.size_bytes);
      if (file.is_released || !is_finished) add_latency(row, file);
    });
  }

  RunExtent extent_;
  TimeBuckets buckets_;
  std::deque<FileRow> files_;
  FileList user_files_;
  Group fleet_;
  std::map<std::string, Group> tenants_;
};

}  // namespace

Result<Json> read_tenant_data(const Path& directory, const RunExtent& extent, const TimeBuckets& buckets) {
  return TenantReader(extent, buckets).read_tenants(directory);
}

}  // namespace crossflow
