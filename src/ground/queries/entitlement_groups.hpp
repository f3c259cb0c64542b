// Adds up the entitlements of ground nodes that hear different satellites, without counting a share twice.
#pragma once

#include "base/core/entitlement_sample.hpp"
#include "ground/queries/time_options.hpp"

namespace crossflow {

inline constexpr std::uint32_t kEntitlementSlotSeconds = 300;

struct EntitlementSlot {
  std::uint64_t byte_count = 0;
  // The Unix times of the first and the last sample.
  std::uint32_t first_s = 0;
  std::uint32_t last_s = 0;

  /// Adds the bytes of `other`, and extends the period to cover it.
  void add_slot(const EntitlementSlot& other);
  [[nodiscard]] std::string format_line(const std::string& tenant) const;
  /// Takes "FIRST_S LAST_S BYTE_COUNT " from `line`, which leaves the tenant. Returns false if `line` is damaged.
  bool take_fields(std::string_view& line);

  auto operator<=>(const EntitlementSlot&) const = default;
};
/// By tenant and slot number.
using DaySlots = std::map<std::pair<std::string, std::uint32_t>, EntitlementSlot>;
/// Adds the part of each slot that is within `period`.
void add_prorated_bytes(const DaySlots& slots, Period period, TenantBytes& bytes);

/// In each slot, groups that have a satellite in common are merged, and keep a sum for each ground node and each
/// period in which it has heard the group without an interruption.
class EntitlementGroups {
 public:
  void add_sample(const std::string& node_name, const EntitlementSample& sample, std::uint32_t time_s);
  /// Adds a result of encode_record() of `node_name`. Returns false if `text` is damaged.
  bool add_record(const std::string& node_name, std::string_view text);
  /// For the groups of one node. Each has a line "satellites ID ID ...", and then a line with each tenant's total.
  /// If the tenant has several periods, a line for each precedes that one.
  [[nodiscard]] std::string encode_record() const;
  /// Adds up the groups, each with the largest total of sums whose periods are disjoint.
  [[nodiscard]] DaySlots sum_groups() const;

 private:
  struct Group {
    std::set<std::uint32_t> satellite_ids;
    std::map<std::string, std::map<std::string, std::vector<EntitlementSlot>>> sums;  // By tenant and node.
  };

  /// Joins the sums of a node that overlap, or that end at `contact_start_s` or later.
  void add_group(std::uint32_t slot_number, Group group, std::uint32_t contact_start_s = UINT32_MAX);

  std::map<std::uint32_t, std::vector<Group>> groups_;  // By slot number.
  // For each satellite of the last sample, the time since which every sample has had it.
  std::map<std::uint32_t, std::uint32_t> contact_starts_s_;
};

}  // namespace crossflow
