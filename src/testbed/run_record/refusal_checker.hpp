// Verifies a spool's admission in both directions. A refused file is no demand, so needless refusals would inflate the
// scores.
#pragma once

#include "testbed/run_record/delivery_table.hpp"

namespace crossflow {

/// Returns, for each row, one refusal or rejection that neither a disk_full fault nor the spool's admission rules
/// explain. A spool is assumed to hold every file from the start of an attempt that was not refused until shortly after
/// the file's acknowledgement. Omits those of count_unchecked_submissions().
std::vector<const ObservedSubmission*> find_unjustified_refusals(const Scenario& scenario,
                                                                 const RunObservations& observations,
                                                                 std::span<const Delivery> deliveries);

/// Counts the attempts during changed limits, and the unexplained refusals for lack of space during a user's upload of
/// undeclared size.
std::size_t count_unchecked_submissions(const Scenario& scenario, const RunObservations& observations,
                                        std::span<const Delivery> deliveries);

/// Returns each acceptance that the admission rules forbid, given only the files that the spool has certainly held:
/// those that were acknowledged, from their acceptance until shortly before their release. Omits those during
/// changed limits.
std::vector<const ObservedSubmission*> find_excessive_acceptances(const Scenario& scenario,
                                                                  const RunObservations& observations,
                                                                  std::span<const Delivery> deliveries);

}  // namespace crossflow
