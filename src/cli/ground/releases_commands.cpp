#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/ground/ground_commands.hpp"
#include "ground/delivery/catalog_commands.hpp"
#include "ground/delivery/hang_monitor.hpp"
#include "ground/queries/query_commands.hpp"

namespace crossflow {
namespace {

constexpr Duration kStoreCreationTimeout = 5s;
constexpr int kHangWarningSeconds = 10;
constexpr int kHangTimeoutSeconds = 60;
/// A working disk can need minutes for a sync.
constexpr int kSyncTimeoutSeconds = 1800;

/// A command with --follow keeps waiting, as it does for any other outage.
std::jthread monitor_volumes(const ReleaseOptions& options) {
  return start_hang_monitor(1s, [&options, next_warning_time = TimePoint()](int seconds, bool is_sync) mutable {
    if (seconds < kHangWarningSeconds) return;
    const std::string message =
        fmt::format("a file system call has not returned for {} s; check the volumes of {} and of the output", seconds,
                    fmt::join(options.stores, ", "));
    if (seconds >= (is_sync ? kSyncTimeoutSeconds : kHangTimeoutSeconds) && !options.should_follow)
      ::_exit(report_error({ErrorCode::Unavailable, message}));
    if (TimePoint::clock::now() < next_warning_time) return;
    next_warning_time = TimePoint::clock::now() + 1min;
    fmt::print(stderr, "crossflow: warning: {}\n", message);
  });
}

void add_filter_options(CLI::App& command, ReleaseOptions& options) {
  command.add_option("--satellite", options.satellite, "Only the releases from this satellite")->excludes("file_id");
  command.add_option("--product", options.product, "Only the members of this product")->excludes("file_id");
  command.add_option("--metadata", options.metadata, "Only the releases with this KEY=VALUE; repeatable")
      ->allow_extra_args(false)
      ->excludes("file_id");
}

void add_api_options(CLI::App& command, ReleaseOptions& options) {
  command
      .add_option("-s,--socket", options.socket_path,
                  "A ground node's API socket, for a user without access to the catalog")
      ->envname("CROSSFLOW_SOCKET");
  CLI::Option* const url =
      command.add_option("--url", options.api_url, "The URL of 'releases serve'")->envname("CROSSFLOW_URL");
  url->needs(command.add_option("--token-file", options.token_path, "File with the tenant's token for --url")
                 ->envname("CROSSFLOW_TOKEN_FILE"));
}

using Runner = Result<> (*)(const CatalogAddress&, const ReleaseOptions&);

Result<> run_command(Runner runner, const ReleaseOptions& options) {
  Result<CatalogAddress> address = options.manifest_path ? CatalogAddress() : find_catalog(options);
  // A service may start together with the ground node that creates the store.
  for (Duration waited{}; !address && options.should_follow && waited < kStoreCreationTimeout; waited += 100ms) {
    std::this_thread::sleep_for(100ms);
    address = find_catalog(options);
  }
  RETURN_IF_ERROR(address);
  const Result<> result = runner(*address, options);
  if (result || !options.should_follow || result.error().code != ErrorCode::Conflict) return result;
  const Result<CatalogAddress> new_address = find_catalog(options);
  if (!new_address || new_address->location == address->location) return result;
  fmt::print(stderr, "crossflow: note: {}; continuing with that\n", result.error().message);
  return run_command(runner, options);
}

}  // namespace

void add_releases_commands(CLI::App& app, int& exit_code) {
  CLI::App* const releases =
      app.add_subcommand("releases", "List, verify, fetch and deliver released files on the ground");
  releases->require_subcommand(1);
  const auto options = std::make_shared<ReleaseOptions>();
  const auto add_whole_store_command = [&](CLI::App& parent, const char* name, const char* description, Runner run) {
    CLI::App* const command = parent.add_subcommand(name, description);
    command
        ->add_option("--store", options->stores, "Directory or s3://BUCKET[/PREFIX]; repeat it for several, in order")
        ->envname("CROSSFLOW_STORE")
        ->allow_extra_args(false);
    command
        ->add_option("--catalog", options->catalog,
                     "SQLite file or PostgreSQL URI. Default: the one that the store names")
        ->envname("CROSSFLOW_CATALOG");
    return command->callback([options, run, &exit_code] {
      const std::jthread monitor = monitor_volumes(*options);
      exit_code = report_result(run_command(run, *options));
    });
  };
  const auto add_store_command = [&](CLI::App& parent, const char* name, const char* description, Runner run) {
    CLI::App* const command = add_whole_store_command(parent, name, description, run);
    command->add_option("--tenant", options->tenant, "Default: every tenant")->envname("CROSSFLOW_TENANT");
    command->add_flag("--json", options->is_json, "Print one JSON object a line");
    return command;
  };
  const auto add_command = [&](const char* name, const char* description, Runner run) {
    CLI::App* const command = add_store_command(*releases, name, description, run);
    command->add_option("file_id", options->file_ids, "Default: every release");
    return command;
  };

  CLI::App* const list = add_command("list", "List releases, oldest first", run_list_command);
  list->add_flag("--follow", options->should_follow, "Keep printing new releases, or wait for the named ones");
  list->add_option("--cursor", options->cursor_path, "File that remembers which releases have been listed")
      ->excludes("file_id");

  CLI::App* const deliver =
      add_command("deliver", "Copy a tenant's releases to its own storage, and call its webhook", run_deliver_command);
  deliver->add_option("--to", options->destination, "The tenant's directory or s3://BUCKET[/PREFIX]");
  deliver->add_option("--profile", options->aws_profile, "AWS profile for that bucket")->needs("--to");
  CLI::Option* const webhook =
      deliver->add_option("--webhook", options->webhook_url, "URL that receives signed events");
  webhook->needs(deliver->add_option("--webhook-secret", options->webhook_secret_path, "File with the signing key")
                     ->needs(webhook));
  deliver->add_flag("--follow", options->should_follow, "Keep delivering and retrying")->excludes("file_id");
  deliver->add_flag("--again", options->should_repeat, "Repeat the delivery of the named files")->needs("file_id");
  deliver->add_flag("--abandon", options->should_abandon, "Stop retrying the named files")
      ->needs("file_id")
      ->excludes("--again");
  deliver->add_flag("--forget-mounts", options->should_forget_mounts, "Accept that the directory has left its volume");
  deliver
      ->add_option("--remove-after", options->content_retention,
                   "Remove each delivered file from the store at this age, such as 0s or 7d")
      ->needs("--to");
  deliver
      ->add_option("--product-timeout", options->product_timeout,
                   "Report a product as incomplete after this long without a further file")
      ->capture_default_str();
  add_store_command(*releases, "backlog", "Show the releases that wait for their delivery", run_backlog_command)
      ->add_flag("--prometheus", options->is_prometheus, "Print metrics in the Prometheus text format")
      ->excludes("--json");
  releases->add_subcommand("compact", "Does nothing; scheduled jobs for version 0.3.0 still call it")
      ->group("")
      ->allow_extras();

  CLI::App* const usage =
      add_store_command(app, "usage", "Show each tenant's delivered bytes, latency and rate", run_usage_command);
  for (CLI::App* const command : {list, deliver, usage}) {
    CLI::Option* const since = command->add_option(
        "--since", options->start_time, "Omit earlier releases: a date, an RFC 3339 time, or an age such as 36h");
    if (command != usage) since->excludes("file_id");
  }
  usage->add_option("--until", options->end_time, "Omit releases from this time on");

  CLI::App* const verify = add_command("verify", "Check files against their signed receipts", run_verify_command);
  CLI::Option* const manifest =
      verify->add_option("--manifest", options->manifest_path, "Check this manifest and --file, without a store");
  CLI::Option* const file = verify->add_option("--file", options->file_path, "The file that --manifest describes");
  verify->add_flag("--skip-removed", options->skips_removed, "Accept that files were taken or pruned");
  manifest->needs(file->needs(manifest));

  CLI::App* const fetch = add_command("fetch", "Verify files and copy them out of the store", run_verify_command);
  fetch->add_option("--output", options->output_directory, "Directory that receives TENANT/FILE_ID/NAME")->required();
  fetch->add_flag("--tree", options->is_tree, "Write TENANT/NAME instead, which restores a directory that was sent");
  for (CLI::App* const command : {verify, fetch}) {
    command->add_option("--ca", options->ca_certificate_path, "The operator's ca.crt")->required();
  }
  list->add_option("--until", options->end_time, "Omit releases from this time on")
      ->excludes("file_id")
      ->excludes("--cursor")
      ->excludes("--follow");
  for (CLI::App* const command : {list, verify, fetch}) add_filter_options(*command, *options);
  CLI::App* const status = add_store_command(
      *releases, "status", "Show the progress and the estimated arrival of a file or a product", run_status_command);
  status->add_option("id", options->file_ids, "The ID of a file or a product")->required()->expected(1);
  for (CLI::App* const command : {list, verify, fetch, status, usage}) add_api_options(*command, *options);

  CLI::App* const serve =
      add_whole_store_command(*releases, "serve", "Answer the queries of tenants on other machines", run_serve_command);
  serve->add_option("--tokens", options->token_directory, "Directory with a file TENANT.token for each tenant")
      ->required();
  serve->add_option("--listen", options->listen_address, "HOST:PORT; port 0 selects a free one")->capture_default_str();
  serve->add_option("--host-name", options->host_names, "A DNS name by which clients may reach the server");
}

}  // namespace crossflow
