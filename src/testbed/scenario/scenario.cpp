#include "testbed/scenario/scenario.hpp"

#include <charconv>

#include "base/core/enum_names.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kActionNames[] = {"kill",       "pause",     "isolate",    "wipe",
                                             "power_loss", "disk_full", "clock_skew", "slow"};
constexpr std::string_view kFileIdPrefix = "row-";

std::string format_file_id(RowIndex row) { return std::string(kFileIdPrefix) + std::to_string(row); }

SpeedLimit add_slow_faults(const Scenario& scenario, bool is_store, std::size_t index, double time_s,
                           SpeedLimit limit) {
  const auto lower_rate = [](std::optional<Rate>& rate, std::optional<Rate> other) {
    if (other) rate = std::min(rate.value_or(*other), *other);
  };
  for (const SlowFault& fault : scenario.slow_faults) {
    if (fault.is_store != is_store || fault.index != index) continue;
    if (time_s < fault.at_s || time_s >= fault.at_s + fault.duration_s) continue;
    lower_rate(limit.write_rate, fault.limit.write_rate);
    lower_rate(limit.receive_rate, fault.limit.receive_rate);
    limit.sync_latency += fault.limit.sync_latency;
  }
  return limit;
}

}  // namespace

std::string_view to_string(FaultAction action) { return kActionNames[static_cast<std::size_t>(action)]; }

Result<FaultAction> parse_fault_action(std::string_view text) {
  return parse_enum<FaultAction>("action", kActionNames, text);
}

std::vector<NodeIndex> Scenario::list_nodes(Role role) const {
  std::vector<NodeIndex> indices;
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    if (nodes[node].role == role) indices.push_back(node);
  }
  return indices;
}

SpeedLimit Scenario::get_node_limit(NodeIndex node, double time_s) const {
  return add_slow_faults(*this, /*is_store=*/false, node, time_s, {});
}

SpeedLimit Scenario::get_store_limit(std::size_t store_index, double time_s) const {
  return add_slow_faults(*this, /*is_store=*/true, store_index, time_s, stores[store_index].limit);
}

std::set<double> Scenario::list_limit_transitions() const {
  std::set<double> times_s;
  for (const SlowFault& fault : slow_faults) times_s.insert({fault.at_s, fault.at_s + fault.duration_s});
  return times_s;
}

FileKey Scenario::get_file_key(RowIndex row) const {
  return {transfers[row].tenant, format_file_id(get_original_row(row))};
}

SubmitRequest Scenario::make_submit_request(RowIndex row, WallTime now) const {
  const FileKey key = get_file_key(row);
  const std::optional<double> deadline_s = transfers[row].deadline_s;
  return {.tenant = key.tenant,
          .file_id = key.file_id,
          .name = key.file_id + ".bin",
          .priority = transfers[row].priority,
          .size = transfers[row].size_bytes,
          .deadline = deadline_s ? std::optional(now + from_seconds(*deadline_s)) : std::nullopt,
          .removal = transfers[row].removal};
}

std::optional<RowIndex> Scenario::find_row(std::string_view tenant, std::string_view file_id) const {
  if (!file_id.starts_with(kFileIdPrefix)) return std::nullopt;
  RowIndex row = 0;
  std::from_chars(file_id.data() + kFileIdPrefix.size(), file_id.data() + file_id.size(), row);
  const bool is_match = row < transfers.size() && !transfers[row].duplicate_of && transfers[row].tenant == tenant &&
                        format_file_id(row) == file_id;
  return is_match ? std::optional(row) : std::nullopt;
}

}  // namespace crossflow
