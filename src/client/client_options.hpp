// The options that all client commands have (docs/cli.md).
#pragma once

#include <string>

#include "api/api_types.hpp"

namespace crossflow {

struct ClientOptions {
  std::string socket_path{kDefaultApiSocket};
  std::string tenant;  ///< Empty if not given.
  bool prints_json = false;
};

}  // namespace crossflow
