#include "fleet/contact_plan/ion_schedule.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// The intervals of one direction, keyed by their start. They do not overlap.
using Timeline = std::map<std::int64_t, IonInterval>;

enum class IntervalKind : std::uint8_t { Contact, Range };

const IonInterval* find_overlap(const Timeline& timeline, std::int64_t start_s, std::int64_t end_s) {
  if (timeline.empty() || timeline.rbegin()->second.end_s <= start_s) return nullptr;  // Most plans are in time order.
  const auto later = timeline.lower_bound(end_s);
  return later != timeline.begin() && std::prev(later)->second.end_s > start_s ? &std::prev(later)->second : nullptr;
}

Result<> insert_interval(Timeline& timeline, const IonInterval& interval) {
  if (interval.end_s <= interval.start_s)
    return make_error(ErrorCode::InvalidArgument, "it does not end after its start");
  if (const IonInterval* other = find_overlap(timeline, interval.start_s, interval.end_s)) {
    return make_error(ErrorCode::InvalidArgument, "it overlaps line {}, so ION ignores it", other->line_number);
  }
  timeline.emplace_hint(timeline.end(), interval.start_s, interval);
  return {};
}

void apply_edit(Timeline& timeline, const IonEdit& edit, IntervalKind kind, DtnPlan& plan) {
  const auto [first, last] =
      edit.start_s ? timeline.equal_range(*edit.start_s) : std::pair(timeline.begin(), timeline.end());
  if (edit.start_s && first == last) {
    plan.record_warning(edit.line_number, "command ignored: nothing between these nodes starts at " + edit.start_text);
  }
  for (auto entry = first; entry != last; ++entry) {
    if (edit.value) {
      entry->second.value = *edit.value;
    } else if (kind == IntervalKind::Contact) {
      plan.record_skip(entry->second.line_number, fmt::format("line {} deletes it", edit.line_number));
    }
  }
  if (!edit.value) timeline.erase(first, last);
}

/// Removes the commands of `direction` from `table`, and returns their result.
Timeline take_timeline(IonCommandTable& table, DtnNodePair direction, IntervalKind kind, DtnPlan& plan) {
  Timeline timeline;
  const auto entry = table.extract(direction);
  if (!entry) return timeline;
  const auto& [additions, edits] = entry.mapped();
  auto edit = edits.begin();
  for (const IonInterval& interval : additions) {
    for (; edit != edits.end() && edit->line_number < interval.line_number; ++edit)
      apply_edit(timeline, *edit, kind, plan);
    const Result<> result = insert_interval(timeline, interval);
    if (result) continue;
    if (kind == IntervalKind::Contact) {
      plan.record_skip(interval.line_number, result.error().message);
    } else {
      plan.record_warning(interval.line_number, "command ignored: " + result.error().message);
    }
  }
  for (; edit != edits.end(); ++edit) apply_edit(timeline, *edit, kind, plan);
  return timeline;
}

/// `nodes` has the lower node number first.
void apply_pair_commands(IonCommandTable& contact_table, IonCommandTable& range_table, DtnNodePair nodes,
                         DtnPlan& plan) {
  const auto take_both_directions = [&](IonCommandTable& table, IntervalKind kind) {
    return std::array{take_timeline(table, nodes, kind, plan),
                      take_timeline(table, {nodes.second, nodes.first}, kind, plan)};
  };
  const std::array timelines = take_both_directions(contact_table, IntervalKind::Contact);
  const std::array ranges = take_both_directions(range_table, IntervalKind::Range);
  std::vector<DtnContact> contacts;
  contacts.reserve(timelines[0].size() + timelines[1].size());
  for (const std::size_t side : {0, 1}) {
    for (const auto& [start_s, contact] : timelines[side]) {
      if (contact.value == 0) {
        plan.record_skip(contact.line_number, "its rate is 0");
        continue;
      }
      const IonInterval* range = find_overlap(ranges[side], start_s, contact.end_s);
      // A range from the lower node number to the higher one also applies in reverse.
      if (range == nullptr) range = find_overlap(ranges[0], start_s, contact.end_s);
      contacts.push_back({.start_s = start_s,
                          .end_s = contact.end_s,
                          .is_reversed = side == 1,
                          .has_light_time = range != nullptr,
                          .rate_mbps = contact.value * 8.0 / 1e6,
                          .light_time_s = range != nullptr ? range->value : 0,
                          .position = contact.line_number});
    }
  }
  if (!contacts.empty()) plan.contacts[nodes] = std::move(contacts);
}

}  // namespace

void apply_ion_commands(IonCommandTable contacts, IonCommandTable ranges, DtnPlan& plan) {
  for (const IonCommandTable* table : {&contacts, &ranges}) {
    while (!table->empty()) {
      const auto [source, destination] = table->begin()->first;
      apply_pair_commands(contacts, ranges, std::minmax(source, destination), plan);
    }
  }
}

}  // namespace crossflow
