// Why a file ID will never be released, and which file it named.
#pragma once

#include "base/core/time.hpp"
#include "base/naming/names.hpp"

namespace crossflow {

/// The values are stored.
enum class CancellationReason : std::uint8_t {
  Cancelled,  ///< By a client or an operator.
  Evicted,    ///< From a full spool, for a file of higher priority.
  Expired
};

/// Returns the stable name that the API and the catalog use.
std::string_view to_string(CancellationReason reason);
Result<CancellationReason> parse_cancellation_reason(std::string_view text);

/// All members but `reason` are empty or 0 if whoever cancelled did not describe the file.
struct Cancellation {
  CancellationReason reason = CancellationReason::Cancelled;
  std::string name;
  std::uint64_t size = 0;
  std::string satellite;
  std::string product;
  WallTime accept_time;  ///< Stored in microseconds.
  WallTime time;         ///< Of the decision, by the clock of the node that made it. Stored in microseconds.

  bool operator==(const Cancellation&) const = default;
};

/// Returns an empty string for a default Cancellation.
std::string encode_cancellation(const Cancellation& cancellation);
/// Accepts only what the catalog can store.
Result<Cancellation> parse_cancellation(const std::string& bytes);

}  // namespace crossflow
