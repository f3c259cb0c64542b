// Lists releases oldest first, by merging one stream of index entries for each tenant.
#include <set>

#include "ground/queries/cursor_text.hpp"
#include "ground/queries/release_index.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMinFetchCount = 16;
constexpr std::size_t kMaxFetchCount = 8192;
/// Bounds the cost of a query. The comparison of each row applies any further ones.
constexpr std::size_t kMaxTermCount = 8;

/// The release time and the sequence number.
using ReleaseKey = std::pair<std::int64_t, std::int64_t>;

/// The keys of one tenant's releases that may match a filter, in ascending order.
class KeyStream {
 public:
  /// The stream has the keys after `position` and before `end_time`.
  KeyStream(std::string tenant, std::vector<std::int64_t> terms, ReleaseKey position, std::int64_t end_time,
            std::size_t fetch_count)
      : tenant_(std::move(tenant)),
        terms_(std::move(terms)),
        position_(position),
        end_time_(end_time),
        fetch_count_(fetch_count) {
    terms_.resize(std::min(terms_.size(), kMaxTermCount));
  }

  /// Adds a query for the next block of each term's entries, with whether each entry has the other terms too.
  void add_queries(Statements& statements) const {
    std::vector<SqlValue> parameters{tenant_, position_.first, position_.second, end_time_, fetch_count_};
    const auto add_query = [&](std::string_view source, std::string_view is_match) {
      statements.push_back(
          {fmt::format("SELECT release_time, sequence, {} FROM {} = $1 AND release_time >= $2 AND release_time < $4"
                       " AND (release_time > $2 OR sequence > $3) ORDER BY release_time, sequence LIMIT $5",
                       is_match, source),
           parameters});
    };
    if (terms_.empty()) return add_query("releases WHERE tenant", "TRUE");
    std::string is_match = "TRUE";
    parameters[0] = terms_[0];
    for (const std::int64_t term : std::span(terms_).subspan(1)) {
      parameters.emplace_back(term);
      is_match += fmt::format(
          " AND EXISTS (SELECT 1 FROM release_terms WHERE term = ${} AND release_time = entry.release_time"
          " AND sequence = entry.sequence)",
          parameters.size());
    }
    for (std::size_t index = 0; index < terms_.size(); ++index) {
      if (index > 0) std::swap(parameters[0], parameters[4 + index]);
      add_query("release_terms AS entry WHERE term", is_match);
    }
  }

  /// Takes the results of add_queries() from the start of `results`. Each has all matches up to its end, so the rarest
  /// term sets the pace.
  void accept_results(std::span<const StatementResult>& results) {
    const std::size_t block_count = std::max<std::size_t>(terms_.size(), 1);
    for (const StatementResult& block : results.first(block_count)) {
      for (const SqlRow& row : block.rows) {
        if (row[2] != 0) keys_.emplace(row[0].get_integer(), row[1].get_integer());
      }
      position_ =
          std::max(position_, block.rows.size() < fetch_count_
                                  ? ReleaseKey(end_time_, 0)
                                  : ReleaseKey(block.rows.back()[0].get_integer(), block.rows.back()[1].get_integer()));
    }
    results = results.subspan(block_count);
    fetch_count_ = std::min(2 * fetch_count_, kMaxFetchCount);
  }

  /// Adds the matches among the releases after `sequence`, which the index of terms lacks. Call it first.
  Result<> add_unindexed_keys(const CatalogReader& catalog, const ReleaseFilter& filter, std::int64_t sequence,
                              std::int64_t last_sequence) {
    for (; sequence < last_sequence; sequence += kMaxFetchCount) {
      ASSIGN_OR_RETURN(const auto rows,
                       catalog.read_rows(CatalogReader::make_log_query(tenant_, sequence, kMaxFetchCount)));
      for (const SqlRow& row : rows) {
        ASSIGN_OR_RETURN(const FileRow file, parse_file_row(row));
        if (!file.record.release || !filter.matches_attributes(*file.record.release)) continue;
        const ReleaseKey key{to_unix_microseconds(file.record.release->release_time), row.back().get_integer()};
        if (key > position_ && key.first < end_time_) keys_.insert(key);
        if (keys_.size() > kMaxFetchCount) keys_.erase(std::prev(keys_.end()));  // No page can reach it.
      }
    }
    return {};
  }

