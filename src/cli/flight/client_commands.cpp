#include <CLI/CLI.hpp>

#include "api/client/send_command.hpp"
#include "api/client/transfer_commands.hpp"
#include "api/common/api_types.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/flight/flight_commands.hpp"

namespace crossflow {
namespace {

constexpr const char* kExitCodeHelp =
    "Exit codes: 0 success, 1 failure, 2 bad input, 3 refused for lack of space, 4 no answer or timeout, 5 not found, "
    "6 conflict.";

int to_exit_code(CommandOutcome outcome) { return outcome ? get_exit_code(*outcome) : kExitSuccess; }

CLI::App* add_client_command(CLI::App& app, const char* name, const char* description, ClientOptions& options) {
  CLI::App* command = app.add_subcommand(name, description)->footer(kExitCodeHelp);
  command->add_option("-s,--socket", options.socket_path, "The node's API socket")
      ->envname("CROSSFLOW_SOCKET")
      ->capture_default_str();
  command->add_option("-t,--tenant", options.tenant, "The tenant")->envname("CROSSFLOW_TENANT");
  command->add_flag("--json", options.prints_json, "Print one JSON object per line");
  return command;
}

void add_timeout_option(CLI::App& command, std::optional<double>& seconds) {
  command.add_option("--timeout", seconds, "Stop retrying and waiting after this many seconds")
      ->check(CLI::PositiveNumber.description(""));
}

void add_send_command(CLI::App& app, int& exit_code) {
  const auto client_options = std::make_shared<ClientOptions>();
  const auto options = std::make_shared<SendOptions>();
  CLI::App* command = add_client_command(app, "send", "Submit files to a satellite's spool", *client_options);
  command->get_option("--tenant")->required();
  command->add_option("paths", options->paths, "Files, directories, or - for standard input")->required();
  command->add_option("-p,--priority", options->priority, "bulk, normal or urgent")->capture_default_str();
  command->add_option("--deadline", options->deadline, "Seconds from now, or a time such as 2027-03-01T12:00:00Z");
  command->add_flag("--evictable", options->is_evictable,
                    "Let a full spool delete the files for the tenant's files of higher priority");
  command->add_option("--expire", options->expiry,
                      "Delete undelivered files after a duration such as 48h, or at a time");
  command->add_option("--file-id", options->file_id, "ID of a single file; repeating the command is then safe");
  command->add_option("--name", options->name, "Name of a single file on the ground");
  command->add_option("-m,--metadata", options->metadata, "KEY=VALUE for the manifest; repeatable")
      ->allow_extra_args(false);
  command->add_option("--product", options->product_id, "ID of the product that all the files form together");
  command->add_option("--replaces", options->replaced_file_id,
                      "Deliver a lost file again; the new release records this original file ID");
  command->add_flag("-w,--wait", options->waits, "Retry refusals, and wait for the ground's receipts");
  command->add_flag("--retry", options->retries, "Retry while the spool is full or the node is down");
  CLI::Option* move =
      command->add_flag("--move", options->removes_files, "Remove each finished file once the spool holds it durably");
  command
      ->add_flag("--assume-finished", options->assumes_finished,
                 "State that the input is complete: a pipe, or a moved file whose writers cannot be detected")
      ->envname("CROSSFLOW_ASSUME_FINISHED");
  command
      ->add_flag("--exec", options->runs_command,
                 "Run the arguments after -- as a command, and send its output only if it exits with 0")
      ->excludes(move);
  command
      ->add_option("-j,--jobs", options->job_count,
                   "Concurrent uploads (default 16, or 64 for files under 1 MiB with --wait or --retry)")
      ->check(CLI::Range(1, 128));
  add_timeout_option(*command, options->timeout_seconds);
  command->callback([=, &exit_code] { exit_code = to_exit_code(run_send_command(*client_options, *options)); });
}

void add_transfer_command(CLI::App& app, int& exit_code, TransferAction action, const char* name,
                          const char* description) {
  const auto client_options = std::make_shared<ClientOptions>();
  const auto options = std::make_shared<TransferOptions>();
  CLI::App* command = add_client_command(app, name, description, *client_options);
  if (action == TransferAction::SetPriority)
    command->add_option("priority", options->priority, "bulk, normal or urgent")->required();
  CLI::Option* transfers = command->add_option("transfers", options->transfers, "Each is FILE_ID or TENANT/FILE_ID");
  if (action == TransferAction::Show) {
    command->get_option("--json")->description(
        "Print one JSON object with the node and its transfers, or one line for each named transfer");
    command->add_option("--state", options->state, "List only the transfers in this state")->excludes(transfers);
    command->add_flag("--node", options->describes_only_node, "List no transfers")->excludes(transfers);
  } else {
    transfers->required();
  }
  if (action == TransferAction::Export) {
    transfers->expected(1);
    command->add_option("-o,--output", options->output_path, "The file to create")->required();
  }
  if (action == TransferAction::Cancel)
    command->add_flag("--discard", options->discards, "Delete the spool's copy now, without waiting for the ground");
  if (action == TransferAction::Show || action == TransferAction::Cancel) {
    command->add_flag("-w,--wait", options->waits, "Wait until each transfer is final")->needs(transfers);
    add_timeout_option(*command, options->timeout_seconds);
  }
  command->callback(
      [=, &exit_code] { exit_code = to_exit_code(run_transfer_command(*client_options, action, *options)); });
}

}  // namespace

void add_client_commands(CLI::App& app, int& exit_code) {
  using enum TransferAction;
  add_send_command(app, exit_code);
  add_transfer_command(app, exit_code, Show, "status", "Show a node, its transfers and why they wait");
  add_transfer_command(app, exit_code, Cancel, "cancel", "Cancel transfers that the ground has not released");
  add_transfer_command(app, exit_code, Pause, "pause", "Stop sending transfers, and keep them");
  add_transfer_command(app, exit_code, Resume, "resume", "Continue paused transfers");
  add_transfer_command(app, exit_code, SetPriority, "priority", "Change the priority of transfers");
  add_transfer_command(app, exit_code, Export, "export", "Copy a conflict or failed transfer out of the spool");
}

}  // namespace crossflow
