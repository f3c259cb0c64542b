// Minimum cuts with real-valued capacities, by Dinic's algorithm.
#pragma once

#include <cstdint>
#include <vector>

namespace crossflow {

class MinCutSolver {
 public:
  /// Starts a network of `vertex_count` vertices without arcs, and keeps the allocated memory.
  void reset_network(std::uint32_t vertex_count);
  /// Returns the index of the arc.
  std::size_t add_arc(std::uint32_t from, std::uint32_t to, double capacity);
  /// `capacity` must be at least the arc's flow, which stays.
  void raise_capacity(std::size_t arc, double capacity) { arcs_[arc].residual = capacity - get_flow(arc); }
  [[nodiscard]] double get_flow(std::size_t arc) const { return arcs_[arc ^ 1].residual; }
  /// Augments the flow to its maximum, and returns the increase.
  double solve_cut(std::uint32_t source, std::uint32_t sink);
  /// Describes the minimum cut with the smallest source side.
  [[nodiscard]] bool is_on_source_side(std::uint32_t vertex) const { return depths_[vertex] != kNone; }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  struct Arc {
    std::uint32_t to;
    std::uint32_t next_arc;
    double residual;
  };

  void compute_depths(std::uint32_t source);
  double push_flow(std::uint32_t vertex, std::uint32_t sink, double limit);

  std::vector<Arc> arcs_;  // Arcs 2n and 2n + 1 are opposite.
  std::vector<std::uint32_t> first_arcs_;
  std::vector<std::uint32_t> current_arcs_;
  std::vector<std::uint32_t> depths_;
  std::vector<std::uint32_t> queue_;
};

}  // namespace crossflow
