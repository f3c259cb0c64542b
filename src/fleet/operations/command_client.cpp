#include "fleet/operations/command_client.hpp"

#include <fcntl.h>

#include <thread>

#include "api/client/remote_status.hpp"
#include "api/client/text_table.hpp"
#include "api/common/api_json.hpp"
#include "api/common/file_reader.hpp"
#include "api/common/url_encoding.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kTimeout = 120s;
constexpr Duration kLongPollTimeout = 30s;

std::uint64_t parse_id(const Json& text) { return text.is_null() ? 0 : std::stoull(text.get<std::string>(), {}, 16); }
bool is_pending(const Json& status) { return status.at("finished_time").is_null(); }

}  // namespace

CommandClient::CommandClient(std::string socket_path, std::unique_ptr<Credentials> signer, Duration lifetime)
    : http_(std::move(socket_path), kTimeout), signer_(std::move(signer)), lifetime_(lifetime) {}

Result<std::vector<Json>> CommandClient::submit_commands(std::span<const std::string> node_names,
                                                         commands::Command command) {
  ASSIGN_OR_RETURN(const Targets targets, fetch_targets());
  if (!targets.log_error.empty() && get_resource(command) != 0)
    return make_error(ErrorCode::Unavailable, "the command was not issued, because it cannot be ordered: {}",
                      targets.log_error);
  // An earlier ground node would send all commands at once.
  if (command.has_rollout() && !http_.send_get("/v1/fleet/rollouts"))
    return make_error(ErrorCode::Unavailable,
                      "the command was not issued, because the ground node lists no rollouts; upgrade it");
  const WallTime now = WallTime::clock::now();
  command.set_issue_time_ms(now.time_since_epoch() / 1ms);
  command.set_expiry_time_ms((now + lifetime_).time_since_epoch() / 1ms);
  command.set_is_unordered(!targets.log_error.empty());
  command.set_nonce(draw_secure_seed());
  std::vector<Bytes> documents;
  for (const std::string& name : std::set(node_names.begin(), node_names.end())) {
    if (!targets.satellites.contains(name))
      return make_error(ErrorCode::NotFound, "the ground node has not heard from a satellite \"{}\"", name);
    const Json& target = targets.satellites.at(name);
    command.set_journal_id(parse_id(target.at("journal_id")));
    if (command.journal_id() == 0 && !command.has_fetch_logs() && !is_cancellation(command) &&
        !is_spool_adoption(command)) {
      return make_error(ErrorCode::Unavailable,
                        "{0} cannot record commands on its disk; 'crossflow fleet logs {0}' shows why", name);
    }
    command.set_node_name(name);
    command.set_sequence(target.value("next_sequence", std::uint64_t{0}));
    if (is_deletion(command) && !command.is_unordered() && target.contains("needs_deletion_guard"))
      command.set_needs_deletion_guard(target.at("needs_deletion_guard").get<bool>());
    documents.push_back(sign_command(*signer_, command));
  }
  ASSIGN_OR_RETURN(const Json response,
                   http_.send_post("/v1/fleet/commands", as_string_view(encode_document_list(documents)))
                       .and_then(parse_json_object));
  auto statuses = response.at("commands").get<std::vector<Json>>();
  // verify_output() relies on these IDs, so they must not be the ground node's choice.
  for (std::size_t index = 0; index < documents.size() && command.idempotency_key().empty(); ++index) {
    if (index >= statuses.size() || read_document_id(documents[index]) != parse_id(statuses[index].at("id")))
      return make_error(ErrorCode::Corrupt, "the ground node has confirmed other commands than those submitted");
  }
  return statuses;
}

