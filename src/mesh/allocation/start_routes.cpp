#include "mesh/allocation/start_routes.hpp"

#include <limits>
#include <utility>

#include "base/core/random.hpp"
#include "mesh/allocation/spare_routes.hpp"

namespace crossflow {
namespace {

/// What a hop adds to its link's delay, for polls and the repair of losses.
constexpr Duration kHopDelay = 20ms;
/// Each label lengthens each link by up to this part, so that the trees share few links.
constexpr double kLengthJitter = 0.3;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

class StartRouteFinder {
 public:
  StartRouteFinder(std::span<const MeshLink> links, std::span<const BytesPerSecond> allocated_rates,
                   std::span<SatelliteAllocation> satellites)
      : links_(links), satellites_(satellites), ground_(static_cast<std::uint32_t>(satellites.size())) {
    for (std::size_t index = 0; index < links.size(); ++index) {
      spare_rates_.push_back(get_usable_rate(links[index], links[index].capacity - allocated_rates[index]));
      if (links[index].to == ground_) downlinks_.push_back(index);
    }
  }

  void write_routes() {
    for (std::size_t label = 0; label < std::min(kDownlinkLabelCount, downlinks_.size()); ++label) add_tree(label);
    for (std::size_t first = 0, end = 0; first < links_.size(); first = end) {
      while (end < links_.size() && links_[end].from == links_[first].from) ++end;
      pack_routes(list_candidates(first, end), satellites_[links_[first].from]);
    }
  }

 private:
  /// From a vertex to the ground.
  struct Path {
    std::uint32_t first_link = 0;
    std::uint32_t next_vertex = 0;
    std::uint32_t hop_count = UINT32_MAX;
    Duration delay{};
  };
  struct LabelTree {
    std::uint8_t label = 0;
    std::vector<Path> paths;  ///< By vertex.
  };
  struct Candidate {
    Duration delay{};
    const LabelTree* tree = nullptr;
    std::size_t first_link = 0;
  };

  void add_tree(std::size_t label) {
    const auto get_length = [&](std::size_t index) {
      return spare_rates_[index] > 0 ? 1 / spare_rates_[index] : kInfinity;
    };
    std::vector<std::size_t> downlinks;
    for (std::size_t index = label; index < downlinks_.size(); index += kDownlinkLabelCount) {
      if (spare_rates_[downlinks_[index]] > 0) downlinks.push_back(downlinks_[index]);
    }
    if (downlinks.empty()) return;
    std::vector<PathArc> reversed_arcs;
    for (std::size_t index = 0; const MeshLink& link : links_) {
      const bool is_excluded = link.to == ground_ && !std::ranges::binary_search(downlinks, index);
      const double factor = 1 + kLengthJitter * static_cast<double>(derive_seed(label, index) % 64) / 64;
      reversed_arcs.push_back({link.to, link.from, is_excluded ? kInfinity : factor * get_length(index)});
      ++index;
    }
    const PathTree tree = find_shortest_paths(ground_ + 1, reversed_arcs, ground_);
    std::vector<Path> paths(ground_ + 1);
    paths[ground_].hop_count = 0;
    for (const std::uint32_t vertex : std::span(tree.vertices).subspan(1)) {
      const auto index = static_cast<std::uint32_t>(tree.last_arcs[vertex]);
      const Path& rest = paths[links_[index].to];
      paths[vertex] = {index, links_[index].to, rest.hop_count + 1, rest.delay + links_[index].delay + kHopDelay};
    }
    trees_.push_back({static_cast<std::uint8_t>(label), std::move(paths)});
  }

  template <typename Visit>
  void visit_links(const Candidate& candidate, Visit visit) const {
    std::size_t index = candidate.first_link;
    for (std::uint32_t vertex = links_[index].to; vertex != ground_; vertex = candidate.tree->paths[vertex].next_vertex)
      visit(std::exchange(index, candidate.tree->paths[vertex].first_link));
    visit(index);
  }

  /// Returns the paths that begin with one of a satellite's links and do not return to it, shortest first.
  [[nodiscard]] std::vector<Candidate> list_candidates(std::size_t first_link, std::size_t end_link) const {
    std::vector<Candidate> candidates;
    for (std::size_t first = first_link; first < end_link; ++first) {
      for (const LabelTree& tree : trees_) {
        const MeshLink& link = links_[first];
        if (spare_rates_[first] == 0 || tree.paths[link.to].hop_count >= kMaxStartRouteHops) continue;
        std::uint32_t vertex = link.to;
        while (tree.paths[vertex].hop_count > tree.paths[link.from].hop_count) vertex = tree.paths[vertex].next_vertex;
        if (vertex != link.from)
          candidates.push_back({link.delay + kHopDelay + tree.paths[link.to].delay, &tree, first});
      }
    }
    std::ranges::stable_sort(candidates, {}, &Candidate::delay);
    return candidates;
  }

  /// Gives each candidate in turn the capacity that the earlier ones leave, and then restores `spare_rates_`.
  void pack_routes(const std::vector<Candidate>& candidates, SatelliteAllocation& satellite) {
    std::vector<std::pair<std::size_t, BytesPerSecond>> previous_rates;
    for (const Candidate& candidate : candidates) {
      BytesPerSecond rate = spare_rates_[candidate.first_link];
      if (rate == 0) continue;
      visit_links(candidate, [&](std::size_t index) { rate = std::min(rate, spare_rates_[index]); });
      if (rate == 0) continue;
      const std::uint8_t label = candidate.tree->label;
      visit_links(candidate, [&](std::size_t index) {
        previous_rates.emplace_back(index, spare_rates_[index]);
        spare_rates_[index] = get_usable_rate(links_[index], spare_rates_[index] - rate);
        if (index != candidate.first_link && links_[index].to != ground_)
          satellites_[links_[index].from].label_ports[label] = links_[index].port;
      });
      satellite.start_routes.push_back(
          {links_[candidate.first_link].port, label, Rate::from_bytes_per_second(rate), candidate.delay});
      if (satellite.start_routes.size() == kMaxStartRoutes) break;
    }
    for (; !previous_rates.empty(); previous_rates.pop_back())
      spare_rates_[previous_rates.back().first] = previous_rates.back().second;
  }

  std::span<const MeshLink> links_;
  std::span<SatelliteAllocation> satellites_;
  std::uint32_t ground_;
  std::vector<BytesPerSecond> spare_rates_;  ///< By link.
  std::vector<std::size_t> downlinks_;
  std::vector<LabelTree> trees_;
};

}  // namespace

void write_start_routes(std::span<const MeshLink> links, std::span<const BytesPerSecond> allocated_rates,
                        std::span<SatelliteAllocation> satellites) {
  StartRouteFinder(links, allocated_rates, satellites).write_routes();
}

}  // namespace crossflow
