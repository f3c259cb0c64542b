#include "mesh/forwarding/multipath_egress.hpp"

#include <utility>

#include "mesh/forwarding/path_code.hpp"

namespace crossflow {
namespace {

/// What redundant symbols may use of a link (journal/path-redundancy.md). Both together leave every tenant more than
/// the promised 80% of its share.
constexpr double kLinkFraction = 0.01;
constexpr double kUrgentLinkFraction = 0.08;
/// A batch leaves its path rather than wait this long for a link.
constexpr Duration kMaxLinkWait = 100ms;
/// A smaller share is not worth the extra mixture and the handoffs of a further path.
constexpr std::size_t kMinRowsPerPath = 4;

struct PathLabel {
  std::uint8_t slot = 0;
  bool is_redundant = false;
  bool is_urgent = false;
};

constexpr unsigned kRedundantFlag = 0x40;
constexpr unsigned kUrgentFlag = 0x80;

std::uint8_t encode_label(PathLabel label) {
  return (label.slot + 1) | (label.is_redundant ? kRedundantFlag : 0) | (label.is_urgent ? kUrgentFlag : 0);
}

PathLabel decode_label(std::uint8_t value) {
  return {static_cast<std::uint8_t>(value % kRedundantFlag - 1), (value & kRedundantFlag) != 0,
          (value & kUrgentFlag) != 0};
}

}  // namespace

MultipathEgress::MultipathEgress(Egress& links, const ExitRoutes& routes, std::size_t port_count,
                                 std::size_t symbol_bytes, std::size_t path_count)
    : links_(links), routes_(routes), symbol_bytes_(symbol_bytes), path_count_(path_count), budgets_(port_count) {}

void MultipathEgress::send_batch(PortIndex port, SymbolBatch batch, TimePoint now) {
  // Cleared, because a failed link may return the batch.
  const Protection protection = std::exchange(batch.protection, Protection::None);
  const bool is_urgent = protection == Protection::Urgent;
  // A small file also uses grants and spare routes. Those batches are not express, but the file needs them too.
  if (!is_urgent && (protection == Protection::None || !batch.header.is_express))
    return links_.send_batch(port, std::move(batch), now);
  const std::size_t symbol_count = batch.get_symbol_count();
  const std::vector<const ExitRoute*> routes = select_routes(symbol_count, now);
  const std::size_t redundant_count = routes.size() < 2 ? 0 : count_redundant_symbols(symbol_count, routes.size());
  if (redundant_count == 0 || !admit_redundancy(*routes.back(), redundant_count, is_urgent, now)) {
    counters_.unprotected_symbols += symbol_count;
    return links_.send_batch(port, std::move(batch), now);
  }

  counters_.protected_symbols += symbol_count;
  counters_.redundant_symbols += redundant_count;
  std::vector<std::vector<SymbolBatch>> paths = encode_for_paths(std::move(batch), routes.size());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (SymbolBatch& part : paths[index]) {
      part.header.path_label = encode_label({routes[index]->peer_slot, index + 1 == paths.size(), is_urgent});
      links_.send_batch(routes[index]->port, std::move(part), now);
    }
  }
}

std::optional<RelayedBatch> MultipathEgress::relay_batch(RelayedBatch entry, TimePoint now) {
  BatchHeader& header = entry.batch.header;
  const std::size_t symbol_count = entry.batch.get_symbol_count();
  PathLabel label = decode_label(header.path_label);
  // The label of a returned batch names a slot of the failed peer. The hop limit ends a transient loop.
  const bool is_on_path = entry.credit_source && header.hop_count < kMaxExitRouteHops;
  const ExitRoute* route = is_on_path ? routes_.find_route(label.slot) : nullptr;
  const bool has_link = route != nullptr && find_link(*route, symbol_count, now);
  if (!has_link && !label.is_redundant) {
    header.path_label = 0;
    return entry;
  }

  links_.release_credit(entry.credit_source, symbol_count, now);
  if (!has_link || (label.is_redundant && !admit_redundancy(*route, symbol_count, label.is_urgent, now))) {
    counters_.dropped_redundant_symbols += symbol_count;
    return std::nullopt;
  }
  label.slot = route->peer_slot;
  header.path_label = encode_label(label);
  ++header.hop_count;
  counters_.relayed_symbols += symbol_count;
  links_.send_batch(route->port, std::move(entry.batch), now);
  return std::nullopt;
}

void MultipathEgress::add_counters(ForwarderCounters& counters) const {
  counters.disjoint_paths = routes_.get_disjoint_routes().size();
  counters.relayed_symbols += counters_.relayed_symbols;
  counters.protected_symbols += counters_.protected_symbols;
  counters.unprotected_symbols += counters_.unprotected_symbols;
  counters.redundant_symbols += counters_.redundant_symbols;
  counters.dropped_redundant_symbols += counters_.dropped_redundant_symbols;
}

std::optional<EgressLink> MultipathEgress::find_link(const ExitRoute& route, std::size_t symbol_count,
                                                     TimePoint now) const {
  const std::optional<EgressLink> link = links_.get_egress_link(route.port);
  return link && link->allowed_symbols >= symbol_count && link->ready_time <= now + kMaxLinkWait ? link : std::nullopt;
}

/// Charges the time on the route's slowest link. A fast first hop would admit what the downlink must then drop.
bool MultipathEgress::admit_redundancy(const ExitRoute& route, std::size_t symbol_count, bool is_urgent,
                                       TimePoint now) {
  const Duration link_time = symbol_count * symbol_bytes_ / route.rate;
  return budgets_[route.port][is_urgent ? 1 : 0].admit_symbols(link_time,
                                                               is_urgent ? kUrgentLinkFraction : kLinkFraction, now);
}

std::vector<const ExitRoute*> MultipathEgress::select_routes(std::size_t symbol_count, TimePoint now) const {
  const std::size_t max_count = std::min(path_count_, 1 + std::max<std::size_t>(1, symbol_count / kMinRowsPerPath));
  std::vector<const ExitRoute*> selected;
  for (const ExitRoute& route : routes_.get_disjoint_routes()) {
    // A slow route may only be the last, which carries no rows, because redundancy can be dropped on the way.
    if (selected.size() == max_count || (!selected.empty() && selected.back()->rate < selected.front()->rate / 2))
      break;
    // The links share the node's send memory, so each must have room for all parts.
    if (find_link(route, 2 * symbol_count, now)) selected.push_back(&route);
    if (selected.empty()) break;  // The rows would have to take a slower route than without protection.
  }
  return selected;
}

}  // namespace crossflow
