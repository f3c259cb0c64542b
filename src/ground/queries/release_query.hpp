// Queries for releases, which a catalog or a ground node's API answers.
#pragma once

#include "ground/queries/catalog_reader.hpp"
#include "ground/queries/time_options.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxReleasePageSize = 1000;

struct ReleaseFilter {
  std::optional<std::string> tenant;  ///< nullopt selects every tenant.
  Period period;                      ///< Of the release time.
  std::optional<std::string> satellite;
  std::optional<std::string> product;
  std::map<std::string, std::string> metadata;

  /// Ignores `tenant` and `period`.
  [[nodiscard]] bool matches_attributes(const ReleaseInfo& release) const;
};

enum class ReleaseOrder : std::uint8_t {
  Time,  ///< Oldest first. A later page omits a release that has meanwhile arrived with an earlier time.
  Log    ///< As committed, so that a cursor passes every release. The period only sets the start.
};

struct ReleaseQuery {
  ReleaseFilter filter;
  ReleaseOrder order = ReleaseOrder::Time;
  std::string cursor;  ///< Of the previous page, or empty.
  std::size_t max_count = kMaxReleasePageSize;
  bool includes_losses = false;  ///< Also lists the releases whose outcome has become Unresolved or Lost.
};

struct ReleasePage {
  std::vector<ListedRelease> releases;
  std::string cursor;
  bool has_more = false;  ///< It can be set although `releases` is empty.
};

/// Uses the indexes. The time of a call does not depend on the number of releases that the filter excludes.
Result<ReleasePage> read_time_page(const CatalogReader& catalog, const ReleaseQuery& query);
/// After a recovery, a cursor moves back to the last release that the catalog had kept, so releases can repeat.
Result<ReleasePage> read_log_page(const CatalogReader& catalog, const ReleaseQuery& query);
Result<ReleasePage> read_release_page(const CatalogReader& catalog, const ReleaseQuery& query);
/// Fails with NotFound if the file ID is unknown or unresolved, and with Conflict if it was cancelled.
Result<ListedRelease> find_release(const CatalogReader& catalog, const FileKey& key);

/// SQL for the sequence number that precedes the first release of tenant $1 from the time $2 on, or for NULL.
inline constexpr std::string_view kStartSequenceSql =
    // The addition keeps a planner from walking the primary key, which would read all earlier releases.
    "(CASE WHEN $2 = 0 THEN 0 ELSE (SELECT MIN(sequence + 0) - 1 FROM releases WHERE tenant = $1 AND release_time >= "
    "$2) END)";
/// SQL for the last sequence number of tenant $1, or for 0.
inline constexpr std::string_view kLastSequenceSql =
    "(SELECT COALESCE(MAX(sequence), 0) FROM releases WHERE tenant = $1)";

}  // namespace crossflow
