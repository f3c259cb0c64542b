#include "ground/queries/release_index.hpp"

#include "base/crypto/sha256.hpp"
#include "base/naming/product_metadata.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

/// A batch holds the write lock for a few tens of milliseconds.
constexpr std::size_t kMaxBatchReleaseCount = 2000;
constexpr std::size_t kMaxBatchTermCount = 4000;

/// Names have no line breaks, and `key` is preceded by its size, so different attributes have different texts.
std::int64_t hash_term(std::string_view tenant, std::string_view kind, std::string_view key, std::string_view value) {
  const Digest digest =
      compute_sha256(as_byte_view(fmt::format("{}\n{}\n{}\n{}{}", tenant, kind, key.size(), key, value)));
  std::uint64_t term = 0;
  for (std::size_t index = 0; index < sizeof(term); ++index) term = term << 8 | digest[index];
  return static_cast<std::int64_t>(term);
}

/// Adds the statements that merge `samples` into the stored totals of their periods.
Result<> add_usage_updates(const CatalogReader& catalog, const std::string& tenant,
                           const std::vector<UsageSample>& samples, Statements& updates) {
  std::map<std::pair<std::int64_t, std::int64_t>, std::vector<UsageSample>> periods;  // By length and start.
  for (const UsageSample& sample : samples) {
    for (const std::int64_t length : kUsagePeriodLengths)
      periods[{length, sample.release_time / length * length}].push_back(sample);
  }
  for (auto& [period, period_samples] : periods) {
    std::vector<SqlValue> parameters{tenant, period.first, period.second};
    ASSIGN_OR_RETURN(const auto rows, catalog.read_rows({"SELECT totals FROM usage_totals WHERE tenant = $1"
                                                         " AND period_length = $2 AND start_time = $3",
                                                         parameters}));
    ASSIGN_OR_RETURN(usage::Totals stored,
                     parse_protobuf<usage::Totals>(rows.empty() ? Bytes() : rows[0][0].get_bytes()));
    const usage::Totals parts[] = {std::move(stored), compute_totals(period_samples)};
    parameters.emplace_back(as_byte_view(combine_totals(parts).SerializeAsString()));
    updates.push_back(
        {"INSERT INTO usage_totals VALUES ($1, $2, $3, $4)"
         " ON CONFLICT (tenant, period_length, start_time) DO UPDATE SET totals = $4",
         std::move(parameters)});
  }
  return {};
}

Result<> index_batch(Database& database, const CatalogReader& catalog, const std::string& tenant,
                     std::int64_t indexed_sequence) {
  ASSIGN_OR_RETURN(const auto rows,
                   catalog.read_rows(CatalogReader::make_log_query(tenant, indexed_sequence, kMaxBatchReleaseCount)));
  std::vector<std::array<std::int64_t, 3>> postings;
  std::vector<UsageSample> samples;
  std::int64_t sequence = indexed_sequence;
  for (const SqlRow& row : rows) {
    if (postings.size() >= kMaxBatchTermCount) break;
    ASSIGN_OR_RETURN(const FileRow file, parse_file_row(row));
    sequence = row.back().get_integer();
    if (!file.record.release) continue;
    const ReleaseInfo& release = *file.record.release;
    const std::int64_t time = to_unix_microseconds(release.release_time);
    for (const std::int64_t term :
         list_filter_terms(tenant, {.satellite = release.satellite, .metadata = release.metadata}))
      postings.push_back({term, time, sequence});
    samples.push_back(make_usage_sample(sequence, release));
  }
  // The batch fails if another process has indexed these releases, or if a restore has renumbered them.
  Statements updates{make_assertion(fmt::format("{} = $2 AND (SELECT epoch FROM catalog_state) = $3 AND {} >= $4",
                                                kIndexedSequenceSql, kLastSequenceSql),
                                    {tenant, indexed_sequence, catalog.get_epoch(), sequence}),
                     {"INSERT INTO index_positions VALUES ($1, $2) ON CONFLICT (tenant) DO UPDATE SET sequence = $2",
                      {tenant, sequence}}};
  RETURN_IF_ERROR(add_usage_updates(catalog, tenant, samples, updates));
  std::ranges::sort(postings);
  for (const auto& [term, time, posting_sequence] : postings)
    updates.push_back(
        {"INSERT INTO release_terms VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", {term, time, posting_sequence}});
  const TransactionResult result = database.run_write(updates);
  return result ? Result<>() : ignore_error(ErrorCode::Conflict, tl::make_unexpected(result.error()));
}

}  // namespace

std::vector<std::int64_t> list_filter_terms(const std::string& tenant, const ReleaseFilter& filter) {
  std::vector<std::int64_t> terms;
  if (filter.satellite) terms.push_back(hash_term(tenant, "satellite", "", *filter.satellite));
  if (filter.product) terms.push_back(hash_term(tenant, "metadata", kProductIdKey, *filter.product));
  for (const auto& [key, value] : filter.metadata) terms.push_back(hash_term(tenant, "metadata", key, value));
  return terms;
}

UsageSample make_usage_sample(std::int64_t sequence, const ReleaseInfo& release) {
  return {to_unix_microseconds(std::min(std::max(release.accept_time, WallTime()), release.release_time)),
          to_unix_microseconds(release.release_time), sequence, static_cast<std::int64_t>(release.size),
          release.is_late()};
}

Result<bool> update_release_indexes(Database& database, StoreSet& stores, std::size_t min_count) {
  static const std::string kQuery = fmt::format("SELECT {}, {}", kIndexedSequenceSql, kLastSequenceSql);
  ASSIGN_OR_RETURN(const CatalogReader catalog, CatalogReader::open(database, stores));
  ASSIGN_OR_RETURN(const auto tenants, catalog.select_tenants(std::nullopt));
  Statements statements;
  for (const std::string& tenant : tenants) statements.push_back({kQuery, {tenant}});
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
  bool has_indexed = false;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    const SqlRow& row = results[index].rows[0];
    if (std::cmp_less(row[1].get_integer() - row[0].get_integer(), min_count)) continue;
    RETURN_IF_ERROR(index_batch(database, catalog, tenants[index], row[0].get_integer()));
    has_indexed = true;
  }
  return has_indexed;
}

}  // namespace crossflow
