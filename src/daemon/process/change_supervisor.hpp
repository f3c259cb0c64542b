// Tries out settings or a key that a command has sent, and restores the previous ones if contact does not return.
#pragma once

#include <mutex>

#include "daemon/configuration/configuration.hpp"
#include "daemon/configuration/setting_overrides.hpp"

namespace crossflow {

/// Returns the contacts of `source` with the port indexes of `target`. A port that `source` lacks keeps its contacts.
std::vector<PlannedContact> transfer_contacts(const NodeConfiguration& source, const NodeConfiguration& target);
/// Returns false if transfer_contacts() may differ from the contacts of `source`, which has as many ports as `target`.
bool can_transfer_all_contacts(const NodeConfiguration& source, const NodeConfiguration& target);

/// A change is only in memory until a message has gone from the restarted node to the ground and back. A timeout, a
/// crash or a power loss therefore restores a state that is known to be reachable. Thread-safe.
class ChangeSupervisor {
 public:
  /// prepare_start() replaces the contents of `configuration` and `credentials`.
  ChangeSupervisor(NodeConfiguration& configuration, std::unique_ptr<Credentials>& credentials, NetworkDriver& driver)
      : configuration_(configuration), credentials_(credentials), driver_(driver) {}

  /// Call it before each start of the node, while no other thread runs. It activates a requested change, or else ends
  /// an unconfirmed one and applies the overrides that are stored in `state_directory`.
  void prepare_start(const std::string& state_directory, TimePoint now);
  [[nodiscard]] bool needs_restart(TimePoint now) const;
  /// Returns true if a change may have caused `error`, so that the node should start again.
  bool handle_start_failure(const Error& error);
  /// Fails while the node ignores its stored overrides, or cannot store them.
  [[nodiscard]] Result<> get_status() const;
  /// Reads the configuration file with the overrides in effect.
  [[nodiscard]] Result<NodeConfiguration> load_configuration() const;
  /// Reads the keys that a reload applies into the other configuration of a pending change, so that they outlast it.
  Result<> reload_pending_change();

  /// An empty value in `changes` removes the override of its key.
  Result<> request_settings_change(std::uint64_t command_id, const SettingOverrides& changes, Duration timeout);
  Result<> request_key_change(std::uint64_t command_id, const std::string& certificate_pem, Duration timeout);
  /// Makes the command's active change permanent if `has_round_trip`. Returns false while the change is undecided, and
  /// fails if it has been rolled back.
  Result<bool> confirm_change(std::uint64_t command_id, bool has_round_trip);

 private:
  struct PendingChange {
    std::uint64_t command_id = 0;
    Duration timeout{};
    std::string path;  // The file that makes the change permanent, and its contents.
    std::string contents;
    // These hold the new values until the change is active, and then the previous ones.
    NodeConfiguration configuration;
    SettingOverrides overrides;
    std::unique_ptr<Credentials> credentials;  // Null if they do not change.
    OptionalTime deadline;                     // Set once the change is active.
  };

  Result<> request_change(PendingChange change);
  void swap_change_values();
  Result<> apply_stored_overrides();
  /// Gives an adopted state directory the confirmed overrides that the node is running with.
  Result<> store_missing_overrides(const std::string& state_directory) const;

  NodeConfiguration& configuration_;
  std::unique_ptr<Credentials>& credentials_;
  NetworkDriver& driver_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::string overrides_path_;
  SettingOverrides overrides_;
  Result<> status_;
  std::optional<PendingChange> change_;
  std::string change_error_;  // Of the latest change.
};

}  // namespace crossflow
