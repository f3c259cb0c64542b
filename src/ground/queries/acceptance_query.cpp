#include "ground/queries/acceptance_query.hpp"

namespace crossflow {
namespace {

std::optional<WallTime> parse_optional_time(const SqlValue& value) {
  return value.get_integer() == 0 ? std::nullopt : std::optional(parse_stored_time(value.get_integer()));
}

/// SQLite knows only the letter cases of ASCII, so any text matches another character.
std::string make_like_pattern(std::string_view text) {
  std::string pattern = "%";
  for (const char byte : text) {
    if (byte == '%' || byte == '_' || byte == '!') pattern += '!';
    pattern += byte >= ' ' && byte <= '~' ? byte : '%';
  }
  return pattern + '%';
}

}  // namespace

AcceptanceRow parse_acceptance(const SqlRow& row) {
  const auto columns = std::span(row).last(std::ranges::count(kAcceptanceColumns, ',') + 1);
  return {.key = {columns[0].get_text(), columns[1].get_text()},
          .satellite = columns[2].get_text(),
          .name = columns[3].get_text(),
          .product = {columns[4].get_text(), columns[5].get_unsigned()},
          .size = columns[6].get_unsigned(),
          .accept_time = parse_stored_time(columns[7].get_integer()),
          .deadline = parse_stored_deadline(columns[8].get_integer()),
          .priority = static_cast<Priority>(columns[9].get_integer()),
          .state = columns[10].get_text(),
          .failure_reason = columns[11].get_text(),
          .end_time = parse_optional_time(columns[12])};
}

const acceptances::Progress::Flow* SatelliteReport::find_flow(const std::string& tenant) const {
  const auto flow = std::ranges::find(progress.flows(), tenant, &acceptances::Progress::Flow::tenant);
  return flow == progress.flows().end() ? nullptr : &*flow;
}

std::uint64_t SatelliteReport::get_sent_bytes(const FileKey& key) const {
  const acceptances::Progress::Flow* flow = find_flow(key.tenant);
  if (flow == nullptr) return 0;
  const auto file = std::ranges::find(flow->files(), key.file_id, &acceptances::Progress::File::file_id);
  return file == flow->files().end() ? 0 : file->sent_bytes();
}

Result<AcceptanceList> list_acceptances(const CatalogReader& catalog, const AcceptanceFilter& filter) {
  std::string condition = filter.includes_ended ? "TRUE" : "end_time = 0";
  std::vector<SqlValue> parameters{filter.max_count};
  for (const auto& [column, value] : {std::pair("satellite", &filter.satellite), std::pair("tenant", &filter.tenant),
                                      std::pair("file_id", &filter.file_id), std::pair("state", &filter.state),
                                      std::pair("product <> '' AND product", &filter.product)}) {
    if (!*value) continue;
    parameters.emplace_back(**value);
    condition += fmt::format(" AND {} = ${}", column, parameters.size());
  }
  if (!filter.text.empty()) {
    parameters.emplace_back(make_like_pattern(filter.text));
    condition += fmt::format(" AND (LOWER(file_id) {0} OR LOWER(name) {0} OR LOWER(product) {0})",
                             fmt::format("LIKE LOWER(${}) ESCAPE '!'", parameters.size()));
  }
  ASSIGN_OR_RETURN(
      const StatementResults results,
      catalog.run_read(
          {{fmt::format("SELECT {} FROM acceptances WHERE {} ORDER BY satellite, stream_id, batch_number LIMIT $1",
                        kAcceptanceColumns, condition),
            parameters},
           {"SELECT COUNT(*) FROM acceptances WHERE " + condition, parameters},
           {"SELECT satellite, report_time, complete_time, unreported_count, progress FROM satellite_reports"}}));
  AcceptanceList list{.match_count = results[1].rows.at(0)[0].get_unsigned()};
  std::ranges::transform(results[0].rows, std::back_inserter(list.rows), parse_acceptance);
  // The query has the order of an index, so that it ends at its limit.
  std::ranges::sort(list.rows, {},
                    [](const AcceptanceRow& row) { return std::tie(row.satellite, row.accept_time, row.key); });
  for (const SqlRow& row : results[2].rows) {
    SatelliteReport& report = list.reports[row[0].get_text()];
    report = {parse_stored_time(row[1].get_integer()), parse_optional_time(row[2]), row[3].get_unsigned()};
    report.progress.ParseFromString(std::string(as_string_view(row[4].get_bytes())));
  }
  return list;
}

}  // namespace crossflow
