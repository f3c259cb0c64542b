#include "ground/queries/release_output.hpp"

#include <nlohmann/json.hpp>

#include "base/core/format_units.hpp"
#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<27}  {:<12}  {:<32}  {:>9}  {:<10}  {}\n";

}  // namespace

std::string encode_located_record(const LedgerRecord& record, const std::string& location) {
  return encode_ledger_record(record).insert(1, fmt::format(R"("location":{},)", dump_json(nlohmann::json(location))));
}

void print_release_header() { fmt::print(kRowFormat, "RELEASED", "TENANT", "FILE ID", "SIZE", "SATELLITE", "NAME"); }

std::string format_release(const LedgerRecord& record, const std::string& location, bool is_json) {
  if (is_json) return encode_located_record(record, location);
  const ReleaseInfo& release = *record.release;
  return fmt::format(kRowFormat, format_timestamp(release.release_time), record.key.file.tenant,
                     record.key.file.file_id, format_bytes(release.size), release.satellite, release.name);
}

void warn_about_retry(const Result<>& result, std::string& previous_warning) {
  const std::string warning = result ? "" : result.error().message;
  if (std::exchange(previous_warning, warning) != warning && !result)
    fmt::print(stderr, "crossflow: warning: {}; retrying\n", warning);
}

}  // namespace crossflow
