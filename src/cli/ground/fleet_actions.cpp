#include "cli/ground/fleet_actions.hpp"

#include <thread>

#include "api/client/remote_status.hpp"
#include "api/common/url_encoding.hpp"
#include "base/core/json_text.hpp"
#include "base/naming/product_metadata.hpp"
#include "cli/common/exit_code.hpp"
#include "fleet/authority/key_directory.hpp"
#include "fleet/operations/command_client.hpp"
#include "fleet/operations/fleet_text.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kQueryTimeout = 30s;
/// A satellite that is in contact answers sooner.
constexpr Duration kWaitNoticeDelay = 3s;
constexpr Duration kRolloutCheckInterval = 1s;

/// Omits the parameters that are empty.
std::string make_target(std::string target, std::initializer_list<std::pair<const char*, std::string>> parameters) {
  target += '?';
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) target += fmt::format("{}={}&", name, encode_url_component(value));
  }
  return target;
}

Result<> print_response(const FleetActionOptions& options, const Result<std::string>& response,
                        std::string (*format_response)(const Json&)) {
  if (!response && response.error().message.starts_with("unknown path"))
    return make_error(ErrorCode::InvalidArgument, "{} is not the socket of a ground node", options.fleet.socket_path);
  ASSIGN_OR_RETURN(const std::string text,
                   options.fleet.prints_json ? response : response.and_then(parse_json_object).map(format_response));
  fmt::print("{}", text);
  return {};
}

Result<> print_query(const FleetActionOptions& options, const std::string& target,
                     std::string (*format_response)(const Json&)) {
  return print_response(options, HttpClient(options.fleet.socket_path, kQueryTimeout).send_get(target),
                        format_response);
}

/// Lists the transfers that `filter` selects. If it has a text, and the list omits files or is empty, this also
/// asks the satellites.
Result<Json> list_transfers(const FleetActionOptions& filter) {
  HttpClient client(filter.fleet.socket_path, kQueryTimeout);
  const auto send_query = [&](const char* path, const std::string& state) {
    const std::string target = make_target(path, {{"node", filter.node},
                                                  {"tenant", filter.tenant},
                                                  {"state", state},
                                                  {"contains", filter.contained_text},
                                                  {"limit", std::to_string(filter.limit)}});
    return client.send_get(target).and_then(parse_json_object);
  };
  ASSIGN_OR_RETURN(Json listing, send_query("/v1/fleet/transfers", filter.state));
  if (filter.contained_text.empty() || (listing.at("unlisted_count") == 0 && listing.at("match_count") != 0))
    return listing;
  // If the search fails, unlisted_count shows that the listing is incomplete.
  const Json answers = send_query("/v1/fleet/search", "").value_or(Json::object());
  Json& transfers = listing.at("transfers");
  for (const Json& answer : answers.value("transfers", Json::array())) {
    const auto is_same_file = [&](const Json& transfer) {
      return transfer.at("file_id") == answer.at("file_id") && transfer.at("tenant") == answer.at("tenant") &&
             transfer.at("node") == answer.at("node");
    };
    if (!filter.state.empty() && answer.at("state") != filter.state) continue;
    if (transfers.size() >= filter.limit || std::any_of(transfers.begin(), transfers.end(), is_same_file)) continue;
    transfers.push_back(answer);
    listing.at("match_count") = transfers.size();
  }
  return listing;
}

Result<CommandClient> open_client(const FleetActionOptions& options) {
  ASSIGN_OR_RETURN(auto signer,
                   load_credentials(get_credential_files(options.fleet.key_directory, options.fleet.operator_name)));
  return CommandClient(options.fleet.socket_path, std::move(signer), options.lifetime_hours * 1h);
}

TimePoint get_wait_deadline(const FleetActionOptions& options) {
  return get_deadline(options.skips_wait ? 0 : options.timeout_seconds).value_or(TimePoint::max());
}

