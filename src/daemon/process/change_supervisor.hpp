// Tries out settings or a key that a command has sent, and restores the previous ones if contact does not return.
#pragma once

#include <mutex>

#include "daemon/configuration/configuration.hpp"
#include "daemon/process/process_restart.hpp"

namespace crossflow {

/// Returns the contacts of `source` with the port indexes of `target`. A port that `source` lacks keeps its contacts.
std::vector<PlannedContact> transfer_contacts(const NodeConfiguration& source, const NodeConfiguration& target);
/// Returns false if transfer_contacts() may differ from the contacts of `source`, which has as many ports as `target`.
bool can_transfer_all_contacts(const NodeConfiguration& source, const NodeConfiguration& target);

/// A change is only in memory until a message has gone from the restarted node to the ground and back. A timeout, a
/// crash or a power loss therefore restores a state that is known to be reachable. Thread-safe.
class ChangeSupervisor {
 public:
  /// Without `restart`, or if that is unusable, it reads the files as a first start does.
  static Result<std::unique_ptr<ChangeSupervisor>> open(const std::filesystem::path& configuration_path,
                                                        NetworkDriver& driver, std::optional<RestartState> restart);
  explicit ChangeSupervisor(NetworkDriver& driver) : driver_(driver) {}

  // A reload updates the configuration.
  [[nodiscard]] NodeConfiguration& get_configuration() { return configuration_; }
  [[nodiscard]] Credentials& get_credentials() { return *credentials_; }

  /// Call it before the node starts. It starts the timeout of a trial, or else applies the overrides that are stored in
  /// `state_directory`.
  void prepare_start(const std::string& state_directory, TimePoint now);
  [[nodiscard]] bool needs_restart(TimePoint now) const;
  /// Returns true if a change may have caused `error`, so that the node should start again.
  bool handle_start_failure(const Error& error);
  /// Activates a requested change, or ends an unconfirmed one, for the next start.
  [[nodiscard]] RestartState prepare_restart() const;
  /// Fails while the node ignores its stored overrides, or cannot store them.
  [[nodiscard]] Result<> get_status() const;
  /// Reads the configuration file with the overrides in effect.
  [[nodiscard]] Result<NodeConfiguration> load_configuration() const;
  /// Makes a reload outlast each restart, and also a rollback. With `is_complete`, all keys of `changed` are in effect.
  void record_reload(const NodeConfiguration& changed, bool is_complete);

  /// An empty value in `changes` removes the override of its key.
  Result<> request_settings_change(std::uint64_t command_id, std::uint64_t sequence, const SettingOverrides& changes,
                                   Duration timeout);
  Result<> request_key_change(std::uint64_t command_id, const std::string& certificate_pem, Duration timeout);
  /// Makes the command's active change permanent if `has_round_trip`. Returns false while the change is undecided, and
  /// fails if it has been rolled back.
  Result<bool> confirm_change(std::uint64_t command_id, bool has_round_trip);

 private:
  Result<> load_values(const std::filesystem::path& configuration_path, StartValues values);
  Result<> request_change(PendingChange change, Duration timeout);
  /// Returns false if the state directory has none, or older ones than the node is running with.
  Result<bool> apply_stored_overrides();
  Result<> apply_overrides(const std::string& text);
  /// Gives an adopted state directory the confirmed overrides that the node is running with.
  Result<> store_running_overrides(const std::string& state_directory) const;

  NodeConfiguration configuration_;
  std::unique_ptr<Credentials> credentials_;
  NetworkDriver& driver_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::string overrides_path_;
  StartValues values_;
  Result<> status_;
  std::optional<PendingChange> change_;
  OptionalTime trial_deadline_;  // Set if change_ is active.
  std::string change_error_;     // Of the latest change.
};

}  // namespace crossflow
