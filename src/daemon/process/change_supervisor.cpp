#include "daemon/process/change_supervisor.hpp"

#include "base/file_system/file_system.hpp"
#include "daemon/configuration/rotated_key.hpp"

namespace crossflow {
namespace {

constexpr const char* kOverridesFileName = "/settings.toml";
constexpr Duration kMinTimeout = 1s;
constexpr Duration kMaxTimeout = 24h;

/// Starts the file that a change writes, so that a crash after the write does not turn a success into a failure.
std::string format_command_line(std::uint64_t command_id) { return fmt::format("# command {:016x}\n", command_id); }

Result<std::string> read_text(const std::string& path) {
  ASSIGN_OR_RETURN(const Bytes contents, read_whole_file(get_posix_file_system(), path));
  return std::string(as_string_view(contents));
}

bool is_written_by(const std::string& path, std::uint64_t command_id) {
  return read_text(path).value_or("").starts_with(format_command_line(command_id));
}

Result<> check_same_node(const NodeIdentity& current, const NodeIdentity& next) {
  if (next.name == current.name && next.role == current.role) return {};
  return make_error(ErrorCode::InvalidArgument, "the certificate is for {} {}, expected {} {}", to_string(next.role),
                    next.name, to_string(current.role), current.name);
}

/// The restart within the process keeps the state directory. A new key is stored for the running configuration, so
/// the next start must look for it in the same file, and for the same certificate.
Result<> check_same_paths(const NodeConfiguration& running, const NodeConfiguration& next, bool is_key_change) {
  for (const auto& [key, is_changed] :
       {std::pair("state_directory", next.state_directory != running.state_directory),
        std::pair("state_mount_point", next.state_mount_point != running.state_mount_point),
        std::pair("operations.rotated_key_file",
                  is_key_change && next.operations.rotated_key_file != running.operations.rotated_key_file),
        std::pair("keys.certificate",
                  is_key_change && next.credential_files.certificate != running.credential_files.certificate)}) {
    if (is_changed)
      return make_error(ErrorCode::Conflict, "{} has changed the path of {}; restart the node first",
                        next.path.string(), key);
  }
  return {};
}

/// Returns the index in `source` of each port of `target`, or nullopt if `source` lacks that port. Ports match by both
/// addresses, and the remaining ones by `peer`. Among equal candidates, the same index has priority.
std::vector<std::optional<std::size_t>> match_ports(const NodeConfiguration& source, const NodeConfiguration& target) {
  std::vector<std::optional<std::size_t>> source_ports(target.node.ports.size());
  std::vector<bool> is_matched(source.node.ports.size());
  const auto match_pair = [&](std::size_t port, std::size_t index, bool compares_listen) {
    if (source_ports[port] || index >= is_matched.size() || is_matched[index]) return;
    // The ports of another network driver have no addresses.
    is_matched[index] =
        index >= source.port_endpoints.size() || port >= target.port_endpoints.size()
            ? index == port
            : source.port_endpoints[index].peer == target.port_endpoints[port].peer &&
                  (!compares_listen || source.port_endpoints[index].listen == target.port_endpoints[port].listen);
    if (is_matched[index]) source_ports[port] = index;
  };
  for (const bool compares_listen : {true, false}) {
    for (std::size_t port = 0; port < source_ports.size(); ++port) match_pair(port, port, compares_listen);
    for (std::size_t port = 0; port < source_ports.size(); ++port) {
      for (std::size_t index = 0; index < is_matched.size(); ++index) match_pair(port, index, compares_listen);
    }
  }
  return source_ports;
}

}  // namespace

std::vector<PlannedContact> transfer_contacts(const NodeConfiguration& source, const NodeConfiguration& target) {
  const std::vector<std::optional<std::size_t>> source_ports = match_ports(source, target);
  std::vector<PlannedContact> contacts;
  for (std::size_t port = 0; port < source_ports.size(); ++port) {
    for (PlannedContact contact : (source_ports[port] ? source : target).node.contacts) {
      if (contact.port != source_ports[port].value_or(port)) continue;
      contact.port = static_cast<decltype(contact.port)>(port);
      contacts.push_back(std::move(contact));
    }
  }
  return contacts;
}

bool can_transfer_all_contacts(const NodeConfiguration& source, const NodeConfiguration& target) {
  return (source.node.contacts.empty() && target.node.contacts.empty()) ||
         std::ranges::all_of(match_ports(source, target), [](const auto& port) { return port.has_value(); });
}

void ChangeSupervisor::prepare_start(const std::string& state_directory, TimePoint now) {
  overrides_path_ = state_directory + kOverridesFileName;
  if (change_ && !change_->deadline) {
    swap_change_values();
    change_->deadline = now + change_->timeout;
    status_ = {};
    return;
  }
  // A write that failed only in its last sync has still replaced the file.
  if (change_ && !is_written_by(change_->path, change_->command_id)) {
    swap_change_values();
    log_event(LogLevel::Error, "change_rolled_back", {{"command", fmt::format("{:016x}", change_->command_id)}});
  }
  change_.reset();
  status_ = ignore_error(ErrorCode::NotFound, apply_stored_overrides()).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("the node ignores {}: {}", overrides_path_, error.message)};
  });
  if (status_) status_ = store_missing_overrides(state_directory);
}

