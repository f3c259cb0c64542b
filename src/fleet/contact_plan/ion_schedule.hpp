// ION's rules for the contacts and ranges that its commands add, change and delete.
#pragma once

#include <unordered_map>

#include "base/core/random.hpp"
#include "fleet/contact_plan/dtn_plan.hpp"

namespace crossflow {

/// A contact or a range.
struct IonInterval {
  std::int64_t start_s = 0;
  std::int64_t end_s = 0;
  std::uint32_t value = 0;  ///< Bytes a second, or seconds of light time.
  std::uint32_t line_number = 0;
};

/// Changes or deletes the intervals of earlier lines.
struct IonEdit {
  std::uint32_t line_number = 0;
  std::string start_text;
  std::optional<std::int64_t> start_s;  ///< nullopt selects every interval.
  std::optional<std::uint32_t> value;   ///< nullopt deletes them.
};

/// The commands of one direction, in file order. They are applied only after parsing, one direction at a time, so that
/// the search tree that they need stays small (journal/fleet-documents.md).
struct IonCommands {
  std::vector<IonInterval> additions;
  std::vector<IonEdit> edits;
};

struct DtnNodePairHash {
  std::size_t operator()(const DtnNodePair& nodes) const { return derive_seed(nodes.first, nodes.second); }
};

/// By source and destination.
using IonCommandTable = std::unordered_map<DtnNodePair, IonCommands, DtnNodePairHash>;

/// Adds the resulting contacts to `plan`, and a note for each deleted contact and each command that ION ignores.
void apply_ion_commands(IonCommandTable contacts, IonCommandTable ranges, DtnPlan& plan);

}  // namespace crossflow