  /// Returns nullopt at the end.
  Result<std::optional<ReleaseKey>> take_key(const CatalogReader& catalog) {
    while (position_.first < end_time_ && (keys_.empty() || *keys_.begin() > position_)) {
      Statements statements;
      add_queries(statements);
      ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
      std::span<const StatementResult> remaining_results = results;
      accept_results(remaining_results);
    }
    return keys_.empty() ? std::nullopt : std::optional(keys_.extract(keys_.begin()).value());
  }

 private:
  std::string tenant_;
  std::vector<std::int64_t> terms_;
  ReleaseKey position_;  // keys_ has had every match up to here.
  std::int64_t end_time_;
  std::size_t fetch_count_;
  std::set<ReleaseKey> keys_;
};

Result<std::vector<KeyStream>> open_streams(const CatalogReader& catalog, const ReleaseQuery& query,
                                            const std::vector<std::string>& tenants,
                                            const cursors::TimeCursor& cursor) {
  static const std::string kQuery = fmt::format("SELECT {}, {}", kIndexedSequenceSql, kLastSequenceSql);
  const ReleaseFilter& filter = query.filter;
  const bool has_terms = !list_filter_terms("", filter).empty();
  Statements statements;
  for (const std::string& tenant : tenants) {
    if (has_terms) statements.push_back({kQuery, {tenant}});
  }
  ASSIGN_OR_RETURN(const StatementResults log_ends,
                   has_terms ? catalog.run_read(std::exchange(statements, {})) : StatementResults());
  std::vector<KeyStream> streams;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    const std::string& tenant = tenants[index];
    // Releases of the same time are ordered by tenant, and then by sequence number.
    const ReleaseKey position{cursor.release_time() + (tenant < cursor.tenant() ? 1 : 0),
                              tenant == cursor.tenant() ? cursor.sequence() : 0};
    KeyStream& stream = streams.emplace_back(tenant, list_filter_terms(tenant, filter),
                                             std::max(position, {to_unix_microseconds(filter.period.start_time), 0}),
                                             to_unix_microseconds(filter.period.end_time),
                                             query.max_count / tenants.size() + kMinFetchCount);
    if (has_terms) {
      const SqlRow& row = log_ends[index].rows[0];
      RETURN_IF_ERROR(stream.add_unindexed_keys(catalog, filter, row[0].get_integer(), row[1].get_integer()));
    }
    stream.add_queries(statements);
  }
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
  for (std::span<const StatementResult> remaining_results = results; KeyStream & stream : streams)
    stream.accept_results(remaining_results);
  return streams;
}

}  // namespace

Result<ReleasePage> read_time_page(const CatalogReader& catalog, const ReleaseQuery& query) {
  ASSIGN_OR_RETURN(auto cursor, parse_cursor<cursors::TimeCursor>(query.cursor, [](const cursors::TimeCursor& parsed) {
                     return parsed.sequence() > 0 && parsed.release_time() < INT64_MAX;
                   }));
  ASSIGN_OR_RETURN(const auto tenants, catalog.select_tenants(query.filter.tenant));
  ASSIGN_OR_RETURN(auto streams, open_streams(catalog, query, tenants, cursor));
  std::set<std::tuple<std::int64_t, std::size_t, std::int64_t>> heads;  // The time, the tenant's index, the sequence.
  const auto advance_stream = [&](std::size_t index) {
    return streams[index].take_key(catalog).map([&](const std::optional<ReleaseKey>& key) {
      if (key) heads.emplace(key->first, index, key->second);
    });
  };
  for (std::size_t index = 0; index < streams.size(); ++index) RETURN_IF_ERROR(advance_stream(index));
  Statements statements;
  while (!heads.empty() && statements.size() < query.max_count) {
    const auto [time, index, sequence] = heads.extract(heads.begin()).value();
    statements.push_back(CatalogReader::make_log_query(tenants[index], sequence - 1, 1));
    cursor.set_release_time(time);
    cursor.set_tenant(tenants[index]);
    cursor.set_sequence(sequence);
    RETURN_IF_ERROR(advance_stream(index));
  }
  ReleasePage page{.cursor = encode_cursor(cursor), .has_more = !heads.empty()};
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
  for (const StatementResult& result : results) {
    for (const SqlRow& row : result.rows) {
      ASSIGN_OR_RETURN(ListedRelease listed, catalog.parse_release(row));
      if (listed.record.release && query.filter.matches_attributes(*listed.record.release) &&
          (listed.outcome == FileOutcome::Release || query.includes_losses))
        page.releases.push_back(std::move(listed));
    }
  }
  return page;
}

}  // namespace crossflow
