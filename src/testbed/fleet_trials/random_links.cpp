#include "testbed/fleet_trials/random_links.hpp"

#include <algorithm>
#include <map>
#include <numbers>
#include <utility>

#include "testbed/fleet_trials/walker_shell.hpp"

namespace crossflow {
namespace {

using std::numbers::pi;

// Terminal 0 faces terminal 1 of the next satellite in the plane, and terminal 2 a terminal 3 in the next plane.
constexpr PortIndex kInPlaneTerminal = 0;
constexpr PortIndex kCrossPlaneTerminal = 2;
constexpr PortIndex kDownlinkTerminal = 4;

/// A terminal that pairs with the nearest free one of `peers` whenever it is free.
struct Pairing {
  LinkEnd terminal;
  std::vector<LinkEnd> peers;
};

class LinkGenerator {
 public:
  LinkGenerator(const FleetParameters& fleet, RandomChoices& random)
      : fleet_(fleet),
        random_(random),
        satellite_count_(fleet.get_satellite_count()),
        // The scorer solves the shares once for each distinct transition time.
        time_step_s_(satellite_count_ <= 64 ? 0.125 : 0.5) {}

  std::vector<ScenarioLink> generate_links() && {
    if (fleet_.topology == FleetTopology::Orbits) draw_geometry();
    add_crosslink_pairings();
    add_downlink_pairings();
    for (std::size_t step = 0; step * time_step_s_ < fleet_.duration_s; ++step) {
      for (const Pairing& pairing : pairings_) pair_terminal(pairing, step * time_step_s_);
    }
    for (std::uint32_t index = 0; index < fleet_.cut_off_count; ++index) cut_off_region();
    return std::move(links_);
  }

 private:
  void draw_geometry() {
    const double inclination = random_.draw_uniform(45, 98) * pi / 180;
    shell_ = {fleet_.plane_count, fleet_.plane_size, fleet_.altitude_km, inclination};
    for (std::uint32_t index = 0; index < fleet_.station_count; ++index)
      sites_.push_back({std::asin(std::sin(inclination) * random_.draw_uniform(-1, 1)), random_.draw_uniform(-pi, pi)});
  }

  void add_pairing(LinkEnd terminal, NodeIndex first_peer, NodeIndex peer_count, PortIndex peer_terminal) {
    pairings_.push_back({terminal});
    for (NodeIndex index = 0; index < peer_count; ++index)
      pairings_.back().peers.push_back({first_peer + index, peer_terminal});
  }

  void add_crosslink_pairings() {
    const NodeIndex size = fleet_.plane_size;
    for (NodeIndex node = 0; node < satellite_count_; ++node) {
      const NodeIndex next_in_plane = node - node % size + (node + 1) % size;
      if (next_in_plane > node || fleet_.topology != FleetTopology::Chain)
        add_pairing({node, kInPlaneTerminal}, next_in_plane, 1, kInPlaneTerminal + 1);
      const NodeIndex in_next_plane = (node + size) % satellite_count_;
      if (fleet_.topology == FleetTopology::Grid)
        add_pairing({node, kCrossPlaneTerminal}, in_next_plane, 1, kCrossPlaneTerminal + 1);
      if (shell_) add_pairing({node, kCrossPlaneTerminal}, in_next_plane - node % size, size, kCrossPlaneTerminal + 1);
    }
  }

  void add_downlink_pairings() {
    const NodeIndex peer_count = fleet_.has_clustered_downlinks ? fleet_.get_antenna_count() : satellite_count_;
    for (NodeIndex station = 0; station < fleet_.station_count; ++station) {
      for (PortIndex antenna = 0; antenna < fleet_.antennas_per_station; ++antenna)
        add_pairing({satellite_count_ + station, antenna}, 0, peer_count, kDownlinkTerminal);
    }
  }

  /// Returns nullopt if `node` does not see `satellite`. Without orbits the delay, and so the nearest peer, is random.
  std::optional<double> find_delay_ms(NodeIndex node, NodeIndex satellite, double time_s) {
    const bool is_station = node >= satellite_count_;
    if (!shell_)
      return (is_station ? fleet_.downlink_delay_ms : fleet_.crosslink_delay_ms) * random_.draw_uniform(0.5, 1);
    return is_station ? shell_->find_downlink_delay_ms(satellite, sites_[node - satellite_count_], time_s)
                      : shell_->find_crosslink_delay_ms(node, satellite, time_s);
  }

