// Turns one-way contacts between numbered nodes into two-way links between terminals.
#pragma once

#include <array>

#include "fleet/contact_plan/dtn_plan.hpp"

namespace crossflow {

inline constexpr std::uint32_t kImportedDownlinkTerminal = 4;

/// What ION and HDTN plans do not state.
struct LinkAssumptions {
  std::set<DtnNodeNumber> stations;  ///< All other nodes are satellites.
  double unlimited_rate_mbps = 1000;
  /// A link needs a return direction for its feedback. A one-way contact gets this rate, or its own if that is lower.
  double return_rate_mbps = 2;
};

/// One row of links.csv.
struct ImportedLink {
  struct End {
    DtnNodeNumber node = 0;
    double send_rate_mbps = 0;
    std::uint32_t terminal = 0;

    bool operator==(const End&) const = default;
  };
  std::int64_t start_s = 0;
  std::int64_t end_s = 0;
  std::array<End, 2> ends;  ///< A station is second.
  std::uint32_t light_time_s = 0;
  bool is_one_way = false;
};

/// Makes the times relative to `origin_s`, replaces unlimited rates, and sorts each pair's contacts by start. Removes
/// each contact that cannot be a link, with a note.
void normalize_contacts(DtnPlan& plan, std::int64_t origin_s, const LinkAssumptions& assumptions);

/// Visits the links of a normalized plan, ordered by start and nodes. Adds a note for each contact that it merges.
void visit_links(DtnPlan& plan, const LinkAssumptions& assumptions,
                 const std::function<void(const ImportedLink&)>& visit_link);

}  // namespace crossflow
