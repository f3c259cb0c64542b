#include "base/core/timestamp.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"
#include "fleet/contact_plan/calendar_time.hpp"
#include "fleet/contact_plan/plan_import.hpp"
#include "fleet/contact_plan/plan_reader.hpp"

namespace crossflow {
namespace {

struct PlanOptions {
  FleetOptions fleet;
  PlanImportOptions conversion;
  std::string input_path;
  std::string output_path;
  std::string node_table_path;
  std::string epoch;
  bool is_forced = false;
};

Result<WallTime> parse_epoch(std::string_view text) {
  if (text == "now") return WallTime::clock::now();
  ASSIGN_OR_RETURN(const std::int64_t unix_time, parse_iso_time(text));
  return WallTime(unix_time * 1s);
}

/// Unlike CLI::Range, this refuses NaN.
CLI::Validator make_range_validator(double minimum, double maximum) {
  const std::string range = fmt::format("{:g} to {:g}", minimum, maximum);
  const auto validate = [=](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= minimum && value <= maximum ? "" : fmt::format("{} is not a number from {}", text, range);
  };
  return {validate, range};
}

Result<> run_import(const PlanOptions& options) {
  PlanImportOptions conversion = options.conversion;
  conversion.input_path = options.input_path;
  conversion.output_path = options.output_path;
  if (!options.node_table_path.empty()) conversion.node_table_path = options.node_table_path;
  if (!options.epoch.empty()) {
    ASSIGN_OR_RETURN(const WallTime epoch, parse_epoch(options.epoch));
    conversion.epoch_s = epoch.time_since_epoch() / 1s;
  }
  ASSIGN_OR_RETURN(const PlanImportReport report, import_plan(conversion));
  for (const std::string& note : report.notes) fmt::print(stderr, "{}: {}\n", options.input_path, note);
  fmt::print("Read {} contacts, {} ranges, {} nodes; skipped {} contacts\n", report.contact_count, report.range_count,
             report.node_count, report.skipped_count);
  fmt::print("Wrote {} links to {}; the last ends at {} s\n", report.link_count, options.output_path, report.end_s);
  if (report.epoch_s) {
    const std::string epoch = format_timestamp(WallTime(*report.epoch_s * 1s));
    fmt::print("Publish them with --epoch {}Z\n", epoch.substr(0, epoch.find('.')));
  }
  return {};
}

Result<> run_publish(const PlanOptions& options) {
  ASSIGN_OR_RETURN(const WallTime epoch, parse_epoch(options.epoch));
  const auto read_plan = [&]() -> Result<FleetPlan> {
    ASSIGN_OR_RETURN(FleetPlan plan, read_fleet_plan(options.input_path, epoch));
    const auto has_ended = [now = WallTime::clock::now()](const PlannedLink& link) {
      return WallTime(link.end_ms * 1ms) < now;
    };
    if (plan.links.empty() || !std::ranges::all_of(plan.links, has_ended)) return plan;
    return make_error(ErrorCode::InvalidArgument, "every link of {} has already ended; check --epoch",
                      options.input_path);
  };
  return publish_plan(options.fleet, read_plan, options.is_forced);
}

void add_import_options(CLI::App& command, PlanOptions& options) {
  LinkAssumptions& assumptions = options.conversion.assumptions;
  const CLI::Validator rate_validator = make_range_validator(1e-6, 1e7);
  command.add_option("file", options.input_path, "An ION ionrc or HDTN JSON file")->required();
  command.add_option("-o,--output", options.output_path, "The links.csv to write")->required();
  command.add_option("--nodes", options.node_table_path, "A CSV file with the columns number, node and role");
  command.add_option("--epoch", options.epoch, "The time of second 0 in a plan with absolute times");
  command
      .add_option("--delay-ms", options.conversion.delay_ms,
                  "The one-way delay of each link, in place of the plan's light times")
      ->check(make_range_validator(0, 1e7));
  command.add_option("--loss", options.conversion.loss, "The packet loss of each link")
      ->check(make_range_validator(0, 1))
      ->capture_default_str();
  command.add_option("--return-rate-mbps", assumptions.return_rate_mbps, "The rate of a direction that has no contact")
      ->check(rate_validator)
      ->capture_default_str();
  command
      .add_option("--unlimited-rate-mbps", assumptions.unlimited_rate_mbps, "The rate of an HDTN contact with rate 0")
      ->check(rate_validator)
      ->capture_default_str();
}

}  // namespace

void add_plan_commands(CLI::App& app, int& exit_code) {
  CLI::App* const plan = app.add_subcommand("plan", "Import, publish or show contact plans")->require_subcommand(1);
  const auto options = std::make_shared<PlanOptions>();

  CLI::App* const import_command = plan->add_subcommand("import", "Convert an ION or HDTN contact plan to a links.csv");
  add_import_options(*import_command, *options);
  import_command->callback([options, &exit_code] { exit_code = report_result(run_import(*options)); });

  CLI::App* const publish = plan->add_subcommand("publish", "Sign a links.csv, and replace the plan of every node");
  publish->add_option("file", options->input_path, "The links of the whole fleet")->required();
  publish->add_option("--epoch", options->epoch, "The time of second 0, such as 2027-03-01T12:00:00Z, or 'now'")
      ->required();
  publish->add_flag("--force", options->is_forced, "Accept nodes and terminals that are not known to exist");
  add_publishing_options(*publish, options->fleet);
  add_json_option(*publish, options->fleet);
  publish->callback([options, &exit_code] { exit_code = report_result(run_publish(*options)); });

  CLI::App* const show = plan->add_subcommand("show", "Show which plan a node uses");
  add_showing_options(*show, options->fleet);
  show->callback([options, &exit_code] { exit_code = report_result(show_plan(options->fleet)); });
}

}  // namespace crossflow
