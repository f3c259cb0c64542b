// Where the nodes of a run are: their hosts, addresses, files and delivery store.
#pragma once

#include "base/core/posix.hpp"
#include "testbed/emulator/emulation_options.hpp"

namespace crossflow {

// The entries of a node's directory, which is also its working directory.
inline constexpr const char* kNodeConfigurationName = "node.toml";
inline constexpr const char* kNodeBindingName = ".node.toml.binding";  ///< A satellite writes it.
inline constexpr const char* kNodeStartTimeName = ".node.toml.binding.start";
inline constexpr const char* kNodeLogName = "node.log";
inline constexpr const char* kNodeSocketName = "api.sock";
inline constexpr const char* kNodeStateName = "state";
inline constexpr const char* kNodeDecodeLogName = "decode.log";
inline constexpr const char* kNodeIntakeLogName = "intake.log";
/// A sibling of the nodes' directories. No node's name starts with a dot.
inline constexpr const char* kRunKeyDirectoryName = ".keys";

struct Deployment {
  const Scenario& scenario;
  std::filesystem::path output_directory;  ///< Absolute.
  std::vector<std::string> store_locations;
  std::string catalog;  ///< The value of store.catalog, or empty for the default.
  bool has_s3_store = false;
  std::vector<std::string> addresses;  ///< The UDP address of each node.
  std::vector<NodeIndex> local_nodes;  ///< Those of this host, in ascending order.
  FileDescriptor port_reservation;
  FileDescriptor nodes_directory;
  std::size_t pack_bytes = 0;  ///< See HostOptions.

  [[nodiscard]] bool is_local(NodeIndex node) const { return std::ranges::binary_search(local_nodes, node); }
  [[nodiscard]] bool has_local_store() const { return !has_s3_store && is_local(scenario.nodes.size() - 1); }
  [[nodiscard]] std::filesystem::path get_node_directory(NodeIndex node) const;
  /// The path is valid only in this process, and fits a socket address however long `output_directory` is.
  [[nodiscard]] std::string get_socket_path(NodeIndex node) const;
};

/// Assigns hosts and addresses, and creates the directories and keys of this host's nodes.
Result<Deployment> create_deployment(const Scenario& scenario, const EmulationOptions& options);

}  // namespace crossflow
