#include "testbed/report/report_data.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/text/text_file.hpp"
#include "testbed/report/delay_causes.hpp"
#include "testbed/report/mesh_data.hpp"
#include "testbed/report/tenant_data.hpp"
#include "testbed/run_record/summary_json.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr double kMaxSeriesPoints = 300;
constexpr double kMaxRecordSeconds = 1e8;

Result<Json> read_violations(const Path& path) {
  Json rows = Json::array();
  RETURN_IF_ERROR(read_csv_file(path, {{"promise", "message"}}, [&](CsvRow& row) {
    rows.push_back({{"promise", row.get_text("promise")}, {"message", row.get_text("message")}});
  }));
  return rows;
}

/// Throws Json::exception if summary.json is malformed.
Result<Json> read_tables(const Path& directory) {
  ASSIGN_OR_RETURN(const std::string summary_text, read_text_file(directory / "summary.json"));
  Json summary = Json::parse(summary_text);
  if (const int version = summary.at("format_version"); version != kRunSummaryVersion) {
    return make_error(ErrorCode::InvalidArgument, "{}/summary.json has format_version {}, expected {}",
                      directory.string(), version, kRunSummaryVersion);
  }
  summary.erase("counters");
  RunExtent extent{.scale = summary.at("scale"), .duration_s = summary.at("duration_s"), .end_s = summary.at("end_s")};
  if (extent.scale <= 0 || std::min(extent.duration_s, extent.end_s) < 0 ||
      std::max(extent.duration_s, extent.end_s) > kMaxRecordSeconds) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}/summary.json needs a positive scale, and duration_s and end_s from 0 to {}",
                      directory.string(), kMaxRecordSeconds);
  }
  extent.scored_s =
      std::floor(summary.at("is_finished") ? extent.duration_s : std::min(extent.end_s, extent.duration_s));
  const TimeBuckets buckets(extent.end_s, kMaxSeriesPoints, /*min_width_s=*/1);
  // The summary lists only the first violations of each promise.
  if (exists(directory / "violations.csv")) {
    ASSIGN_OR_RETURN(summary["violations"], read_violations(directory / "violations.csv"));
  }
  ASSIGN_OR_RETURN(Json run, read_tenant_data(directory, extent, buckets));
  run.update({{"summary", summary}, {"scored_s", extent.scored_s}, {"bucket_s", buckets.width_s}});
  ASSIGN_OR_RETURN(run["mesh"], read_mesh_data(directory, extent.end_s));
  ASSIGN_OR_RETURN(run["faults"], read_fault_data(directory));
  ASSIGN_OR_RETURN(run["delays"], read_delay_causes(directory, extent.end_s));
  return run;
}

Result<Json> read_run(const Path& directory) {
  try {
    return read_tables(directory);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::InvalidArgument, "{}/summary.json is not a run summary: {}", directory.string(),
                      error.what());
  }
}

/// Omits the directories that both paths share, because a report is passed on to other people.
std::string get_run_name(const Path& directory, const Path& other_directory) {
  const Path path = canonical(directory);
  const Path other_path = canonical(other_directory);
  Path name;
  for (auto part = std::mismatch(path.begin(), path.end(), other_path.begin(), other_path.end()).first;
       part != path.end(); ++part) {
    name /= *part;
  }
  return name.empty() ? path.filename() : name;
}

}  // namespace

Result<std::string> read_report_data(const ReportSource& source) {
  ASSIGN_OR_RETURN(Json data, read_run(source.run_directory));
  data.update({{"is_running", source.is_running}, {"abort_reason", source.abort_reason}});
  if (source.other_directory) {
    ASSIGN_OR_RETURN(Json other, read_run(*source.other_directory));
    for (const char* key : {"mesh", "files", "user_files", "delays"}) other.erase(key);
    other["name"] = get_run_name(*source.other_directory, source.run_directory);
    data["name"] = get_run_name(source.run_directory, *source.other_directory);
    data["other"] = std::move(other);
  }
  return boost::algorithm::replace_all_copy(dump_json(data), "<", "\\u003c");
}

}  // namespace crossflow
