// When a file's sender allows the spool to delete it before its delivery (docs/sending.md).
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

struct RemovalTerms {
  bool is_evictable = false;            ///< For a file of the same tenant with a higher priority.
  std::optional<Duration> lifetime;     ///< From the acceptance.
  std::optional<WallTime> expiry_time;  ///< With a lifetime, the satellite sets it if it knows the ground's clock.

  bool operator==(const RemovalTerms&) const = default;
};

}  // namespace crossflow
