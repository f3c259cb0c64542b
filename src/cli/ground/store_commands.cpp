#include <nlohmann/json.hpp>

#include "api/client/http_client.hpp"
#include "api/common/url_encoding.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"
#include "ground/service/migration_command.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr Duration kTimeout = 120s;

struct StoreOptions {
  FleetOptions fleet;
  std::optional<std::size_t> index;
  bool may_create = false;
  std::string outcome;
  std::vector<std::string> files;
  std::string configuration_path;
  MigrationOptions migration;
};

Result<Json> parse_array_field(const std::string& response, const char* name) {
  Json json = Json::parse(response, nullptr, /*allow_exceptions=*/false);
  if (json.is_object() && json[name].is_array()) return json[name];
  return make_error(ErrorCode::Corrupt, "the node's response has no array '{}'", name);
}

Result<std::string> show_stores(const StoreOptions& options) {
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_get("/v1/stores"));
  if (options.fleet.prints_json) return response;
  ASSIGN_OR_RETURN(const Json stores, parse_array_field(response, "stores"));
  std::string output;
  for (std::size_t index = 0; index < stores.size(); ++index) {
    const Json& store = stores[index];
    std::string state = "opening";
    if (store.at("id").is_string())
      state = fmt::format("ID {}, generation {}", store.value("id", ""), store.at("generation").dump());
    if (store.at("fault").is_string()) state = "FAULT: " + store.value("fault", "");
    output += fmt::format("store {} at {}: {}\n", index, store.value("location", ""), state);
    for (const Json& file : store.value("unresolved_files", Json::array()))
      output += fmt::format("  unresolved: {}/{}\n", file.value("tenant", ""), file.value("file_id", ""));
  }
  return output;
}

Result<std::string> adopt_stores(const StoreOptions& options) {
  std::string target = fmt::format("/v1/stores/adopt?create={}", options.may_create);
  if (options.index) target += fmt::format("&index={}", *options.index);
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post(target));
  if (options.fleet.prints_json) return response;
  ASSIGN_OR_RETURN(const Json locations, parse_array_field(response, "adopted"));
  if (locations.empty()) return "No store needs an adoption.\n";
  std::string output;
  for (const Json& location : locations) output += fmt::format("Adopted {}\n", location.get<std::string>());
  return output +
         "File IDs that the ledger lacks can be released again. Run 'crossflow releases verify', and send lost files "
         "with 'crossflow send --replaces'.\n";
}

Result<std::string> skip_stores(const StoreOptions& options) {
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post("/v1/stores/skip"));
  if (options.fleet.prints_json) return response;
  ASSIGN_OR_RETURN(const Json locations, parse_array_field(response, "skipped"));
  std::string output = locations.empty() ? "The catalog waits for no store.\n" : "";
  for (const Json& location : locations)
    output += fmt::format("Skipped {} until it works again\n", location.get<std::string>());
  return output;
}

Result<> resolve_publication(const StoreOptions& options, const std::string& file) {
  ASSIGN_OR_RETURN(const TransferKey key, parse_transfer_key(file));
  const std::string target =
      fmt::format("/v1/stores/resolve?tenant={}&file_id={}&outcome={}", encode_url_component(key.tenant),
                  encode_url_component(key.file_id), options.outcome);
  ASSIGN_OR_RETURN(const std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post(target));
  fmt::print("{}", options.fleet.prints_json ? response : fmt::format("Resolved {} as {}\n", file, options.outcome));
  return {};
}

/// Continues after an error of one file. Prints every error but the last, which it returns with the first one's code.
Result<std::string> resolve_publications(const StoreOptions& options) {
  Result<> last_failure;
  for (const std::string& file : options.files) {
    Result<> result = resolve_publication(options, file);
    if (result) continue;
    report_result(last_failure);
    const ErrorCode first_code = (last_failure ? result : last_failure).error().code;
    last_failure = make_error(first_code, "{}", result.error().message);
    if (result.error().code == ErrorCode::Unavailable) break;
  }
  RETURN_IF_ERROR(last_failure);
  return "";
}

}  // namespace

void add_store_commands(CLI::App& app, int& exit_code) {
  CLI::App* const store = app.add_subcommand("store", "Show, adopt or repair the delivery stores of a ground node");
  store->require_subcommand(1);
  const auto options = std::make_shared<StoreOptions>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* const command = store->add_subcommand(name, description);
    add_showing_options(*command, options->fleet);
    return command->callback([options, run, &exit_code] {
      exit_code = report_result(run(*options).map([](const std::string& output) { fmt::print("{}", output); }));
    });
  };

  add_command("show", "Show the identity or the fault of each store", show_stores);
  CLI::App* const adopt = add_command("adopt", "Make a restored, incomplete or new store the fleet's", adopt_stores);
  adopt->add_option("--index", options->index, "Only this entry of store.locations, from 0");
  adopt->add_flag("--create", options->may_create, "Also accept a new, empty store");
  add_command("skip", "State that the catalog has lost nothing, so that it need not wait for failed stores",
              skip_stores);
  CLI::App* const resolve =
      add_command("resolve", "State whether tenants have had the files that 'show' lists", resolve_publications);
  resolve
      ->add_option("--as", options->outcome,
                   "'published' acknowledges each file; 'lost' delivers it again, or on S3 allows 'fleet resend'")
      ->required()
      ->check(CLI::IsMember({"published", "lost"}));
  resolve->add_option("file", options->files, "TENANT/FILE_ID")->required();

  CLI::App* const migrate = store->add_subcommand("migrate", "Move the ledgers of an earlier version into the catalog");
  migrate->add_option("--config", options->configuration_path, "A ground node's configuration")->required();
  migrate->add_flag("--dry-run", options->migration.is_dry_run, "Only check and count the records");
  CLI::Option* const adoption =
      migrate->add_flag("--adopt", options->migration.is_adoption, "Accept restored, incomplete or foreign stores");
  migrate->add_flag("--create", options->migration.may_create, "Also accept an empty location")->needs(adoption);
  migrate->callback([options, &exit_code] {
    exit_code = report_result(run_migrate_command(options->configuration_path, options->migration));
  });
}

}  // namespace crossflow
