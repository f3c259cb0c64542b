#include "releases/entitlement_groups.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kGroupPrefix = "satellites ";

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
      for (const auto& [tenant, sums] : group.sums) {
        EntitlementSlot largest_sum;
        for (const auto& [node_name, sum] : sums) largest_sum = std::max(largest_sum, sum);
        slots[{tenant, slot_number}].add_slot(largest_sum);
      }
    }
  }
  return slots;
}

}  // namespace crossflow
