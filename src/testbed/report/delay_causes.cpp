#include "testbed/report/delay_causes.hpp"

#include <boost/icl/interval_set.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "testbed/report/mesh_data.hpp"

namespace crossflow {
namespace {

using Path = std::filesystem::path;
using TimeInterval = boost::icl::right_open_interval<double>;
using TimeSet = boost::icl::interval_set<double, std::less, TimeInterval>;

struct Delay {
  TimeSet times;
  std::size_t refused_count = 0;
  std::string refusal_reason;
};

/// By cause and node.
using Delays = std::map<std::pair<std::string, std::string>, Delay>;

Result<> read_refusals(const Path& path, double end_s, Delays& delays) {
  const CsvColumns columns{{"node", "start_s"}, {"accepted_s", "refusal_count", "refusal_reason", "is_rejected"}};
  return read_csv_file(path, columns, [&](CsvRow& row) {
    if (get_number(row, "refusal_count") == 0) return;
    Delay& delay = delays[{get_number(row, "is_rejected") > 0 ? "rejected_file" : "full_spool",
                           std::string(row.get_text("node"))}];
    delay.times += TimeInterval(std::max(0.0, get_number(row, "start_s")),
                                row.get_text("accepted_s").empty() ? end_s : get_number(row, "accepted_s"));
    if (delay.refused_count++ == 0) delay.refusal_reason = row.get_text("refusal_reason");
  });
}

/// A sample stands for the time since the node's previous one.
Result<> read_wait_causes(const Path& path, Delays& delays) {
  std::map<std::string, double> sample_times_s;
  return read_csv_file(path, {{"time_s", "node"}, {"wait_cause"}}, [&](CsvRow& row) {
    const std::string node(row.get_text("node"));
    const double time_s = std::max(0.0, get_number(row, "time_s"));
    const TimeInterval interval(std::exchange(sample_times_s[node], time_s), time_s);
    if (const std::string cause(row.get_text("wait_cause")); !cause.empty() && !boost::icl::is_empty(interval))
      delays[{cause, node}].times += interval;
  });
}

/// Returns, by node, the times at which its process did not run.
Result<std::map<std::string, TimeSet>> read_outages(const Path& directory) {
  std::map<std::string, TimeSet> outages;
  ASSIGN_OR_RETURN(const nlohmann::json faults, read_fault_data(directory));
  for (const nlohmann::json& fault : faults) {
    constexpr std::string_view kActions[] = {"crash", "kill", "pause", "wipe", "power_loss"};
    if (std::ranges::count(kActions, fault.at("action").get<std::string>()) == 0) continue;
    const double start_s = fault.at("at_s");
    outages[fault.at("node")] += TimeInterval(start_s, start_s + fault.at("duration_s").get<double>());
  }
  return outages;
}

/// While a satellite or every ground node is down, that outage replaces the cause that the samples suggest.
Result<> add_outages(const Path& directory, double end_s, Delays& delays) {
  ASSIGN_OR_RETURN(auto outages, read_outages(directory));
  if (outages.empty() || !exists(directory / "nodes.csv")) return {};
  std::optional<TimeSet> ground_outages;
  RETURN_IF_ERROR(read_csv_file(directory / "nodes.csv", {{"node", "role"}}, [&](CsvRow& row) {
    if (row.get_text("role") != "ground") return;
    const TimeSet& times = outages[std::string(row.get_text("node"))];
    ground_outages = ground_outages.value_or(times) & times;
  }));
  const TimeSet ground_times = ground_outages.value_or(TimeSet());
  for (auto& [key, delay] : delays) {
    if (delay.refused_count == 0) delay.times -= outages[key.second];
    if (key.first == "no_path") delay.times -= ground_times;
  }
  std::map<std::string, TimeSet> waiting_times;
  RETURN_IF_ERROR(read_csv_file(directory / "deliveries.csv", {{"node", "start_s"}, {"released_s"}}, [&](CsvRow& row) {
    waiting_times[std::string(row.get_text("node"))] += TimeInterval(
        get_number(row, "start_s"), row.get_text("released_s").empty() ? end_s : get_number(row, "released_s"));
  }));
  for (const auto& [node, times] : waiting_times) {
    delays[{"satellite_down", node}].times = times & outages[node];
    delays[{"ground_down", node}].times = (times & ground_times) - outages[node];
  }
  std::erase_if(delays,
                [](const auto& entry) { return entry.second.times.empty() && entry.second.refused_count == 0; });
  return {};
}

}  // namespace

Result<nlohmann::json> read_delay_causes(const Path& directory, double end_s) {
  Delays delays;
  RETURN_IF_ERROR(read_refusals(directory / "deliveries.csv", end_s, delays));
  if (exists(directory / "resources.csv")) RETURN_IF_ERROR(read_wait_causes(directory / "resources.csv", delays));
  RETURN_IF_ERROR(add_outages(directory, end_s, delays));
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [key, delay] : delays) {
    rows.push_back({{"cause", key.first},
                    {"node", key.second},
                    {"start_s", delay.times.empty() ? 0 : boost::icl::lower(delay.times)},
                    {"duration_s", boost::icl::length(delay.times)},
                    {"refused_count", delay.refused_count},
                    {"refusal_reason", delay.refusal_reason}});
  }
  return rows;
}

}  // namespace crossflow
