// A node's configuration file (docs/configuration.md).
#pragma once

#include <map>

#include "base/crypto/x509_credentials.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/udp/udp_network.hpp"
#include "node/common/node_settings.hpp"
#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

class ConfigurationTable;

struct ApiSettings {
  std::string socket_path;
  /// Makes the node's group operators. It is off because they then act for every tenant; turn it on if that group has
  /// only operators (journal/degraded-nodes.md).
  bool allows_group = false;
  std::optional<std::string> metrics_address;
};

struct StoreSettings {
  std::vector<std::string> locations;
  std::string catalog;  ///< The absolute path of an SQLite file, a PostgreSQL URI, or empty for the default.
  std::optional<Duration> lease_duration;
  bool may_create_directories = false;  ///< Otherwise a missing directory counts as a volume that is not mounted.
};

/// What commands from the ground may touch on a satellite.
struct OperationsSettings {
  std::vector<std::string> send_directories;
  std::optional<std::string> upload_directory;
  std::string rotated_key_file;
  std::string software_installer;  ///< Empty if no software can be activated.
  std::string software_directory;
  std::vector<std::string> watch_directories;
};

/// Every path is absolute.
struct NodeConfiguration {
  std::filesystem::path path;
  std::string text;  ///< Of the file.
  std::string state_directory;
  std::optional<std::string> state_mount_point;
  CredentialFiles credential_files;
  NodeSettings node;
  WallTime time_origin;
  std::vector<PortEndpoints> port_endpoints;
  std::string backhaul_listen;  ///< Empty without [backhaul].
  UdpSettings udp;
  std::optional<std::size_t> worker_thread_count;
  StoreSettings store;
  ApiSettings api;
  LogSettings log;
  OperationsSettings operations;
  std::vector<WatchSettings> watches;
  std::vector<std::string> protected_paths;
  /// The values that a running node cannot change, by key.
  std::map<std::string, std::string> startup_values;
};

/// Reads the ports, whose keys depend on the network, and opens that network. This class gives each port a UDP peer.
class NetworkDriver {
 public:
  virtual ~NetworkDriver() = default;

  /// Sets `configuration.node`. Runs at the start and at each reload, and does not change an open network.
  virtual void read_settings(ConfigurationTable& root, NodeConfiguration& configuration);
  /// The previous network, if any, has been destroyed.
  virtual Result<std::unique_ptr<Network>> open_network(const NodeConfiguration& configuration) {
    return make_udp_network(configuration.port_endpoints, configuration.udp);
  }
  /// Gives the settings that were read last to the open network. Runs on the node's thread.
  virtual void apply_settings() {}
};

inline NetworkDriver udp_driver;

/// Each error names the file and the key. The keys of the TOML text `overrides` replace those of the file.
/// `text` replaces the contents of the file.
Result<NodeConfiguration> load_node_configuration(const std::filesystem::path& path, NetworkDriver& driver = udp_driver,
                                                  std::string_view overrides = "",
                                                  std::optional<std::string> text = std::nullopt);

/// Checks what a running node waits for instead: that each host name resolves and each watched directory exists.
Result<> check_configured_resources(const NodeConfiguration& configuration);

/// Returns the keys of the `startup_values` that differ.
std::vector<std::string> list_restart_keys(const NodeConfiguration& running, const NodeConfiguration& changed);

/// Returns true if `changed` has more ports than `running`, and those of `running` are unchanged.
bool has_only_appended_ports(const NodeConfiguration& running, const NodeConfiguration& changed);

/// Fails if the configuration has a section that `role` cannot use, or lacks one that it needs.
Result<> check_configured_role(const NodeConfiguration& configuration, Role role);

/// Loads the keys, and checks that the configuration suits the role in the certificate.
Result<std::unique_ptr<Credentials>> load_node_credentials(const NodeConfiguration& configuration);

}  // namespace crossflow
