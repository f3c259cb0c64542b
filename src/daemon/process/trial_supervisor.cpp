#include "daemon/process/trial_supervisor.hpp"

#include "daemon/configuration/rotated_key.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {
namespace {

constexpr const char* kOverridesFileName = "/settings.toml";
constexpr Duration kMinTimeout = 1s;
constexpr Duration kMaxTimeout = 24h;

/// Starts the file that a trial writes, so that a crash after the write does not turn a success into a failure.
std::string format_command_line(std::uint64_t command_id) { return fmt::format("# command {:016x}\n", command_id); }

Result<std::string> read_text(const std::string& path) {
  ASSIGN_OR_RETURN(const Bytes contents, read_whole_file(get_posix_file_system(), path));
  return std::string(as_string_view(contents));
}

bool is_written_by(const std::string& path, std::uint64_t command_id) {
  return read_text(path).value_or("").starts_with(format_command_line(command_id));
}

}  // namespace

void TrialSupervisor::prepare_start(const std::string& state_directory, TimePoint now) {
  overrides_path_ = state_directory + kOverridesFileName;
  if (trial_ && !trial_->deadline) {
    swap_trial_values();
    trial_->deadline = now + trial_->timeout;
    status_ = {};
    return;
  }
  // A write that failed only in its last sync has still replaced the file.
  if (trial_ && !is_written_by(trial_->path, trial_->command_id)) {
    swap_trial_values();
    log_event(LogLevel::Error, "change_rolled_back", {{"command", fmt::format("{:016x}", trial_->command_id)}});
  }
  trial_.reset();
  status_ = ignore_error(ErrorCode::NotFound, apply_stored_overrides()).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("the node ignores {}: {}", overrides_path_, error.message)};
  });
}

Result<> TrialSupervisor::apply_stored_overrides() {
  // Without access to its state directory, the node keeps its running values.
  const Result<bool> has_file = get_posix_file_system().has_path(overrides_path_);
  if (!has_file.value_or(false)) return {};
  ASSIGN_OR_RETURN(SettingOverrides stored, read_text(overrides_path_).and_then(parse_overrides));
  if (stored == overrides_) return {};
  ASSIGN_OR_RETURN(configuration_, load_node_configuration(configuration_.path, emulation_, format_overrides(stored)));
  overrides_ = std::move(stored);
  return {};
}

void TrialSupervisor::swap_trial_values() {
  std::swap(configuration_, trial_->configuration);
  std::swap(overrides_, trial_->overrides);
  if (trial_->credentials) std::swap(credentials_, trial_->credentials);
}

bool TrialSupervisor::needs_restart(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return trial_ && now >= trial_->deadline.value_or(now);
}

bool TrialSupervisor::handle_start_failure(const Error& error) {
  const std::scoped_lock lock(mutex_);
  trial_error_ = error.message;
  return trial_.has_value();
}

Result<> TrialSupervisor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

Result<NodeConfiguration> TrialSupervisor::load_configuration() const {
  const std::scoped_lock lock(mutex_);
  return load_node_configuration(configuration_.path, emulation_, format_overrides(overrides_));
}

Result<> TrialSupervisor::request_settings_trial(std::uint64_t command_id, const SettingOverrides& changes,
                                                 Duration timeout) {
  const std::scoped_lock lock(mutex_);
  Trial trial{.command_id = command_id, .timeout = timeout, .path = overrides_path_, .overrides = overrides_};
  for (const auto& [key, value] : changes) RETURN_IF_ERROR(set_override(trial.overrides, key, value));
  trial.contents = format_overrides(trial.overrides);
  return request_trial(std::move(trial));
}

Result<> TrialSupervisor::request_key_trial(std::uint64_t command_id, const std::string& certificate_pem,
                                            Duration timeout) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(RotatedKey key, prepare_rotated_key(configuration_, certificate_pem));
  const NodeIdentity& current = credentials_->get_identity();
  const NodeIdentity& next = key.credentials->get_identity();
  if (next.name != current.name || next.role != current.role) {
    return make_error(ErrorCode::InvalidArgument, "the certificate is for {} {}, expected {} {}", to_string(next.role),
                      next.name, to_string(current.role), current.name);
  }
  return request_trial({.command_id = command_id,
                        .timeout = timeout,
                        .path = configuration_.operations.rotated_key_file,
                        .contents = std::move(key.file_contents),
                        .overrides = overrides_,
                        .credentials = std::move(key.credentials)});
}

Result<> TrialSupervisor::request_trial(Trial trial) {
  if (trial_)
    return make_error(ErrorCode::Conflict, "the change of command {:016x} is not yet confirmed", trial_->command_id);
  if (trial.timeout < kMinTimeout || trial.timeout > kMaxTimeout) {
    return make_error(ErrorCode::InvalidArgument, "the rollback timeout is {} s, expected {} to {}", trial.timeout / 1s,
                      kMinTimeout / 1s, kMaxTimeout / 1s);
  }
  ASSIGN_OR_RETURN(trial.configuration,
                   load_node_configuration(configuration_.path, emulation_, format_overrides(trial.overrides)));
  trial.contents.insert(0, format_command_line(trial.command_id));
  trial_ = std::move(trial);
  trial_error_.clear();
  return {};
}

Result<bool> TrialSupervisor::confirm_trial(std::uint64_t command_id, bool has_round_trip) {
  const std::scoped_lock lock(mutex_);
  if (trial_ && trial_->command_id == command_id) {
    if (!trial_->deadline || !has_round_trip) return false;
    const Result<> written = replace_file(get_posix_file_system(), trial_->path, as_byte_view(trial_->contents));
    if (written) trial_.reset();
    if (!written) trial_error_ = written.error().message;  // The next copy of the command repeats the write.
    return written.has_value();
  }
  if (is_written_by(overrides_path_, command_id) ||
      is_written_by(configuration_.operations.rotated_key_file, command_id))
    return true;
  return make_error(
      ErrorCode::Io, "the change was rolled back: {}",
      trial_error_.empty() ? "the satellite restarted, or had no contact within the timeout" : trial_error_);
}

}  // namespace crossflow
