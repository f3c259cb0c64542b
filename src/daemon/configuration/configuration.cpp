#include "daemon/configuration/configuration.hpp"

#include <fmt/ranges.h>
#include <sys/un.h>
#include <unistd.h>

#include <set>

#include "api/common/file_identity.hpp"
#include "api/common/trusted_path.hpp"
#include "base/core/enum_names.hpp"
#include "base/naming/delivery_key.hpp"
#include "base/text/configuration_table.hpp"
#include "base/text/text_file.hpp"
#include "daemon/configuration/node_settings_reader.hpp"
#include "daemon/configuration/rotated_key.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxSocketPathBytes = sizeof(sockaddr_un::sun_path) - 1;

/// Does not resolve a host name, because a running node retries that.
std::optional<std::string> read_address_text(ConfigurationTable& table, std::string_view key) {
  return table.get_parsed(key, [](const std::string& text) {
    return SocketAddress::is_numeric(text).map([&](bool /*is_numeric*/) { return text; });
  });
}

void read_backhaul(ConfigurationTable& table, const std::optional<std::string>& listen,
                   NodeConfiguration& configuration) {
  constexpr std::size_t kMaxTextBytes = 255;
  BackhaulSettings& settings = configuration.node.backhaul;
  table.require_keys({"seeds", "rate_mbps"});
  settings.rate = table.get_rate("rate_mbps").value_or(Rate());
  settings.seeds = table.get_strings("seeds").value_or(settings.seeds);
  for (const std::string& seed : settings.seeds) {
    if (const Result<bool> valid = SocketAddress::is_numeric(seed); !valid)
      table.reject_key("seeds", valid.error().message);
  }
  settings.advertise = read_address_text(table, "advertise").value_or("");
  if (settings.advertise.starts_with("0.0.0.0:") || settings.advertise.starts_with("[::]:"))
    table.reject_key("advertise", "expected the address that other nodes send to, not a wildcard");
  settings.region = table.get_string("region").value_or("");
  if (settings.region.size() > kMaxTextBytes)
    table.reject_key("region", fmt::format("expected at most {} bytes", kMaxTextBytes));
  if (!listen) table.reject_key("seeds", "dialing needs the key listen at the top level");
  configuration.backhaul_listen = listen.value_or("");
}

void read_ports(ConfigurationTable& root, NodeConfiguration& configuration) {
  const std::optional<std::string> shared_listen = read_address_text(root, "listen");
  root.read_table("backhaul", [&](ConfigurationTable& table) { read_backhaul(table, shared_listen, configuration); });
  std::set<std::pair<std::string, std::string>> used_addresses;
  root.read_tables("ports", [&](ConfigurationTable& table) {
    configuration.node.ports.push_back(read_port_rates(table));
    table.require_keys({"peer"});
    std::optional<std::string> listen = read_address_text(table, "listen");
    if (!listen) listen = shared_listen;
    if (!listen) table.reject_key("listen", "this key is required, here or at the top level");
    const std::optional<std::string> peer = read_address_text(table, "peer");
    if (!listen || !peer) return;
    const PortEndpoints& endpoints = configuration.port_endpoints.emplace_back(PortEndpoints{*listen, *peer});
    if (endpoints.is_numeric()) {
      if (const auto addresses = endpoints.resolve_addresses(); !addresses)
        table.reject_key("peer", addresses.error().message);
    }
    if (!used_addresses.emplace(*listen, *peer).second) {
      table.reject_key("peer", "an earlier port has the same listen and peer addresses; change one of them");
    }
  });
}

void read_api(ConfigurationTable& root, NodeConfiguration& configuration) {
  ApiSettings& api = configuration.api;
  api.socket_path = configuration.state_directory + "/api.sock";
  root.read_table("api", [&](ConfigurationTable& table) {
    api.socket_path = table.get_path("socket").value_or(api.socket_path);
    api.allows_group = table.get_bool("allow_group").value_or(false);
    api.metrics_address = read_address_text(table, "metrics_listen");
  });
  if (api.socket_path.size() > kMaxSocketPathBytes) {
    root.reject_key("api", fmt::format("the socket path {} exceeds {} bytes; set a shorter api.socket", api.socket_path,
                                       kMaxSocketPathBytes));
  }
}