Result<Json> CommandClient::wait_for_command(const std::string& id, TimePoint deadline) {
  while (true) {
    const Duration timeout = std::clamp<Duration>(deadline - TimePoint::clock::now(), 0s, kLongPollTimeout);
    const std::string target =
        fmt::format("/v1/fleet/commands/{}?timeout_s={:.3f}", encode_url_component(id), to_seconds(timeout));
    Result<Json> status = http_.send_get(target, timeout).and_then(parse_json_object);
    if (status && status->at("id") != id) return make_error(ErrorCode::Corrupt, "the response is for another command");
    const bool is_undecided = status ? is_pending(*status) : status.error().code == ErrorCode::Unavailable;
    if (!is_undecided || TimePoint::clock::now() >= deadline) return status;
    if (!status) std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<std::string> CommandClient::verify_output(const Json& status, std::string_view node_name) const {
  RETURN_IF_ERROR(check_command_success(status));
  ASSIGN_OR_RETURN(const Bytes encoded, parse_hex(status.value("signed_reply", "")));
  ASSIGN_OR_RETURN(const auto reply, parse_protobuf<commands::Reply>(encoded));
  return verify_outcome(*signer_, reply, node_name, parse_id(status.at("id"))).and_then(to_result);
}

Result<commands::UploadFile> CommandClient::stage_upload(const std::filesystem::path& path, const std::string& name) {
  ASSIGN_OR_RETURN(FileReader file, FileReader::open(path, O_NONBLOCK));
  if (!file.get_version()) return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", path.string());
  commands::UploadFile upload;
  upload.set_name(name.empty() ? path.filename().string() : name);
  upload.set_size(file.get_version()->size);
  upload.set_sha256(to_field(Digest()));
  RETURN_IF_ERROR(validate_upload(upload));
  ASSIGN_OR_RETURN(const Digest digest, hash_contents(file));
  upload.set_sha256(to_field(digest));
  file.rewind_contents();
  ASSIGN_OR_RETURN(const Json response,
                   http_.stream_post("/v1/fleet/uploads", file, upload.size()).and_then(parse_json_object));
  if (response.value("sha256", "") == to_hex(digest)) return upload;
  return make_error(ErrorCode::Conflict, "{} changed while it was read", path.string());
}

Result<std::vector<std::string>> CommandClient::list_satellites(const std::optional<std::string>& domain) {
  ASSIGN_OR_RETURN(const Targets targets, fetch_targets());
  std::vector<std::string> names;
  if (domain) {
    ASSIGN_OR_RETURN(const Json response, http_.send_get("/v1/fleet/nodes").and_then(parse_json_object));
    for (const Json& node : response.at("nodes")) {
      if (node.at("domain") == *domain && targets.satellites.contains(node.at("name")))
        names.push_back(node.at("name"));
    }
  } else {
    for (const auto& [name, target] : targets.satellites) names.push_back(name);
  }
  if (!names.empty()) return names;
  return make_error(ErrorCode::NotFound, "the ground node has not heard from any satellite{}",
                    domain ? fmt::format(" of the domain {:?}", *domain) : "");
}

Result<CommandClient::Targets> CommandClient::fetch_targets() {
  Result<std::string> body = http_.send_get("/v1/fleet/command-targets");
  // During an upgrade, the ground node may not have a command log yet.
  if (!body && body.error().code == ErrorCode::NotFound) body = http_.send_get("/v1/fleet/nodes");
  ASSIGN_OR_RETURN(const Json response, body.and_then(parse_json_object));
  Targets targets{.log_error = response.value("log_error", "")};
  for (const Json& node : response.at("nodes")) {
    if (node.value("role", "satellite") == "satellite") targets.satellites.emplace(node.value("name", ""), node);
  }
  return targets;
}

Result<> check_command_success(const Json& status) {
  const std::string state = status.at("state");
  if (state == "succeeded") return {};
  const std::string subject = fmt::format("command {} for {}", status.value("id", ""), status.value("node", ""));
  if (is_pending(status) && !status.value("is_confirmed", true)) {
    return make_error(
        ErrorCode::Unavailable,
        "{} is not confirmed, because the catalog or every store is down; this ground node sends it while it runs",
        subject);
  }
  if (is_pending(status)) {
    return make_error(ErrorCode::Unavailable,
                      "{} is still {}, and the ground continues it; follow it with 'crossflow fleet result {}'",
                      subject, state, status.value("id", ""));
  }
  if (state != "failed") return make_error(ErrorCode::Io, "{} is {}", subject, state);
  const Error error = decode_error(status.dump());
  return make_error(error.code, "{} failed: {}", subject, mask_control_characters(error.message));
}

}  // namespace crossflow
