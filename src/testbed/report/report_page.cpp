#include "testbed/report/report_page.hpp"

#include "testbed/report/report_data.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "text/text_file.hpp"

namespace crossflow {
namespace {

constexpr char kPageTemplate[] =
#include "testbed/report/page_template.inc"
    ;
constexpr std::string_view kDataMarker = "REPORT_DATA_JSON";

}  // namespace

Result<std::string> render_report_page(const std::filesystem::path& run_directory) {
  ASSIGN_OR_RETURN(const std::string data, read_report_data(run_directory));
  std::string page = kPageTemplate;
  page.replace(page.find(kDataMarker), kDataMarker.size(), data);
  return page;
}

Result<std::filesystem::path> write_report_page(const std::filesystem::path& run_directory) {
  ASSIGN_OR_RETURN(const std::string page, render_report_page(run_directory));
  const std::filesystem::path path = run_directory / kReportFileName;
  RETURN_IF_ERROR(write_text_file(path, page));
  return path;
}

}  // namespace crossflow
