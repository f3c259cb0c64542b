#include "testbed/emulator/disk_budget.hpp"

#include <numeric>

#include "base/core/format_units.hpp"
#include "base/file_system/file_system.hpp"
#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kReserveBytes = 100'000'000;
constexpr double kBytesPerNode = 1e6;
/// The assumed goodput, as a fraction of the downlinks' capacity.
constexpr double kDownlinkUtilization = 0.7;
/// A file is in its spool and in staging until it is released. The assumed number of large files in that state.
constexpr std::size_t kStagedFileCount = 32;
constexpr std::size_t kMaxStepCount = 200;

}  // namespace

std::uint64_t estimate_disk_bytes(const Deployment& deployment, const EmulationOptions& options) {
  const Scenario& scenario = deployment.scenario;
  const double step_s = std::max(1.0, scenario.get_end_s() / kMaxStepCount);
  std::vector<double> arrivals(static_cast<std::size_t>(scenario.get_end_s() / step_s) + 1);
  std::vector<double> node_bytes(scenario.nodes.size());
  std::vector<double> sizes;
  double backlog = 0;
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    if (!scenario.is_submitted(row) || transfer.size_bytes > scenario.spool_bytes) continue;
    (transfer.start_s <= 0 ? backlog : arrivals[static_cast<std::size_t>(transfer.start_s / step_s)]) +=
        transfer.size_bytes;
    node_bytes[transfer.node] += transfer.size_bytes;
    sizes.push_back(transfer.size_bytes);
  }

  // The fleet as one queue that the downlinks drain.
  const LinkCapacities capacities(scenario);
  double max_backlog = backlog;
  double delivered_bytes = 0;
  for (std::size_t step = 0; step < arrivals.size(); ++step) {
    const std::vector<double> downlinks = capacities.build_graph(step * step_s, step * step_s + 1).ground_capacities;
    const double sent_bytes = std::min(backlog + arrivals[step],
                                       kDownlinkUtilization * step_s * std::reduce(downlinks.begin(), downlinks.end()));
    backlog += arrivals[step] - sent_bytes;
    delivered_bytes += sent_bytes;
    max_backlog = std::max(max_backlog, backlog);
  }
  std::ranges::sort(sizes, std::greater());
  const double staged_bytes =
      std::min(delivered_bytes, std::reduce(sizes.begin(), sizes.begin() + std::min(sizes.size(), kStagedFileCount)));

  double local_bytes = 0;
  double local_capacity = 0;
  for (const NodeIndex node : deployment.local_nodes) {
    local_bytes += node_bytes[node];
    local_capacity += std::min<double>(node_bytes[node], scenario.spool_bytes);
  }
  const double local_fraction = local_bytes / std::max(1.0, backlog + delivered_bytes);
  double total = std::min(local_capacity, (max_backlog + staged_bytes) * local_fraction) +
                 kBytesPerNode * deployment.local_nodes.size();
  if (deployment.has_local_store() && options.store_locations.empty())
    total += options.keeps_files ? delivered_bytes : staged_bytes;
  return static_cast<std::uint64_t>(total);
}

Result<> check_free_space(const std::filesystem::path& directory, std::uint64_t required_bytes) {
  ASSIGN_OR_RETURN(const std::uint64_t available_bytes, get_posix_file_system().get_available_bytes(directory));
  if (available_bytes >= required_bytes + kReserveBytes) return {};
  return make_error(ErrorCode::NoSpace,
                    "the run needs about {} in {}, but {} are free; lower --scale or choose another --output",
                    format_bytes(required_bytes + kReserveBytes), directory.string(), format_bytes(available_bytes));
}

}  // namespace crossflow
