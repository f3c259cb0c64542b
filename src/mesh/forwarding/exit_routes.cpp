#include "mesh/forwarding/exit_routes.hpp"

#include <algorithm>
#include <utility>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/forwarding/exit_routes.pb.h"

namespace crossflow {
namespace {

/// Exceeds the variation of a link's estimates under 10% loss.
constexpr double kMetricTolerance = 1.25;

bool is_similar(const ExitLink& first, const ExitLink& second) {
  const auto is_near = [](auto left, auto right) {
    return left <= right * kMetricTolerance && right <= left * kMetricTolerance;
  };
  return first.peer == second.peer && is_near(first.delay, second.delay) && is_near(first.rate, second.rate);
}

bool share_downlink(const ExitRoute& first, const ExitRoute& second) {
  const auto get_downlink = [](std::span<const NodeId> nodes) { return nodes.last(nodes.size() > 1 ? 2 : 1); };
  return std::ranges::equal(get_downlink(first.nodes), get_downlink(second.nodes));
}

bool share_node(std::span<const NodeId> first, std::span<const NodeId> second) {
  return std::ranges::find_first_of(first, second) != first.end();
}

}  // namespace

ExitRoutes::ExitRoutes(NodeId id, std::size_t port_count, ByteCount typical_bytes)
    : id_(id), typical_bytes_(typical_bytes), ports_(port_count) {}

void ExitRoutes::set_link(PortIndex port, const std::optional<ExitLink>& link) {
  std::optional<ExitLink>& current = ports_[port].link;
  if (link && current ? is_similar(*link, *current) : !link && !current) return;
  current = link;
  has_changes_ = true;
}

void ExitRoutes::reset_session(PortIndex port) {
  ports_[port] = {};
  has_changes_ = true;
}

void ExitRoutes::handle_message(PortIndex port, ByteView message) {
  std::vector<ExitRoute>& routes = ports_[port].peer_routes;
  routes.clear();
  has_changes_ = true;
  const Result<exit_routes::Table> table = parse_protobuf<exit_routes::Table>(message);
  if (!table || table->slots_size() > int{kExitSlotCount}) return;
  for (int slot = 0; slot < table->slots_size(); ++slot) {
    const exit_routes::Route& route = table->slots(slot);
    if (route.nodes().empty() || route.nodes_size() >= int{kMaxExitRouteHops}) continue;
    if (std::ranges::count(route.nodes(), id_) > 0) continue;
    routes.push_back({port,
                      static_cast<std::uint8_t>(slot),
                      {route.nodes().begin(), route.nodes().end()},
                      route.delay_microseconds() * 1us,
                      Rate::from_bytes_and_duration(route.bytes_per_second(), 1s)});
  }
}

void ExitRoutes::update_routes() {
  if (!std::exchange(has_changes_, false)) return;
  const std::vector<ExitRoute> candidates = list_candidates();
  assign_slots(candidates);
  select_disjoint_routes(candidates);
}

std::optional<Bytes> ExitRoutes::make_message(PortIndex port) const {
  if (ports_[port].has_table || !ports_[port].link || ports_[port].link->is_downlink) return std::nullopt;
  exit_routes::Table table;
  for (const std::optional<ExitRoute>& route : slots_) {
    exit_routes::Route& encoded = *table.add_slots();
    if (!route) continue;
    encoded.mutable_nodes()->Add(route->nodes.begin(), route->nodes.end());
    encoded.set_delay_microseconds(static_cast<std::uint32_t>(route->delay / 1us));
    encoded.set_bytes_per_second(route->rate * 1s);
  }
  return encode_protobuf(table);
}

const ExitRoute* ExitRoutes::find_route(std::size_t slot) const {
  return slot < slots_.size() && slots_[slot] ? &*slots_[slot] : nullptr;
}

std::vector<ExitRoute> ExitRoutes::list_candidates() const {
  std::vector<ExitRoute> candidates;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const std::optional<ExitLink>& link = ports_[port].link;
    if (!link) continue;
    if (link->is_downlink) {
      candidates.push_back({port, 0, {link->peer}, link->delay, link->rate});
      continue;
    }
    for (ExitRoute route : ports_[port].peer_routes) {
      route.nodes.insert(route.nodes.begin(), link->peer);
      route.delay += link->delay;
      route.rate = std::min(route.rate, link->rate);
      candidates.push_back(std::move(route));
    }
  }
  std::ranges::stable_sort(candidates, {},
                           [&](const ExitRoute& route) { return route.delay + typical_bytes_ / route.rate; });
  return candidates;
}

void ExitRoutes::assign_slots(const std::vector<ExitRoute>& candidates) {
  std::vector<ExitRoute> best_routes;
  const auto find_best_route = [&](const ExitRoute& route) {
    return std::ranges::find_if(best_routes, [&](const ExitRoute& best) { return share_downlink(best, route); });
  };
  for (const ExitRoute& route : candidates) {
    if (best_routes.size() < kExitSlotCount && find_best_route(route) == best_routes.end())
      best_routes.push_back(route);
  }

  // A downlink keeps its slot, so that the labels that neighbors hold stay right.
  decltype(slots_) slots;
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    const auto route = slots_[slot] ? find_best_route(*slots_[slot]) : best_routes.end();
    if (route == best_routes.end()) continue;
    slots[slot] = std::move(*route);
    best_routes.erase(route);
  }
  for (ExitRoute& route : best_routes) *std::find(slots.begin(), slots.end(), std::nullopt) = std::move(route);

  if (slots == slots_) return;
  slots_ = std::move(slots);
  for (Port& port : ports_) port.has_table = false;
}

void ExitRoutes::select_disjoint_routes(const std::vector<ExitRoute>& candidates) {
  disjoint_routes_.clear();
  for (const bool may_share_station : {false, true}) {
    for (const ExitRoute& route : candidates) {
      const auto nodes = std::span(route.nodes).first(route.nodes.size() - (may_share_station ? 1 : 0));
      const auto overlaps = [&](const ExitRoute& other) {
        return other.port == route.port || share_node(nodes, other.nodes);
      };
      if (std::ranges::none_of(disjoint_routes_, overlaps)) disjoint_routes_.push_back(route);
    }
  }
}

}  // namespace crossflow
