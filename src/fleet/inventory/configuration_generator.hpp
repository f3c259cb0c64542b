// Writes the configurations of an inventory, after checking each of them and all against one another.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

struct InventoryOptions {
  std::string inventory_path;
  std::string output_directory;
  std::optional<std::string> key_directory;  ///< If set, each node needs a certificate of its role there.
};

/// Changes no configuration unless all checks pass, and never replaces a file that it did not generate. Returns a line
/// for each changed file, which says what its node needs.
Result<std::vector<std::string>> generate_configurations(const InventoryOptions& options);

}  // namespace crossflow
