// The contact plans of two delay-tolerant networking systems, ION and HDTN.
#pragma once

#include <functional>
#include <istream>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

/// An ipn node number: ALLOCATOR x 2^32 + NODE.
using DtnNodeNumber = std::uint64_t;
using DtnNodePair = std::pair<DtnNodeNumber, DtnNodeNumber>;

/// One direction of a link. Its size determines the memory use of an import.
struct DtnContact {
  std::int64_t start_s = 0;
  std::int64_t end_s : 62 = 0;
  bool is_reversed : 1 = false;  ///< Leads from the higher node number to the lower one.
  bool has_light_time : 1 = true;
  double rate_mbps = 0;  ///< 0 if unlimited.
  std::uint32_t light_time_s = 0;
  std::uint32_t position = 0;  ///< See DtnPlan::position_name.
};

struct DtnPlanNote {
  std::uint32_t position = 0;
  bool is_skipped = false;  ///< True if a contact was left out; otherwise the note is a warning.
  std::string reason;
};

struct DtnPlan {
  std::string_view position_name;  ///< "line" or "contact"; both count from 1.
  /// By the lower and the higher node number. No list is empty.
  std::map<DtnNodePair, std::vector<DtnContact>> contacts;
  bool has_unix_times = false;    ///< Otherwise the times count from the start of the plan.
  std::size_t contact_count = 0;  ///< This and `nodes` include the skipped contacts.
  std::size_t range_count = 0;
  std::set<DtnNodeNumber> nodes;
  std::vector<DtnPlanNote> notes;

  void record_skip(std::uint32_t position, std::string reason) { notes.push_back({position, true, std::move(reason)}); }
  void record_warning(std::uint32_t position, std::string reason) {
    notes.push_back({position, false, std::move(reason)});
  }
};

/// Parses NUMBER or ALLOCATOR.NODE.
Result<DtnNodeNumber> parse_node_number(std::string_view text);
std::string format_node_number(DtnNodeNumber number);

/// `epoch_s` is the Unix time at which ionadmin would read the file. Only a file that mixes relative and absolute times
/// needs it. As in ionadmin, an invalid contact is left out and the rest of the file applies.
Result<DtnPlan> parse_ion_plan(std::istream& input, char line_end, std::optional<std::int64_t> epoch_s);
Result<DtnPlan> parse_hdtn_plan(std::istream& input);

}  // namespace crossflow
