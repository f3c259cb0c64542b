#include "testbed/emulator/deployment.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include "base/file_system/file_system.hpp"
#include "daemon/runtime/socket_address.hpp"
#include "fleet/authority/key_directory.hpp"
#include "ground/database/database.hpp"
#include "ground/s3/s3_client.hpp"
#include "ground/store/delivery_store.hpp"
#include "testbed/emulator/placement.hpp"
#include "testbed/emulator/speed_limiter.hpp"
#include "testbed/run_record/run_directory.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// The launcher keeps two or more API connections per node, and opens further ones for concurrent submissions.
Result<> reserve_descriptors(std::size_t node_count) {
  const rlim_t required_count = 12 * node_count + 256;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_max >= required_count && ::setrlimit(RLIMIT_NOFILE, &limit) == 0) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "{} nodes need {} file descriptors, but the hard limit (ulimit -Hn) is {}", node_count,
                    required_count, limit.rlim_max);
}

/// Each node gets its own loopback address and all get one port. While this process holds that port on 127.0.0.1, the
/// kernel gives it to no other run and to no wildcard socket, even while a node is down.
Result<> assign_loopback_addresses(Deployment& deployment) {
  deployment.port_reservation = FileDescriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  if (::bind(deployment.port_reservation.get(), generic_address, size) != 0 ||
      ::getsockname(deployment.port_reservation.get(), generic_address, &size) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot reserve a UDP port on 127.0.0.1");
  }
  for (NodeIndex node = 0; node < deployment.scenario.nodes.size(); ++node) {
    deployment.local_nodes.push_back(node);
    deployment.addresses.push_back(
        fmt::format("127.{}.{}.{}:{}", 1 + (node >> 16), (node >> 8) & 0xff, node & 0xff, ntohs(address.sin_port)));
  }
  return {};
}

Result<> assign_host_addresses(Deployment& deployment, const HostOptions& options) {
  if (options.index >= options.addresses.size()) {
    return make_error(ErrorCode::InvalidArgument, "--host-index {} must be below the host count {}", options.index,
                      options.addresses.size());
  }
  std::vector<SocketAddress> first_addresses;
  for (const std::string& host : options.addresses) {
    ASSIGN_OR_RETURN(first_addresses.emplace_back(),
                     SocketAddress::parse_for_family(fmt::format("{}:{}", host, options.first_port), AF_INET));
  }
  const std::size_t host_count = first_addresses.size();
  ASSIGN_OR_RETURN(
      const std::vector<std::size_t> hosts,
      options.placement_path.empty()
          ? assign_hosts(deployment.scenario, host_count, deployment.has_s3_store)
          : read_placement(options.placement_path, deployment.scenario, host_count, deployment.has_s3_store));
  std::map<SocketAddress, std::size_t> node_counts;  // Several launchers may have one address.
  for (NodeIndex node = 0; node < hosts.size(); ++node) {
    SocketAddress address = first_addresses[hosts[node]];
    const std::size_t port = options.first_port + node_counts[address]++;
    if (port > UINT16_MAX) {
      return make_error(ErrorCode::InvalidArgument, "--first-port {} leaves too few ports for the nodes of {}",
                        options.first_port, options.addresses[hosts[node]]);
    }
    address.storage.sin6_port = htons(port);  // Has the offset of sin_port.
    deployment.addresses.push_back(to_string(address));
    if (hosts[node] == options.index) deployment.local_nodes.push_back(node);
  }
  return {};
}

