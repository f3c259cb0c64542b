// Verifies a spool's admission in both directions. A refused file is no demand, so needless refusals would inflate the
// scores.
#pragma once

#include "testbed/run_record/delivery_table.hpp"

namespace crossflow {

/// Returns, for each row, one refusal or rejection that neither a disk_full fault nor the spool's admission rules
/// explain. A spool is assumed to hold every file from the start of an attempt that was not refused until shortly after
/// the file's acknowledgement, and a user's file from the start of the run. Omits those of
/// count_unchecked_refusals().
std::vector<const ObservedSubmission*> find_unjustified_refusals(const Scenario& scenario,
                                                                 const RunObservations& observations,
                                                                 std::span<const Delivery> deliveries,
                                                                 bool has_other_clients);

/// Counts the refusals for lack of space that a user's unaccepted requests, which the record lacks, may have caused:
/// all with RunDescription::has_other_clients, and otherwise the unexplained ones of satellites with a user's requests.
std::size_t count_unchecked_refusals(const Scenario& scenario, const RunObservations& observations,
                                     std::span<const Delivery> deliveries, bool has_other_clients);

/// Returns each acceptance that the admission rules forbid, given only the files that the spool has certainly held:
/// those that were acknowledged, from their acceptance until shortly before their release.
std::vector<const ObservedSubmission*> find_excessive_acceptances(const Scenario& scenario,
                                                                  const RunObservations& observations,
                                                                  std::span<const Delivery> deliveries);

}  // namespace crossflow
