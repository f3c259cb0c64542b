#include "ground/queries/entitlement_groups.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kGroupPrefix = "satellites ";
/// Two disjoint periods that together span no more than this may be two nodes' samples of one short share.
constexpr std::uint32_t kMaxRepeatedSpanSeconds = 10;

EntitlementSlot add_periods(const std::vector<EntitlementSlot>& sums) {
  EntitlementSlot total;
  for (const EntitlementSlot& sum : sums) total.add_slot(sum);
  return total;
}

/// Returns the largest total of sums whose periods are disjoint.
EntitlementSlot add_consecutive_sums(const std::map<std::string, std::vector<EntitlementSlot>>& node_sums) {
  std::vector<std::pair<EntitlementSlot, std::string_view>> sums;
  for (const auto& [node_name, periods] : node_sums) {
    for (const EntitlementSlot& sum : periods) sums.emplace_back(sum, node_name);
    // Its last period alone may be too short to count beside another node's. The total overlaps each of its parts.
    if (periods.size() > 1) sums.emplace_back(add_periods(periods), node_name);
  }
  std::ranges::sort(sums, {}, [](const auto& entry) { return entry.first.first_s; });
  std::vector<EntitlementSlot> totals(sums.size());
  EntitlementSlot largest_total;
  // Each entry of `totals` becomes the largest total that ends with that sum.
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const auto& [sum, node_name] = sums[index];
    totals[index] = sum;
    for (std::size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
      const auto& [earlier_sum, earlier_node_name] = sums[earlier_index];
      if (earlier_sum.last_s >= sum.first_s) continue;
      if (earlier_node_name != node_name && sum.last_s - earlier_sum.first_s <= kMaxRepeatedSpanSeconds) continue;
      EntitlementSlot total = totals[earlier_index];
      total.add_slot(sum);
      totals[index] = std::max(totals[index], total);
    }
    largest_total = std::max(largest_total, totals[index]);
  }
  return largest_total;
}

void join_periods(std::vector<EntitlementSlot>& sums, std::uint32_t contact_start_s) {
  std::ranges::sort(sums, {}, &EntitlementSlot::first_s);
  for (const EntitlementSlot& sum : std::exchange(sums, {})) {
    if (sums.empty() || sums.back().last_s < std::min(sum.first_s, contact_start_s)) sums.emplace_back();
    sums.back().add_slot(sum);
  }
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

void add_prorated_bytes(const DaySlots& slots, Period period, TenantBytes& bytes) {
  for (const auto& [key, slot] : slots) {
    const WallTime slot_start(slot.first_s * 1s);
    const WallTime slot_end(slot.last_s * 1s + 1s);
    if (const Duration overlap = std::min(slot_end, period.end_time) - std::max(slot_start, period.start_time);
        overlap > 0s)
      bytes[key.first] +=
          static_cast<double>(slot.byte_count) * to_seconds(overlap) / to_seconds(slot_end - slot_start);
  }
}

void EntitlementGroups::add_group(std::uint32_t slot_number, Group group, std::uint32_t contact_start_s) {
  if (group.sums.empty()) return;
  std::vector<Group>& groups = groups_[slot_number];
  for (Group& other : std::exchange(groups, {})) {
    if (std::ranges::none_of(other.satellite_ids, [&](std::uint32_t id) { return group.satellite_ids.contains(id); })) {
      groups.push_back(std::move(other));
      continue;
    }
    group.satellite_ids.merge(other.satellite_ids);
    for (const auto& [tenant, sums] : other.sums) {
      for (const auto& [node_name, periods] : sums) {
        std::vector<EntitlementSlot>& all_periods = group.sums[tenant][node_name];
        all_periods.insert(all_periods.end(), periods.begin(), periods.end());
        join_periods(all_periods, contact_start_s);
      }
    }
  }
  groups.push_back(std::move(group));
}

void EntitlementGroups::add_sample(const std::string& node_name, const EntitlementSample& sample,
                                   std::uint32_t time_s) {
  const auto earlier_starts_s = std::exchange(contact_starts_s_, {});
  for (const GroupEntitlements& entitlements : sample) {
    std::uint32_t contact_start_s = time_s;
    for (const std::uint32_t id : entitlements.satellite_ids) {
      contact_starts_s_[id] = earlier_starts_s.contains(id) ? earlier_starts_s.at(id) : time_s;
      contact_start_s = std::min(contact_start_s, contact_starts_s_[id]);
    }
    Group group{.satellite_ids = entitlements.satellite_ids};
    for (const auto& [tenant, byte_count] : entitlements.bytes)
      group.sums[tenant][node_name] = {{static_cast<std::uint64_t>(byte_count), time_s, time_s}};
    add_group(time_s / kEntitlementSlotSeconds, std::move(group), contact_start_s);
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
      group.sums[std::string(line)][node_name].push_back(slot);
    }
    for (auto& [tenant, sums] : group.sums) {
      if (sums[node_name].size() > 1) sums[node_name].pop_back();  // The total.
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
      for (const auto& [tenant, sums] : group.sums) {
        const std::vector<EntitlementSlot>& periods = sums.begin()->second;
        for (std::size_t index = 0; periods.size() > 1 && index < periods.size(); ++index)
          text += periods[index].format_line(tenant);
        text += add_periods(periods).format_line(tenant);  // An earlier version reads only the last line of a tenant.
      }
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
