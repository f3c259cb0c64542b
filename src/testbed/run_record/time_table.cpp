#include "testbed/run_record/time_table.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "base/core/format_units.hpp"
#include "testbed/run_record/fleet_figures.hpp"
#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {
namespace {

using Cells = std::vector<std::string>;
using Event = std::optional<double> Delivery::*;

constexpr Event kSubmission = nullptr;
constexpr std::size_t kLastFileCount = 5;

std::string format_row(const Cells& cells) { return fmt::format("| {} |\n", fmt::join(cells, " | ")); }
std::string format_header(const Cells& cells) {
  return '\n' + format_row(cells) + format_row(Cells(cells.size(), "---"));
}

std::string format_number(std::optional<double> value, int decimal_count) {
  return value && std::isfinite(*value) ? fmt::format("{:.{}f}", *value, decimal_count) : "-";
}

std::string format_percent(std::optional<double> fraction) {
  return fraction && std::isfinite(*fraction) ? format_number(100 * *fraction, 1) + '%' : "-";
}

/// An event that has not happened is infinitely late.
double get_percentile(std::vector<double> values, std::size_t percent) {
  std::ranges::sort(values);
  return values.empty() ? INFINITY : values[std::min(values.size() - 1, values.size() * percent / 100)];
}

class TimeTable {
 public:
  explicit TimeTable(const RunRecord& record) : record_(record), scenario_(record.scenario) {
    for (RowIndex row = 0; row < scenario_.transfers.size(); ++row) {
      if (scenario_.is_submitted(row) && !scenario_.transfers[row].duplicate_of) rows_.push_back(row);
    }
    busy_end_s_ =
        std::min(record.description.end_s, get_percentile(list_satellite_ends(&Delivery::acknowledged_s), 90));
  }

  [[nodiscard]] std::string format_tables() const {
    return format_overview() + format_phases() + format_file_intervals() + format_hosts() + format_last_files();
  }

 private:
  [[nodiscard]] double get_event_s(RowIndex row, Event event) const {
    // An empty file has no decoded byte.
    const bool is_decode = event == &Delivery::first_decode_s || event == &Delivery::last_decode_s;
    if (is_decode && scenario_.transfers[row].size_bytes == 0) event = &Delivery::released_s;
    if (event == &Delivery::last_decode_s && !record_.deliveries[row].released_s) return INFINITY;
    return std::max(0.0, event == kSubmission ? scenario_.transfers[row].start_s
                                              : (record_.deliveries[row].*event).value_or(INFINITY));
  }

  [[nodiscard]] std::vector<double> list_satellite_ends(Event event) const {
    std::map<NodeIndex, double> ends_s;
    for (const RowIndex row : rows_) {
      double& end_s = ends_s[scenario_.transfers[row].node];
      end_s = std::max(end_s, get_event_s(row, event));
    }
    std::vector<double> values;
    for (const auto& [node, end_s] : ends_s) values.push_back(end_s);
    return values;
  }

  /// Returns when the stations could have received all bytes, if each were usable from its submission on.
  [[nodiscard]] std::optional<double> compute_limit_s() const {
    std::multimap<double, double> arrivals;
    for (const RowIndex row : rows_)
      arrivals.emplace(get_event_s(row, kSubmission), scenario_.transfers[row].size_bytes);
    if (arrivals.empty()) return std::nullopt;
    const double last_arrival_s = arrivals.rbegin()->first;
    double backlog = 0;
    for (double second = 0; second < record_.description.end_s; ++second) {
      while (!arrivals.empty() && arrivals.begin()->first < second + 1)
        backlog += arrivals.extract(arrivals.begin()).mapped();
      const std::vector<double> stations = capacities_.build_graph(second, second + 1).ground_capacities;
      const double capacity = std::reduce(stations.begin(), stations.end());
      if (arrivals.empty() && backlog < capacity) return std::max(last_arrival_s, second + backlog / capacity);
      backlog = std::max(0.0, backlog - capacity);
    }
    return std::nullopt;
  }

  [[nodiscard]] double measure_downlink_use() const {
    double sent_bytes = 0;
    double link_bytes = 0;
    for (const TrafficSample& sample : record_.observations.traffic) {
      if (sample.end_s > busy_end_s_ || sample.end_s <= 0) continue;
      double sample_bytes = 0;
      for (const LinkOverlap& overlap : capacities_.find_links(sample.sender, sample.start_s, sample.end_s)) {
        if (scenario_.nodes[overlap.peer].role == Role::Station) sample_bytes += overlap.get_link_bytes();
      }
      link_bytes += sample_bytes;
      if (sample_bytes > 0) sent_bytes += sample.sent_bytes;
    }
    return sent_bytes / link_bytes;
  }

