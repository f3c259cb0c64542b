// The options that the keys, policy and plan commands share.
#pragma once

#include <CLI/CLI.hpp>

#include "fleet/authority/key_directory.hpp"
#include "fleet/publishing/fleet_commands.hpp"

namespace crossflow {

inline void add_key_directory_option(CLI::App& command, FleetOptions& options) {
  command.add_option("--keys", options.key_directory, "The key directory")
      ->envname("CROSSFLOW_KEYS")
      ->default_val("keys");
}

inline void add_socket_option(CLI::App& command, FleetOptions& options) {
  command.add_option("-s,--socket", options.socket_path, "The API socket of a node, usually a ground node")
      ->envname("CROSSFLOW_SOCKET")
      ->capture_default_str();
}

inline void add_publishing_options(CLI::App& command, FleetOptions& options) {
  add_socket_option(command, options);
  add_key_directory_option(command, options);
  command.add_option("--operator", options.operator_name, "The name of the key that signs")
      ->default_val(std::string(kDefaultOperatorName));
}

inline void add_json_option(CLI::App& command, FleetOptions& options) {
  command.add_flag("--json", options.prints_json, "Print one JSON object");
}

inline void add_showing_options(CLI::App& command, FleetOptions& options) {
  add_socket_option(command, options);
  add_json_option(command, options);
}

}  // namespace crossflow
