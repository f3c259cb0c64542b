// Lists releases in the order of their tenants' logs.
#include "base/core/timestamp.hpp"
#include "ground/queries/cursor_text.hpp"
#include "ground/queries/release_index.hpp"
#include "migration/log_cursors/legacy_cursor.hpp"

namespace crossflow {
namespace {

using cursors::LogCursor;

/// A filtered page passes this many releases for each that it can list. The index rejects one in under a microsecond.
constexpr std::size_t kFilteredScanFactor = 200;
/// The comparison of each row applies any further ones.
constexpr std::size_t kMaxTermCount = 3;

/// Selects up to `max_count` of the `scan_count` releases after `sequence`, and omits only those that lack a term.
Statement make_filtered_query(const std::string& tenant, std::int64_t sequence, std::size_t scan_count,
                              std::size_t max_count, std::span<const std::int64_t> terms) {
  std::vector<SqlValue> parameters{tenant, sequence, scan_count, max_count};
  std::string has_terms = "TRUE";
  for (const std::int64_t term : terms.first(std::min(terms.size(), kMaxTermCount))) {
    parameters.emplace_back(term);
    // PostgreSQL could answer EXISTS by hashing all entries of the term.
    has_terms += fmt::format(
        " AND (SELECT TRUE FROM release_terms AS entry WHERE term = ${} AND entry.release_time = releases.release_time"
        " AND entry.sequence = releases.sequence)",
        parameters.size());
  }
  return {fmt::format("SELECT {}, sequence FROM {} JOIN releases ON releases.file_number = files.file_number WHERE"
                      " releases.tenant = $1 AND sequence > $2 AND sequence <= $2 + $3 AND (sequence > {} OR {})"
                      " ORDER BY sequence LIMIT $4",
                      kFileColumns, kFileTables, kIndexedSequenceSql, has_terms),
          std::move(parameters)};
}

Result<std::int64_t> find_retained_sequence(const CatalogReader& catalog, const std::string& tenant,
                                            std::int64_t epoch) {
  ASSIGN_OR_RETURN(const auto rows,
                   catalog.read_rows({"SELECT MIN(COALESCE(last_sequence, 0)) FROM epochs"
                                      " LEFT JOIN cursor_limits ON tenant = $1"
                                      " AND cursor_limits.epoch = epochs.epoch WHERE epochs.epoch > $2",
                                      {tenant, epoch}}));
  return rows[0][0].get_integer();
}

/// Gives a position to each tenant that can have one. Returns the number of later releases of those that have any.
Result<std::map<std::string, std::size_t>> count_unread_releases(const CatalogReader& catalog, LogCursor& cursor,
                                                                 const std::vector<std::string>& tenants) {
  static const std::string kQuery = fmt::format("SELECT {}, {}", kStartSequenceSql, kLastSequenceSql);
  auto& positions = *cursor.mutable_positions();
  Statements statements;
  for (const std::string& tenant : tenants)
    statements.push_back({kQuery, {tenant, positions.contains(tenant) ? 0 : cursor.start_time()}});
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
  std::map<std::string, std::size_t> counts;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    const std::string& tenant = tenants[index];
    const SqlValue& start_sequence = results[index].rows[0][0];
    const std::int64_t last_sequence = results[index].rows[0][1].get_integer();
    if (start_sequence.is_null()) continue;
    if (!positions.contains(tenant)) {
      positions[tenant].set_sequence(start_sequence.get_integer());
      positions[tenant].set_start_sequence(last_sequence);
    }
    if (last_sequence > positions[tenant].sequence()) counts[tenant] = last_sequence - positions[tenant].sequence();
  }
  return counts;
}

/// The reader of one tenant may have no access to the index of another, whose part therefore stays unconverted.
Result<> convert_legacy_positions(const ReleaseQuery& query, BlobStore& first_store, LogCursor& cursor) {
  const auto legacy_cursors = cursor.legacy_cursors();
  for (const auto& [tenant, text] : legacy_cursors) {
    if (tenant != query.filter.tenant.value_or(tenant)) continue;
    RETURN_IF_ERROR(validate_tenant_name(tenant));
    ASSIGN_OR_RETURN(const PassedReleases passed, convert_legacy_cursor(first_store, text, tenant));
    cursor.mutable_legacy_cursors()->erase(tenant);
    if (passed.bounds.empty()) continue;
    if (cursor.epoch() == 0) cursor.set_lineage_id(passed.lineage_id);
    if (cursor.lineage_id() != passed.lineage_id) continue;
    cursor.set_epoch(std::max(cursor.epoch(), passed.epoch));
    LogCursor::Position& position = (*cursor.mutable_positions())[tenant];
    const bool has_prefix = passed.bounds[0] == 1;
    position.set_epoch(passed.epoch);
    position.set_sequence(has_prefix ? passed.bounds[1] : 0);
    position.mutable_passed_bounds()->Assign(passed.bounds.begin() + (has_prefix ? 2 : 0), passed.bounds.end());
  }
  return {};
}

}  // namespace

