#include "ground/queries/usage_query.hpp"

#include <cmath>

#include "base/wire/protobuf_bytes.hpp"
#include "ground/queries/release_index.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kPageRowCount = 10'000;

/// From the first time to before the second, in Unix microseconds.
using TimeRange = std::pair<std::int64_t, std::int64_t>;

/// Covers `range` with whole periods of the index that contain none of `excluded_times`, from `level` on. Adds a query
/// for each run of them, and the rest to `remainders`.
void plan_range(const std::string& tenant, TimeRange range, std::size_t level,
                const std::set<std::int64_t>& excluded_times, Statements& queries, std::vector<TimeRange>& remainders) {
  const auto [start_time, end_time] = range;
  if (start_time >= end_time) return;
  if (level == std::size(kUsagePeriodLengths)) return remainders.push_back(range);
  const std::int64_t length = kUsagePeriodLengths[level];
  std::int64_t time = std::min((start_time + length - 1) / length * length, end_time);
  plan_range(tenant, {start_time, time}, level + 1, excluded_times, queries, remainders);
  while (time < end_time) {
    const auto excluded_time = excluded_times.lower_bound(time);
    const std::int64_t run_end =
        std::min(excluded_time != excluded_times.end() ? *excluded_time : end_time, end_time) / length * length;
    queries.push_back(
        {"SELECT totals FROM usage_totals WHERE tenant = $1 AND period_length = $2"
         " AND start_time >= $3 AND start_time < $4",
         {tenant, length, time, run_end}});
    time = std::min(run_end + length, end_time);
    plan_range(tenant, {run_end, time}, level + 1, excluded_times, queries, remainders);
  }
}

/// Adds the totals of the releases of the tenant $1 that `condition` selects, and returns the last row of the result.
Result<std::optional<SqlRow>> add_release_totals(const CatalogReader& catalog, std::string_view condition,
                                                 std::vector<SqlValue> parameters, std::vector<usage::Totals>& parts) {
  const std::string query = fmt::format(
      "SELECT sequence, accept_time, releases.release_time, releases.size, outcome, deadline FROM releases"
      " JOIN files ON files.file_number = releases.file_number WHERE releases.tenant = $1 AND {}",
      condition);
  ASSIGN_OR_RETURN(const auto rows, catalog.read_rows({query, std::move(parameters)}));
  std::vector<UsageSample> samples;
  for (const SqlRow& row : rows) {
    if (row[4] != "release") continue;
    samples.push_back(
        make_usage_sample(row[0].get_integer(), {.size = row[3].get_unsigned(),
                                                 .accept_time = parse_stored_time(row[1].get_integer()),
                                                 .release_time = parse_stored_time(row[2].get_integer()),
                                                 .deadline = parse_stored_deadline(row[5].get_integer())}));
  }
  parts.push_back(compute_totals(samples));
  return rows.size() == kPageRowCount ? std::optional(rows.back()) : std::nullopt;
}

Result<usage::Totals> read_tenant_totals(const CatalogReader& catalog, const std::string& tenant, TimeRange range) {
  ASSIGN_OR_RETURN(const auto lost_rows, catalog.read_rows({"SELECT release_time FROM files WHERE tenant = $1"
                                                            " AND (outcome = 'unresolved' OR outcome = 'lost')",
                                                            {tenant}}));
  std::set<std::int64_t> excluded_times;
  for (const SqlRow& row : lost_rows) excluded_times.insert(row[0].get_integer());
  Statements queries{{fmt::format("SELECT {}, {}", kIndexedSequenceSql, kLastSequenceSql), {tenant}}};
  std::vector<TimeRange> remainders;
  plan_range(tenant, range, 0, excluded_times, queries, remainders);
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(queries)));
  const std::int64_t indexed_sequence = results[0].rows[0][0].get_integer();
  std::vector<usage::Totals> parts;
  for (const StatementResult& result : std::span(results).subspan(1)) {
    for (const SqlRow& row : result.rows) {
      ASSIGN_OR_RETURN(parts.emplace_back(), parse_protobuf<usage::Totals>(row[0].get_bytes()));
    }
  }
  for (const auto& [start_time, end_time] : remainders) {
    for (std::optional<SqlRow> last_row = SqlRow{0, 0, start_time}; last_row;) {
      ASSIGN_OR_RETURN(last_row,
                       add_release_totals(
                           catalog,
                           "releases.release_time >= $2 AND releases.release_time < $4"
                           " AND (releases.release_time > $2 OR sequence > $3) AND sequence + 0 <= $5"
                           " ORDER BY releases.release_time, sequence LIMIT $6",
                           {tenant, (*last_row)[2], (*last_row)[0], end_time, indexed_sequence, kPageRowCount}, parts));
    }
  }
  for (std::int64_t sequence = indexed_sequence; sequence < results[0].rows[0][1].get_integer();
       sequence += kPageRowCount) {
    RETURN_IF_ERROR(add_release_totals(catalog,
                                       "sequence > $2 AND sequence <= $2 + $3"
                                       " AND releases.release_time + 0 >= $4 AND releases.release_time + 0 < $5",
                                       {tenant, sequence, kPageRowCount, range.first, range.second}, parts));
  }
  return combine_totals(parts);
}

