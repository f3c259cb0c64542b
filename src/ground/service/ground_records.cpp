#include "ground/service/ground_records.hpp"

#include <thread>

#include "base/crypto/x509_credentials.hpp"
#include "ground/queries/usage_query.hpp"

namespace crossflow {
namespace {

/// A release matters to a revocation only if it is dated later than that, so it is among its tenant's latest.
constexpr std::size_t kLatestReleaseCount = 10'000;
constexpr Duration kOpeningTimeout = 2s;

}  // namespace

GroundRecords::GroundRecords(std::shared_ptr<Database> database, CatalogStore& store)
    : store_(store), opening_deadline_(TimePoint::clock::now() + kOpeningTimeout) {
  catalog_->database = std::move(database);
}

Result<> GroundRecords::access_records(const RecordAccessor& access) {
  // The API answers before the node has opened its catalog, which must not refuse a command.
  while (!has_opened_ && TimePoint::clock::now() < opening_deadline_) {
    const auto probe = [](RecordStore& records) { return records.has_event("").map([](bool) {}); };
    if (access_catalog_records(*catalog_->database, probe)) has_opened_ = true;
    if (!has_opened_) std::this_thread::sleep_for(20ms);
  }
  return access_catalog_records(*catalog_->database, access);
}

Result<> GroundRecords::record_event(const std::string& name) {
  return store_.cancel_file({get_event_key(name)}).map([](const LedgerRecord&) {});
}

Result<std::vector<LedgerRecord>> GroundRecords::read_final_records(const FileKey& key) {
  ASSIGN_OR_RETURN(const auto rows,
                   query_tenants(key.tenant.empty() ? std::nullopt : std::optional(key.tenant),
                                 "SELECT tenant FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'",
                                 {key.file_id}));
  std::vector<LedgerRecord> records;
  for (const SqlRow& row : rows) {
    ASSIGN_OR_RETURN(auto record, store_.read_proven_record({row[0].get_text(), key.file_id}));
    if (record) records.push_back(std::move(*record));
  }
  return records;
}

Result<WallTime> GroundRecords::find_latest_release_time(NodeId node_id, WallTime start_time) {
  ASSIGN_OR_RETURN(
      const auto rows,
      query_tenants(std::nullopt,
                    "SELECT time, certificate FROM (SELECT MAX(latest.release_time) AS time, certificate_id FROM"
                    " (SELECT release_time, file_number FROM releases WHERE tenant = $1 AND release_time >= $3"
                    " ORDER BY release_time DESC LIMIT $2) AS latest JOIN files USING (file_number) GROUP BY "
                    "certificate_id) AS signers"
                    " JOIN certificates USING (certificate_id)",
                    {kLatestReleaseCount, to_unix_microseconds(start_time)}));
  WallTime latest_time;
  for (const SqlRow& row : rows) {
    // The session of a migrated release has no node.
    const Result<NodeIdentity> signer = read_certificate_identity(row[1].get_bytes());
    if (signer && signer->id == node_id) latest_time = std::max(latest_time, WallTime(row[0].get_integer() * 1us));
  }
  return latest_time;
}

Result<std::string> GroundRecords::read_usage(const std::optional<std::string>& start_time,
                                              const std::optional<std::string>& end_time) {
  ASSIGN_OR_RETURN(const Period period, parse_period(start_time, end_time, ""));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
  return query_usage(reader, std::nullopt, period, /*includes_entitlements=*/true).map(encode_usage_response);
}

Result<std::vector<SqlRow>> GroundRecords::query_tenants(const std::optional<std::string>& tenant,
                                                         const std::string& sql, std::vector<SqlValue> parameters) {
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog_->start_query());
  ASSIGN_OR_RETURN(const auto tenants, reader.select_tenants(tenant));
  parameters.emplace(parameters.begin());
  Statements statements;
  for (const std::string& name : tenants) {
    parameters[0] = name;
    statements.push_back({sql, parameters});
  }
  ASSIGN_OR_RETURN(StatementResults results, reader.run_read(std::move(statements)));
  std::vector<SqlRow> rows;
  for (StatementResult& result : results) std::ranges::move(result.rows, std::back_inserter(rows));
  return rows;
}

}  // namespace crossflow
