#include "mesh/allocation/min_cost_flow.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/core/error.hpp"

namespace crossflow {
namespace {

/// Above any link rate, and low enough that sums over a million arcs do not overflow.
constexpr BytesPerSecond kMaxArcCapacity = 4e12;
/// Exceeds the cost of any path.
constexpr std::int64_t kArtificialCost = std::int64_t{1} << 56;
constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max() / 2;
constexpr std::uint32_t kNone = UINT32_MAX;
/// Each pivot searches a block of this many arcs, times the square root of the arc count.
constexpr double kBlockSizeFactor = 3;
/// Adjacent input arcs are related. A block of arcs that are this far apart samples the whole network, which saves 40%
/// of the pivots.
constexpr std::size_t kArcStride = 101;

/// The primal method with block search and a strongly feasible tree: every vertex can send flow to the root.
class NetworkSimplex {
 public:
  NetworkSimplex(std::size_t vertex_count, std::uint32_t root, std::span<const FlowArc> arcs)
      : input_count_(arcs.size()), root_(root), vertices_(vertex_count), potentials_(vertex_count) {
    for (std::size_t first = 0; first < kArcStride; ++first) {
      for (std::size_t index = first; index < arcs.size(); index += kArcStride) {
        const FlowArc& arc = arcs[index];
        if (!(arc.capacity > 0)) continue;
        const auto capacity = static_cast<std::int64_t>(std::ceil(std::min(arc.capacity, kMaxArcCapacity)));
        input_indices_.push_back(static_cast<std::uint32_t>(index));
        add_arc(arc.from, arc.to, capacity, arc.cost, arc.initial_state);
      }
    }
  }

  Circulation solve_circulation() {
    build_initial_tree();
    Circulation circulation{std::vector<BytesPerSecond>(input_count_)};
    for (std::uint32_t arc = find_entering_arc(); arc != kNone; arc = find_entering_arc()) {
      pivot_arc(arc);
      ++circulation.pivot_count;
    }
    for (std::size_t arc = 0; arc < input_indices_.size(); ++arc)
      circulation.flows[input_indices_[arc]] = static_cast<double>(loads_[arc].flow);
    // The zero flow is feasible, so no artificial arc carries flow.
    for (std::size_t arc = input_indices_.size(); arc < arcs_.size(); ++arc) CROSSFLOW_CHECK(loads_[arc].flow == 0);
    return circulation;
  }

 private:
  using enum ArcState;
  struct Arc {
    std::uint32_t from, to;
    std::int64_t cost;
  };
  struct Load {
    std::int64_t flow, capacity;
  };
  struct Vertex {
    std::uint32_t parent = kNone, arc = kNone, first_child = kNone, next_sibling = kNone, previous_sibling = kNone;
    std::uint32_t subtree_size = 1;
    bool is_upward = false;  ///< `arc` leads to `parent`.
  };

  std::uint32_t add_arc(std::uint32_t from, std::uint32_t to, std::int64_t capacity, std::int64_t cost,
                        ArcState state) {
    arcs_.push_back({from, to, cost});
    loads_.push_back({0, capacity});
    states_.push_back(state);
    return static_cast<std::uint32_t>(arcs_.size() - 1);
  }

  void set_flow(std::uint32_t arc, std::int64_t flow, std::span<std::int64_t> excesses) {
    loads_[arc].flow = flow;
    excesses[arcs_[arc].from] -= flow;
    excesses[arcs_[arc].to] += flow;
  }

  /// Sets Vertex::arc along a spanning forest of the arcs in state InTree, and empties those arcs. Returns all
  /// vertices, the root first and each parent before its children.
  std::vector<std::uint32_t> traverse_initial_forest() {
    std::vector<std::uint32_t> first_entries(vertices_.size(), kNone);
    std::vector<std::pair<std::uint32_t, std::uint32_t>> entries;  // An arc, and the vertex's next entry.
    for (std::uint32_t arc = 0; arc < arcs_.size(); ++arc) {
      if (states_[arc] != InTree) continue;
      states_[arc] = Empty;
      for (const std::uint32_t vertex : {arcs_[arc].from, arcs_[arc].to})
        entries.emplace_back(arc, std::exchange(first_entries[vertex], static_cast<std::uint32_t>(entries.size())));
    }
    std::vector<std::uint32_t> order;
    std::vector<bool> is_visited(vertices_.size());
    for (std::size_t offset = 0, head = 0; offset < vertices_.size(); ++offset) {
      const auto start = static_cast<std::uint32_t>((root_ + offset) % vertices_.size());
      if (is_visited[start]) continue;
      is_visited[start] = true;
      for (order.push_back(start); head < order.size(); ++head) {
        for (std::uint32_t entry = first_entries[order[head]]; entry != kNone; entry = entries[entry].second) {
          const std::uint32_t arc = entries[entry].first;
          const std::uint32_t child = arcs_[arc].from ^ arcs_[arc].to ^ order[head];
          if (is_visited[child]) continue;
          is_visited[child] = true;
          vertices_[child].arc = arc;
          order.push_back(child);
        }
      }
    }
    return order;
  }