Result<> ChangeSupervisor::store_missing_overrides(const std::string& state_directory) const {
  if (std::error_code error; overrides_.empty() || !std::filesystem::is_directory(state_directory, error) ||
                             get_posix_file_system().has_path(overrides_path_).value_or(true))
    return {};
  return replace_file(get_posix_file_system(), overrides_path_, as_byte_view(format_overrides(overrides_)))
      .map_error([](const Error& error) {
        return Error{error.code, "the next start loses the values of 'fleet set': " + error.message};
      });
}

Result<> ChangeSupervisor::apply_stored_overrides() {
  // Without access to its state directory, the node keeps its running values.
  const Result<bool> has_file = get_posix_file_system().has_path(overrides_path_);
  if (!has_file.value_or(false)) return {};
  ASSIGN_OR_RETURN(SettingOverrides stored, read_text(overrides_path_).and_then(parse_overrides));
  if (stored == overrides_) return {};
  ASSIGN_OR_RETURN(configuration_, load_node_configuration(configuration_.path, driver_, format_overrides(stored)));
  overrides_ = std::move(stored);
  return {};
}

void ChangeSupervisor::swap_change_values() {
  std::swap(configuration_, change_->configuration);
  std::swap(overrides_, change_->overrides);
  if (change_->credentials) std::swap(credentials_, change_->credentials);
}

bool ChangeSupervisor::needs_restart(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return change_ && now >= change_->deadline.value_or(now);
}

bool ChangeSupervisor::handle_start_failure(const Error& error) {
  const std::scoped_lock lock(mutex_);
  change_error_ = error.message;
  return change_.has_value();
}

Result<> ChangeSupervisor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

Result<NodeConfiguration> ChangeSupervisor::load_configuration() const {
  const std::scoped_lock lock(mutex_);
  return load_node_configuration(configuration_.path, driver_, format_overrides(overrides_));
}

Result<> ChangeSupervisor::reload_pending_change() {
  const std::scoped_lock lock(mutex_);
  if (!change_) return {};
  ASSIGN_OR_RETURN(const NodeConfiguration changed,
                   load_node_configuration(configuration_.path, driver_, format_overrides(change_->overrides)));
  NodeSettings& settings = change_->configuration.node;
  settings.transmit_start = changed.node.transmit_start;
  settings.contacts = transfer_contacts(changed, change_->configuration);
  return {};
}

Result<> ChangeSupervisor::request_settings_change(std::uint64_t command_id, const SettingOverrides& changes,
                                                   Duration timeout) {
  const std::scoped_lock lock(mutex_);
  PendingChange change{.command_id = command_id, .timeout = timeout, .path = overrides_path_, .overrides = overrides_};
  for (const auto& [key, value] : changes) RETURN_IF_ERROR(set_override(change.overrides, key, value));
  change.contents = format_overrides(change.overrides);
  return request_change(std::move(change));
}

Result<> ChangeSupervisor::request_key_change(std::uint64_t command_id, const std::string& certificate_pem,
                                              Duration timeout) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(RotatedKey key, prepare_rotated_key(configuration_, certificate_pem));
  return request_change({.command_id = command_id,
                         .timeout = timeout,
                         .path = configuration_.operations.rotated_key_file,
                         .contents = std::move(key.file_contents),
                         .overrides = overrides_,
                         .credentials = std::move(key.credentials)});
}

Result<> ChangeSupervisor::request_change(PendingChange change) {
  if (change_)
    return make_error(ErrorCode::Conflict, "the change of command {:016x} is not yet confirmed", change_->command_id);
  if (change.timeout < kMinTimeout || change.timeout > kMaxTimeout) {
    return make_error(ErrorCode::InvalidArgument, "the rollback timeout is {} s, expected {} to {}",
                      change.timeout / 1s, kMinTimeout / 1s, kMaxTimeout / 1s);
  }
  ASSIGN_OR_RETURN(change.configuration,
                   load_node_configuration(configuration_.path, driver_, format_overrides(change.overrides)));
  RETURN_IF_ERROR(
      check_same_paths(configuration_, change.configuration, /*is_key_change=*/change.credentials != nullptr));
  // The restart applies the whole file, so it must also apply the certificates that the file names.
  const auto is_certificate_key = [](const std::string& key) { return key.starts_with("keys."); };
  if (!change.credentials &&
      std::ranges::any_of(list_restart_keys(configuration_, change.configuration), is_certificate_key)) {
    ASSIGN_OR_RETURN(change.credentials, load_node_credentials(change.configuration));
  }
  if (change.credentials)
    RETURN_IF_ERROR(check_same_node(credentials_->get_identity(), change.credentials->get_identity()));
  change.contents.insert(0, format_command_line(change.command_id));
  change_ = std::move(change);
  change_error_.clear();
  return {};
}

Result<bool> ChangeSupervisor::confirm_change(std::uint64_t command_id, bool has_round_trip) {
  const std::scoped_lock lock(mutex_);
  if (change_ && change_->command_id == command_id) {
    if (!change_->deadline || !has_round_trip) return false;
    const Result<> written = replace_file(get_posix_file_system(), change_->path, as_byte_view(change_->contents));
    if (written) change_.reset();
    if (!written) change_error_ = written.error().message;  // The next copy of the command repeats the write.
    return written.has_value();
  }
  if (is_written_by(overrides_path_, command_id) ||
      is_written_by(configuration_.operations.rotated_key_file, command_id))
    return true;
  return make_error(
      ErrorCode::Io, "the change was rolled back: {}",
      change_error_.empty() ? "the satellite restarted, or had no contact within the timeout" : change_error_);
}

}  // namespace crossflow
