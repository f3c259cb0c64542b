#include "contact_plan/link_builder.hpp"

#include <algorithm>
#include <queue>
#include <span>
#include <unordered_map>

namespace crossflow {
namespace {

template <typename Value>
using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

std::pair<DtnNodeNumber, DtnNodeNumber> get_node_pair(const DtnContact& contact) {
  return std::minmax(contact.source, contact.destination);
}

const char* find_skip_reason(const DtnContact& contact, std::int64_t origin_s, const LinkAssumptions& assumptions) {
  if (contact.end_s <= contact.start_s) return "it does not end after its start";
  if (contact.source == contact.destination) return "it leads from a node to itself";
  if (contact.end_s <= origin_s) return "it ends before the epoch";
  if (assumptions.stations.contains(contact.source) && assumptions.stations.contains(contact.destination))
    return "it joins two stations";
  return nullptr;
}

/// The contacts of one direction that have started, by rate. Ended ones are removed once they reach the top.
class ActiveContacts {
 public:
  void add_contact(const DtnContact& contact) { contacts_.push(&contact); }

  const DtnContact* find_fastest(std::int64_t time_s) {
    while (!contacts_.empty() && contacts_.top()->end_s <= time_s) contacts_.pop();
    return contacts_.empty() ? nullptr : contacts_.top();
  }

 private:
  struct IsSlower {
    bool operator()(const DtnContact* first, const DtnContact* second) const {
      return first->rate_mbps < second->rate_mbps;
    }
  };
  std::priority_queue<const DtnContact*, std::vector<const DtnContact*>, IsSlower> contacts_;
};

/// Sweeps the contacts of one node pair, ordered by start, and appends a row for each interval of constant conditions.
void append_pair_links(std::span<const DtnContact> contacts, const LinkAssumptions& assumptions, DtnPlan& plan,
                       std::vector<ImportedLink>& links) {
  auto [node_a, node_b] = get_node_pair(contacts.front());
  if (assumptions.stations.contains(node_a)) std::swap(node_a, node_b);
  ActiveContacts directions[2];
  for (std::int64_t time_s = contacts.front().start_s; time_s != INT64_MAX;) {
    for (; !contacts.empty() && contacts.front().start_s == time_s; contacts = contacts.subspan(1)) {
      ActiveContacts& direction = directions[contacts.front().source == node_a ? 0 : 1];
      if (const DtnContact* other = direction.find_fastest(time_s)) {
        plan.record_warning(
            contacts.front().position,
            fmt::format("it overlaps {} {}; they are merged at the higher rate", plan.position_name, other->position));
      }
      direction.add_contact(contacts.front());
    }
    ImportedLink link{time_s, contacts.empty() ? INT64_MAX : contacts.front().start_s, {{{node_a}, {node_b}}}};
    for (const std::size_t side : {0, 1}) {
      const DtnContact* contact = directions[side].find_fastest(time_s);
      if (contact == nullptr) continue;
      link.end_s = std::min(link.end_s, contact->end_s);
      link.ends[side].send_rate_mbps = *contact->rate_mbps;
      link.light_time_s = std::max(link.light_time_s, contact->light_time_s.value_or(0));
    }
    time_s = link.end_s;

    const double max_rate_mbps = std::max(link.ends[0].send_rate_mbps, link.ends[1].send_rate_mbps);
    if (max_rate_mbps == 0) continue;
    for (ImportedLink::End& end : link.ends) {
      if (end.send_rate_mbps > 0) continue;
      end.send_rate_mbps = std::min(max_rate_mbps, assumptions.return_rate_mbps);
      link.is_one_way = true;
    }
    if (!links.empty() && links.back().end_s == link.start_s && links.back().ends == link.ends &&
        links.back().light_time_s == link.light_time_s) {
      links.back().end_s = link.end_s;
    } else {
      links.push_back(link);
    }
  }
}

/// Gives each link the lowest terminal that is free at its start. Links arrive in the order of their starts.
class TerminalAllocator {
 public:
  enum class Use : std::uint8_t { Crosslink, Downlink, Antenna };