  /// A tree arc that cannot carry its subtree's excess leaves the tree, and an artificial arc carries the rest.
  void build_initial_tree() {
    std::vector<std::int64_t> excesses(vertices_.size());
    for (std::uint32_t arc = 0; arc < arcs_.size(); ++arc) {
      if (states_[arc] == Saturated) set_flow(arc, loads_[arc].capacity, excesses);
    }
    const std::vector<std::uint32_t> order = traverse_initial_forest();
    for (std::size_t index = order.size(); --index > 0;) {
      const std::uint32_t vertex = order[index];
      if (const std::uint32_t arc = vertices_[vertex].arc; arc != kNone) {
        const bool is_upward = arcs_[arc].from == vertex;
        const std::int64_t flow = is_upward ? excesses[vertex] : -excesses[vertex];
        const std::int64_t capacity = loads_[arc].capacity;
        set_flow(arc, std::clamp<std::int64_t>(flow, 0, capacity), excesses);
        if (is_upward ? flow >= 0 && flow < capacity : flow > 0 && flow <= capacity) {
          attach_vertex(vertex, arc);
          continue;
        }
        states_[arc] = flow > 0 ? Saturated : Empty;
      }
      const std::uint32_t arc = excesses[vertex] >= 0 ? add_arc(vertex, root_, kUnlimited, kArtificialCost, InTree)
                                                      : add_arc(root_, vertex, kUnlimited, kArtificialCost, InTree);
      loads_[arc].flow = std::abs(excesses[vertex]);
      attach_vertex(vertex, arc);
    }
    for (std::size_t index = order.size(); --index > 0;)
      vertices_[vertices_[order[index]].parent].subtree_size += vertices_[order[index]].subtree_size;
    for (const std::uint32_t vertex : std::span(order).subspan(1)) {
      const Vertex& child = vertices_[vertex];
      potentials_[vertex] = potentials_[child.parent] + (child.is_upward ? -1 : 1) * arcs_[child.arc].cost;
    }
  }

  void attach_vertex(std::uint32_t vertex, std::uint32_t arc) {
    Vertex& child = vertices_[vertex];
    states_[arc] = InTree;
    child.arc = arc;
    child.is_upward = arcs_[arc].from == vertex;
    child.parent = arcs_[arc].from ^ arcs_[arc].to ^ vertex;
    child.previous_sibling = kNone;
    child.next_sibling = vertices_[child.parent].first_child;
    if (child.next_sibling != kNone) vertices_[child.next_sibling].previous_sibling = vertex;
    vertices_[child.parent].first_child = vertex;
  }

  void detach_vertex(std::uint32_t vertex) {
    const Vertex& child = vertices_[vertex];
    (child.previous_sibling == kNone ? vertices_[child.parent].first_child
                                     : vertices_[child.previous_sibling].next_sibling) = child.next_sibling;
    if (child.next_sibling != kNone) vertices_[child.next_sibling].previous_sibling = child.previous_sibling;
  }

  [[nodiscard]] std::int64_t get_sign(std::size_t arc) const { return static_cast<std::int64_t>(states_[arc]); }

  [[nodiscard]] std::int64_t get_reduced_cost(std::size_t arc) const {
    return arcs_[arc].cost + static_cast<std::int64_t>(potentials_[arcs_[arc].from] - potentials_[arcs_[arc].to]);
  }

  std::uint32_t find_entering_arc() {
    const std::size_t arc_count = input_indices_.size();
    const auto block_size = static_cast<std::size_t>(10 + kBlockSizeFactor * std::sqrt(static_cast<double>(arc_count)));
    std::uint32_t best_arc = kNone;
    std::int64_t best_cost = 0;
    for (std::size_t count = 0; count < arc_count && best_arc == kNone;) {
      const std::size_t end = std::min(arc_count, next_arc_ + block_size);
      for (std::size_t arc = next_arc_; arc < end; ++arc) {
        if (const std::int64_t cost = get_sign(arc) * get_reduced_cost(arc); cost < best_cost) {
          best_cost = cost;
          best_arc = static_cast<std::uint32_t>(arc);
        }
      }
      count += end - next_arc_;
      next_arc_ = end % arc_count;
    }
    return best_arc;
  }

