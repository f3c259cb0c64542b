#include "ground/queries/progress_query.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"
#include "ground/queries/arrival_estimate.hpp"
#include "ground/queries/release_query.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

/// Of a product, and of the backlog behind an estimate.
constexpr std::size_t kMaxFileCount = 200'000;
constexpr std::size_t kMaxListedFileCount = 1000;
constexpr char kReleased[] = "released";

struct FileProgress {
  AcceptanceRow row;
  std::uint64_t sent_bytes = 0;
  std::string replaced_id;
  std::optional<WallTime> report_time;  // Only for an open file.
  std::optional<WallTime> estimated_time;
};
/// By file ID.
using Members = std::map<std::string, FileProgress>;

Json encode_time(std::optional<WallTime> time) { return time ? Json(format_timestamp(*time)) : Json(); }

/// The ledger overrules an acceptance, which follows it by a second.
void add_release(const ListedRelease& listed, Members& members) {
  const ReleaseInfo& release = *listed.record.release;
  AcceptanceRow row{.key = listed.record.key.file,
                    .satellite = release.satellite,
                    .name = release.name,
                    .product = {.file_count = find_product(release).value_or(Product()).file_count},
                    .size = release.size,
                    .accept_time = release.accept_time,
                    .deadline = release.deadline,
                    .state = listed.is_missing || listed.outcome != FileOutcome::Release ? "missing" : kReleased,
                    .end_time = release.release_time};
  const std::string replaced_id = release.metadata.contains(kReplacedIdKey) ? release.metadata.at(kReplacedIdKey) : "";
  members.insert_or_assign(listed.record.key.file.file_id, FileProgress{std::move(row), release.size, replaced_id});
}

Result<> add_acceptances(const CatalogReader& catalog, const AcceptanceFilter& filter, Members& members) {
  ASSIGN_OR_RETURN(AcceptanceList list, list_acceptances(catalog, filter));
  for (AcceptanceRow& row : list.rows) {
    FileProgress& file = members[row.key.file_id];
    if (!file.row.state.empty() && row.end_time) continue;  // Another satellite has the file ID too.
    file = {std::move(row)};
    const auto report = list.reports.find(file.row.satellite);
    if (file.row.end_time || report == list.reports.end()) continue;
    file.sent_bytes = std::min(file.row.size, report->second.get_sent_bytes(file.row.key));
    file.report_time = report->second.time;
    if (file.sent_bytes > 0 && file.row.state == "queued") file.row.state = "sending";
  }
  return {};
}

/// Neither the releases nor the acceptances have a file whose publication is unresolved. `column` has `key.file_id`.
Result<> add_unresolved_files(const CatalogReader& catalog, const char* column, const FileKey& key, Members& members) {
  // The concatenations leave the index of unresolved files as the only one.
  ASSIGN_OR_RETURN(
      const auto rows,
      catalog.read_rows(
          {fmt::format("SELECT {} FROM {} WHERE outcome = 'unresolved' AND tenant || '' = $1 AND {} || '' = $2",
                       kFileColumns, kFileTables, column),
           {key.tenant, key.file_id}}));
  for (const SqlRow& row : rows) {
    ASSIGN_OR_RETURN(const ListedRelease release, catalog.parse_release(row));
    if (release.record.release) add_release(release, members);
  }
  return {};
}

Result<Members> read_product(const CatalogReader& catalog, const FileKey& key) {
  Members members;
  RETURN_IF_ERROR(add_acceptances(
      catalog, {.tenant = key.tenant, .product = key.file_id, .includes_ended = true, .max_count = kMaxFileCount + 1},
      members));
  RETURN_IF_ERROR(add_unresolved_files(catalog, "product", key, members));
  ReleaseQuery query{.filter = {.tenant = key.tenant, .product = key.file_id}};
  for (bool has_more = true; has_more && members.size() <= kMaxFileCount;) {
    ASSIGN_OR_RETURN(const ReleasePage page, read_release_page(catalog, query));
    for (const ListedRelease& release : page.releases) add_release(release, members);
    query.cursor = page.cursor;
    has_more = page.has_more;
  }
  if (members.size() <= kMaxFileCount) return members;
  return make_error(ErrorCode::InvalidArgument, "product {} has over {} files; ask for single files", key.file_id,
                    kMaxFileCount);
}

Result<Members> read_file(const CatalogReader& catalog, const FileKey& key) {
  Members members;
  RETURN_IF_ERROR(
      add_acceptances(catalog, {.tenant = key.tenant, .file_id = key.file_id, .includes_ended = true}, members));
  RETURN_IF_ERROR(add_unresolved_files(catalog, "file_id", key, members));
  const Result<ListedRelease> release = find_release(catalog, key);
  if (release) {
    add_release(*release, members);
  } else if (release.error().code == ErrorCode::Conflict) {
    members.try_emplace(key.file_id, FileProgress{{.key = key, .state = "cancelled", .end_time = WallTime()}});
  } else if (release.error().code != ErrorCode::NotFound) {
    return tl::make_unexpected(release.error());
  }
  if (!members.empty()) return members;
  return make_error(ErrorCode::NotFound, "no satellite has reported a file or product {:?} of tenant {}", key.file_id,
                    key.tenant);
}

