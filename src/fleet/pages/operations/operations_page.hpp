// `crossflow fleet page`: serves the operations page as a client of a ground node's socket (docs/operations.md).
#pragma once

#include "fleet/publishing/fleet_commands.hpp"

namespace crossflow {

struct OperationsPageOptions {
  std::string listen_address = "127.0.0.1:8470";
  std::vector<std::string> host_names;
  std::string token_path;  ///< Empty selects a random token.
  /// Lets the page command satellites. Off because this process must then read the operator's key; turn it on where
  /// that key is kept (journal/pages.md).
  bool allows_commands = false;
};

/// Prints the page's URL, and returns after SIGINT or SIGTERM.
Result<> serve_operations_page(const FleetOptions& fleet, const OperationsPageOptions& options);

}  // namespace crossflow
