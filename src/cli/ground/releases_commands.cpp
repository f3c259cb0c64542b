#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/ground/ground_commands.hpp"
#include "releases/release_commands.hpp"

namespace crossflow {

void add_releases_commands(CLI::App& app, int& exit_code) {
  CLI::App* const releases = app.add_subcommand("releases", "List, verify and fetch delivered files on the ground");
  releases->require_subcommand(1);
  const auto options = std::make_shared<ReleaseOptions>();
  const auto add_command = [&](const char* name, const char* description, Result<> (*run)(const ReleaseOptions&)) {
    CLI::App* const command = releases->add_subcommand(name, description);
    command
        ->add_option("--store", options->stores, "Directory or s3://BUCKET[/PREFIX]; repeat it for several, in order")
        ->envname("CROSSFLOW_STORE")
        ->allow_extra_args(false);
    command->add_option("--tenant", options->tenant, "Default: every tenant")->envname("CROSSFLOW_TENANT");
    command->add_option("file_id", options->file_ids, "Default: every release");
    command->add_flag("--json", options->is_json, "Print one JSON object a line");
    return command->callback([options, run, &exit_code] { exit_code = report_result(run(*options)); });
  };

  CLI::App* const list = add_command("list", "List releases, oldest first", list_releases);
  list->add_flag("--follow", options->should_follow, "Keep printing new releases, or wait for the named ones");

  CLI::App* const verify = add_command("verify", "Check files against their signed receipts", verify_releases);
  CLI::Option* const manifest =
      verify->add_option("--manifest", options->manifest_path, "Check this manifest and --file, without a store");
  CLI::Option* const file = verify->add_option("--file", options->file_path, "The file that --manifest describes");
  manifest->needs(file->needs(manifest));

  CLI::App* const fetch = add_command("fetch", "Verify files and copy them out of the store", verify_releases);
  fetch->add_option("--output", options->output_directory, "Directory that receives TENANT/FILE_ID/NAME")->required();
  for (CLI::App* const command : {verify, fetch}) {
    command->add_option("--ca", options->ca_certificate_path, "The operator's ca.crt")->required();
  }
}

}  // namespace crossflow
