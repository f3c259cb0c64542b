// The message of the backpressure baseline.
#pragma once

#include <optional>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/error.hpp"

namespace crossflow {

/// A batch has one byte for its class, so further tenants share the queues of the first.
inline constexpr std::size_t kMaxTenantClasses = 256;

struct QueueReport {
  std::optional<std::uint32_t> hop_distance;  ///< To the nearest station; nullopt without a route.
  std::vector<std::uint32_t> queue_lengths;   ///< In symbols, by tenant class. A class past the end has none.

  bool operator==(const QueueReport&) const = default;
};

Bytes encode_queue_report(const QueueReport& report);
Result<QueueReport> parse_queue_report(ByteView bytes);

}  // namespace crossflow
