#include "api/client/progress_text.hpp"

#include <nlohmann/json.hpp>

#include "api/client/text_table.hpp"
#include "api/common/url_encoding.hpp"
#include "base/core/format_units.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

/// Omits the fraction of a second.
std::string format_time(const Json& time) {
  return time.is_null() ? "-" : time.get<std::string>().substr(0, std::strlen("2027-03-01T12:00:00")) + 'Z';
}

std::string format_sent_part(const Json& object) {
  const std::uint64_t size = object.at("size_bytes");
  return size == 0 ? "-" : fmt::format("{}%", 100 * object.at("sent_bytes").get<std::uint64_t>() / size);
}

}  // namespace

std::string make_progress_target(const std::string& tenant, const std::string& id) {
  return fmt::format("/v1/progress/{}?tenant={}", encode_url_component(id), encode_url_component(tenant));
}

Result<std::string> format_progress(const Json& progress) try {
  std::string heading =
      fmt::format("{}/{}: {}", progress.value("tenant", ""), progress.value("id", ""), progress.value("state", ""));
  if (progress.at("kind") == "product") {
    heading += fmt::format(", {} of {} files released, {} of {} sent", progress.at("released_count").dump(),
                           progress.at("file_count").dump(), format_sent_part(progress),
                           format_bytes(progress.at("size_bytes")));
  }
  if (!progress.at("estimated_time").is_null()) heading += ", estimated " + format_time(progress.at("estimated_time"));
  TextRows rows{{"FILE_ID", "STATE", "SIZE", "SENT", "AS_OF", "ESTIMATED", "NAME"}};
  for (const Json& file : progress.at("files")) {
    rows.push_back({file.at("file_id"), file.at("state"), format_bytes(file.at("size_bytes")), format_sent_part(file),
                    format_time(file.at(file.at("report_time").is_null() ? "finished_time" : "report_time")),
                    format_time(file.at("estimated_time")), file.at("name")});
  }
  return mask_control_characters(heading) + '\n' + format_text_table(rows, "  ");
} catch (const Json::exception& exception) {
  return make_error(ErrorCode::Corrupt, "invalid progress report: {}", exception.what());
}

}  // namespace crossflow
