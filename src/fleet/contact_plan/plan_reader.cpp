#include "fleet/contact_plan/plan_reader.hpp"

#include <algorithm>
#include <unordered_map>

#include "base/core/enum_names.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "base/text/csv_reader.hpp"

namespace crossflow {
namespace {

constexpr double kMaxTimeSeconds = 1e9;
constexpr std::uint64_t kMaxPort = 65'535;

/// A row's planned values, and its start_s and end_s.
struct LinkRow : PlannedLink {
  std::uint64_t actual_start_ms = 0;
  std::uint64_t actual_end_ms = 0;
};

class PlanReader {
 public:
  explicit PlanReader(WallTime epoch) : epoch_(epoch) {}

  void read_row(CsvRow& row) {
    static constexpr std::string_view kUnplanned[] = {"none"};
    const std::string_view planned_end = row.get_text("planned_end_s");
    if (planned_end.size() == kUnplanned[0].size() && find_name_index("planned_end_s", kUnplanned, planned_end)) return;
    const char* const end_column = select_column(row, "planned_end_s", "end_s");
    const float rate = get_rate(row, select_column(row, "planned_rate_mbps", "rate_mbps")).value_or(0);
    const PlannedLink link{
        get_time_ms(row, select_column(row, "planned_start_s", "start_s")),
        get_time_ms(row, end_column),
        {get_end(row, "node_a", "terminal_a", rate),
         get_end(row, "node_b", "terminal_b", get_rate(row, "reverse_rate_mbps", /*min_mbps=*/0).value_or(rate))}};
    if (link.end_ms < link.start_ms) row.reject_cell(end_column, "the link ends before its start");
    if (link.ends[0].node_index == link.ends[1].node_index)
      row.reject_cell("node_b", "a link needs two different nodes");
    if (link.start_ms < link.end_ms) rows_.push_back({link, get_time_ms(row, "start_s"), get_time_ms(row, "end_s")});
  }

  Result<FleetPlan> take_plan() {
    std::ranges::stable_sort(rows_, {}, &PlannedLink::start_ms);
    std::unordered_map<std::uint64_t, LinkRow*> latest_links;  // Keyed by node index and port.
    const auto get_latest_link = [&](const PlannedLink::End& end) -> LinkRow*& {
      return latest_links[end.node_index * (kMaxPort + 1) + end.port];
    };
    for (LinkRow& link : rows_) {
      LinkRow* const previous = get_latest_link(link.ends[0]);
      if (previous != nullptr && previous == get_latest_link(link.ends[1]) && previous->end_ms == link.start_ms &&
          std::ranges::is_permutation(previous->ends, link.ends)) {
        previous->end_ms = std::exchange(link.end_ms, link.start_ms);
        previous->actual_end_ms = link.actual_end_ms;
        continue;
      }
      for (const PlannedLink::End& end : link.ends)
        RETURN_IF_ERROR(resolve_overlap(std::exchange(get_latest_link(end), &link), link, end));
    }
    for (const PlannedLink& link : rows_) {
      if (link.start_ms < link.end_ms) plan_.links.push_back(link);
    }
    return std::move(plan_);
  }

 private:
  static const char* select_column(const CsvRow& row, const char* preferred, const char* fallback) {
    return row.get_text(preferred).empty() ? fallback : preferred;
  }

  static std::optional<float> get_rate(CsvRow& row, std::string_view column, double min_mbps = 1e-6) {
    const std::optional<double> rate_mbps = row.get_number(column, min_mbps, 1e7);
    if (!rate_mbps) return std::nullopt;
    return static_cast<float>(Rate::from_megabits_per_second(*rate_mbps).to_bytes_per_second());
  }

  std::uint64_t get_time_ms(CsvRow& row, std::string_view column) const {
    const WallTime time = epoch_ + from_seconds(row.get_number(column, -kMaxTimeSeconds, kMaxTimeSeconds).value_or(0));
    return std::chrono::round<std::chrono::milliseconds>(std::max(time, WallTime{}).time_since_epoch()).count();
  }

  PlannedLink::End get_end(CsvRow& row, std::string_view node_column, std::string_view terminal_column, float rate) {
    const auto [entry, is_new] =
        node_indexes_.try_emplace(std::string(row.get_text(node_column)), plan_.node_names.size());
    if (is_new) {
      if (const Result<> check = check_subject_name(entry->first); !check)
        row.reject_cell(node_column, check.error().message);
      plan_.node_names.push_back(entry->first);
    }
    return {entry->second, static_cast<PortIndex>(row.get_integer(terminal_column, 0, kMaxPort).value_or(0)), rate};
  }

  /// In a scenario, the planned times of a link that fails early may overlap its successor, which then ends it.
  Result<> resolve_overlap(LinkRow* previous, const LinkRow& link, const PlannedLink::End& end) const {
    const std::uint64_t start_ms = link.start_ms;
    if (previous == nullptr || previous->end_ms <= start_ms) return {};
    if (previous->actual_start_ms < link.actual_end_ms && link.actual_start_ms < previous->actual_end_ms) {
      return make_error(ErrorCode::InvalidArgument, "terminal {} of {} is in two links at {:.3f} s", end.port,
                        plan_.node_names[end.node_index], to_seconds(WallTime(start_ms * 1ms) - epoch_));
    }
    previous->end_ms = start_ms;
    return {};
  }

  WallTime epoch_;
  FleetPlan plan_;
  std::unordered_map<std::string, std::uint32_t> node_indexes_;
  std::vector<LinkRow> rows_;
};

}  // namespace

Result<FleetPlan> read_fleet_plan(const std::filesystem::path& path, WallTime epoch) {
  const CsvColumns columns{{"start_s", "end_s", "node_a", "terminal_a", "node_b", "terminal_b", "rate_mbps"},
                           {"reverse_rate_mbps", "planned_start_s", "planned_end_s", "planned_rate_mbps"}};
  PlanReader reader(epoch);
  RETURN_IF_ERROR(read_csv_file(path, columns, [&](CsvRow& row) { reader.read_row(row); }));
  Result<FleetPlan> plan = reader.take_plan();
  if (!plan) plan.error().message.insert(0, path.string() + ": ");
  return plan;
}

}  // namespace crossflow