/// A store records every file ID permanently, so each run needs a new one.
Result<> assign_store_locations(Deployment& deployment, const EmulationOptions& options) {
  const double time_s = options.hosts.is_distributed() ? options.hosts.start_time_s
                                                       : to_seconds(WallTime::clock::now().time_since_epoch());
  const std::string run_name = fmt::format("run-{:.6f}", time_s);
  std::size_t s3_count = 0;
  for (const std::string& location : options.store_locations) {
    const bool is_s3 = location.starts_with(kS3Scheme);
    s3_count += is_s3;
    deployment.store_locations.push_back((is_s3 ? fs::path(location) : fs::absolute(location)) / run_name);
  }
  deployment.has_s3_store = s3_count > 0;
  if (deployment.has_s3_store && s3_count < options.store_locations.size()) {
    return make_error(ErrorCode::InvalidArgument, "--store must name only directories or only s3:// URLs");
  }
  if (options.store_locations.empty()) {
    const fs::path directory = deployment.output_directory / kStoreDirectoryName;
    for (const ScenarioStore& store : deployment.scenario.stores)
      deployment.store_locations.push_back(deployment.scenario.stores.size() == 1 ? directory : directory / store.name);
  }
  deployment.catalog = options.catalog;
  if (!options.catalog.empty() && !is_postgres_uri(options.catalog))
    return make_error(ErrorCode::InvalidArgument, "--catalog must be a postgresql:// URI");
  if (options.catalog.empty() && deployment.has_s3_store) {
    if (options.hosts.is_distributed())
      return make_error(ErrorCode::InvalidArgument, "several hosts with an s3:// store need --catalog");
    deployment.catalog = deployment.output_directory / "catalog.sqlite";
  }
  return SpeedLimiter::check_limits(deployment);
}

Result<> create_path(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) return make_error(ErrorCode::Io, "cannot create {}: {}", directory.string(), error.message());
  return {};
}

/// Each host issues the certificates of its own nodes, so only the CA has to be copied between hosts.
Result<KeyDirectory> copy_authority(const fs::path& source, const fs::path& directory) {
  RETURN_IF_ERROR(remove_tree(get_posix_file_system(), directory));
  RETURN_IF_ERROR(create_path(directory / "issued"));
  for (const char* name : {"ca.crt", "ca.key"}) {
    std::error_code error;
    fs::copy_file(source / name, directory / name, error);
    if (!error) fs::permissions(directory / name, fs::perms::owner_read, error);
    if (error)
      return make_error(ErrorCode::InvalidArgument, "cannot copy {}: {}", (source / name).string(), error.message());
  }
  return KeyDirectory::open(directory);
}

}  // namespace

fs::path Deployment::get_node_directory(NodeIndex node) const {
  return output_directory / kNodesDirectoryName / scenario.nodes[node].name;
}

std::string Deployment::get_socket_path(NodeIndex node) const {
  return fmt::format("/proc/self/fd/{}/{}/{}", nodes_directory.get(), scenario.nodes[node].name, kNodeSocketName);
}

Result<Deployment> create_deployment(const Scenario& scenario, const EmulationOptions& options) {
  Deployment deployment{scenario, fs::absolute(options.run.output_directory)};
  const HostOptions& hosts = options.hosts;
  deployment.pack_bytes = hosts.pack_bytes;
  RETURN_IF_ERROR(assign_store_locations(deployment, options));
  RETURN_IF_ERROR(hosts.is_distributed() ? assign_host_addresses(deployment, hosts)
                                         : assign_loopback_addresses(deployment));
  RETURN_IF_ERROR(reserve_descriptors(deployment.local_nodes.size()));

  const fs::path directory = deployment.output_directory / kNodesDirectoryName;
  RETURN_IF_ERROR(create_path(directory));
  deployment.nodes_directory = FileDescriptor(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  if (!deployment.nodes_directory) return make_errno_error(ErrorCode::Io, "cannot open {}", directory.string());
  const fs::path key_directory = directory / kRunKeyDirectoryName;
  ASSIGN_OR_RETURN(KeyDirectory keys, hosts.is_distributed()
                                          ? copy_authority(hosts.key_directory, key_directory)
                                          : KeyDirectory::create(key_directory, KeyDirectory::Durability::Unsynced));
  for (const NodeIndex node : deployment.local_nodes) {
    RETURN_IF_ERROR(create_path(deployment.get_node_directory(node)));
    RETURN_IF_ERROR(keys.issue_credentials({scenario.get_identity(node)}));
  }
  return deployment;
}

}  // namespace crossflow