Result<> advance_epoch(LogCursor& cursor, std::int64_t lineage_id, std::int64_t epoch, const EpochNonces& nonces,
                       const std::optional<std::string>& selected_tenant, const RetainedSequenceQuery& find_retained) {
  if (cursor.lineage_id() == lineage_id && cursor.epoch() > epoch) {
    return make_error(ErrorCode::Unavailable,
                      "the cursor is newer than the catalog or its exported log, which a ground node must update; if "
                      "the catalog and the stores have both been restored, start a new cursor");
  }
  const bool is_epoch_reused =
      cursor.epoch_nonce() != 0 && nonces.contains(cursor.epoch()) && nonces.at(cursor.epoch()) != cursor.epoch_nonce();
  if (cursor.lineage_id() != lineage_id || is_epoch_reused) cursor.clear_positions();
  for (auto& [tenant, position] : *cursor.mutable_positions()) {
    const std::int64_t position_epoch = position.epoch() != 0 ? position.epoch() : cursor.epoch();
    const bool is_selected_tenant = tenant == selected_tenant.value_or(tenant);
    position.set_epoch(is_selected_tenant ? 0 : position_epoch);
    if (!is_selected_tenant || position_epoch >= epoch) continue;
    ASSIGN_OR_RETURN(const std::int64_t retained_sequence, find_retained(tenant, position_epoch));
    position.set_sequence(std::min(position.sequence(), retained_sequence));
    if (!position.passed_bounds().empty() && *position.passed_bounds().rbegin() > retained_sequence)
      position.clear_passed_bounds();
  }
  cursor.set_lineage_id(lineage_id);
  cursor.set_epoch(epoch);
  cursor.set_epoch_nonce(nonces.contains(epoch) ? nonces.at(epoch) : 0);
  return {};
}

Result<LogCursor> parse_log_cursor(const ReleaseQuery& query, BlobStore& first_store) {
  if (query.filter.period.end_time != WallTime::max())
    return make_error(ErrorCode::InvalidArgument, "a listing in the order of the log cannot have an end time");
  if (constexpr std::string_view kPrefix = "since "; query.cursor.starts_with(kPrefix)) {
    // Version 0.3.0 kept the start time until it had a position.
    ASSIGN_OR_RETURN(const WallTime stored_time, parse_timestamp(query.cursor.substr(kPrefix.size())));
    const WallTime start_time = query.filter.period.start_time;
    LogCursor cursor;
    cursor.set_start_time(
        to_unix_microseconds(start_time > WallTime() ? std::min(start_time, stored_time) : stored_time));
    return cursor;
  }
  if (query.cursor.starts_with('{')) {
    LogCursor cursor;
    ASSIGN_OR_RETURN(const auto parts, split_legacy_cursor(query.cursor));
    cursor.mutable_legacy_cursors()->insert(parts.begin(), parts.end());
    return convert_legacy_positions(query, first_store, cursor).map([&] { return cursor; });
  }
  ASSIGN_OR_RETURN(LogCursor cursor, parse_cursor<LogCursor>(query.cursor, [](const LogCursor& parsed) {
                     return parsed.epoch() > 0 && std::ranges::all_of(parsed.positions(), [](const auto& entry) {
                              return entry.second.sequence() >= 0;
                            });
                   }));
  RETURN_IF_ERROR(convert_legacy_positions(query, first_store, cursor));
  for (auto& [tenant, position] : *cursor.mutable_positions()) {
    if (!position.passed_bounds().empty() && *position.passed_bounds().rbegin() <= position.sequence())
      position.clear_passed_bounds();
  }
  // An age such as 1h gives a later time in each run, which must not skip what has arrived between the runs.
  const std::int64_t start_time = to_unix_microseconds(query.filter.period.start_time);
  if (query.cursor.empty() || (start_time > 0 && start_time < cursor.start_time())) cursor.set_start_time(start_time);
  return cursor;
}

