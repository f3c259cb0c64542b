#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/ground/ground_commands.hpp"
#include "fleet/inventory/configuration_generator.hpp"

namespace crossflow {

void add_inventory_commands(CLI::App& app, int& exit_code) {
  CLI::App* const inventory =
      app.add_subcommand("inventory", "Configure all nodes from one file")->require_subcommand(1);
  CLI::App* const generate =
      inventory->add_subcommand("generate", "Check an inventory, and write each node's configuration");
  const auto options = std::make_shared<InventoryOptions>();
  generate->add_option("file", options->inventory_path, "The inventory")->required();
  generate->add_option("-o,--output", options->output_directory, "The directory for NAME.toml")->required();
  generate->add_option("--keys", options->key_directory, "Also check the nodes' certificates in this key directory")
      ->envname("CROSSFLOW_KEYS");
  generate->callback([options, &exit_code] {
    exit_code = report_result(generate_configurations(*options).map([](const std::vector<std::string>& lines) {
      for (const std::string& line : lines) fmt::print("{}\n", line);
      if (lines.empty()) fmt::print("All configurations are up to date.\n");
    }));
  });
}

}  // namespace crossflow