Result<Json> wait_with_notice(CommandClient& client, const std::string& id, TimePoint deadline) {
  const TimePoint notice_time = TimePoint::clock::now() + kWaitNoticeDelay;
  if (notice_time < deadline) {
    Result<Json> status = client.wait_for_command(id, notice_time);
    if (status && !status->at("finished_time").is_null()) return status;
    if (status) {
      fmt::print(stderr, "crossflow: note: command {} for {} is {}; it continues if you stop waiting\n", id,
                 status->value("node", ""), status->value("state", ""));
    }
  }
  return client.wait_for_command(id, deadline);
}

Result<> print_result(const FleetActionOptions& options, const Json& status) {
  const bool is_accepted =
      options.skips_wait && status.at("finished_time").is_null() && status.value("is_confirmed", true);
  Result<> result = is_accepted ? Result<>() : check_command_success(status);
  const Json ledger_outcome = status.value("ledger_outcome", Json());
  if (result && ledger_outcome == "released")
    fmt::print(stderr, "crossflow: note: the file ID has already been released, which a cancellation cannot undo\n");
  if (!result && ledger_outcome == "cancelled")
    fmt::print(stderr,
               "crossflow: note: the ledger has cancelled the file ID or product all the same, so no satellite can "
               "deliver it\n");
  if (options.fleet.prints_json) fmt::print("{}\n", status.dump());
  if (!options.fleet.prints_json && result) fmt::print("{}", format_command_result(status));
  return result;
}

/// Prints the result of each satellite, and returns the last failure.
Result<> run_commands(CommandClient& client, const FleetActionOptions& options, std::span<const std::string> nodes,
                      const commands::Command& command) {
  ASSIGN_OR_RETURN(const std::vector<Json> statuses, client.submit_commands(nodes, command));
  const TimePoint deadline = get_wait_deadline(options);
  Result<> last_result;
  for (const Json& status : statuses) {
    Result<> result =
        wait_with_notice(client, status.at("id"), deadline).and_then(std::bind_front(print_result, std::cref(options)));
    if (result) continue;
    report_result(last_result);
    last_result = std::move(result);
  }
  return last_result;
}

Result<> run_command(const FleetActionOptions& options, const std::string& node, const commands::Command& command) {
  ASSIGN_OR_RETURN(CommandClient client, open_client(options));
  return run_commands(client, options, {&node, 1}, command);
}

/// Returns the output that the satellite has signed.
Result<std::string> run_verified_command(CommandClient& client, const std::string& node,
                                         const commands::Command& command, TimePoint deadline) {
  ASSIGN_OR_RETURN(const std::vector<Json> statuses, client.submit_commands({&node, 1}, command));
  ASSIGN_OR_RETURN(const Json status, wait_with_notice(client, statuses.front().at("id"), deadline));
  if (!status.at("finished_time").is_null()) return client.verify_output(status, node);
  return make_error(ErrorCode::Unavailable,
                    "{0} has not answered, so its old key is still valid; run 'crossflow fleet rotate-key {0}' again",
                    node);
}

Result<std::string> find_product_node(const FleetActionOptions& options, const FileKey& product) {
  if (!options.node.empty()) return options.node;
  ASSIGN_OR_RETURN(
      const Json response,
      list_transfers({.fleet = options.fleet, .tenant = product.tenant, .contained_text = product.file_id}));
  std::set<std::string> nodes;
  for (const Json& transfer : response.at("transfers")) {
    if (transfer.value("product", Json()) == product.file_id) nodes.insert(transfer.value("node", ""));
  }
  if (nodes.size() == 1) return *nodes.begin();
  return make_error(ErrorCode::NotFound, "{} satellites list the product {}; add --node", nodes.size(),
                    options.transfer);
}

Result<std::string> find_transfer_node(const FleetActionOptions& options) {
  if (!options.node.empty()) return options.node;
  HttpClient client(options.fleet.socket_path, kQueryTimeout);
  const Result<Json> matches = find_remote_transfers(client, "", options.transfer);
  if (!matches && matches.error().code == ErrorCode::NotFound)
    return make_error(ErrorCode::NotFound, "{}; if its satellite is cut off, add --node", matches.error().message);
  RETURN_IF_ERROR(matches);
  if (matches->size() == 1) {
    if (std::string node = matches->front().value("node", ""); !node.empty()) return node;
    return make_error(ErrorCode::NotFound, "only the ledger knows {}, which is cancelled; add --node",
                      options.transfer);
  }
  return make_error(ErrorCode::InvalidArgument, "{} satellites have {}; add --node", matches->size(), options.transfer);
}

