#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_actions.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"
#include "fleet/pages/operations/operations_page.hpp"

namespace crossflow {
namespace {

using FleetAction = std::function<Result<>(const FleetActionOptions&)>;

struct FleetCommandTable {
  CLI::App& parent;
  int& exit_code;
  std::shared_ptr<FleetActionOptions> options = std::make_shared<FleetActionOptions>();

  CLI::App& add_command(const std::string& name, const char* description, const FleetAction& action) const {
    return *parent.add_subcommand(name, description)->callback([values = options, action, &result = exit_code] {
      result = report_result(action(*values));
    });
  }
  CLI::App& add_query(const char* name, const char* description, const FleetAction& action) const {
    CLI::App& command = add_command(name, description, action);
    add_showing_options(command, options->fleet);
    return command;
  }
  void add_timeout_option(CLI::App& command) const {
    command.add_option("--timeout", options->timeout_seconds, "Stop waiting after this many seconds")
        ->check(CLI::NonNegativeNumber);
  }
  void add_wait_options(CLI::App& command) const {
    add_timeout_option(command);
    command.add_flag("--no-wait", options->skips_wait, "Do not wait for the satellite's answer");
  }
  CLI::App& add_signed_command(const std::string& name, const char* description, const FleetAction& action) const {
    CLI::App& command = add_command(name, description, action);
    add_publishing_options(command, options->fleet);
    add_wait_options(command);
    command.add_flag("--json", options->fleet.prints_json, "Print one JSON object for each satellite");
    command.add_option("--expire-hours", options->lifetime_hours, "Abandon the command after this many hours")
        ->check(CLI::Range(1, 8760))
        ->capture_default_str();
    return command;
  }
  void add_node_argument(CLI::App& command) const {
    command.add_option("node", options->node, "The satellite's name")->required();
  }
  void add_group_options(CLI::App& command) const {
    command.add_flag("--all", options->selects_all, "Select every satellite that has ever reported");
    command.add_option("--domain", options->domain, "Select the satellites of this domain");
  }
  void add_selection(CLI::App& command) const {
    command.add_option("node", options->nodes, "The satellites' names");
    add_group_options(command);
  }
  void add_rollout_options(CLI::App& command) const {
    RolloutLimits& limits = options->rollout_limits;
    command.add_option("--canaries", limits.canary_count, "This many satellites must succeed first; the default is 1%")
        ->check(CLI::Range(0, 100'000));
    command
        .add_option("--max-active", limits.max_active_count,
                    "The most satellites that change at once; the default is 10%")
        ->check(CLI::Range(1, 100'000));
    command
        .add_option("--max-failures", limits.max_failure_count, "Stop after more failures than this; the default is 5%")
        ->check(CLI::Range(0, 100'000));
    add_rollback_option(command);
  }
  void add_rollback_option(CLI::App& command) const {
    command
        .add_option("--rollback-after", options->rollback_seconds,
                    "Undo the change unless the satellite regains contact within this many seconds")
        ->check(CLI::Range(1, 86'400))
        ->capture_default_str();
  }
};

void add_queries(const FleetCommandTable& table) {
  FleetActionOptions& options = *table.options;
  table.add_query("status", "Show every node, or one in detail", show_fleet_status)
      .add_option("node", options.node, "The node's name");
  table.add_query("tenants", "Show each tenant's backlog and rate in the whole fleet", show_fleet_tenants);
  CLI::App& transfers = table.add_query("transfers", "List the files that satellites hold", show_fleet_transfers);
  transfers.add_option("-t,--tenant", options.tenant, "Only this tenant");
  transfers.add_option("--state", options.state, "Only this state, which can be one of ended files, such as lost");
  transfers.add_option("--contains", options.contained_text,
                       "Only file IDs, names and product IDs that contain this text");
  table.add_node_argument(table.add_query("declare-lost", "Tell the tenants that a silent satellite's files are lost",
                                          declare_satellite_lost));
  CLI::App& commands =
      table.add_query("commands", "List the commands of all ground nodes, newest first", show_commands);
  for (CLI::App* list : {&transfers, &commands}) {
    list->add_option("--node", options.node, "Only this satellite");
    list->add_option("--limit", options.limit, "The most rows to print")->capture_default_str();
  }
  CLI::App& result = table.add_query("result", "Wait for a command, and print its result", show_command_result);
  table.add_wait_options(result);
  CLI::App& withdraw = table.add_query("withdraw", "Stop sending a command that has not finished", withdraw_command);
  for (CLI::App* command : {&result, &withdraw})
    command->add_option("id", options.command_id, "The command's ID")->required();
}

void add_transfer_changes(const FleetCommandTable& table) {
  FleetActionOptions& options = *table.options;
  const auto add_change = [&](const std::string& change, const char* description) {
    CLI::App& command = table.add_signed_command(change, description, std::bind_front(change_remote_transfer, change));
    command.add_option("transfer", options.transfer, "TENANT/FILE_ID")->required();
    command.add_option("--node", options.node, "The satellite that has the transfer, if the ground cannot find it");
    command.add_flag("--product", options.selects_product, "The ID is a product's: change all of its files");
    return &command;
  };
  add_change("priority", "Change the priority of a satellite's transfer")
      ->add_option("priority", options.priority, "bulk, normal or urgent")
      ->required();
  add_change("pause", "Stop sending a satellite's transfer");
  add_change("resume", "Continue a paused transfer");
  add_change("cancel", "Cancel a satellite's transfer");
  add_change("discard", "Cancel a satellite's transfer, and delete its copy at once");
}

void add_node_changes(const FleetCommandTable& table) {
  FleetActionOptions& options = *table.options;
  CLI::App& send =
      table.add_signed_command("send", "Make a satellite send a file, or a directory as one product", send_remote_file);
  table.add_node_argument(send);
  send.add_option("path", options.path, "An absolute path in one of the satellite's send_directories")->required();
  send.add_option("-t,--tenant", options.tenant, "The tenant that receives the file")->required();
  send.add_option("--file-id", options.file_id, "The default is the command's ID");
  send.add_option("--name", options.name, "The default is the path within its send directory");
  send.add_option("--metadata", options.assignments, "KEY=VALUE; repeat it for each entry")->allow_extra_args(false);
  send.add_option("--replaces", options.replaced_file_id,
                  "The ID of a lost or cancelled file that this one stands for");
  send.add_option("--priority", options.priority, "bulk, normal or urgent")->capture_default_str();
  send.add_flag("--evictable", options.is_evictable, "Let a full spool delete it for a file of higher priority");
  send.add_option("--expire", options.expiry, "Delete it if undelivered after a duration such as 48h, or at a time");

  CLI::App& logs = table.add_signed_command("logs", "Fetch the latest lines of a satellite's log", fetch_remote_logs);
  table.add_node_argument(logs);
  logs.add_option("--level", options.log_level, "The lowest level to include")->capture_default_str();
  logs.add_option("-n,--lines", options.line_count, "The most lines to fetch")->capture_default_str();

  CLI::App& set =
      table.add_signed_command("set", "Change satellites' configuration, or their watches", change_remote_settings);
  set.add_option("setting", options.assignments,
                 "The satellites' names, and then KEY=VALUE, or KEY= to restore the configured value")
      ->required();
  table.add_group_options(set);
  table.add_rollout_options(set);

  CLI::App& upload = table.add_signed_command("upload", "Copy a file to satellites' upload directories", upload_file);
  upload.add_option("file", options.path, "The local file")->required();
  table.add_selection(upload);
  upload.add_option("--name", options.name, "The file's name on the satellites");
  upload.add_flag("--replace", options.may_replace, "Replace a file that has this name and other contents");

  CLI::App& rotate =
      table.add_command("rotate-key", "Give a satellite a new key, and revoke its old one", rotate_remote_key);
  add_publishing_options(rotate, options.fleet);
  add_json_option(rotate, options.fleet);
  table.add_node_argument(rotate);
  table.add_timeout_option(rotate);
  table.add_rollback_option(rotate);
}

void add_software_commands(const FleetCommandTable& table) {
  FleetActionOptions& options = *table.options;
  table.add_selection(table.add_signed_command("list-uploads", "List the time, size and name of satellites' uploads",
                                               list_remote_uploads));
  CLI::App& remove =
      table.add_signed_command("remove-upload", "Delete an upload from satellites", remove_remote_upload);
  CLI::App& activate = table.add_signed_command("activate", "Make satellites run uploaded software",
                                                std::bind_front(activate_software, false));
  CLI::App& roll_back =
      table.add_signed_command("roll-back", "Return the satellites that run this upload to their previous software",
                               std::bind_front(activate_software, true));
  for (CLI::App* command : {&remove, &activate, &roll_back}) {
    command->add_option("name", options.name, "The upload's name")->required();
    table.add_selection(*command);
  }
  for (CLI::App* command : {&activate, &roll_back}) {
    table.add_rollout_options(*command);
    command->add_option("--soak", options.soak_seconds, "A version must run for this many seconds before it is kept")
        ->check(CLI::Range(0, 86'400))
        ->capture_default_str();
  }
}

void add_rollout_commands(const FleetCommandTable& fleet) {
  CLI::App* const parent = fleet.parent.add_subcommand("rollout", "Follow or stop a change of many satellites");
  const FleetCommandTable table{*parent->require_subcommand(1), fleet.exit_code, fleet.options};
  table.add_query("list", "List the rollouts, newest first", show_rollouts);
  CLI::App& wait = table.add_query("wait", "Wait for a rollout, and print its result", follow_rollout);
  table.add_wait_options(wait);
  for (CLI::App* command : {&wait, &table.add_query("stop", "Withdraw its unfinished commands", stop_rollout)})
    command->add_option("id", table.options->command_id, "The rollout's ID")->required();
}

void add_recovery_steps(const FleetCommandTable& table) {
  FleetActionOptions& options = *table.options;
  const auto add_step = [&](const std::string& step, const char* description) {
    return &table.add_signed_command(step, description, std::bind_front(recover_remote_spool, step));
  };
  table.add_node_argument(*add_step("adopt-spool", "Make a satellite continue with the volumes that it has now"));
  CLI::App* const resend = add_step("resend", "Send the copy of a conflicting or failed transfer under a new file ID");
  CLI::App* const export_step = add_step("export", "Send the readable bytes of a damaged copy as FILE_ID.partial");
  for (CLI::App* command : {resend, export_step}) {
    command->add_option("transfer", options.transfer, "TENANT/FILE_ID")->required();
    command->add_option("--node", options.node, "The satellite that has the transfer, if the ground cannot find it");
  }
  CLI::App* const send = add_step("send-unidentified", "Send spool content that no intact record describes");
  for (CLI::App* command :
       {send, add_step("remove-unidentified", "Delete spool content that no intact record describes")}) {
    table.add_node_argument(*command);
    command->add_option("name", options.name, "The name in the spool's fault")->required();
  }
  send->add_option("-t,--tenant", options.tenant, "The tenant that receives the file")->required();
  for (CLI::App* command : {resend, export_step, send})
    command->add_option("--file-id", options.file_id, "The default is the command's ID");
  table.add_node_argument(*add_step("list-watched", "List the entries that a satellite's watches have not taken"));
  CLI::App* const send_watched = add_step("send-watched", "State that watched files are finished");
  table.add_node_argument(*send_watched);
  send_watched->add_option("path", options.name, "A waiting file, or a directory for all that then wait below it")
      ->required();
}

void add_page_command(const FleetCommandTable& table) {
  const auto options = std::make_shared<OperationsPageOptions>();
  CLI::App& page = table.add_command("page", "Serve the operations page", [options](const FleetActionOptions& values) {
    return serve_operations_page(values.fleet, *options);
  });
  add_publishing_options(page, table.options->fleet);
  page.add_option("--listen", options->listen_address, "HOST:PORT; port 0 selects a free one")->capture_default_str();
  page.add_option("--host-name", options->host_names, "A DNS name by which browsers may reach the page");
  page.add_option("--token-file", options->token_path, "Holds the access token, which is otherwise random");
  page.add_flag("--allow-commands", options->allows_commands, "Sign the page's commands with the operator's key");
}

}  // namespace

void add_fleet_commands(CLI::App& app, int& exit_code) {
  CLI::App* const fleet = app.add_subcommand("fleet", "Observe and command the satellites through a ground node");
  const FleetCommandTable table{*fleet->require_subcommand(1), exit_code};
  add_queries(table);
  add_transfer_changes(table);
  add_node_changes(table);
  add_software_commands(table);
  add_rollout_commands(table);
  add_recovery_steps(table);
  add_page_command(table);
}

}  // namespace crossflow