Result<TenantBytes> read_entitlements(const CatalogReader& catalog, Period period) {
  constexpr std::int64_t kPageSlotCount = 288;
  const auto get_slot_number = [](WallTime time) { return time.time_since_epoch() / (kEntitlementSlotSeconds * 1s); };
  TenantBytes bytes;
  for (std::int64_t slot_number = get_slot_number(period.start_time);;) {
    ASSIGN_OR_RETURN(
        const auto rows,
        catalog.read_rows({"SELECT slot_number, ground_node, record FROM entitlements"
                           " WHERE slot_number >= $1 AND slot_number <= $2 AND slot_number <"
                           " (SELECT MIN(slot_number) FROM entitlements WHERE slot_number >= $1) + $3 ORDER BY 1",
                           {slot_number, get_slot_number(period.end_time), kPageSlotCount}}));
    if (rows.empty()) return bytes;
    EntitlementGroups groups;
    for (const SqlRow& row : rows) {
      if (!groups.add_record(row[1].get_text(), row[2].get_text()))
        return make_error(ErrorCode::Corrupt, "the catalog's entitlements of slot {} are damaged",
                          row[0].get_integer());
    }
    add_prorated_bytes(groups.sum_groups(), period, bytes);
    slot_number = rows.back()[0].get_integer() + 1;
  }
}

}  // namespace

Result<UsageReport> query_usage(const CatalogReader& catalog, const std::optional<std::string>& tenant, Period period,
                                bool includes_entitlements) {
  ASSIGN_OR_RETURN(const auto names, catalog.select_tenants(tenant));
  ASSIGN_OR_RETURN(const TenantBytes entitlements,
                   includes_entitlements ? read_entitlements(catalog, period) : TenantBytes());
  std::map<std::string, std::optional<std::uint64_t>> entitled_bytes;
  for (const std::string& name : names) entitled_bytes[name];
  for (const auto& [name, bytes] : entitlements) {
    if (name == tenant.value_or(name)) entitled_bytes[name] = std::llround(bytes);
  }
  UsageReport report;
  const TimeRange range{to_unix_microseconds(period.start_time), to_unix_microseconds(period.end_time)};
  for (const auto& [name, bytes] : entitled_bytes) {
    ASSIGN_OR_RETURN(usage::Totals totals, read_tenant_totals(catalog, name, range));
    if (totals.file_count() > 0 || bytes) report.tenants.push_back({name, std::move(totals), bytes});
  }
  return report;
}

void EntitlementWriter::add_sample(const EntitlementSample& sample, WallTime time) {
  const auto time_s = static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
  if (std::exchange(slot_number_, time_s / kEntitlementSlotSeconds) != time_s / kEntitlementSlotSeconds) {
    groups_ = {};
    ++nonce_;
  }
  groups_.add_sample(node_name_, sample, time_s);
  if (std::ranges::all_of(sample, [](const GroupEntitlements& group) { return group.bytes.empty(); })) return;
  unwritten_rows_[nonce_] = {
      "INSERT INTO entitlements VALUES ($1, $2, $3, $4, 0)"
      " ON CONFLICT (slot_number, ground_node, nonce) DO UPDATE SET record = $4",
      {slot_number_, node_name_, nonce_, groups_.encode_record()}};
}

Result<> EntitlementWriter::write_samples(Database& database) {
  Statements statements;
  for (const auto& [nonce, statement] : unwritten_rows_) statements.push_back(statement);
  if (!statements.empty()) RETURN_IF_ERROR(database.run_write(statements));
  unwritten_rows_.clear();
  return {};
}

}  // namespace crossflow