/// An operator's key directory need not hold the issued certificates.
void warn_about_omitted_satellites(const FleetActionOptions& options, std::span<const std::string> nodes) {
  for (const IssuedKey& key : list_issued_keys(options.fleet.key_directory).value_or(std::vector<IssuedKey>())) {
    const NodeIdentity& identity = key.subject.identity;
    if (identity.role == Role::Satellite && !key.is_revoked && std::ranges::count(nodes, identity.name) == 0)
      fmt::print(stderr, "crossflow: warning: --all omits {}, which has never reported to a ground node\n",
                 identity.name);
  }
}

Result<std::vector<std::string>> select_satellites(CommandClient& client, const FleetActionOptions& options) {
  if (std::ranges::count(std::array{options.selects_all, options.domain.has_value(), !options.nodes.empty()}, true) !=
      1)
    return make_error(ErrorCode::InvalidArgument, "give either the names of satellites or --all or --domain");
  if (!options.nodes.empty()) return options.nodes;
  ASSIGN_OR_RETURN(std::vector<std::string> nodes, client.list_satellites(options.domain));
  if (options.selects_all) warn_about_omitted_satellites(options, nodes);
  return nodes;
}

Result<> run_selected_commands(const FleetActionOptions& options, const commands::Command& command) {
  ASSIGN_OR_RETURN(CommandClient client, open_client(options));
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, select_satellites(client, options));
  return run_commands(client, options, nodes, command);
}

/// Waits through a restart of the ground node.
Result<> wait_for_rollout(const FleetActionOptions& options, const std::string& id) {
  HttpClient client(options.fleet.socket_path, kQueryTimeout);
  const auto fetch_rollout = [&] { return client.send_get("/v1/fleet/rollouts/" + encode_url_component(id)); };
  const TimePoint deadline = get_wait_deadline(options);
  ASSIGN_OR_RETURN(Json rollout, fetch_rollout().and_then(parse_json_object));
  for (std::string progress; rollout.at("state") == "running" && TimePoint::clock::now() < deadline;) {
    if (std::exchange(progress, format_rollout_progress(rollout)) != format_rollout_progress(rollout))
      fmt::print(stderr, "{}", progress);
    std::this_thread::sleep_for(kRolloutCheckInterval);
    const Result<Json> latest = fetch_rollout().and_then(parse_json_object);
    if (!latest && latest.error().code != ErrorCode::Unavailable) RETURN_IF_ERROR(latest);
    rollout = latest.value_or(rollout);
  }
  RETURN_IF_ERROR(print_response(options, dump_json(rollout) + '\n', format_rollout));
  const Json& state = rollout.at("state");
  if (state == "succeeded" || (state == "running" && options.skips_wait)) return {};
  if (state == "running")
    return make_error(ErrorCode::Unavailable,
                      "the ground continues the rollout; follow it with 'crossflow fleet rollout wait {}'", id);
  if (state == "failed") return make_error(ErrorCode::Io, "the rollout has not succeeded on every satellite");
  return make_error(ErrorCode::Io, "the rollout has stopped, because {}", rollout.value("stop_reason", ""));
}

/// The command for one named satellite is no rollout.
Result<> run_rollout(const FleetActionOptions& options, commands::Command command) {
  ASSIGN_OR_RETURN(CommandClient client, open_client(options));
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, select_satellites(client, options));
  if (options.nodes.size() == 1) return run_commands(client, options, nodes, command);
  *command.mutable_rollout() = make_rollout(options.rollout_limits, nodes.size());
  ASSIGN_OR_RETURN(const std::vector<Json> statuses, client.submit_commands(nodes, command));
  if (!statuses.front().at("is_confirmed")) RETURN_IF_ERROR(check_command_success(statuses.front()));
  return wait_for_rollout(options, statuses.front().at("rollout_id"));
}

}  // namespace

