// `crossflow report`.
#include <CLI/CLI.hpp>

#include "base/text/text_file.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/testbed/testbed_commands.hpp"
#include "testbed/report/report_page.hpp"
#include "testbed/run_record/time_table.hpp"

namespace crossflow {

void add_report_commands(CLI::App& app, int& exit_code) {
  CLI::App* report = app.add_subcommand("report", "Write DIRECTORY/report.html for a run");
  const CLI::Option* directory = report->add_option("DIRECTORY", "The --output of emulate or simulate")->required();
  const CLI::Option* other = report->add_option("--compare", "The directory of another run to compare with");
  const CLI::Option* prints_table =
      report->add_flag("--time-table")->description("Print where the time went, instead of writing the page");
  report->callback([directory, other, prints_table, &exit_code] {
    ReportSource source{directory->as<std::string>()};
    if (*prints_table) {
      const auto print_table = [](const std::string& text) { fmt::print("{}", text); };
      exit_code = report_result(read_text_file(source.run_directory / kTimeTableFileName).map(print_table));
      return;
    }
    if (!other->empty()) source.other_directory = other->as<std::string>();
    const auto print_path = [](const std::filesystem::path& path) { fmt::print("Wrote {}\n", path.string()); };
    exit_code = report_result(write_report_page(source).map(print_path));
  });
}

}  // namespace crossflow
