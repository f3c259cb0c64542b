#include "mesh/allocation/min_cost_flow.hpp"

// GCC reports LEMON's graph records after inlining, although they are in a system header.
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#include <lemon/network_simplex.h>
#include <lemon/smart_graph.h>

#include <cmath>

#include "base/core/error.hpp"

namespace crossflow {
namespace {

/// Above any link rate, and low enough that sums over a million arcs do not overflow.
constexpr BytesPerSecond kMaxArcCapacity = 4e12;

}  // namespace

std::vector<BytesPerSecond> solve_circulation(std::size_t vertex_count, std::span<const FlowArc> arcs) {
  using Graph = lemon::SmartDigraph;
  using Solver = lemon::NetworkSimplex<Graph, std::int64_t>;
  Graph graph;
  for (std::size_t vertex = 0; vertex < vertex_count; ++vertex) graph.addNode();
  for (const FlowArc& arc : arcs)
    graph.addArc(Graph::nodeFromId(static_cast<int>(arc.from)), Graph::nodeFromId(static_cast<int>(arc.to)));
  Graph::ArcMap<std::int64_t> capacities(graph);
  Graph::ArcMap<std::int64_t> costs(graph);
  for (int index = 0; const FlowArc& arc : arcs) {
    capacities[Graph::arcFromId(index)] = std::llround(std::ceil(std::clamp(arc.capacity, 0.0, kMaxArcCapacity)));
    costs[Graph::arcFromId(index++)] = arc.cost;
  }

  Solver solver(graph);
  const Solver::ProblemType outcome = solver.upperMap(capacities).costMap(costs).run();
  CROSSFLOW_CHECK(outcome == Solver::OPTIMAL);  // The zero flow is feasible, and every capacity is finite.
  std::vector<BytesPerSecond> flows(arcs.size());
  for (int index = 0; BytesPerSecond & flow : flows) flow = static_cast<double>(solver.flow(Graph::arcFromId(index++)));
  return flows;
}

}  // namespace crossflow