Result<> show_rollouts(const FleetActionOptions& options) {
  return print_query(options, "/v1/fleet/rollouts", format_rollouts);
}

Result<> follow_rollout(const FleetActionOptions& options) { return wait_for_rollout(options, options.command_id); }

Result<> stop_rollout(const FleetActionOptions& options) {
  const std::string target = fmt::format("/v1/fleet/rollouts/{}/stop", encode_url_component(options.command_id));
  return print_response(options, HttpClient(options.fleet.socket_path, kQueryTimeout).send_post(target),
                        format_rollout);
}

Result<> show_fleet_status(const FleetActionOptions& options) {
  if (!options.node.empty())
    return print_query(options, "/v1/fleet/nodes/" + encode_url_component(options.node), format_fleet_node);
  return print_query(options, fmt::format("/v1/fleet/nodes?details={}", options.fleet.prints_json), format_fleet_nodes);
}

Result<> show_fleet_tenants(const FleetActionOptions& options) {
  return print_query(options, "/v1/fleet/tenants", format_fleet_tenants);
}

Result<> show_fleet_transfers(const FleetActionOptions& options) {
  const auto encode_line = [](const Json& listing) { return dump_json(listing) + '\n'; };
  return print_response(options, list_transfers(options).map(encode_line), format_fleet_transfers);
}

Result<> declare_satellite_lost(const FleetActionOptions& options) {
  const std::string target = fmt::format("/v1/fleet/nodes/{}/declare-lost", encode_url_component(options.node));
  return print_response(options, HttpClient(options.fleet.socket_path, kQueryTimeout).send_post(target),
                        format_lost_files);
}

Result<> show_commands(const FleetActionOptions& options) {
  const std::string target =
      make_target("/v1/fleet/commands", {{"node", options.node}, {"limit", std::to_string(options.limit)}});
  return print_query(options, target, format_commands);
}

Result<> show_command_result(const FleetActionOptions& options) {
  CommandClient client(options.fleet.socket_path, /*signer=*/nullptr, /*lifetime=*/{});
  RETURN_IF_ERROR(client.wait_for_command(options.command_id, TimePoint::clock::now()));  // A wrong socket fails now.
  ASSIGN_OR_RETURN(const Json status, wait_with_notice(client, options.command_id, get_wait_deadline(options)));
  return print_result(options, status);
}

Result<> withdraw_command(const FleetActionOptions& options) {
  const std::string target = fmt::format("/v1/fleet/commands/{}/withdraw", encode_url_component(options.command_id));
  return print_response(options, HttpClient(options.fleet.socket_path, kQueryTimeout).send_post(target),
                        format_command_result);
}

Result<> change_remote_transfer(const std::string& change, const FleetActionOptions& options) {
  ASSIGN_OR_RETURN(const FileKey key, parse_transfer_key(options.transfer));
  ASSIGN_OR_RETURN(commands::Command command, make_transfer_command(change, key, options.priority));
  if (options.selects_product) command.set_allocated_change_product(command.release_change_transfer());
  ASSIGN_OR_RETURN(const std::string node,
                   options.selects_product ? find_product_node(options, key) : find_transfer_node(options));
  return run_command(options, node, command);
}

Result<> recover_remote_spool(const std::string& step, const FleetActionOptions& options) {
  ASSIGN_OR_RETURN(const FileKey key, step == "resend" || step == "export" ? parse_transfer_key(options.transfer)
                                                                           : FileKey{options.tenant, options.name});
  commands::Command command;
  commands::RecoverSpool& request = *command.mutable_recover_spool();
  request.set_step(step);
  request.set_tenant(key.tenant);
  request.set_name(key.file_id);
  request.set_new_file_id(options.file_id);
  ASSIGN_OR_RETURN(const std::string node, find_transfer_node(options));
  return run_command(options, node, command);
}