  std::uint32_t allocate_terminal(Use use, std::int64_t start_s, std::int64_t end_s) {
    if (use == Use::Downlink && downlink_end_s_ <= start_s) {
      downlink_end_s_ = end_s;
      return kImportedDownlinkTerminal;
    }
    for (; !busy_terminals_.empty() && busy_terminals_.top().first <= start_s; busy_terminals_.pop())
      free_terminals_.push(busy_terminals_.top().second);
    if (free_terminals_.empty()) {
      if (use != Use::Antenna && next_terminal_ == kImportedDownlinkTerminal) ++next_terminal_;
      free_terminals_.push(next_terminal_++);
    }
    const std::uint32_t terminal = free_terminals_.top();
    free_terminals_.pop();
    busy_terminals_.emplace(end_s, terminal);
    return terminal;
  }

 private:
  std::int64_t downlink_end_s_ = 0;
  std::uint32_t next_terminal_ = 0;
  MinHeap<std::uint32_t> free_terminals_;
  MinHeap<std::pair<std::int64_t, std::uint32_t>> busy_terminals_;  // By the end of their links.
};

/// `links` are ordered by node pair, then start. Rows without a gap are one link and keep their terminals.
void assign_terminals(std::span<ImportedLink> links, const std::set<DtnNodeNumber>& stations) {
  struct Run {
    std::int64_t start_s;
    std::span<ImportedLink> rows;
  };
  std::vector<Run> runs;
  while (!links.empty()) {
    const auto last_row = std::ranges::adjacent_find(links, [](const ImportedLink& row, const ImportedLink& next) {
      return row.end_s != next.start_s || row.ends[0].node != next.ends[0].node ||
             row.ends[1].node != next.ends[1].node;
    });
    const std::size_t row_count = std::min<std::size_t>(last_row - links.begin() + 1, links.size());
    runs.push_back({links.front().start_s, links.first(row_count)});
    links = links.subspan(row_count);
  }
  std::ranges::stable_sort(runs, {}, &Run::start_s);

  using enum TerminalAllocator::Use;
  std::unordered_map<DtnNodeNumber, TerminalAllocator> allocators;
  for (const auto& [start_s, rows] : runs) {
    const bool is_downlink = stations.contains(rows.front().ends[1].node);
    for (const std::size_t side : {0, 1}) {
      const auto use = is_downlink ? (side == 0 ? Downlink : Antenna) : Crosslink;
      const std::uint32_t terminal =
          allocators[rows.front().ends[side].node].allocate_terminal(use, start_s, rows.back().end_s);
      for (ImportedLink& row : rows) row.ends[side].terminal = terminal;
    }
  }
}

}  // namespace

std::vector<ImportedLink> build_links(DtnPlan& plan, std::int64_t origin_s, const LinkAssumptions& assumptions) {
  std::erase_if(plan.contacts, [&](const DtnContact& contact) {
    const char* const reason = find_skip_reason(contact, origin_s, assumptions);
    if (reason != nullptr) plan.record_skip(contact.position, reason);
    return reason != nullptr;
  });
  for (DtnContact& contact : plan.contacts) {
    contact.start_s = std::max(contact.start_s, origin_s) - origin_s;
    contact.end_s -= origin_s;
    contact.rate_mbps = contact.rate_mbps.value_or(assumptions.unlimited_rate_mbps);
  }
  std::ranges::sort(plan.contacts, {}, [](const DtnContact& contact) {
    return std::tuple(get_node_pair(contact), contact.start_s, contact.position);
  });

  std::vector<ImportedLink> links;
  for (auto first = plan.contacts.cbegin(), last = first; first != plan.contacts.cend(); first = last) {
    while (last != plan.contacts.cend() && get_node_pair(*last) == get_node_pair(*first)) ++last;
    append_pair_links({first, last}, assumptions, plan, links);
  }
  assign_terminals(links, assumptions.stations);
  std::ranges::sort(links, {}, [](const ImportedLink& link) {
    return std::tuple(link.start_s, link.ends[0].node, link.ends[1].node);
  });
  return links;
}

}  // namespace crossflow