Result<> add_estimates(const CatalogReader& catalog, const std::string& tenant, WallTime now, Members& members) {
  if (std::ranges::all_of(members, [](const auto& entry) { return entry.second.row.end_time.has_value(); })) return {};
  ASSIGN_OR_RETURN(const AcceptanceList backlog,
                   list_acceptances(catalog, {.tenant = tenant, .state = "queued", .max_count = kMaxFileCount}));
  if (backlog.match_count > kMaxFileCount) return {};
  const std::vector<std::optional<WallTime>> times = estimate_arrivals(backlog, now);
  for (std::size_t index = 0; index < times.size(); ++index) {
    const auto member = members.find(backlog.rows[index].key.file_id);
    if (member != members.end() && member->second.report_time) member->second.estimated_time = times[index];
  }
  return {};
}

/// Counts as the delivery does for product.completed.
std::uint64_t count_releases(const Members& members) {
  std::vector<std::string> file_ids;
  std::map<std::string, std::string> replaced_ids;
  std::map<std::string, std::string> names;
  for (const auto& [file_id, file] : members) {
    if (file.row.state != kReleased) continue;
    file_ids.push_back(file_id);
    names[file_id] = file.row.name;
    if (!file.replaced_id.empty()) replaced_ids[file_id] = file.replaced_id;
  }
  return count_distinct_files(file_ids, replaced_ids, names);
}

Json encode_file(const FileProgress& file) {
  const AcceptanceRow& row = file.row;
  const bool is_described = !row.satellite.empty();
  return {{"file_id", row.key.file_id},
          {"name", row.name},
          {"satellite", row.satellite},
          {"state", row.state},
          {"size_bytes", row.size},
          {"sent_bytes", file.sent_bytes},
          {"accepted_time", encode_time(is_described ? std::optional(row.accept_time) : std::nullopt)},
          {"deadline", encode_time(row.deadline)},
          {"finished_time", encode_time(is_described ? row.end_time : std::nullopt)},
          {"report_time", encode_time(file.report_time)},
          {"estimated_time", encode_time(file.estimated_time)}};
}

}  // namespace

Result<std::string> query_progress(const CatalogReader& catalog, const FileKey& key, WallTime now) {
  RETURN_IF_ERROR(validate_file_key(key));
  ASSIGN_OR_RETURN(Members members, read_product(catalog, key));
  const bool is_product = !members.empty();
  if (!is_product) {
    ASSIGN_OR_RETURN(members, read_file(catalog, key));
  }
  RETURN_IF_ERROR(add_estimates(catalog, key.tenant, now, members));
  std::vector<const FileProgress*> files;
  std::uint64_t file_count = 1;
  const std::uint64_t released_count = count_releases(members);
  std::uint64_t open_count = 0;
  std::uint64_t estimated_count = 0;
  std::uint64_t size = 0;
  std::uint64_t sent_bytes = 0;
  std::optional<WallTime> estimated_time;
  for (const auto& [file_id, file] : members) {
    files.push_back(&file);
    if (is_product) file_count = std::max(file_count, file.row.product.file_count);
    open_count += file.row.end_time ? 0 : 1;
    estimated_count += file.estimated_time ? 1 : 0;
    size += file.row.size;
    sent_bytes += file.sent_bytes;
    estimated_time = std::max(estimated_time, file.estimated_time);
  }
  std::ranges::stable_partition(files, [](const FileProgress* file) { return file->row.state != kReleased; });
  Json listed_files = Json::array();
  for (const FileProgress* file : std::span(files).first(std::min(files.size(), kMaxListedFileCount)))
    listed_files.push_back(encode_file(*file));
  const std::string product_state = released_count >= file_count ? "completed" : open_count > 0 ? "open" : "incomplete";
  const bool has_estimate = released_count < file_count && released_count + estimated_count >= file_count;
  return dump_json(Json{{"tenant", key.tenant},
                        {"id", key.file_id},
                        {"kind", is_product ? "product" : "file"},
                        {"state", is_product ? product_state : files[0]->row.state},
                        {"file_count", file_count},
                        {"released_count", released_count},
                        {"size_bytes", size},
                        {"sent_bytes", sent_bytes},
                        {"estimated_time", encode_time(has_estimate ? estimated_time : std::nullopt)},
                        {"files", std::move(listed_files)}}) +
         '\n';
}

}  // namespace crossflow