  [[nodiscard]] double measure_store_waits() const {
    double sample_count = 0;
    double waiting_count = 0;
    for (const ResourceSample& sample : record_.observations.resources) {
      if (scenario_.nodes[sample.node].role != Role::Ground || sample.time_s < 0 || sample.time_s > busy_end_s_)
        continue;
      ++sample_count;
      waiting_count += sample.wait_cause != WaitCause::None;
    }
    return waiting_count / sample_count;
  }

  [[nodiscard]] std::string format_overview() const {
    const RunScores& scores = record_.scores;
    const DeliveryTotals totals = sum_deliveries(scenario_, record_.deliveries);
    const FleetFigures figures = compute_fleet_figures(record_.observations.reports);
    const LatencyScore& small = scores.receipt_latencies.front();
    const std::string until = fmt::format(" until second {:.0f}", busy_end_s_);
    const Cells rows[] = {
        {"Files with a receipt",
         fmt::format("{} of {} ({})", totals.acknowledged_count, totals.file_count, format_bytes(totals.file_bytes))},
        {"Efficiency", format_number(scores.efficiency, 3)},
        {"Worst share ratio", scores.worst_window ? format_number(scores.worst_window->ratio, 3) : "-"},
        {"Decoded; released", format_rate(scores.goodput) + "; " + format_rate(scores.released_rate)},
        {"Small file, from submission to receipt: median; p99, s",
         format_number(small.p50_s, 2) + "; " + format_number(small.p99_s, 2)},
        {"Last receipt, s", format_number(scores.last_receipt_s, 1)},
        {"Limit: all stations receive at their capacity, net of loss, s", format_number(compute_limit_s(), 1)},
        {"Downlinks busy" + until, format_percent(measure_downlink_use())},
        {"Ground nodes waiting for a store" + until, format_percent(measure_store_waits())},
        {"Backhaul packets lost", format_percent(figures.backhaul_loss_fraction)},
        {"Packets that the real network lost: all; those to ground nodes",
         format_percent(figures.real_loss_fraction) + "; " + format_percent(figures.ground_real_loss_fraction)},
        {"Datagrams that the ground nodes' full sockets dropped",
         figures.ground_real_loss_fraction ? std::to_string(figures.ground_socket_drop_count) : "-"},
        {"Hops of a packet", format_number(figures.mean_hop_count, 1)}};
    std::string text = format_header({"Where the time goes", scenario_.name});
    for (const Cells& row : rows) text += format_row(row);
    return text;
  }

  [[nodiscard]] std::string format_phases() const {
    constexpr std::pair<const char*, Event> kPhases[] = {{"Accepted", &Delivery::accepted_s},
                                                         {"Decoded", &Delivery::last_decode_s},
                                                         {"Acknowledged", &Delivery::acknowledged_s}};
    std::string text = format_header(
        {fmt::format("Of the {} satellites with files, the last file was", list_satellite_ends(kSubmission).size()),
         "Half, s", "90%", "Last"});
    for (const auto& [name, event] : kPhases) {
      Cells cells{name};
      for (const std::size_t percent : {50, 90, 100})
        cells.push_back(format_number(get_percentile(list_satellite_ends(event), percent), 1));
      text += format_row(cells);
    }
    return text;
  }

  [[nodiscard]] std::string format_file_intervals() const {
    constexpr std::tuple<const char*, Event, Event> kIntervals[] = {
        {"Submission to acceptance", kSubmission, &Delivery::accepted_s},
        {"Submission to the first decoded byte", kSubmission, &Delivery::first_decode_s},
        {"First to last byte", &Delivery::first_decode_s, &Delivery::last_decode_s},
        {"Last byte to the receipt", &Delivery::last_decode_s, &Delivery::acknowledged_s},
        {"Submission to the receipt", kSubmission, &Delivery::acknowledged_s}};
    std::string text = format_header({"Median; p99, s", "Up to 10 MB", "Up to 1 GB", "Larger"});
    for (const auto& [name, start, end] : kIntervals) {
      Cells cells{name};
      for (const std::string_view size_class : {"small", "medium", "large"}) {
        std::vector<double> durations_s;
        for (const RowIndex row : rows_) {
          if (get_size_class(scenario_.transfers[row].size_bytes, scenario_.scale) == size_class &&
              std::isfinite(get_event_s(row, start)))
            durations_s.push_back(get_event_s(row, end) - get_event_s(row, start));
        }
        cells.push_back(format_number(get_percentile(durations_s, 50), 2) + "; " +
                        format_number(get_percentile(durations_s, 99), 2));
      }
      text += format_row(cells);
    }
    return text;
  }