bool is_selected(const ListedRelease& listed, const LogCursor& cursor, const ReleaseFilter& filter) {
  // An unresolved release may yet count as published, and the cursor passes it only once.
  if (!listed.record.release || listed.outcome == FileOutcome::Lost) return false;
  const ReleaseInfo& release = *listed.record.release;
  const LogCursor::Position& position = cursor.positions().at(listed.record.key.file.tenant);
  const auto& bounds = position.passed_bounds();
  const auto bound = std::ranges::lower_bound(bounds, position.sequence());
  if (bound != bounds.end() && (*bound == position.sequence() || (bound - bounds.begin()) % 2 == 1)) return false;
  const bool precedes_start = position.sequence() <= position.start_sequence() &&
                              to_unix_microseconds(release.release_time) < cursor.start_time();
  return !precedes_start && filter.matches_attributes(release);
}

Result<ReleasePage> read_log_page(const CatalogReader& catalog, const ReleaseQuery& query) {
  const ReleaseFilter& filter = query.filter;
  ASSIGN_OR_RETURN(BlobStore* const first_store, catalog.get_first_store());
  ASSIGN_OR_RETURN(LogCursor cursor, parse_log_cursor(query, *first_store));
  ASSIGN_OR_RETURN(const auto epoch_rows, catalog.read_rows({"SELECT epoch, nonce FROM epochs WHERE epoch IN ($1, $2)",
                                                             {cursor.epoch(), catalog.get_epoch()}}));
  EpochNonces nonces;
  for (const SqlRow& row : epoch_rows) nonces[row[0].get_integer()] = row[1].get_integer();
  RETURN_IF_ERROR(advance_epoch(cursor, catalog.get_lineage_id(), catalog.get_epoch(), nonces, filter.tenant,
                                std::bind_front(find_retained_sequence, std::cref(catalog))));
  ASSIGN_OR_RETURN(const auto tenants, catalog.select_tenants(filter.tenant));
  ASSIGN_OR_RETURN(const auto unread_counts, count_unread_releases(catalog, cursor, tenants));

  struct Scan {
    LogCursor::Position& position;
    std::size_t max_count;
    std::int64_t end_sequence;
    std::int64_t last_sequence;  // Of the tenant's log.
  };
  std::vector<Scan> scans;
  Statements statements;
  std::size_t remaining_count = query.max_count;
  for (const auto& [tenant, unread_count] : unread_counts) {
    const std::size_t tenant_count = unread_counts.size() - statements.size();
    const std::size_t count = std::min(unread_count, (remaining_count + tenant_count - 1) / tenant_count);
    remaining_count -= count;
    const std::vector<std::int64_t> terms = list_filter_terms(tenant, filter);
    const std::size_t scan_count = terms.empty() ? count : std::min(unread_count, count * kFilteredScanFactor);
    LogCursor::Position& position = cursor.mutable_positions()->at(tenant);
    const std::int64_t sequence = position.sequence();
    statements.push_back(terms.empty() ? CatalogReader::make_log_query(tenant, sequence, count)
                                       : make_filtered_query(tenant, sequence, scan_count, count, terms));
    scans.push_back({position, count, sequence + static_cast<std::int64_t>(scan_count),
                     sequence + static_cast<std::int64_t>(unread_count)});
  }
  ASSIGN_OR_RETURN(const StatementResults results,
                   statements.empty() ? StatementResults() : catalog.run_read(std::move(statements)));
  ReleasePage page;
  for (std::size_t index = 0; const Scan& scan : scans) {
    const std::vector<SqlRow>& rows = results[index++].rows;
    for (const SqlRow& row : rows) {
      ASSIGN_OR_RETURN(ListedRelease listed, catalog.parse_release(row));
      scan.position.set_sequence(row.back().get_integer());
      if (is_selected(listed, cursor, filter)) page.releases.push_back(std::move(listed));
    }
    if (rows.size() < scan.max_count) scan.position.set_sequence(scan.end_sequence);
    page.has_more |= scan.position.sequence() < scan.last_sequence;
  }
  page.cursor = encode_cursor(cursor);
  return page;
}

}  // namespace crossflow
