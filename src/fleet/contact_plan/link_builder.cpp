#include "fleet/contact_plan/link_builder.hpp"

#include <algorithm>
#include <queue>
#include <span>
#include <unordered_map>

#include "base/core/prefetch.hpp"

namespace crossflow {
namespace {

template <typename Value>
using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

const char* find_skip_reason(DtnNodePair nodes, const DtnContact& contact, std::int64_t origin_s,
                             const LinkAssumptions& assumptions) {
  if (contact.end_s <= contact.start_s) return "it does not end after its start";
  if (nodes.first == nodes.second) return "it leads from a node to itself";
  if (contact.end_s <= origin_s) return "it ends before the epoch";
  if (assumptions.stations.contains(nodes.first) && assumptions.stations.contains(nodes.second))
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

/// The contacts of one node pair that are not yet part of a link, ordered by start.
struct PairCursor {
  DtnNodePair nodes;
  std::span<const DtnContact> contacts;

  /// Requests the contacts of the next link, and the one after them. They have left the cache since the last link.
  [[gnu::always_inline]] void prefetch_contacts() const {
    prefetch_bytes(reinterpret_cast<const std::uint8_t*>(contacts.data()),
                   std::min(contacts.size_bytes(), 5 * sizeof(DtnContact)));
  }
};

/// Consumes the contacts up to the next gap, and appends a row for each interval of constant conditions.
void take_contiguous_links(PairCursor& cursor, const LinkAssumptions& assumptions, DtnPlan& plan,
                           std::vector<ImportedLink>& links) {
  std::span<const DtnContact>& contacts = cursor.contacts;
  auto [node_a, node_b] = cursor.nodes;
  const bool is_reversed = assumptions.stations.contains(node_a);
  if (is_reversed) std::swap(node_a, node_b);
  ActiveContacts directions[2];
  for (std::int64_t time_s = contacts.front().start_s;;) {
    for (; !contacts.empty() && contacts.front().start_s == time_s; contacts = contacts.subspan(1)) {
      ActiveContacts& direction = directions[contacts.front().is_reversed == is_reversed ? 0 : 1];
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
      link.ends[side].send_rate_mbps = contact->rate_mbps;
      link.light_time_s = std::max(link.light_time_s, contact->light_time_s);
    }
    time_s = link.end_s;

    const double max_rate_mbps = std::max(link.ends[0].send_rate_mbps, link.ends[1].send_rate_mbps);
    if (max_rate_mbps == 0) return;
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

using TerminalAllocators = std::unordered_map<DtnNodeNumber, TerminalAllocator>;

/// `rows` join one node pair without a gap, so they are one link and keep their terminals.
void assign_terminals(std::span<ImportedLink> rows, const std::set<DtnNodeNumber>& stations,
                      TerminalAllocators& allocators) {
  using enum TerminalAllocator::Use;
  const bool is_downlink = stations.contains(rows.front().ends[1].node);
  for (const std::size_t side : {0, 1}) {
    const auto use = is_downlink ? (side == 0 ? Downlink : Antenna) : Crosslink;
    const std::uint32_t terminal =
        allocators[rows.front().ends[side].node].allocate_terminal(use, rows.front().start_s, rows.back().end_s);
    for (ImportedLink& row : rows) row.ends[side].terminal = terminal;
  }
}

struct IsLaterRow {
  bool operator()(const ImportedLink& first, const ImportedLink& second) const {
    return std::tie(first.start_s, first.ends[0].node, first.ends[1].node) >
           std::tie(second.start_s, second.ends[0].node, second.ends[1].node);
  }
};

}  // namespace

void normalize_contacts(DtnPlan& plan, std::int64_t origin_s, const LinkAssumptions& assumptions) {
  for (auto& [nodes, contacts] : plan.contacts) {
    std::erase_if(contacts, [&](const DtnContact& contact) {
      const char* const reason = find_skip_reason(nodes, contact, origin_s, assumptions);
      if (reason != nullptr) plan.record_skip(contact.position, reason);
      return reason != nullptr;
    });
    for (DtnContact& contact : contacts) {
      contact.start_s = std::max(contact.start_s, origin_s) - origin_s;
      contact.end_s -= origin_s;
      if (contact.rate_mbps == 0) contact.rate_mbps = assumptions.unlimited_rate_mbps;
    }
    // A merge sort, because two concatenated sorted directions are a worst case of std::sort.
    std::ranges::stable_sort(contacts, {},
                             [](const DtnContact& contact) { return std::pair(contact.start_s, contact.position); });
  }
  std::erase_if(plan.contacts, [](const auto& entry) { return entry.second.empty(); });
}

void visit_links(DtnPlan& plan, const LinkAssumptions& assumptions,
                 const std::function<void(const ImportedLink&)>& visit_link) {
  std::vector<PairCursor> cursors;
  MinHeap<std::pair<std::int64_t, std::size_t>> next_starts;  // With the index in `cursors`.
  for (const auto& [nodes, contacts] : plan.contacts) {
    next_starts.emplace(contacts.front().start_s, cursors.size());
    cursors.push_back({nodes, contacts});
  }
  TerminalAllocators allocators;
  std::priority_queue<ImportedLink, std::vector<ImportedLink>, IsLaterRow> pending_rows;
  for (std::vector<ImportedLink> rows; !next_starts.empty(); rows.clear()) {
    const std::size_t index = next_starts.top().second;
    next_starts.pop();
    if (!next_starts.empty()) cursors[next_starts.top().second].prefetch_contacts();
    take_contiguous_links(cursors[index], assumptions, plan, rows);
    if (!cursors[index].contacts.empty()) next_starts.emplace(cursors[index].contacts.front().start_s, index);
    assign_terminals(rows, assumptions.stations, allocators);
    for (const ImportedLink& row : rows) pending_rows.push(row);
    const std::int64_t next_start_s = next_starts.empty() ? INT64_MAX : next_starts.top().first;
    for (; !pending_rows.empty() && pending_rows.top().start_s < next_start_s; pending_rows.pop())
      visit_link(pending_rows.top());
  }
}

}  // namespace crossflow