void read_store(ConfigurationTable& table, StoreSettings& store) {
  table.require_keys({"locations"});
  for (const std::string& location : table.get_strings("locations").value_or(std::vector<std::string>())) {
    store.locations.push_back(location.find("://") == std::string::npos ? table.resolve_path(location) : location);
  }
  if (const std::optional<std::string> catalog = table.get_string("catalog")) {
    if (catalog->empty()) table.reject_key("catalog", "expected the path of an SQLite file or a postgresql:// URI");
    store.catalog = catalog->find("://") == std::string::npos ? table.resolve_path(*catalog) : *catalog;
  }
  store.lease_duration = table.get_duration("lease_hours", 1h, 0.01, 100'000);
}

/// A watcher must never send or remove the node's own files, and an upload must never replace them.
void reject_overlap(ConfigurationTable& table, std::string_view key, const std::string& path,
                    const NodeConfiguration& configuration) {
  const CredentialFiles& keys = configuration.credential_files;
  std::vector<fs::path> other_paths{configuration.state_directory, keys.private_key, configuration.path,
                                    configuration.operations.rotated_key_file};
  const OperationsSettings& operations = configuration.operations;
  if (key != "directory") other_paths.insert(other_paths.end(), {keys.certificate, keys.ca_certificate});
  for (const std::string& other :
       {operations.upload_directory.value_or(""), operations.software_directory, operations.software_installer}) {
    if (!other.empty()) other_paths.emplace_back(other);
  }
  for (const WatchSettings& other : configuration.watches) other_paths.emplace_back(other.directory);
  // A tenant's link must not make the configuration invalid. It is refused where it would be followed.
  const auto resolve_path = [](const std::string& text) {
    return fs::path(resolve_trusted_links(text).value_or(text));
  };
  const fs::path directory = resolve_path(path);
  for (const fs::path& other_path : other_paths) {
    const fs::path resolved = resolve_path(other_path);
    if (is_within_directory(directory, resolved) || is_within_directory(resolved, directory))
      table.reject_key(key, fmt::format("it overlaps {}; use a separate directory", other_path.string()));
  }
}

/// The watches of the file must have been read.
void read_operations(ConfigurationTable& table, NodeConfiguration& configuration) {
  OperationsSettings& settings = configuration.operations;
  for (const std::string& directory : table.get_strings("send_directories").value_or(std::vector<std::string>()))
    settings.send_directories.push_back(table.resolve_path(directory));
  settings.rotated_key_file = table.get_path("rotated_key_file").value_or(settings.rotated_key_file);
  if (settings.rotated_key_file == configuration.credential_files.private_key)
    table.reject_key("rotated_key_file", "expected another file than keys.private_key");
  settings.rotated_key_file = select_rotated_key_path(settings.rotated_key_file, configuration.credential_files);
  for (const std::string& directory : table.get_strings("watch_directories").value_or(std::vector<std::string>()))
    settings.watch_directories.push_back(table.resolve_path(directory));
  if (table.has_key("software_installer") || table.has_key("software_directory"))
    table.require_keys({"software_installer", "software_directory", "upload_directory"});
  const auto read_separate_path = [&](std::string_view key) {
    std::optional<std::string> path = table.get_path(key);
    if (path) reject_overlap(table, key, *path, configuration);
    return path;
  };
  settings.software_installer = read_separate_path("software_installer").value_or("");
  settings.upload_directory = read_separate_path("upload_directory");
  settings.software_directory = read_separate_path("software_directory").value_or("");
}

Result<CompletionMode> parse_completion(std::string_view text) {
  return parse_enum<CompletionMode>("completion", kCompletionModeNames, text).map_error([&](Error error) {
    error.message = fmt::format(R"(completion is {:?}; expected "checksum", "rename", "marker" or "close")", text);
    return error;
  });
}

/// A command can set a key of the top level, but none of a [[watch]]. "MODE" applies to each watch without a mode, and
/// "DIRECTORY=MODE" to that watch in any case.
void read_watch_completion(ConfigurationTable& root, std::vector<WatchSettings>& watches) {
  for (const std::string& text : root.get_strings("watch_completion").value_or(std::vector<std::string>())) {
    const std::size_t separator = text.rfind('=');
    const Result<CompletionMode> mode = parse_completion(text.substr(separator + 1));
    if (!mode) return root.reject_key("watch_completion", mode.error().message);
    if (separator == std::string::npos) {
      for (WatchSettings& watch : watches) {
        if (watch.completion == CompletionMode::Unset) watch.completion = *mode;
      }
      continue;
    }
    const fs::path directory = fs::path(root.resolve_path(text.substr(0, separator))) / "";
    const auto watch =
        std::ranges::find(watches, directory, [](const auto& entry) { return fs::path(entry.directory) / ""; });
    if (watch == watches.end())
      return root.reject_key("watch_completion", fmt::format("no watch has the directory {}", directory.string()));
    watch->completion = *mode;
  }
}

WatchSettings& read_watch(ConfigurationTable& table, NodeConfiguration& configuration) {
  table.require_keys({"directory", "tenant"});
  WatchSettings watch{.tenant = table.get_string("tenant").value_or("")};
  if (const Result<> valid = validate_tenant_name(watch.tenant); !valid)
    table.reject_key("tenant", valid.error().message);
  watch.priority = table.get_parsed("priority", parse_priority).value_or(watch.priority);
  watch.removal = table.get_parsed("expire", parse_expiry).value_or(RemovalTerms());
  if (watch.removal.expiry_time) table.reject_key("expire", R"(expected a duration such as "48h", not a time)");
  // `evictable` lets a full spool accept the tenant's files of higher priority. It is off because an evicted file is
  // never delivered; turn it on for expendable files (journal/full-spool.md).
  watch.removal.is_evictable = table.get_bool("evictable").value_or(false);
  watch.removes_files = table.get_bool("move").value_or(false);
  if (table.has_key("settle_s")) watch.completion = CompletionMode::Close;
  if (table.has_key("marker")) watch.completion = CompletionMode::Marker;
  watch.completion = table.get_parsed("completion", parse_completion).value_or(watch.completion);
  watch.marker = table.get_string("marker").value_or(watch.marker);
  if (watch.marker.find('/') != std::string::npos) table.reject_key("marker", "expected a name without a slash");
  if (table.has_key("marker") && watch.completion != CompletionMode::Marker && !watch.needs_checksums())
    table.reject_key("marker", R"(this key needs completion = "marker" or "checksum")");
  watch.sidecar_suffix = table.get_string("sidecar").value_or("");
  if (table.has_key("sidecar") &&
      (!watch.sidecar_suffix.starts_with('.') || watch.sidecar_suffix.find('/') != std::string::npos ||
       watch.sidecar_suffix.ends_with(watch.marker)))
    table.reject_key("sidecar",
                     R"(expected a suffix such as ".json", without a slash and other than that of a marker)");
  watch.settle_time = table.get_duration("settle_s", 1s, 0.01, 86'400).value_or(watch.settle_time);
  watch.rescan_interval = table.get_duration("rescan_s", 1s, 1, 86'400).value_or(watch.rescan_interval);
  watch.ignore_patterns = table.get_strings("ignore").value_or(watch.ignore_patterns);

  watch.directory = table.get_path("directory").value_or("");
  reject_overlap(table, "directory", watch.directory, configuration);
  return configuration.watches.emplace_back(std::move(watch));
}

/// A command can set these watches, so each must be within operations.watch_directories.
void read_named_watches(ConfigurationTable& watches, NodeConfiguration& configuration) {
  std::set<std::string> names;
  for (const auto& [key, value] : watches.list_values({})) names.insert(key.substr(0, key.find('.')));
  const std::vector<std::string>& roots = configuration.operations.watch_directories;
  for (const std::string& name : names) {
    watches.read_table(name, [&](ConfigurationTable& table) {
      table.require_keys({"completion"});
      WatchSettings& watch = read_watch(table, configuration);
      const fs::path directory = watch.directory;
      const auto root =
          std::ranges::find_if(roots, [&](const std::string& path) { return is_within_directory(directory, path); });
      if (root != roots.end()) watch.allowed_root = *root;
      if (root == roots.end() || std::ranges::count(directory.lexically_relative(*root), "..") > 0) {
        table.reject_key("directory",
                         fmt::format("expected a path without \"..\" within operations.watch_directories: [{}]",
                                     fmt::join(roots, ", ")));
      }
    });
  }
}

/// The sender takes an overflow for congestion, so the buffer outlasts a pause of this node (journal/byte-cost.md).
ByteCount get_default_socket_buffer_bytes(const NodeConfiguration& configuration) {
  constexpr Duration kBufferTime = 20ms;
  constexpr ByteCount kMaxDefaultBytes = 64 << 20;
  ByteCount byte_count =
      std::max<ByteCount>(UdpSettings().buffer_bytes, configuration.node.backhaul.rate * kBufferTime);
  std::map<std::string, ByteCount> byte_counts;  // By listen address.
  for (std::size_t port = 0; port < configuration.node.ports.size(); ++port) {
    ByteCount socket_bytes = configuration.node.ports[port].receive_rate * kBufferTime;
    if (port < configuration.port_endpoints.size())  // An emulated port has no endpoints.
      socket_bytes = byte_counts[configuration.port_endpoints[port].listen] += socket_bytes;
    byte_count = std::max(byte_count, socket_bytes);
  }
  return std::min(byte_count, kMaxDefaultBytes);
}

void read_root(ConfigurationTable& root, NodeConfiguration& configuration, NetworkDriver& driver) {
  root.require_keys({"state_directory", "keys"});
  configuration.state_directory = root.get_path("state_directory").value_or("");
  configuration.state_mount_point = root.get_path("state_mount_point");
  configuration.startup_values = root.list_values({"time_origin", "transmit_start", "contacts"});
  configuration.time_origin = root.get_time("time_origin", WallTime()).value_or(WallTime());
  configuration.worker_thread_count = root.get_integer("worker_threads", 1, 256);
  UdpSettings& udp = configuration.udp;
  udp.thread_count = root.get_integer("packet_threads", 1, 16);
  udp.use_offload = root.get_bool("udp_offload").value_or(udp.use_offload);
  root.read_table("keys", [&](ConfigurationTable& table) {
    table.require_keys({"ca_certificate", "certificate", "private_key"});
    configuration.credential_files = {table.get_path("ca_certificate").value_or(""),
                                      table.get_path("certificate").value_or(""),
                                      table.get_path("private_key").value_or("")};
    read_station_certificates(table, configuration.node);
  });
  configuration.operations.rotated_key_file = configuration.credential_files.private_key.string() + ".rotated";
  root.read_table("log", [&log = configuration.log](ConfigurationTable& table) {
    log.level = table.get_parsed("level", parse_log_level).value_or(log.level);
    log.format = table.get_parsed("format", parse_log_format).value_or(log.format);
  });

  driver.read_settings(root, configuration);
  udp.buffer_bytes = static_cast<int>(root.get_integer("socket_buffer_bytes", 64 << 10, 512 << 20)
                                          .value_or(get_default_socket_buffer_bytes(configuration)));
  read_api(root, configuration);
  for (const std::string& path : root.get_strings("protected_paths").value_or(std::vector<std::string>()))
    configuration.protected_paths.push_back(root.resolve_path(path));
  root.read_table("store", [&](ConfigurationTable& table) { read_store(table, configuration.store); });
  root.read_tables("watch", [&](ConfigurationTable& table) { read_watch(table, configuration); });
  root.read_table("operations", [&](ConfigurationTable& table) { read_operations(table, configuration); });
  root.read_table("watches", [&](ConfigurationTable& table) { read_named_watches(table, configuration); });
  read_watch_completion(root, configuration.watches);
}

tl::unexpected<Error> make_key_error(const NodeConfiguration& configuration, std::string_view key,
                                     std::string_view problem) {
  return make_error(ErrorCode::InvalidArgument, "{}: {}: {}", configuration.path.string(), key, problem);
}

}  // namespace

void NetworkDriver::read_settings(ConfigurationTable& root, NodeConfiguration& configuration) {
  read_ports(root, configuration);
  read_node_settings(root, configuration.time_origin, configuration.node);
  // A satellite cannot know the type of the ground's store.
  if (configuration.node.min_segment_bytes < kMinS3SegmentBytes) {
    root.reject_key("min_segment_bytes", fmt::format("expected at least {}, the smallest part that an S3 store accepts",
                                                     kMinS3SegmentBytes));
  }
}

Result<NodeConfiguration> load_node_configuration(const fs::path& path, NetworkDriver& driver,
                                                  std::string_view overrides, std::optional<std::string> text) {
  NodeConfiguration configuration{.path = path};
  ASSIGN_OR_RETURN(configuration.text, text ? std::move(*text) : read_text_file(path));
  RETURN_IF_ERROR(ConfigurationTable::read_text(
      path, configuration.text, [&](ConfigurationTable& root) { read_root(root, configuration, driver); }, overrides));
  // A certificate that was replaced under the same path also needs a restart.
  const CredentialFiles& files = configuration.credential_files;
  for (const auto& [key, file] :
       {std::pair("keys.certificate", files.certificate), std::pair("keys.ca_certificate", files.ca_certificate)}) {
    if (std::error_code error; fs::is_regular_file(file, error))
      configuration.startup_values[key] += read_text_file(file).value_or("");
  }
  return configuration;
}

Result<> check_configured_resources(const NodeConfiguration& configuration) {
  for (std::size_t index = 0; index < configuration.port_endpoints.size(); ++index) {
    if (const auto addresses = configuration.port_endpoints[index].resolve_addresses(); !addresses)
      return make_key_error(configuration, fmt::format("ports[{}]", index), addresses.error().message);
  }
  for (const std::string& seed : configuration.node.backhaul.seeds) {
    if (const auto addresses = SocketAddress::parse(configuration.backhaul_listen).and_then([&](const auto& listen) {
          return SocketAddress::parse_for_family(seed, listen.get_family());
        });
        !addresses)
      return make_key_error(configuration, "backhaul.seeds", addresses.error().message);
  }
  if (configuration.api.metrics_address) {
    if (const auto address = SocketAddress::parse(*configuration.api.metrics_address); !address)
      return make_key_error(configuration, "api.metrics_listen", address.error().message);
  }
  const OperationsSettings& operations = configuration.operations;
  if (!operations.software_installer.empty()) {
    if (access(operations.software_installer.c_str(), X_OK) != 0)
      return make_key_error(configuration, "operations.software_installer",
                            operations.software_installer + " is not executable");
    if (access((operations.software_directory + '/').c_str(), W_OK) != 0)
      return make_key_error(configuration, "operations.software_directory",
                            operations.software_directory + " is not a writable directory; create it");
  }
  for (const WatchSettings& watch : configuration.watches) {
    if (std::error_code error; !fs::is_directory(watch.directory, error))
      return make_key_error(configuration, "watch.directory",
                            watch.directory + " is not an accessible directory; create it");
    if (const Result<> result = watch.check_ignore_patterns(); !result)
      return make_key_error(configuration, "watch.ignore", result.error().message);
  }
  return {};
}

std::vector<std::string> list_restart_keys(const NodeConfiguration& running, const NodeConfiguration& changed) {
  std::map<std::string, std::string> differences;
  std::ranges::set_symmetric_difference(running.startup_values, changed.startup_values,
                                        std::inserter(differences, differences.end()));
  std::vector<std::string> keys;
  keys.reserve(differences.size());
  for (const auto& [key, value] : differences) keys.push_back(key);
  return keys;
}

bool has_only_appended_ports(const NodeConfiguration& running, const NodeConfiguration& changed) {
  if (changed.port_endpoints.size() <= running.port_endpoints.size()) return false;
  const auto get_port = [](const NodeConfiguration& configuration, std::size_t port) {
    return std::tie(configuration.port_endpoints[port].listen, configuration.port_endpoints[port].peer,
                    configuration.node.ports[port].send_rate, configuration.node.ports[port].receive_rate);
  };
  for (std::size_t port = 0; port < running.port_endpoints.size(); ++port) {
    if (get_port(running, port) != get_port(changed, port)) return false;
  }
  return true;
}

Result<> check_configured_role(const NodeConfiguration& configuration, Role role) {
  const std::string wrong_role = fmt::format("the certificate has the role {}; remove this section", to_string(role));
  const bool has_store = !configuration.store.locations.empty();
  if (role == Role::Ground && !has_store) {
    return make_key_error(configuration, "store",
                          R"(a ground node needs a delivery store; add [store] with locations = ["DIRECTORY"])");
  }
  if (role != Role::Ground && has_store) return make_key_error(configuration, "store", wrong_role);
  if (!configuration.backhaul_listen.empty()) {
    if (role == Role::Satellite) return make_key_error(configuration, "backhaul", wrong_role);
    if (role == Role::Station && configuration.node.backhaul.seeds.empty())
      return make_key_error(configuration, "backhaul.seeds", "a station needs the address of a ground node to dial");
    if ((role == Role::Ground) == configuration.node.backhaul.advertise.empty()) {
      return make_key_error(configuration, "backhaul.advertise",
                            role == Role::Ground ? "a ground node needs the address at which other nodes reach it"
                                                 : "only a ground node is dialed; remove this key");
    }
  }
  if (role != Role::Satellite && !configuration.watches.empty())
    return make_key_error(configuration, "watch", wrong_role);
  const OperationsSettings& operations = configuration.operations;
  if (role != Role::Satellite &&
      (operations.upload_directory || !operations.send_directories.empty() || !operations.watch_directories.empty()))
    return make_key_error(configuration, "operations", wrong_role);
  return {};
}

Result<std::unique_ptr<Credentials>> load_node_credentials(const NodeConfiguration& configuration) {
  Result<std::unique_ptr<Credentials>> credentials = load_current_credentials(configuration);
  if (!credentials) return make_key_error(configuration, "keys", credentials.error().message);
  RETURN_IF_ERROR(check_configured_role(configuration, (*credentials)->get_identity().role));
  return credentials;
}

}  // namespace crossflow