  /// Flow goes from the apex down to `first`, through `entering`, and from `second` up to the apex.
  void pivot_arc(std::uint32_t entering) {
    const bool is_raised = states_[entering] == Empty;
    const std::uint32_t first = is_raised ? arcs_[entering].from : arcs_[entering].to;
    const std::uint32_t second = is_raised ? arcs_[entering].to : arcs_[entering].from;
    const auto get_residual = [&](const Vertex& vertex, bool is_upward) {
      const Load& load = loads_[vertex.arc];
      return vertex.is_upward == is_upward ? load.capacity - load.flow : load.flow;
    };
    std::int64_t first_limit = kUnlimited + 1, second_limit = kUnlimited + 1;
    std::uint32_t first_blocker = kNone, second_blocker = kNone, apex = first;
    for (std::uint32_t other = second; apex != other;) {
      if (vertices_[apex].subtree_size < vertices_[other].subtree_size) {
        if (const std::int64_t limit = get_residual(vertices_[apex], false); limit < first_limit) {
          first_limit = limit;
          first_blocker = apex;
        }
        apex = vertices_[apex].parent;
      } else {
        if (const std::int64_t limit = get_residual(vertices_[other], true); limit <= second_limit) {
          second_limit = limit;
          second_blocker = other;
        }
        other = vertices_[other].parent;
      }
    }
    const std::int64_t amount = std::min({first_limit, loads_[entering].capacity, second_limit});
    if (amount > 0) {
      loads_[entering].flow += get_sign(entering) * amount;
      for (std::uint32_t vertex = first; vertex != apex; vertex = vertices_[vertex].parent)
        loads_[vertices_[vertex].arc].flow += vertices_[vertex].is_upward ? -amount : amount;
      for (std::uint32_t vertex = second; vertex != apex; vertex = vertices_[vertex].parent)
        loads_[vertices_[vertex].arc].flow += vertices_[vertex].is_upward ? amount : -amount;
    }
    // The last blocking arc of the cycle leaves, which keeps the tree strongly feasible.
    if (second_limit == amount) return exchange_arcs(entering, second, second_blocker, apex);
    if (loads_[entering].capacity > amount) return exchange_arcs(entering, first, first_blocker, apex);
    states_[entering] = is_raised ? Saturated : Empty;
  }

  /// Moves the subtree of `old_top`, so that `entering` attaches it at `new_top`.
  void exchange_arcs(std::uint32_t entering, std::uint32_t new_top, std::uint32_t old_top, std::uint32_t apex) {
    const std::uint32_t leaving = vertices_[old_top].arc;
    const std::uint32_t size = vertices_[old_top].subtree_size;
    const std::int64_t shift = (arcs_[entering].from == new_top ? -1 : 1) * get_reduced_cost(entering);
    for (std::uint32_t vertex = vertices_[old_top].parent; vertex != apex; vertex = vertices_[vertex].parent)
      vertices_[vertex].subtree_size -= size;
    for (std::uint32_t vertex = new_top, arc = entering, excluded_size = 0;;) {
      const Vertex previous = vertices_[vertex];
      detach_vertex(vertex);
      attach_vertex(vertex, arc);
      vertices_[vertex].subtree_size = size - excluded_size;
      if (vertex == old_top) break;
      vertex = previous.parent;
      arc = previous.arc;
      excluded_size = previous.subtree_size;
    }
    for (std::uint32_t vertex = vertices_[new_top].parent; vertex != apex; vertex = vertices_[vertex].parent)
      vertices_[vertex].subtree_size += size;
    states_[leaving] = loads_[leaving].flow == 0 ? Empty : Saturated;
    // Only differences of potentials count, so the smaller side of the tree is shifted.
    if (2 * size <= vertices_.size()) return shift_potentials(new_top, kNone, shift);
    shift_potentials(root_, new_top, -shift);
  }

  void shift_potentials(std::uint32_t top, std::uint32_t excluded_top, std::int64_t shift) {
    pending_.assign(1, top);
    for (std::size_t head = 0; head < pending_.size(); ++head) {
      potentials_[pending_[head]] += static_cast<std::uint64_t>(shift);
      for (std::uint32_t child = vertices_[pending_[head]].first_child; child != kNone;
           child = vertices_[child].next_sibling) {
        if (child != excluded_top) pending_.push_back(child);
      }
    }
  }

  std::size_t input_count_;
  std::uint32_t root_;
  std::vector<std::uint32_t> input_indices_;  ///< The artificial arcs follow those that this lists.
  std::vector<Arc> arcs_;
  std::vector<Load> loads_;
  std::vector<ArcState> states_;
  std::vector<Vertex> vertices_;
  std::vector<std::uint64_t> potentials_;  ///< Modulo 2^64.
  std::vector<std::uint32_t> pending_;
  std::size_t next_arc_ = 0;
};

}  // namespace

Circulation solve_circulation(std::size_t vertex_count, std::uint32_t root, std::span<const FlowArc> arcs) {
  return NetworkSimplex(vertex_count, root, arcs).solve_circulation();
}

}  // namespace crossflow
