// The options that all client commands have (docs/cli.md).
#pragma once

#include <algorithm>
#include <string>

#include "api/common/api_types.hpp"

namespace crossflow {

struct ClientOptions {
  std::string socket_path{kDefaultApiSocket};
  std::string tenant;  ///< Empty if not given.
  bool prints_json = false;
};

/// Converts the value of --timeout. The upper bound, about 30 years, prevents an overflow.
inline OptionalTime get_deadline(std::optional<double> timeout_seconds) {
  if (!timeout_seconds) return std::nullopt;
  return TimePoint::clock::now() + from_seconds(std::min(1e9, *timeout_seconds));
}

}  // namespace crossflow
