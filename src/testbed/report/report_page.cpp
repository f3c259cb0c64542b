#include "testbed/report/report_page.hpp"

#include "fleet/pages/common/page_assets.hpp"
#include "testbed/run_record/run_directory.hpp"

namespace crossflow {
namespace {

constexpr char kPageTemplate[] =
#include "testbed/report/page_template.inc"
    ;
constexpr char kScript[] =
#include "testbed/report/script.inc"
    ;

}  // namespace

Result<std::string> render_report_page(const ReportSource& source) {
  ASSIGN_OR_RETURN(const std::string data, read_report_data(source));
  return fmt::format(fmt::runtime(kPageTemplate), fmt::arg("style", get_common_style()), fmt::arg("data", data),
                     fmt::arg("script", get_common_script() + kScript));
}

Result<std::filesystem::path> write_report_page(const ReportSource& source) {
  ASSIGN_OR_RETURN(const std::string page, render_report_page(source));
  RETURN_IF_ERROR(write_run_file(source.run_directory, kReportFileName, page));
  return source.run_directory / kReportFileName;
}

}  // namespace crossflow
