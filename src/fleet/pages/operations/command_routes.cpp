#include "fleet/pages/operations/command_routes.hpp"

#include <sstream>

#include "api/common/file_reader.hpp"
#include "base/core/json_text.hpp"
#include "base/crypto/sha256.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "daemon/http/request_parameters.hpp"
#include "fleet/authority/key_directory.hpp"
#include "fleet/operations/command_builder.hpp"
#include "fleet/operations/command_client.hpp"
#include "fleet/operations/command_defaults.hpp"

namespace crossflow {
namespace {

/// Passes the body to the ground node. The signed hash is computed here, so that node cannot substitute other contents.
Result<commands::Command> stage_upload(const HttpRequest& request, CommandClient& client) {
  if (!request.body_bytes) return make_error(ErrorCode::InvalidArgument, "an upload needs a Content-Length");
  commands::Command command;
  commands::UploadFile& upload = *command.mutable_upload_file();
  upload.set_name(request.find_parameter("name").value_or(""));
  upload.set_size(*request.body_bytes);
  upload.set_may_replace(request.find_parameter("replace") == "true");
  upload.set_sha256(to_field(Digest()));
  RETURN_IF_ERROR(validate_upload(upload));
  Sha256 hash;
  ObservedReader contents(request.body, [&](ByteView bytes) {
    hash.update(bytes);
    return Result<>();
  });
  RETURN_IF_ERROR(client.get_http_client().stream_post("/v1/fleet/uploads", contents, upload.size()));
  upload.set_sha256(to_field(hash.finish()));
  return command;
}

std::vector<std::string> split_lines(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream >> std::ws, line);) lines.push_back(line);
  return lines;
}

Result<commands::Command> make_command(const HttpRequest& request, CommandClient& client) {
  const std::string& action = request.path_arguments[0];
  const auto get_text = [&](std::string_view name) { return request.find_parameter(name).value_or(""); };
  const FileKey key{get_text("tenant"), get_text("file_id")};
  const std::string priority = request.find_parameter("priority").value_or("normal");
  if (action == "priority" || action == "pause" || action == "resume" || action == "cancel")
    return make_transfer_command(action, key, priority);
  if (action == "send") return make_send_command(get_text("path"), key, priority);
  if (action == "logs")
    return make_logs_command(request.find_parameter("level").value_or("info"), kDefaultLogLineCount);
  if (action == "set") return make_settings_command(split_lines(get_text("settings")), kDefaultRollbackSeconds);
  if (action == "activate" || action == "roll-back")
    return make_activation_command(get_text("upload"), action == "roll-back", kDefaultRollbackSeconds,
                                   kDefaultSoakSeconds);
  if (action == "list-uploads") return make_upload_listing_command();
  if (action == "remove-upload") return make_upload_removal_command(get_text("upload"));
  if (action == "upload") return stage_upload(request, client);
  return make_error(ErrorCode::NotFound, "there is no command \"{}\"", action);
}

Result<CommandClient> open_client(const FleetOptions& fleet) {
  ASSIGN_OR_RETURN(auto signer, load_credentials(get_credential_files(fleet.key_directory, fleet.operator_name)));
  return CommandClient(fleet.socket_path, std::move(signer), kDefaultCommandLifetimeHours * 1h);
}

Result<std::vector<std::string>> select_satellites(const HttpRequest& request, CommandClient& client) {
  const std::string scope = request.find_parameter("scope").value_or("node");
  if (scope == "all") return client.list_satellites();
  if (scope != "node" && scope != "domain")
    return make_error(ErrorCode::InvalidArgument, "scope is {:?}; expected node, domain or all", scope);
  ASSIGN_OR_RETURN(const std::string name, get_required_parameter(request, scope));
  return scope == "node" ? std::vector{name} : client.list_satellites(name);
}

/// Responds with the first command.
Result<HttpResponse> submit_command(const FleetOptions& fleet, const HttpRequest& request) {
  ASSIGN_OR_RETURN(CommandClient client, open_client(fleet));
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, select_satellites(request, client));
  ASSIGN_OR_RETURN(commands::Command command, make_command(request, client));
  if (request.find_parameter("scope").value_or("node") != "node" &&
      (command.has_change_settings() || command.has_activate_software()))
    *command.mutable_rollout() = make_rollout({}, nodes.size());
  command.set_idempotency_key(request.find_parameter("idempotency_key").value_or(""));
  ASSIGN_OR_RETURN(const auto statuses, client.submit_commands(nodes, command));
  return HttpResponse{.body = dump_json(statuses.front())};
}

}  // namespace

Result<HttpRoute> make_command_route(const FleetOptions& fleet) {
  RETURN_IF_ERROR(open_client(fleet));
  return HttpRoute{"POST",
                   "/commands/{action}",
                   {"scope", "node", "domain", "upload", "tenant", "file_id", "priority", "path", "level", "settings",
                    "name", "replace", "idempotency_key"},
                   std::bind_front(submit_command, fleet)};
}

}  // namespace crossflow
