#include "ground/queries/acceptance_query.hpp"

#include "base/wire/protobuf_bytes.hpp"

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
    pattern += byte >= ' ' && byte <= '~' ? static_cast<char>(std::tolower(byte)) : '%';
  }
  return pattern + '%';
}

acceptances::Progress parse_progress(const SqlValue& value) {
  return parse_protobuf<acceptances::Progress>(value.get_bytes()).value_or(acceptances::Progress());
}

/// The parameter $1 is the limit.
Statement make_condition(const AcceptanceFilter& filter) {
  // The index of open files costs a lookup for each row, so a filter that may reject most rows scans the table.
  const bool is_scan = !filter.satellite && (!filter.text.empty() || filter.state.value_or("queued") != "queued");
  Statement condition{filter.includes_ended ? "TRUE"
                      : is_scan             ? "end_time + 0 = 0"
                                            : "end_time = 0",
                      {filter.max_count}};
  const auto add_term = [&](std::string_view expression, const std::optional<std::string>& value) {
    if (!value) return;
    condition.parameters.emplace_back(*value);
    condition.sql += fmt::format(" AND {} ${}", expression, condition.parameters.size());
  };
  add_term("satellite =", filter.satellite);
  add_term("tenant =", filter.tenant);
  add_term("file_id =", filter.file_id);
  add_term("state =", filter.state == "sending" ? "queued" : filter.state);
  add_term("product <> '' AND product =", filter.product);
  if (filter.text.empty()) return condition;
  add_term("LOWER(file_id || '\n' || name || '\n' || product) LIKE", make_like_pattern(filter.text));
  condition.sql += " ESCAPE '!'";
  return condition;
}

/// Returns a lookup for each file of which its satellite has reported sent bytes.
Result<Statements> select_sending_files(const CatalogReader& catalog, const AcceptanceFilter& filter) {
  ASSIGN_OR_RETURN(const auto rows, catalog.read_rows({"SELECT satellite, progress FROM satellite_reports"}));
  Statement lookup = make_condition(filter);
  const std::size_t count = lookup.parameters.size();
  lookup.sql =
      fmt::format("SELECT {} FROM acceptances WHERE {} AND (tenant, file_id, satellite) = (${}, ${}, ${}) LIMIT $1",
                  kAcceptanceColumns, lookup.sql, count + 1, count + 2, count + 3);
  Statements lookups;
  for (const SqlRow& row : rows) {
    if (filter.satellite && row[0] != *filter.satellite) continue;
    const acceptances::Progress progress = parse_progress(row[1]);
    for (const acceptances::Progress::Flow& flow : progress.flows()) {
      for (const acceptances::Progress::File& file : flow.files()) {
        // A satellite's text may be no valid parameter.
        if (file.sent_bytes() == 0 || flow.tenant() != filter.tenant.value_or(flow.tenant()) ||
            !validate_file_key({flow.tenant(), file.file_id()}))
          continue;
        std::vector<SqlValue>& parameters = lookups.emplace_back(lookup).parameters;
        parameters.insert(parameters.end(), {flow.tenant(), file.file_id(), row[0]});
      }
    }
  }
  return lookups;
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
  const auto [condition, parameters] = make_condition(filter);
  const bool is_sending = filter.state == "sending";
  // This is the order of an index, so that the query ends at its limit.
  const Statement query{
      fmt::format("SELECT {} FROM acceptances WHERE {} ORDER BY satellite, stream_id, batch_number LIMIT $1",
                  kAcceptanceColumns, condition),
      parameters};
  ASSIGN_OR_RETURN(Statements statements, is_sending ? select_sending_files(catalog, filter) : Statements{query});
  statements.push_back(
      {"SELECT satellite, report_time, complete_time, unreported_count, progress FROM satellite_reports"});
  ASSIGN_OR_RETURN(StatementResults results, catalog.run_read(std::move(statements)));
  AcceptanceList list;
  for (StatementResult& result : std::span(results).first(results.size() - 1)) {
    for (SqlRow& row : result.rows) list.rows.push_back(parse_acceptance(std::exchange(row, {})));
  }
  std::ranges::sort(list.rows, {},
                    [](const AcceptanceRow& row) { return std::tie(row.satellite, row.accept_time, row.key); });
  list.match_count = list.rows.size();
  if (!is_sending && list.rows.size() == filter.max_count) {
    ASSIGN_OR_RETURN(const auto counts,
                     catalog.read_rows({"SELECT COUNT(*) FROM acceptances WHERE " + condition, parameters}));
    list.match_count = std::max<std::size_t>(list.match_count, counts.at(0)[0].get_unsigned());
  }
  list.rows.resize(std::min(list.rows.size(), filter.max_count));
  for (const SqlRow& row : results.back().rows) {
    SatelliteReport& report = list.reports[row[0].get_text()];
    report = {parse_stored_time(row[1].get_integer()), parse_optional_time(row[2]), row[3].get_unsigned()};
    if (std::ranges::binary_search(list.rows, row[0].get_text(), {}, &AcceptanceRow::satellite))
      report.progress = parse_progress(row[4]);
  }
  return list;
}

}  // namespace crossflow
