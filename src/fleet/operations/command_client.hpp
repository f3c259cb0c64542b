// Signs commands with an operator's key, and submits them through a ground node's socket.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "api/client/http_client.hpp"
#include "fleet/commands/signed_command.hpp"

namespace crossflow {

/// Blocking, and for one thread at a time. A CommandStatus is the API's object Command (docs/openapi.yaml).
class CommandClient {
 public:
  using CommandStatus = nlohmann::ordered_json;

  /// A command that has not finished within `lifetime` expires.
  CommandClient(std::string socket_path, std::unique_ptr<Credentials> signer, Duration lifetime);

  /// Submits the action of `command` for each satellite, all or none. Returns once the commands are confirmed or the
  /// catalog has failed.
  Result<std::vector<CommandStatus>> submit_commands(std::span<const std::string> node_names,
                                                     commands::Command command);
  /// Returns the status once the command is final or `deadline` has passed. Waits through a restart of the ground node.
  Result<CommandStatus> wait_for_command(const std::string& id, TimePoint deadline);
  /// Returns the output of a command that has succeeded, after checking the satellite's signature on it.
  [[nodiscard]] Result<std::string> verify_output(const CommandStatus& status, std::string_view node_name) const;
  /// Gives the file to the ground node, and returns the action that uploads it.
  Result<commands::UploadFile> stage_upload(const std::filesystem::path& path, const std::string& name);

  /// Returns the names of the satellites that any ground node has heard from, or those of them whose last report has
  /// `domain`. Fails if there is none.
  Result<std::vector<std::string>> list_satellites(const std::optional<std::string>& domain = std::nullopt);
  [[nodiscard]] HttpClient& get_http_client() { return http_; }

 private:
  struct Targets {
    std::map<std::string, nlohmann::ordered_json> satellites;
    std::string log_error;  // Unless it is empty, the sequence numbers may be outdated.
  };
  Result<Targets> fetch_targets();

  HttpClient http_;
  std::unique_ptr<Credentials> signer_;
  Duration lifetime_;
};

/// Fails unless the command has succeeded. Unavailable means that it is not final.
Result<> check_command_success(const CommandClient::CommandStatus& status);

}  // namespace crossflow