  void pair_terminal(const Pairing& pairing, double time_s) {
    if (free_times_s_[pairing.terminal] > time_s) return;
    std::optional<std::pair<double, LinkEnd>> nearest;
    for (const LinkEnd& peer : pairing.peers) {
      if (free_times_s_[peer] > time_s) continue;
      const std::optional<double> delay_ms = find_delay_ms(pairing.terminal.node, peer.node, time_s);
      if (delay_ms && (!nearest || *delay_ms < nearest->first)) nearest = {*delay_ms, peer};
    }
    if (!nearest) return;
    const auto [delay_ms, peer] = *nearest;
    ScenarioLink link{time_s, draw_end_s(pairing.terminal.node, peer.node, time_s), peer, pairing.terminal};
    const double acquisition_s = random_.draw_log_uniform(0.1, std::min(15.0, fleet_.min_lifetime_s.value_or(15)));
    free_times_s_[link.a] = free_times_s_[link.b] = link.end_s + acquisition_s;
    if (time_s > 0) {
      link.is_planned = random_.draw_event(0.9);
      if (random_.draw_event(0.1)) link.planned_start_s = time_s - round_up_time(random_.draw_uniform(0, 3));
    }
    if (random_.draw_event(0.15)) link.planned_end_s = link.end_s + round_up_time(random_.draw_log_uniform(1, 60));
    add_link(link, delay_ms);
  }

  double draw_end_s(NodeIndex node, NodeIndex satellite, double start_s) {
    double end_s = 2 * fleet_.duration_s;
    if (fleet_.min_lifetime_s) {
      // A link that is up at time 0 has started earlier.
      const double remaining_fraction = start_s == 0 ? random_.draw_uniform(0.01, 1) : 1;
      end_s = round_up_time(start_s + *fleet_.min_lifetime_s * random_.draw_uniform(1, 3) * remaining_fraction);
    }
    for (int second = 1; shell_ && start_s + second < std::min(end_s, fleet_.duration_s); ++second) {
      if (!find_delay_ms(node, satellite, start_s + second)) return start_s + second;
    }
    return end_s;
  }

  void add_link(ScenarioLink link, double delay_ms) {
    const bool is_downlink = link.b.node >= satellite_count_;
    const auto make_rate = [&](double mbps) {
      return round_rate(std::max(mbps, is_downlink ? fleet_.min_downlink_mbps : fleet_.min_crosslink_mbps));
    };
    const double mbps =
        (is_downlink ? fleet_.downlink_mbps : fleet_.crosslink_mbps) / random_.draw_log_uniform(1, fleet_.rate_spread);
    link.conditions.rate = make_rate(mbps);
    link.conditions.delay = from_seconds(round_to_thousandths(delay_ms) / 1000);
    link.conditions.loss = round_to_thousandths(fleet_.max_loss * random_.draw_uniform(0.1, 1));
    if (random_.draw_event(0.5))
      link.conditions.mean_fade = from_seconds(round_to_thousandths(fleet_.max_fade_ms) / 1000);
    if (is_downlink) link.reverse_rate = round_rate(fleet_.uplink_mbps);
    if (random_.draw_event(fleet_.hidden_bottleneck_fraction)) {
      link.planned_rate = link.conditions.rate;
      const double onset_s = round_up_time(random_.draw_uniform(-1, 1) * fleet_.duration_s);
      if (onset_s > link.start_s && onset_s < link.end_s) {
        links_.push_back(link);
        links_.back().end_s = link.start_s = onset_s;
      }
      link.conditions.rate = make_rate(mbps * random_.draw_log_uniform(0.04, 0.7));
    }
    links_.push_back(link);
  }

  /// Interrupts, without notice, every link that leaves a range of satellites.
  void cut_off_region() {
    const NodeIndex first = random_.draw_below(satellite_count_);
    const NodeIndex count = random_.draw_log_integer(1, satellite_count_);
    const double start_s = round_up_time(random_.draw_uniform(0, 0.8) * fleet_.duration_s);
    const double end_s = start_s + round_up_time(random_.draw_log_uniform(0.5, 60));
    const auto is_inside = [&](LinkEnd end) {
      return end.node < satellite_count_ && (end.node + satellite_count_ - first) % satellite_count_ < count;
    };
    for (ScenarioLink link : std::exchange(links_, {})) {
      if (is_inside(link.a) != is_inside(link.b) && link.start_s < end_s && link.end_s > start_s) {
        if (link.start_s < start_s) {
          links_.push_back(link);
          links_.back().planned_end_s = link.planned_end_s.value_or(link.end_s);
          links_.back().end_s = start_s;
        }
        link.planned_start_s = std::max(start_s, link.start_s);
        link.start_s = end_s;
      }
      if (link.start_s < link.end_s) links_.push_back(link);
    }
  }

  [[nodiscard]] double round_up_time(double time_s) const { return std::ceil(time_s / time_step_s_) * time_step_s_; }

  const FleetParameters& fleet_;
  RandomChoices& random_;
  NodeIndex satellite_count_;
  double time_step_s_;
  std::optional<WalkerShell> shell_;
  std::vector<GroundSite> sites_;
  std::vector<Pairing> pairings_;
  std::map<LinkEnd, double> free_times_s_;
  std::vector<ScenarioLink> links_;
};

}  // namespace

std::vector<ScenarioLink> draw_links(const FleetParameters& fleet, RandomChoices& random) {
  return LinkGenerator(fleet, random).generate_links();
}

}  // namespace crossflow
