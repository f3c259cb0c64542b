#include <sys/stat.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "api/client/http_client.hpp"
#include "api/common/url_encoding.hpp"
#include "base/naming/s3_scheme.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"
#include "ground/service/migration_command.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr Duration kTimeout = 330s;  // The node gives up a call after five minutes.

struct StoreOptions {
  FleetOptions fleet;
  std::optional<std::size_t> index;
  bool may_create = false;
  bool is_lost = false;
  std::optional<std::size_t> lost_index;
  std::string copy_count;
  std::optional<std::string> tenant;
  std::string location;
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

/// Names each active store that shares its bucket, or on this machine its volume, with an earlier one.
void warn_about_shared_volumes(const Json& stores) {
  std::map<std::string, std::size_t> first_indices;  // By bucket or device number.
  for (std::size_t index = 0; index < stores.size(); ++index) {
    // A store with a fault may hang.
    if (stores[index].value("state", "") != "active" || !stores[index].at("fault").is_null()) continue;
    const std::string location = stores[index].value("location", "");
    const bool is_bucket = location.starts_with(kS3Scheme);
    struct stat status{};
    if (!is_bucket && ::stat(location.c_str(), &status) != 0) continue;
    const auto [entry, is_new] = first_indices.try_emplace(
        is_bucket ? location.substr(0, location.find('/', kS3Scheme.size())) : std::to_string(status.st_dev), index);
    if (!is_new)
      fmt::print(stderr, "crossflow: warning: stores {} and {} share a {}, whose loss can take both copies of a file\n",
                 entry->second, index, is_bucket ? "bucket" : "volume");
  }
}

Result<std::string> show_stores(const StoreOptions& options) {
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_get("/v1/stores"));
  if (options.fleet.prints_json) return response;
  ASSIGN_OR_RETURN(const Json stores, parse_array_field(response, "stores"));
  const Json answer = Json::parse(response);
  std::string output = fmt::format("catalog: {}\n", answer.value("catalog", ""));
  std::string counts;
  for (const Json tenants = answer.value("tenant_copies", Json::object());
       const auto& [tenant, count] : tenants.items())
    counts += fmt::format(", {} for {}", count.dump(), tenant);
  const Json fleet_count = answer.value("copies", Json());
  if (const Json degraded_count = answer.value("degraded_files", Json());
      fleet_count > 1 || !counts.empty() || degraded_count > 0) {
    output += fmt::format("copies: {}{}; {} files lack one\n", fleet_count.dump(), counts,
                          degraded_count.is_null() ? "an unknown number of" : degraded_count.dump());
    warn_about_shared_volumes(stores);
  }
  for (std::size_t index = 0; index < stores.size(); ++index) {
    const Json& store = stores[index];
    std::string state = "opening";
    if (store.at("id").is_string())
      state = fmt::format("ID {}, generation {}", store.value("id", ""), store.at("generation").dump());
    if (const std::string use = store.value("state", "active"); use != "active") state += ", " + use;
    if (store.at("fault").is_string()) state = "FAULT: " + store.value("fault", "");
    output += fmt::format("store {} at {}: {}\n", index, store.value("location", ""), state);
    for (const Json& file : store.value("unresolved_files", Json::array()))
      output += fmt::format("  unresolved: {}/{}\n", file.value("tenant", ""), file.value("file_id", ""));
  }
  return output;
}

Result<std::string> add_store(const StoreOptions& options) {
  std::string location = options.location;
  std::error_code error;
  if (location.find("://") == std::string::npos) location = std::filesystem::absolute(location, error);
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout)
                                             .send_post("/v1/stores?location=" + encode_url_component(location)));
  if (options.fleet.prints_json) return response;
  return fmt::format("Store {} at {} takes files\n", Json::parse(response).at("index").dump(), location);
}

Result<std::string> retire_store(const StoreOptions& options) {
  const std::string target = fmt::format("/v1/stores/retire?index={}&lost={}", options.index.value(), options.is_lost);
  ASSIGN_OR_RETURN(const std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post(target));
  const Json answer = Json::parse(response);
  if (options.fleet.prints_json) fmt::print("{}", response);
  if (answer.at("state") == "draining") {
    std::string counts;
    for (const auto& [tenant, count] : answer.at("releases").items())
      counts += fmt::format("{} files of {}, ", count.dump(), tenant);
    if (answer.at("copies") != 0) counts += fmt::format("{} copies that are moving, ", answer.at("copies").dump());
    return make_error(
        ErrorCode::Unavailable,
        "store {} takes no new file, but holds {}{} uploads; repeat the command once they are taken or delivered",
        *options.index, counts, answer.at("uploads").dump());
  }
  if (options.fleet.prints_json) return "";
  return fmt::format("Store {} is {}\n", *options.index,
                     answer.at("state") == "lost" ? "given up; 'crossflow store lost' lists its files" : "retired");
}

