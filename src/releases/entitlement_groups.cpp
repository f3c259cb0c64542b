#include "releases/entitlement_groups.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kGroupPrefix = "satellites ";
/// Two disjoint periods that together span no more than this may be two nodes' samples of one short share.
constexpr std::uint32_t kMaxRepeatedSpanSeconds = 10;

/// Returns the largest total of sums whose periods are disjoint.
EntitlementSlot add_consecutive_sums(const std::map<std::string, EntitlementSlot>& node_sums) {
  std::vector<EntitlementSlot> totals;
  totals.reserve(node_sums.size());
  for (const auto& [node_name, sum] : node_sums) totals.push_back(sum);
  std::ranges::sort(totals, {}, &EntitlementSlot::first_s);
  const std::vector<EntitlementSlot> sums = totals;
  EntitlementSlot largest_total;
  // Each entry of `totals` becomes the largest total that ends with that sum.
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const EntitlementSlot& sum = sums[index];
    for (std::size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
      const EntitlementSlot& earlier_sum = sums[earlier_index];
      if (earlier_sum.last_s >= sum.first_s || sum.last_s - earlier_sum.first_s <= kMaxRepeatedSpanSeconds) continue;
      EntitlementSlot total = totals[earlier_index];
      total.add_slot(sum);
      totals[index] = std::max(totals[index], total);
    }
    largest_total = std::max(largest_total, totals[index]);
  }
  return largest_total;
}

}  // namespace

void EntitlementSlot::add_slot(const EntitlementSlot& other) {
  first_s = *this == EntitlementSlot() ? other.first_s : std::min(first_s, other.first_s);
  last_s = std::max(last_s, other.last_s);
  byte_count += other.byte_count;
}

std::string EntitlementSlot::format_line(const std::string& tenant) const {
  return fmt::format("{} {} {} {}\n", first_s, last_s, byte_count, tenant);
}

bool EntitlementSlot::take_fields(std::string_view& line) {
  return take_number(line, ' ', first_s) && take_number(line, ' ', last_s) && take_number(line, ' ', byte_count) &&
         first_s <= last_s;
}

void EntitlementGroups::add_group(std::uint32_t slot_number, Group group) {
  if (group.sums.empty()) return;
  std::vector<Group>& groups = groups_[slot_number];
  for (Group& other : std::exchange(groups, {})) {
    if (std::ranges::none_of(other.satellite_ids, [&](std::uint32_t id) { return group.satellite_ids.contains(id); })) {
      groups.push_back(std::move(other));
      continue;
    }
    group.satellite_ids.merge(other.satellite_ids);
    for (const auto& [tenant, sums] : other.sums) {
      for (const auto& [node_name, sum] : sums) group.sums[tenant][node_name].add_slot(sum);
    }
  }
  groups.push_back(std::move(group));
}

void EntitlementGroups::add_sample(const std::string& node_name, const EntitlementSample& sample,
                                   std::uint32_t time_s) {
  for (const GroupEntitlements& entitlements : sample) {
    Group group{.satellite_ids = entitlements.satellite_ids};
    for (const auto& [tenant, byte_count] : entitlements.bytes)
      group.sums[tenant][node_name] = {static_cast<std::uint64_t>(byte_count), time_s, time_s};
    add_group(time_s / kEntitlementSlotSeconds, std::move(group));
  }
}

bool EntitlementGroups::add_record(const std::string& node_name, std::string_view text) {
  while (!text.empty()) {
    std::string_view line = take_field(text, '\n');
    if (!line.starts_with(kGroupPrefix)) return false;
    Group group;
    for (line.remove_prefix(kGroupPrefix.size()); !line.empty();) {
      std::uint32_t id = 0;
      if (!take_number(line, ' ', id)) return false;
      group.satellite_ids.insert(id);
    }
    EntitlementSlot slot;
    while (!text.empty() && !text.starts_with(kGroupPrefix)) {
      line = take_field(text, '\n');
      if (!slot.take_fields(line)) return false;
      group.sums[std::string(line)][node_name] = slot;
    }
    add_group(slot.first_s / kEntitlementSlotSeconds, std::move(group));
  }
  return true;
}

std::string EntitlementGroups::encode_record() const {
  std::string text;
  for (const auto& [slot_number, groups] : groups_) {
    for (const Group& group : groups) {
      text += fmt::format("{}{}\n", kGroupPrefix, fmt::join(group.satellite_ids, " "));
      for (const auto& [tenant, sums] : group.sums) text += sums.begin()->second.format_line(tenant);
    }
  }
  return text;
}

DaySlots EntitlementGroups::sum_groups() const {
  DaySlots slots;
  for (const auto& [slot_number, groups] : groups_) {
    for (const Group& group : groups) {
      for (const auto& [tenant, sums] : group.sums) slots[{tenant, slot_number}].add_slot(add_consecutive_sums(sums));
    }
  }
  return slots;
}

}  // namespace crossflow
