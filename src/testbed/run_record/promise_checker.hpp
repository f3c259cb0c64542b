// Checks the five promises against what clients and tenants observed.
#pragma once

#include "testbed/run_record/run_record.hpp"

namespace crossflow {

inline constexpr double kPromisedShareRatio = 0.8;

inline constexpr Promise kAllPromises[] = {Promise::VerifiedDelivery,    Promise::NoLoss,
                                           Promise::IntactSingleRelease, Promise::FairShare,
                                           Promise::ExplicitRefusal,     Promise::Drain};

/// Reads every member of `record` but `violations`. The result is ordered by promise.
std::vector<Violation> check_promises(const RunRecord& record);

/// Describes the worst window if it violates promise 4.
std::optional<std::string> find_share_violation(const RunScores& scores);

struct PromiseVerdict {
  std::string_view statement;
  std::size_t violation_count = 0;
  std::size_t checked_count = 0;  ///< 0 if the run did not test the promise.
  std::string_view checked_unit;  ///< What `checked_count` counts, in the plural.
};

PromiseVerdict get_verdict(const RunRecord& record, Promise promise);

/// Returns text such as "row 7 (imaging on sat-3)", which starts the message of a violation.
std::string describe_row(const Scenario& scenario, RowIndex row);

}  // namespace crossflow