Result<std::string> set_copy_count(const StoreOptions& options) {
  std::string target = "/v1/stores/copies?count=" + encode_url_component(options.copy_count);
  if (options.tenant) target += "&tenant=" + encode_url_component(*options.tenant);
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post(target));
  if (options.fleet.prints_json) return response;
  const std::string& count = options.copy_count;
  if (count == "2") RETURN_IF_ERROR(show_stores(options));  // For its warnings.
  return fmt::format("New files of {} get {}{}\n", options.tenant.value_or("the fleet"),
                     count == "default" ? "the fleet's number of copies"
                     : count == "1"     ? "1 copy"
                                        : count + " copies",
                     count == "2" ? ". The nodes also copy the earlier files; 'crossflow store show' counts them" : "");
}

/// Prints the lost files if `prints_files`, and what is unknown in any case. Returns the number of files.
Result<std::size_t> report_losses(const StoreOptions& options, bool prints_files) {
  std::size_t count = 0;
  for (Json cursor = 0;;) {
    ASSIGN_OR_RETURN(
        const std::string response,
        HttpClient(options.fleet.socket_path, kTimeout).send_get("/v1/stores/losses?cursor=" + cursor.dump()));
    ASSIGN_OR_RETURN(const Json files, parse_array_field(response, "files"));
    count += files.size();
    for (const Json& file : prints_files ? files : Json::array())
      fmt::print("{}\n",
                 options.fleet.prints_json ? file.dump() : file.value("tenant", "") + "/" + file.value("file_id", ""));
    const Json page = Json::parse(response);
    cursor = page.at("cursor");
    if (!cursor.is_null()) continue;
    for (const Json& gap : page.at("journal_gaps")) {
      fmt::print(stderr,
                 "crossflow: warning: {} is missing or damaged, so the catalog omits its files, and their IDs can be "
                 "released again\n",
                 gap.get<std::string>());
    }
    for (const Json& file : page.at("unlisted_files"))
      fmt::print(stderr, "crossflow: warning: the catalog omits {}, which is in a store; give it to its tenant\n",
                 file.get<std::string>());
    if (page.at("is_complete") == true) return count;
    return make_error(ErrorCode::Unavailable,
                      "the search for lost files has not ended; repeat 'crossflow store lost' later");
  }
}

Result<std::string> list_losses(const StoreOptions& options) {
  return report_losses(options, /*prints_files=*/true).map([](std::size_t) { return std::string(); });
}

Result<std::string> adopt_stores(const StoreOptions& options) {
  std::string target = fmt::format("/v1/stores/adopt?create={}", options.may_create);
  if (options.index) target += fmt::format("&index={}", *options.index);
  if (options.lost_index) target += fmt::format("&lost={}", *options.lost_index);
  ASSIGN_OR_RETURN(std::string response, HttpClient(options.fleet.socket_path, kTimeout).send_post(target));
  if (options.fleet.prints_json) return response;
  ASSIGN_OR_RETURN(const Json locations, parse_array_field(response, "adopted"));
  if (locations.empty() && !options.lost_index) return "No store needs an adoption.\n";
  std::string output;
  for (const Json& location : locations) output += fmt::format("Adopted {}\n", location.get<std::string>());
  if (const std::size_t count = report_losses(options, /*prints_files=*/false).value_or(0); count > 0)
    output += fmt::format(
        "{} releases are lost, unless their tenants had taken them; 'crossflow store lost' lists them\n", count);
  return output;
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
  CLI::App* const store = app.add_subcommand("store", "Show, add, retire or repair the delivery stores");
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
  add_command("add", "Create a store in an empty location that every ground node can reach", add_store)
      ->add_option("location", options->location, "A directory, or s3://BUCKET[/PREFIX]")
      ->required();
  CLI::App* const retire =
      add_command("retire", "Stop new files to a store, and retire it once it is empty", retire_store);
  retire->add_option("index", options->index, "The store's number in 'show'")->required();
  retire->add_flag("--lost", options->is_lost, "Give up the files of a store that is gone for good");
  CLI::App* const copies = add_command("copies", "Set in how many stores each file is kept", set_copy_count);
  copies->add_option("count", options->copy_count, "1 or 2; 'default' lets a tenant follow the fleet again")
      ->required();
  copies->add_option("--tenant", options->tenant, "Only for this tenant");
  add_command("lost", "List the releases that a restored or lost store lacks", list_losses);
  CLI::App* const adopt = add_command("adopt", "Make a restored, incomplete or new store the fleet's", adopt_stores);
  adopt->add_option("--index", options->index, "Only the store with this number in 'show'");
  adopt->add_flag("--create", options->may_create, "Also accept a new, empty store");
  adopt->add_option("--lost", options->lost_index, "Give up the store with this number, which is gone for good");
  add_command("skip", "State that the catalog has lost nothing, so that it need not wait for failed stores",
              skip_stores);
  CLI::App* const resolve = add_command(
      "resolve", "State whether tenants have had the files that 'show' or 'lost' lists", resolve_publications);
  resolve->add_option("--as", options->outcome, "'published' acknowledges each file; 'lost' lets it be delivered again")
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
