#include "mesh/control/distribution_tree.hpp"

#include <ranges>
#include <set>

#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

/// A message waits for the receiver's poll. On a busy link it also waits in the terminal's queue, which holds this many
/// poll intervals of data, or a few packets.
constexpr double kTerminalQueuePolls = 3.5;
constexpr double kMessageBytes = 2000;
/// A later tree avoids the links of an earlier one, unless the detour is this many times as long.
constexpr double kReusedArcFactor = 6;

double estimate_hop_seconds(const MeshLink& link, const SatelliteAllocation& allocation, Duration poll_interval) {
  if (link.capacity == 0) return to_seconds(link.delay + 10 * poll_interval);  // Avoided, because it is about to end.
  const auto port = std::ranges::find(allocation.ports, link.port, &PortAllocation::port);
  const double load = port == allocation.ports.end() ? 0 : port->rate.to_bytes_per_second() / link.capacity;
  return to_seconds(link.delay) + to_seconds(poll_interval) * (1 + kTerminalQueuePolls * load * load) +
         std::min(kMessageBytes / link.capacity, 0.1);
}

/// Writes the entries and the shares. Returns the expected time until the last recipient has its allocation, and
/// multiplies the length of each arc that the tree uses by kReusedArcFactor.
Duration write_distribution_tree(const RoundInput& input, const RoundOutput& output, const Recipients& recipients,
                                 std::uint32_t root, std::span<PathArc> arcs, control::Distribution& distribution) {
  const std::size_t satellite_count = input.satellites.size();
  const PathTree paths = find_shortest_paths(satellite_count, arcs, root);

  // Only the branches that lead to a recipient remain.
  std::vector<std::vector<std::uint32_t>> children(satellite_count);
  std::vector<std::uint32_t> descendant_counts(satellite_count);
  for (const std::uint32_t satellite : std::span(paths.vertices).subspan(1) | std::views::reverse) {
    if (children[satellite].empty() && !recipients.contains(input.satellites[satellite].id)) continue;
    const std::uint32_t parent = arcs[paths.last_arcs[satellite]].from;
    arcs[paths.last_arcs[satellite]].length *= kReusedArcFactor;
    children[parent].push_back(satellite);
    descendant_counts[parent] += 1 + descendant_counts[satellite];
  }

  double max_seconds = 0;
  std::set<TenantKey> tenants;
  for (std::vector<std::uint32_t> pending{root}; !pending.empty();) {
    const std::uint32_t satellite = pending.back();
    pending.pop_back();
    pending.insert(pending.end(), children[satellite].begin(), children[satellite].end());
    control::Distribution::Entry& entry = *distribution.add_entries();
    entry.set_member(input.satellites[satellite].id);
    entry.set_descendant_count(descendant_counts[satellite]);
    const auto recipient = recipients.find(entry.member());
    if (recipient == recipients.end()) continue;
    control::Allocation allocation = encode_allocation(output.satellites[satellite]);
    allocation.set_report_sequence(recipient->second);
    entry.set_allocation(allocation.SerializeAsString());
    for (const FlowState& flow : input.satellites[satellite].flows) tenants.insert(flow.tenant);
    max_seconds = std::max(max_seconds, paths.distances[satellite]);
  }
  for (const TenantShare& share : output.shares) {
    if (!share.may_send_express || tenants.contains(share.tenant)) append_share(share, *distribution.mutable_shares());
  }
  return from_seconds(max_seconds);
}

}  // namespace

control::Distribution make_distribution_header(const ControlContext& context, std::uint64_t round, TimePoint round_time,
                                               const RoundInput& input) {
  control::Distribution header;
  header.set_round(round);
  header.set_start_time(context.channels.encode_time(round_time + input.activation_delay));
  header.set_period_ms(encode_milliseconds(input.period));
  header.set_activation_delay_ms(encode_milliseconds(input.activation_delay));
  return header;
}

DistributionTrees build_distribution_trees(const ControlContext& context, const RoundInput& input,
                                           const RoundOutput& output, const Recipients& recipients,
                                           const control::Distribution& header) {
  const std::optional<std::uint32_t> root = find_satellite(input.satellites, context.member);
  if (!root) return {};
  std::vector<PathArc> arcs;
  for (const MeshLink& link : list_mesh_links(input.satellites)) {
    if (link.to == input.satellites.size()) continue;
    arcs.push_back(
        {link.from, link.to, estimate_hop_seconds(link, output.satellites[link.from], context.settings.poll_interval)});
  }
  // A mesh without a cycle has only one tree.
  const bool has_cycle = arcs.size() >= 2 * input.satellites.size();
  DistributionTrees trees{.distributions = std::vector(has_cycle ? kControlPathCount : 1, header),
                          .delay = Duration::max()};
  for (control::Distribution& distribution : trees.distributions)
    trees.delay = std::min(trees.delay, write_distribution_tree(input, output, recipients, *root, arcs, distribution));
  return trees;
}

void forward_distribution(const ControlContext& context, control::Distribution distribution) {
  google::protobuf::RepeatedPtrField<control::Distribution::Entry> entries;
  entries.Swap(distribution.mutable_entries());
  for (int first = 1, end = 0; first < entries.size(); first = end) {
    end = first + 1 + static_cast<int>(entries[first].descendant_count());
    for (PortIndex port = 0; port < context.settings.port_count; ++port) {
      if (context.neighbors.get_neighbors()[port].member != entries[first].member() || !context.can_send(port))
        continue;
      control::Distribution& subtree = *context.channels.get_message(port).add_distributions() = distribution;
      for (int index = first; index < end; ++index) subtree.add_entries()->Swap(&entries[index]);
      break;
    }
  }
}

}  // namespace crossflow
