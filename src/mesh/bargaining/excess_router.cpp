#include "mesh/bargaining/excess_router.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace crossflow {
namespace {

constexpr double kMinResidual = 1e-2;
constexpr std::uint32_t kOutsideGroup = UINT32_MAX;
constexpr std::uint32_t kUnlabeled = UINT32_MAX - 1;

}  // namespace

ExcessRouter::ExcessRouter(std::size_t vertex_count, std::span<const BargainingProblem::Crosslink> links)
    : first_arcs_(vertex_count + 1), excesses_(vertex_count), labels_(vertex_count, kOutsideGroup) {
  std::vector<std::vector<Arc>> arcs(vertex_count);
  for (const BargainingProblem::Crosslink& link : links) {
    if (link.from == link.to) continue;
    auto arc = std::ranges::find(arcs[link.from], link.to, &Arc::to);
    if (arc == arcs[link.from].end()) {
      arcs[link.from].push_back({link.to, static_cast<std::uint32_t>(arcs[link.to].size())});
      arcs[link.to].push_back({link.from, static_cast<std::uint32_t>(arcs[link.from].size() - 1)});
      arc = arcs[link.from].end() - 1;
    }
    arc->residual = arc->capacity += link.capacity;
  }
  for (std::size_t vertex = 0; vertex < vertex_count; ++vertex) {
    arcs_.insert(arcs_.end(), arcs[vertex].begin(), arcs[vertex].end());
    first_arcs_[vertex + 1] = static_cast<std::uint32_t>(arcs_.size());
  }
  for (Arc& arc : arcs_) arc.opposite += first_arcs_[arc.to];
}

void ExcessRouter::route_supplies(std::span<const std::uint32_t> group, std::span<const double> supplies) {
  std::ranges::fill(labels_, kOutsideGroup);
  for (const std::uint32_t vertex : group) labels_[vertex] = kUnlabeled;
  for (std::size_t index = 0; const std::uint32_t vertex : group) {
    excesses_[vertex] = supplies[index++];
    for (const Arc& arc : get_arcs(vertex)) {
      if (labels_[arc.to] != kOutsideGroup) excesses_[vertex] -= arc.capacity - arc.residual;
    }
  }
  // Each pass labels all vertices exactly, and then discharges them, the farthest first, for a limited time.
  std::vector<std::uint32_t> active;
  do {
    label_from_deficits(group);
    active.clear();
    for (const std::uint32_t vertex : queue_ | std::views::reverse) {
      if (excesses_[vertex] > kMinResidual) active.push_back(vertex);
    }
    const std::size_t max_count = active.size() + group.size();
    for (std::size_t head = 0; head < std::min(active.size(), max_count); ++head)
      discharge_vertex(active[head], active);
  } while (!active.empty());
  mark_source_side(group);
}

void ExcessRouter::discharge_vertex(std::uint32_t vertex, std::vector<std::uint32_t>& active) {
  while (true) {
    std::uint32_t min_label = kUnlabeled;
    for (Arc& arc : get_arcs(vertex)) {
      if (arc.residual <= kMinResidual) continue;
      if (labels_[arc.to] >= labels_[vertex]) {
        min_label = std::min(min_label, labels_[arc.to]);
        continue;
      }
      const double amount = std::min(excesses_[vertex], arc.residual);
      arc.residual -= amount;
      arcs_[arc.opposite].residual += amount;
      if (excesses_[arc.to] <= kMinResidual && excesses_[arc.to] + amount > kMinResidual) active.push_back(arc.to);
      excesses_[arc.to] += amount;
      if ((excesses_[vertex] -= amount) <= kMinResidual) return;
    }
    if (min_label == kUnlabeled) return;
    labels_[vertex] = min_label + 1;
  }
}

void ExcessRouter::label_from_deficits(std::span<const std::uint32_t> group) {
  queue_.clear();
  for (const std::uint32_t vertex : group) {
    labels_[vertex] = excesses_[vertex] < -kMinResidual ? 0 : kUnlabeled;
    if (labels_[vertex] == 0) queue_.push_back(vertex);
  }
  for (std::size_t head = 0; head < queue_.size(); ++head) {
    for (const Arc& arc : get_arcs(queue_[head])) {
      if (labels_[arc.to] != kUnlabeled || arcs_[arc.opposite].residual <= kMinResidual) continue;
      labels_[arc.to] = labels_[queue_[head]] + 1;
      queue_.push_back(arc.to);
    }
  }
}

void ExcessRouter::mark_source_side(std::span<const std::uint32_t> group) {
  queue_.clear();
  for (const std::uint32_t vertex : group) {
    labels_[vertex] = excesses_[vertex] > kMinResidual ? 0 : kUnlabeled;
    if (labels_[vertex] == 0) queue_.push_back(vertex);
  }
  for (std::size_t head = 0; head < queue_.size(); ++head) {
    for (const Arc& arc : get_arcs(queue_[head])) {
      if (labels_[arc.to] != kUnlabeled || arc.residual <= kMinResidual) continue;
      labels_[arc.to] = 0;
      queue_.push_back(arc.to);
    }
  }
}

}  // namespace crossflow
