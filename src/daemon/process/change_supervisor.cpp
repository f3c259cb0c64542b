#include "daemon/process/change_supervisor.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <charconv>
#include <sstream>

#include "base/file_system/file_system.hpp"
#include "daemon/configuration/rotated_key.hpp"

namespace crossflow {
namespace {

constexpr const char* kOverridesFileName = "/settings.toml";
constexpr std::string_view kSequencePrefix = "# sequence ";
constexpr std::size_t kReportedWarningCount = 3;
constexpr Duration kMinTimeout = 1s;
constexpr Duration kMaxTimeout = 24h;

/// Starts the file that a change writes, so that a crash after the write does not turn a success into a failure.
std::string format_command_line(std::uint64_t command_id) { return fmt::format("# command {:016x}\n", command_id); }

std::string format_overrides_file(const StartValues& values) {
  return fmt::format("{}{}\n{}", kSequencePrefix, values.overrides_sequence, format_overrides(values.overrides));
}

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

/// A trial keeps the state directory. A new key is stored for the running configuration, so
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

/// Nobody has a shell to create the directory. It gets the mode of its parent, which admits the producers.
Result<> prepare_added_watch(const WatchSettings& watch) {
  if (watch.allowed_root.empty()) return {};
  RETURN_IF_ERROR(watch.check_ignore_patterns());
  ASSIGN_OR_RETURN(const std::filesystem::path path, watch.resolve_directory());
  ASSIGN_OR_RETURN(const FileDescriptor parent, open_canonical_directory(path.parent_path()));
  Result<> created;
  // A chmod would clear the inherited set-group-ID bit, which the packaged service may not set. So this thread gets its
  // own umask.
  std::jthread([&] {
    struct stat status{};
    if (unshare(CLONE_FS) == 0) umask(0);
    if (fstat(parent.get(), &status) != 0 ||
        mkdirat(parent.get(), path.filename().c_str(), status.st_mode & (ACCESSPERMS | S_ISVTX)) != 0) {
      if (errno != EEXIST)
        created =
            make_errno_error(ErrorCode::InvalidArgument, "cannot create the watched directory {}", watch.directory);
    }
  }).join();
  RETURN_IF_ERROR(created);
  RETURN_IF_ERROR(get_posix_file_system().sync_directory(path.parent_path()));
  if (open_canonical_directory(path)) return {};
  return make_error(ErrorCode::InvalidArgument, "{} is not a directory", watch.directory);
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

Result<std::unique_ptr<ChangeSupervisor>> ChangeSupervisor::open(const std::filesystem::path& configuration_path,
                                                                 NetworkDriver& driver,
                                                                 std::optional<RestartState> restart) {
  auto supervisor = std::make_unique<ChangeSupervisor>(driver);
  if (restart) {
    supervisor->change_error_ = restart->change_error;
    const Result<> result = supervisor->load_values(configuration_path, restart->values);
    if (result && restart->has_trial) supervisor->change_ = restart->trial;
    if (result) return supervisor;
    supervisor->change_error_ = result.error().message;
    if (restart->has_trial && supervisor->load_values(configuration_path, restart->trial.other_values))
      return supervisor;
  }
  ASSIGN_OR_RETURN(supervisor->configuration_, load_node_configuration(configuration_path, driver));
  const NodeConfiguration& configuration = supervisor->configuration_;
  ASSIGN_OR_RETURN(supervisor->credentials_, load_node_credentials(configuration));
  supervisor->values_ = {.text = configuration.text, .startup_values = configuration.startup_values};
  ASSIGN_OR_RETURN(supervisor->values_.credentials, read_current_credentials(configuration));
  return supervisor;
}

Result<> ChangeSupervisor::load_values(const std::filesystem::path& configuration_path, StartValues values) {
  const auto load_text = [&](const std::string& text) {
    return load_node_configuration(configuration_path, driver_, format_overrides(values.overrides), text);
  };
  ASSIGN_OR_RETURN(configuration_, load_text(values.text));
  ASSIGN_OR_RETURN(credentials_, make_credentials(values.credentials));
  configuration_.startup_values = values.startup_values;
  if (const auto reloaded =
          values.reloaded_text.empty() ? std::nullopt : std::optional(load_text(values.reloaded_text));
      reloaded && *reloaded) {
    configuration_.node.transmit_start = (*reloaded)->node.transmit_start;
    configuration_.node.contacts = transfer_contacts(**reloaded, configuration_);
  }
  values_ = std::move(values);
  return {};
}

RestartState ChangeSupervisor::prepare_restart() const {
  const std::scoped_lock lock(mutex_);
  RestartState state{.values = values_, .change_error = change_error_};
  // A write that failed only in its last sync has still replaced the file.
  if (!change_ || (trial_deadline_ && is_written_by(change_->path, change_->command_id))) return state;
  state.values = change_->other_values;
  if (trial_deadline_) {
    state.rolled_back_command_id = change_->command_id;
    const TimePoint start_time = *trial_deadline_ - change_->timeout_ms * 1ms;
    state.trial_warnings = list_recent_log_lines(LogLevel::Warning, kReportedWarningCount, start_time);
    return state;
  }
  state.has_trial = true;
  state.trial = *change_;
  state.trial.other_values = values_;
  return state;
}

void ChangeSupervisor::prepare_start(const std::string& state_directory, TimePoint now) {
  overrides_path_ = state_directory + kOverridesFileName;
  if (change_) {
    trial_deadline_ = now + change_->timeout_ms * 1ms;
    return;
  }
  const Result<bool> is_applied = apply_stored_overrides();
  if (is_applied == false) status_ = store_running_overrides(state_directory);
  if (!is_applied)
    status_ = make_error(is_applied.error().code, "the node ignores the unusable values of {}: {}", overrides_path_,
                         is_applied.error().message);
}

Result<> ChangeSupervisor::store_running_overrides(const std::string& state_directory) const {
  if (std::error_code error; (values_.overrides.empty() && values_.overrides_sequence == 0) ||
                             !std::filesystem::is_directory(state_directory, error))
    return {};
  return replace_file(get_posix_file_system(), overrides_path_, as_byte_view(format_overrides_file(values_)))
      .map_error([](const Error& error) {
        return Error{error.code, "the next start loses the values of 'fleet set': " + error.message};
      });
}

Result<bool> ChangeSupervisor::apply_stored_overrides() {
  // Without access to its state directory, the node keeps its running values.
  const Result<bool> has_file = get_posix_file_system().has_path(overrides_path_);
  if (!has_file.value_or(false)) return !has_file.has_value();
  ASSIGN_OR_RETURN(const std::string text, read_text(overrides_path_));
  std::uint64_t sequence = 0;
  if (const std::size_t position = text.find(kSequencePrefix); position != std::string::npos)
    std::from_chars(&text[position + kSequencePrefix.size()], text.data() + text.size(), sequence);
  if (sequence < values_.overrides_sequence) return false;
  values_.overrides_sequence = sequence;
  const Result<> applied = apply_overrides(text);
  // A key that only a later version knows must not take the ports from the version to which a rollback returns.
  std::istringstream lines(applied ? "" : text);
  for (std::string line; std::getline(lines, line);)
    std::ignore = apply_overrides(format_overrides(values_.overrides) + line);
  return applied.map([] { return true; });
}

Result<> ChangeSupervisor::apply_overrides(const std::string& text) {
  ASSIGN_OR_RETURN(SettingOverrides stored, parse_overrides(text));
  if (stored == values_.overrides) return {};
  ASSIGN_OR_RETURN(configuration_, load_node_configuration(configuration_.path, driver_, format_overrides(stored)));
  values_ = {configuration_.text,       "", std::move(stored), configuration_.startup_values, values_.credentials,
             values_.overrides_sequence};
  return {};
}

bool ChangeSupervisor::needs_restart(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return change_ && now >= trial_deadline_.value_or(now);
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
  return load_node_configuration(configuration_.path, driver_, format_overrides(values_.overrides));
}

void ChangeSupervisor::record_reload(const NodeConfiguration& changed, bool is_complete) {
  const std::scoped_lock lock(mutex_);
  values_.reloaded_text = changed.text;
  if (change_) change_->other_values.reloaded_text = changed.text;
  if (!is_complete) return;
  values_.text = changed.text;
  values_.startup_values = changed.startup_values;
}

Result<> ChangeSupervisor::request_settings_change(std::uint64_t command_id, std::uint64_t sequence,
                                                   const SettingOverrides& changes, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  PendingChange change{.command_id = command_id, .path = overrides_path_, .other_values = values_};
  for (const auto& [key, value] : changes) RETURN_IF_ERROR(set_override(change.other_values.overrides, key, value));
  change.other_values.overrides_sequence = sequence;
  change.contents = format_overrides_file(change.other_values);
  return request_change(std::move(change), timeout);
}

Result<> ChangeSupervisor::request_key_change(std::uint64_t command_id, const std::string& certificate_pem,
                                              Duration timeout) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(RotatedKey key, prepare_rotated_key(configuration_, certificate_pem));
  return request_change({.command_id = command_id,
                         .path = configuration_.operations.rotated_key_file,
                         .contents = std::move(key.file_contents),
                         .other_values = {.overrides = values_.overrides,
                                          .credentials = std::move(key.pem),
                                          .overrides_sequence = values_.overrides_sequence}},
                        timeout);
}

Result<> ChangeSupervisor::request_change(PendingChange change, Duration timeout) {
  if (change_)
    return make_error(ErrorCode::Conflict, "the change of command {:016x} is not yet confirmed", change_->command_id);
  if (timeout < kMinTimeout || timeout > kMaxTimeout) {
    return make_error(ErrorCode::InvalidArgument, "the rollback timeout is {} s, expected {} to {}", timeout / 1s,
                      kMinTimeout / 1s, kMaxTimeout / 1s);
  }
  StartValues& values = change.other_values;
  const bool is_key_change = change.path != overrides_path_;
  ASSIGN_OR_RETURN(const NodeConfiguration next,
                   load_node_configuration(configuration_.path, driver_, format_overrides(values.overrides)));
  RETURN_IF_ERROR(check_same_paths(configuration_, next, is_key_change));
  // The restart applies the whole file, so it must also apply the certificates that the file names.
  const auto is_certificate_key = [](const std::string& key) { return key.starts_with("keys."); };
  if (!is_key_change && std::ranges::any_of(list_restart_keys(configuration_, next), is_certificate_key)) {
    RETURN_IF_ERROR(load_node_credentials(next));
    ASSIGN_OR_RETURN(values.credentials, read_current_credentials(next));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Credentials> credentials, make_credentials(values.credentials));
  RETURN_IF_ERROR(check_same_node(credentials_->get_identity(), credentials->get_identity()));
  for (const WatchSettings& watch : next.watches) {
    // The fault of a running watch must not prevent another change.
    if (std::ranges::count(configuration_.watches, watch.directory, &WatchSettings::directory) == 0)
      RETURN_IF_ERROR(prepare_added_watch(watch));
  }
  values = {next.text, "", values.overrides, next.startup_values, values.credentials, values.overrides_sequence};
  change.timeout_ms = timeout / 1ms;
  change.contents.insert(0, format_command_line(change.command_id));
  change_ = std::move(change);
  change_error_.clear();
  return {};
}

Result<bool> ChangeSupervisor::confirm_change(std::uint64_t command_id, bool has_round_trip) {
  const std::scoped_lock lock(mutex_);
  if (change_ && change_->command_id == command_id) {
    if (!trial_deadline_ || !has_round_trip) return false;
    const Result<> written = replace_file(get_posix_file_system(), change_->path, as_byte_view(change_->contents));
    if (written) change_.reset();
    if (written) trial_deadline_.reset();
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
