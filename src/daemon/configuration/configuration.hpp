// A node's configuration file (docs/configuration.md).
#pragma once

#include "crypto/x509_credentials.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/udp/udp_network.hpp"
#include "daemon/watch/watch_settings.hpp"
#include "node/common/node_settings.hpp"

namespace crossflow {

class ConfigurationTable;
class Emulation;

struct ApiSettings {
  std::string socket_path;
  bool allows_group = false;
  std::optional<SocketAddress> metrics_address;
};

struct StoreSettings {
  std::vector<std::string> locations;
  std::optional<Duration> lease_duration;
};

/// Every path is absolute.
struct NodeConfiguration {
  std::filesystem::path path;
  std::string state_directory;
  CredentialFiles credential_files;
  NodeSettings node;
  WallTime time_origin;
  std::optional<SocketAddress> listen;
  std::vector<PortAddresses> port_addresses;  ///< Empty if `is_emulated`.
  bool is_emulated = false;
  UdpSettings udp;
  std::optional<std::size_t> worker_thread_count;
  StoreSettings store;
  ApiSettings api;
  LogSettings log;
  std::vector<WatchSettings> watches;
};

/// Passes an [emulation] section to `emulation`, and rejects the section if that is null. Each error names the file and
/// the key.
Result<NodeConfiguration> load_node_configuration(const std::filesystem::path& path, Emulation* emulation);

/// Reads the key "peer" as an address of the family of `listen`.
std::optional<SocketAddress> read_peer_address(ConfigurationTable& table, const std::optional<SocketAddress>& listen);

/// Loads the keys, and checks that the configuration suits the role in the certificate.
Result<std::unique_ptr<Credentials>> load_node_credentials(const NodeConfiguration& configuration);

}  // namespace crossflow
