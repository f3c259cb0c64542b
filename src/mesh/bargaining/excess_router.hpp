// Minimum cuts of one link graph for changing supplies, by the push-relabel method.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "mesh/bargaining/nash_shares.hpp"

namespace crossflow {

/// The flow on the links persists, so each call moves only the change of the supplies.
class ExcessRouter {
 public:
  ExcessRouter(std::size_t vertex_count, std::span<const BargainingProblem::Crosslink> links);

  /// Routes `supplies`, which is parallel to `group`, to the negative ones over the links within `group`.
  void route_supplies(std::span<const std::uint32_t> group, std::span<const double> supplies);
  /// Describes the minimum cut with the smallest source side, for a vertex of the last group.
  [[nodiscard]] bool is_on_source_side(std::uint32_t vertex) const { return labels_[vertex] == 0; }

 private:
  struct Arc {
    std::uint32_t to = 0;
    std::uint32_t opposite = 0;
    double residual = 0;
    double capacity = 0;
  };

  [[nodiscard]] std::span<Arc> get_arcs(std::uint32_t vertex) {
    return std::span(arcs_).subspan(first_arcs_[vertex], first_arcs_[vertex + 1] - first_arcs_[vertex]);
  }
  void discharge_vertex(std::uint32_t vertex, std::vector<std::uint32_t>& active);
  void label_from_deficits(std::span<const std::uint32_t> group);
  void mark_source_side(std::span<const std::uint32_t> group);

  std::vector<Arc> arcs_;
  std::vector<std::uint32_t> first_arcs_;
  std::vector<double> excesses_;
  std::vector<std::uint32_t> labels_;
  std::vector<std::uint32_t> queue_;
};

}  // namespace crossflow