Result<> send_remote_file(const FleetActionOptions& options) {
  std::map<std::string, std::string> metadata;
  for (const std::string& entry : options.assignments) {
    const std::size_t separator = entry.find('=');
    if (separator == std::string::npos ||
        !metadata.emplace(entry.substr(0, separator), entry.substr(separator + 1)).second)
      return make_error(ErrorCode::InvalidArgument, "--metadata is {:?}; expected KEY=VALUE, and each key once", entry);
  }
  if (!options.replaced_file_id.empty()) {
    RETURN_IF_ERROR(validate_file_id(options.replaced_file_id));
    if (options.file_id == options.replaced_file_id)
      return make_error(ErrorCode::InvalidArgument, "--file-id equals --replaces, but a file ID is released only once");
    metadata[kReplacedIdKey] = options.replaced_file_id;
  }
  ASSIGN_OR_RETURN(const RemovalTerms removal, parse_removal_terms(options.is_evictable, options.expiry));
  ASSIGN_OR_RETURN(const commands::Command command,
                   make_send_command(options.path, {options.tenant, options.file_id}, options.priority, metadata,
                                     options.name, removal));
  return run_command(options, options.node, command);
}

Result<> fetch_remote_logs(const FleetActionOptions& options) {
  return run_command(options, options.node, make_logs_command(options.log_level, options.line_count));
}

Result<> change_remote_settings(const FleetActionOptions& options) {
  const std::vector<std::string>& arguments = options.assignments;
  // The last argument is a setting in any case.
  const auto first_setting = std::find_if(arguments.begin(), arguments.end() - 1,
                                          [](const std::string& text) { return text.find('=') != std::string::npos; });
  FleetActionOptions selection = options;
  selection.nodes.assign(arguments.begin(), first_setting);
  return make_settings_command({first_setting, arguments.end()}, options.rollback_seconds)
      .and_then(std::bind_front(run_rollout, selection));
}

Result<> activate_software(bool is_rollback, const FleetActionOptions& options) {
  return make_activation_command(options.name, is_rollback, options.rollback_seconds, options.soak_seconds)
      .and_then(std::bind_front(run_rollout, options));
}

Result<> list_remote_uploads(const FleetActionOptions& options) {
  return run_selected_commands(options, make_upload_listing_command());
}

Result<> remove_remote_upload(const FleetActionOptions& options) {
  return make_upload_removal_command(options.name).and_then(std::bind_front(run_selected_commands, options));
}

Result<> upload_file(const FleetActionOptions& options) {
  ASSIGN_OR_RETURN(CommandClient client, open_client(options));
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, select_satellites(client, options));
  commands::Command command;
  ASSIGN_OR_RETURN(*command.mutable_upload_file(), client.stage_upload(options.path, options.name));
  command.mutable_upload_file()->set_may_replace(options.may_replace);
  return run_commands(client, options, nodes, command);
}

Result<> rotate_remote_key(const FleetActionOptions& options) {
  ASSIGN_OR_RETURN(KeyDirectory keys, KeyDirectory::open(options.fleet.key_directory));
  ASSIGN_OR_RETURN(const auto issued, list_issued_subjects(options.fleet.key_directory));
  // Every earlier certificate of the name is revoked, so a repetition also completes an interrupted rotation.
  std::vector<std::string> old_subjects;
  for (const CertificateSubject& subject : issued) {
    if (subject.identity.name == options.node && subject.identity.role == Role::Satellite)
      old_subjects.push_back(fmt::format("id:{}", subject.identity.id));
  }
  if (old_subjects.empty())
    return make_error(ErrorCode::NotFound, "{} has no satellite \"{}\"", options.fleet.key_directory, options.node);
  ASSIGN_OR_RETURN(CommandClient client, open_client(options));
  const TimePoint deadline = get_wait_deadline(options);

  commands::Command command;
  command.mutable_create_key();
  ASSIGN_OR_RETURN(const std::string public_key, run_verified_command(client, options.node, command, deadline));
  CertificateSubject subject{{0, Role::Satellite, options.node}};
  ASSIGN_OR_RETURN(const std::string certificate, keys.issue_certificate(subject, public_key));
  command.mutable_install_certificate()->set_certificate(certificate);
  command.mutable_install_certificate()->set_rollback_timeout_s(options.rollback_seconds);
  RETURN_IF_ERROR(run_verified_command(client, options.node, command, deadline));
  return publish_revocations(options.fleet, old_subjects, subject.identity);
}

}  // namespace crossflow
