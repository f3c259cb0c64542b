#include "mesh/bargaining/min_cut.hpp"

#include <algorithm>
#include <limits>

namespace crossflow {
namespace {

constexpr double kMinResidual = 1e-2;

}  // namespace

void MinCutSolver::reset_network(std::uint32_t vertex_count) {
  arcs_.clear();
  first_arcs_.assign(vertex_count, kNone);
}

std::size_t MinCutSolver::add_arc(std::uint32_t from, std::uint32_t to, double capacity) {
  arcs_.push_back({to, first_arcs_[from], capacity});
  arcs_.push_back({from, first_arcs_[to], 0});
  first_arcs_[from] = arcs_.size() - 2;
  first_arcs_[to] = arcs_.size() - 1;
  return arcs_.size() - 2;
}

double MinCutSolver::solve_cut(std::uint32_t source, std::uint32_t sink) {
  double increase = 0;
  for (compute_depths(source); is_on_source_side(sink); compute_depths(source)) {
    current_arcs_ = first_arcs_;
    increase += push_flow(source, sink, std::numeric_limits<double>::infinity());
  }
  return increase;
}

void MinCutSolver::compute_depths(std::uint32_t source) {
  depths_.assign(first_arcs_.size(), kNone);
  depths_[source] = 0;
  queue_.assign(1, source);
  for (std::size_t head = 0; head < queue_.size(); ++head) {
    const std::uint32_t vertex = queue_[head];
    for (std::uint32_t index = first_arcs_[vertex]; index != kNone; index = arcs_[index].next_arc) {
      const Arc& arc = arcs_[index];
      if (arc.residual <= kMinResidual || depths_[arc.to] != kNone) continue;
      depths_[arc.to] = depths_[vertex] + 1;
      queue_.push_back(arc.to);
    }
  }
}

double MinCutSolver::push_flow(std::uint32_t vertex, std::uint32_t sink, double limit) {
  if (vertex == sink) return limit;
  double total = 0;
  for (std::uint32_t& index = current_arcs_[vertex]; index != kNone; index = arcs_[index].next_arc) {
    Arc& arc = arcs_[index];
    if (arc.residual <= kMinResidual || depths_[arc.to] != depths_[vertex] + 1) continue;
    const double remainder = limit - total;
    const double amount = push_flow(arc.to, sink, std::min(remainder, arc.residual));
    arc.residual -= amount;
    arcs_[index ^ 1].residual += amount;
    total += amount;
    if (amount >= remainder || total >= limit) return limit;
  }
  return total;
}

}  // namespace crossflow
