// The history of each row of transfers.csv.
#pragma once

#include "testbed/run_record/run_observations.hpp"

namespace crossflow {

/// A time is that of the first such event. A duplicate row shares the release and acknowledgement of its original.
struct Delivery {
  std::optional<Digest> sha256;  ///< Computed by the client.
  std::optional<double> accepted_s;
  std::optional<double> released_s;
  std::optional<double> acknowledged_s;
  std::size_t refusal_count = 0;  ///< Includes a rejection.
  std::string refusal_reason;     ///< The node's message at the last refusal.
  std::string path;
  bool is_rejected = false;
  std::optional<double> first_decode_s;
  std::optional<double> last_decode_s;  ///< Not later than `acknowledged_s`, although bytes may be decoded twice.
};

/// Returns one entry per row.
std::vector<Delivery> tabulate_deliveries(const Scenario& scenario, const RunObservations& observations);

/// Duplicate rows count only in `refusal_count`.
struct DeliveryTotals {
  std::size_t file_count = 0;  ///< Files that the scenario submits.
  std::size_t accepted_count = 0;
  std::size_t released_count = 0;
  std::size_t acknowledged_count = 0;
  std::size_t refusal_count = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t released_bytes = 0;
  std::uint64_t refused_bytes = 0;        ///< Of the files that were refused at least once.
  std::size_t missed_deadline_count = 0;  ///< Accepted files whose deadline passed in the run before their release.
};

DeliveryTotals sum_deliveries(const Scenario& scenario, std::span<const Delivery> deliveries);

}  // namespace crossflow
