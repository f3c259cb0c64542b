#include "ground/queries/release_query.hpp"

#include "base/naming/product_metadata.hpp"

namespace crossflow {

bool ReleaseFilter::matches_attributes(const ReleaseInfo& release) const {
  const auto has_entry = [&](const std::string& key, const std::string& value) {
    const auto entry = release.metadata.find(key);
    return entry != release.metadata.end() && entry->second == value;
  };
  return (!satellite || satellite == release.satellite) && (!product || has_entry(kProductIdKey, *product)) &&
         std::ranges::all_of(metadata, [&](const auto& entry) { return has_entry(entry.first, entry.second); });
}

Result<ReleasePage> read_release_page(const CatalogReader& catalog, const ReleaseQuery& query) {
  if (query.max_count == 0) return make_error(ErrorCode::InvalidArgument, "limit is 0, expected at least 1");
  return query.order == ReleaseOrder::Time ? read_time_page(catalog, query) : read_log_page(catalog, query);
}

Result<ListedRelease> find_release(const CatalogReader& catalog, const FileKey& key) {
  static const std::string kQuery = fmt::format(
      "SELECT {} FROM {} WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'", kFileColumns, kFileTables);
  RETURN_IF_ERROR(validate_file_key(key));
  ASSIGN_OR_RETURN(const auto rows, catalog.read_rows({kQuery, {key.tenant, key.file_id}}));
  ASSIGN_OR_RETURN(ListedRelease release,
                   rows.empty() ? ListedRelease{.outcome = FileOutcome::Lost} : catalog.parse_release(rows[0]));
  if (release.outcome == FileOutcome::Release) return release;
  const bool is_cancelled = release.outcome == FileOutcome::Cancel;
  return make_error(is_cancelled ? ErrorCode::Conflict : ErrorCode::NotFound, R"(file ID "{}" of tenant "{}" {})",
                    key.file_id, key.tenant, is_cancelled ? "was cancelled" : "has not been released");
}

}  // namespace crossflow
