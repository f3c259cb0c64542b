#include "prices/price_coordinator.hpp"

#include "prices/local_planner.hpp"
#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

/// A lower sequence within this time was overtaken on another path. A later one comes from a restarted node.
constexpr Duration kReorderWindow = 500ms;
/// Several refresh intervals. Expiry only frees memory: a satellite leaves the plan as soon as its links do.
constexpr Duration kReportLifetime = 60s;
/// After a longer pause, another coordinator may have moved the prices.
constexpr Duration kPriceLifetime = 1s;
constexpr int kMaxRoundsPerPeriod = 4;

bool are_within_jump(std::int32_t first_code, std::int32_t second_code) {
  return std::abs(decode_price(first_code) - decode_price(second_code)) <= kBoundaryPriceJump;
}

}  // namespace

PriceCoordinator::PriceCoordinator(NodeId id, Duration round_period, TimePoint now)
    : id_(id), round_period_(round_period), round_time_(now - round_period) {}

Result<> PriceCoordinator::handle_reports(const std::string& reports, TimePoint now) {
  proto::ReportList list;
  RETURN_IF_ERROR(parse_report_list(reports, list));
  for (const proto::Report& report : list.reports()) handle_report(report, now);
  return {};
}

void PriceCoordinator::handle_report(const proto::Report& report, TimePoint now) {
  const bool has_links = report.base_sequence() == 0;
  if (!members_.contains(report.node())) {
    if (!has_links || (members_.size() >= kMaxPlannedMembers - 1 && report.node() != id_)) return;
  }
  Member& member = members_[report.node()];
  if (report.sequence() < member.sequence && now - member.report_time < kReorderWindow) return;
  if (has_links) {
    member.links_sequence = report.sequence();
    member.links.clear();
    for (const proto::ReportedLink& link : report.links()) {
      member.links.push_back({link.port(),
                              link.has_peer() ? std::optional(link.peer()) : std::nullopt,
                              {decode_magnitude(link.outward_capacity()), decode_magnitude(link.inward_capacity())}});
    }
  } else if (member.links_sequence < report.base_sequence() ||
             report.boundary_prices_size() != std::ssize(member.boundary_price_codes)) {
    return;  // The sender repeats its links when it gets no acknowledgement.
  }
  member.id = report.node();
  member.sequence = report.sequence();
  member.report_time = now;
  has_price_jump_ |= !std::ranges::equal(member.boundary_price_codes, report.boundary_prices(), are_within_jump);
  member.boundary_price_codes.assign(report.boundary_prices().begin(), report.boundary_prices().end());
  has_price_jump_ |= is_price_jump(member.price, decode_price(report.price()));
  if (!member.index || now - round_time_ > kPriceLifetime) member.price = decode_price(report.price());
  member.claims.clear();
  for (int index = 0; index < report.claims_size(); index += kMagnitudesPerClaim) {
    const FlowClaim claim{decode_magnitude(report.claims(index)), decode_magnitude(report.claims(index + 1)),
                          decode_magnitude(report.claims(index + 2))};
    if (claim.demand > 0) member.claims.push_back(claim);
  }
  has_new_report_ = true;
}

OptionalTime PriceCoordinator::get_wake_time() const {
  if (!has_new_report_) return std::nullopt;
  return round_time_ + round_period_ / (has_price_jump_ ? kMaxRoundsPerPeriod : 1);
}

PriceCoordinator::Round PriceCoordinator::run_round(const FleetScales& scales, TimePoint now) {
  has_new_report_ = false;
  has_price_jump_ = false;
  round_time_ = now;
  std::erase_if(members_, [&](const auto& entry) { return now - entry.second.report_time > kReportLifetime; });
  if (!members_.contains(id_)) return {};

  const std::vector<Member*> members = find_connected_members();
  std::vector<double> prices(members.size());
  std::ranges::transform(members, prices.begin(), &Member::price);
  Round round;
  round.outcome = solve_prices(build_problem(members, scales), prices);
  for (Member* member : members) member->price = prices[*member->index];
  round.plan = build_plan(*members.front(), scales);
  return round;
}

// A breadth-first search, whose tree also carries the plan.
std::vector<PriceCoordinator::Member*> PriceCoordinator::find_connected_members() {
  for (auto& [id, member] : members_) {
    member.index.reset();
    member.children.clear();
  }
  std::vector<Member*> connected{&members_.at(id_)};
  connected.front()->index = 0;
  for (std::size_t index = 0; index < connected.size(); ++index) {
    Member& member = *connected[index];
    for (MemberLink& link : member.links) {
      link.interior_peer = nullptr;
      const auto entry = link.peer ? members_.find(*link.peer) : members_.end();
      if (entry == members_.end()) continue;
      Member& peer = entry->second;
      if (std::ranges::none_of(peer.links, [&](const MemberLink& other) { return other.peer == member.id; })) continue;
      link.interior_peer = &peer;
      if (peer.index) continue;
      peer.index = connected.size();
      connected.push_back(&peer);
      member.children.push_back(&peer);
    }
  }
  return connected;
}

PriceProblem PriceCoordinator::build_problem(std::span<Member* const> members, const FleetScales& scales) {
  PriceProblem problem{.reference_level = scales.reference_level, .price_offset = scales.price_offset};
  for (const Member* member : members) {
    const std::size_t node = *member->index;
    if (!member->claims.empty()) problem.sources.push_back({node, member->claims});
    for (const MemberLink& link : member->links) {
      if (!link.peer) {
        problem.boundaries.push_back({node, 0, LinkLaw::for_whole_link(link.capacity, scales.rate_scale)});
      } else if (link.interior_peer == nullptr) {
        const double price = decode_price(member->boundary_price_codes[link.port]);
        problem.boundaries.push_back({node, price, LinkLaw::for_half_link(link.capacity, scales.rate_scale)});
      } else if (node < *link.interior_peer->index) {
        problem.edges.push_back(
            {node, *link.interior_peer->index, LinkLaw::for_whole_link(link.capacity, scales.rate_scale)});
      }
    }
  }
  return problem;
}

proto::Plan PriceCoordinator::build_plan(const Member& member, const FleetScales& scales) {
  proto::Plan plan;
  plan.set_report_sequence(member.sequence);
  plan.mutable_boundary_prices()->Add(member.boundary_price_codes.begin(), member.boundary_price_codes.end());
  for (const MemberLink& link : member.links) {
    if (link.interior_peer == nullptr) continue;
    const LinkLaw law = LinkLaw::for_half_link(link.capacity, scales.rate_scale);
    const double price = law.compute_equivalent_boundary_price(member.price, link.interior_peer->price);
    plan.set_boundary_prices(static_cast<int>(link.port), encode_price(price));
    plan.set_interior_port_mask(plan.interior_port_mask() | std::uint64_t{1} << link.port);
  }
  for (const Member* child : member.children) {
    proto::ChildPlan& child_plan = *plan.add_children();
    child_plan.set_node(child->id);
    child_plan.set_plan(build_plan(*child, scales).SerializeAsString());
  }
  return plan;
}

}  // namespace crossflow::prices