  /// Returns the growth of each host's counters until `busy_end_s_`. A resumed host's begin again at 0.
  [[nodiscard]] std::map<std::size_t, HostSample> sum_host_samples() const {
    std::map<std::size_t, HostSample> totals;
    const std::vector<HostSample>& samples = record_.observations.host_samples;
    for (std::size_t index = 1; index < samples.size(); ++index) {
      HostSample previous = samples[index - 1];
      const HostSample& sample = samples[index];
      if (sample.host_index != previous.host_index || previous.time_s >= busy_end_s_ ||
          sample.total_cpu_s <= previous.total_cpu_s)
        continue;
      HostSample& total = totals[sample.host_index];
      total.time_s += sample.time_s - previous.time_s;
      total.total_cpu_s += sample.total_cpu_s - previous.total_cpu_s;
      total.disk_busy_s += sample.disk_busy_s - previous.disk_busy_s;
      for (const auto& [part, cpu_s] : sample.cpu_parts_s)
        total.cpu_parts_s[part] += cpu_s - previous.cpu_parts_s[part];
    }
    return totals;
  }

  [[nodiscard]] std::string format_hosts() const {
    using HostPercents = std::vector<std::pair<double, std::size_t>>;
    std::map<std::string, std::array<HostPercents, 2>> percents;  // Of the hosts without and with ground nodes.
    std::map<std::string, double> cpu_s;
    double sampled_s = 0;
    for (const auto& [host, total] : sum_host_samples()) {
      const bool is_ground = total.cpu_parts_s.contains(std::string(to_string(Role::Ground)));
      sampled_s = std::max(sampled_s, total.time_s);
      percents["(disk busy)"][is_ground].emplace_back(100 * total.disk_busy_s / total.time_s, host);
      for (const auto& [part, part_s] : total.cpu_parts_s) {
        percents[part][is_ground].emplace_back(100 * part_s / total.total_cpu_s, host);
        cpu_s[part] += part_s;
      }
    }
    if (percents.empty()) return "";
    double decoded_bytes = 0;
    for (const FlowProgress& progress : record_.scores.progress) {
      if (progress.second < std::round(sampled_s)) decoded_bytes += progress.decoded_bytes;
    }
    std::string text =
        format_header({fmt::format("Percent of the cores until second {:.0f}: mean (highest, on host)", sampled_s),
                       "Hosts without ground nodes", "Hosts with them", "CPU s for each decoded GB"});
    for (const auto& [part, groups] : percents) {
      Cells cells{part};
      for (std::size_t group = 0; group < groups.size(); ++group) {
        double sum = 0;
        for (const auto& [percent, host] : groups[group]) sum += percent;
        const auto highest = std::ranges::max_element(groups[group]);
        const std::size_t host_count = percents.at("(disk busy)")[group].size();
        cells.push_back(groups[group].empty()
                            ? ""
                            : fmt::format("{:.1f} ({:.1f}, {})", sum / host_count, highest->first, highest->second));
      }
      cells.push_back(
          cpu_s.contains(part) && !part.starts_with("idle") ? format_number(cpu_s[part] * 1e9 / decoded_bytes, 2) : "");
      text += format_row(cells);
    }
    return text;
  }

  [[nodiscard]] std::string format_last_files() const {
    std::vector<RowIndex> rows = rows_;
    std::ranges::stable_sort(rows, std::greater(),
                             [this](RowIndex row) { return get_event_s(row, &Delivery::acknowledged_s); });
    rows.resize(std::min(rows.size(), kLastFileCount));
    std::string text =
        format_header({"The last files", "Satellite", "Size", "Submitted, s", "First byte", "Last byte", "Receipt"});
    for (const RowIndex row : rows) {
      const ScenarioTransfer& transfer = scenario_.transfers[row];
      Cells cells{scenario_.get_file_key(row).file_id, scenario_.nodes[transfer.node].name,
                  format_bytes(transfer.size_bytes)};
      for (const Event event :
           {kSubmission, &Delivery::first_decode_s, &Delivery::last_decode_s, &Delivery::acknowledged_s})
        cells.push_back(format_number(get_event_s(row, event), 1));
      text += format_row(cells);
    }
    return text;
  }

  const RunRecord& record_;
  const Scenario& scenario_;
  LinkCapacities capacities_{scenario_};
  std::vector<RowIndex> rows_;  // Those that define a submitted file.
  double busy_end_s_ = 0;       // When 90% of the satellites with files had all their receipts.
};

}  // namespace

std::string format_time_table(const RunRecord& record) { return TimeTable(record).format_tables().substr(1); }

}  // namespace crossflow
