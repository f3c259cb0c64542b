#include "ground/queries/catalog_reader.hpp"

#include "base/crypto/secure_random.hpp"
#include "ground/store/release_content.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxSmallFileBytes = 1 << 20;
constexpr char kReadState[] = "SELECT epoch, is_recovered FROM catalog_state";

tl::unexpected<Error> make_recovery_error(const Database& database) {
  return make_error(ErrorCode::Unavailable, "catalog {} may be incomplete until a ground node has recovered it",
                    database.get_name());
}

/// A catalog that is lost or empty is unavailable: callers take NotFound for the absence of a release.
Result<StatementResults> read_catalog(Database& database, const Statements& statements) {
  Result<StatementResults> results = database.run_read(statements);
  if (!results && results.error().code == ErrorCode::NotFound) results.error().code = ErrorCode::Unavailable;
  return results;
}

/// The path of an original ends with its name or its attempt's ID.
bool is_copy_path(const ListedRelease& release) {
  const LedgerRecord& record = release.record;
  return record.path.starts_with(get_copy_path({record.key.file})) &&
         record.path != get_copy_path({record.key.file, record.attempt_id});
}

}  // namespace

Result<> check_presence(BlobStore& store) {
  ASSIGN_OR_RETURN(const auto format, store.read_record("format"));
  if (format) return {};
  return make_error(ErrorCode::Unavailable, "{} holds no delivery store; check its volume", store.get_location());
}

StoreSet::StoreSet(Opener open_store) : open_store_(std::move(open_store)) {
  if (!open_store_)
    open_store_ = [](const std::string& location) { return open_blob_store(location, {.seed = draw_secure_seed()}); };
}

Result<BlobStore*> StoreSet::get_store(const std::string& location) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<BlobStore>& store = stores_[location];
  if (!store) {
    ASSIGN_OR_RETURN(store, open_store_(location));
  }
  return store.get();
}

Result<std::unique_ptr<File>> StoreSet::open_release(const ListedRelease& release) {
  const auto loss = [] {
    return make_error(ErrorCode::Corrupt, "its store has lost the file; see 'crossflow store lost'");
  };
  if (release.is_store_retired)
    return release.is_missing ? loss() : make_error(ErrorCode::NotFound, "its store is retired");
  auto file = open_file(release, release.store_location, release.record.path);
  if (file) return file;
  if (file.error().code == ErrorCode::NotFound && !is_copy_path(release))
    return release.is_missing ? loss() : std::move(file);
  for (const auto& [location, path] : release.copies) {
    if (auto copy = open_file(release, location, path))
      return warn_about_copy(release, file.error(), location), std::move(copy);
  }
  return file;
}

Result<std::unique_ptr<File>> StoreSet::open_file(const ListedRelease& release, const std::string& location,
                                                  const std::string& path) {
  ASSIGN_OR_RETURN(BlobStore* const store, get_store(location));
  auto file =
      release.record.release->size <= kMaxSmallFileBytes ? store->open_small_release(path) : store->open_release(path);
  if (!file && file.error().code == ErrorCode::NotFound) RETURN_IF_ERROR(check_presence(*store));
  return file;
}

void StoreSet::verify_copies(const ListedRelease& release) {
  for (const auto& [location, path] : release.copies) {
    const Result<> result = open_file(release, location, path).and_then([&](const std::unique_ptr<File>& copy) {
      return verify_content(*copy, *release.record.release);
    });
    if (result || (result.error().code != ErrorCode::Corrupt && result.error().code != ErrorCode::NotFound)) continue;
    fmt::print(stderr, "crossflow: warning: the copy {}/{}: {}\n", location, path, result.error().message);
    report_damage(release, {ErrorCode::Corrupt});
  }
}

void StoreSet::report_damage(const ListedRelease& release, const Error& error) const {
  if (request_repair && error.code == ErrorCode::Corrupt && !release.copies.empty())
    request_repair(release.record.key.file);
}

void StoreSet::warn_about_copy(const ListedRelease& release, const Error& error, const std::string& location) {
  fmt::print(stderr, "crossflow: warning: {}: {}; using its copy in {}\n", release.get_location(), error.message,
             location);
}

void ListedRelease::add_copy(const FileCopy& copy, const std::string& location, bool lacks_original) {
  std::string path = get_copy_path({record.key.file, copy.attempt_id});
  if (!lacks_original || is_copy_path(*this)) return static_cast<void>(copies.emplace_back(location, std::move(path)));
  record.store_index = copy.store_index;
  record.path = std::move(path);
  store_location = location;
  is_missing = is_store_retired = false;
}

Result<> StoreSet::remove_release(const ListedRelease& release) {
  if (release.is_store_retired || is_copy_path(release)) return {};
  ASSIGN_OR_RETURN(BlobStore* const store, get_store(release.store_location));
  RETURN_IF_ERROR(store->remove_release({release.record.key.file, release.record.attempt_id}));
  return store->is_remote() ? Result<>() : check_presence(*store);
}

Result<CatalogReader> CatalogReader::open(Database& database, StoreSet& stores, const StoreLocations& locations) {
  ASSIGN_OR_RETURN(
      const StatementResults results,
      read_catalog(database, {{kReadState}, {"SELECT store_id, location, lineage_id, state FROM stores ORDER BY 1"}}));
  if (results[0].rows.empty() || results[0].rows[0][1] == 0 || results[1].rows.empty())
    return make_recovery_error(database);
  CatalogReader reader(database, stores);
  reader.epoch_ = results[0].rows[0][0].get_integer();
  reader.lineage_id_ = results[1].rows[0][2].get_integer();
  for (const SqlRow& row : results[1].rows) {
    const auto replacement = locations.find(row[0].get_integer());
    reader.locations_[row[0].get_integer()] = replacement != locations.end() ? replacement->second : row[1].get_text();
    if (row[3] == "retired" || row[3] == "lost") reader.retired_stores_[row[0].get_integer()] = row[3] == "lost";
  }
  return reader;
}

Result<BlobStore*> CatalogReader::get_first_store() const {
  const auto first =
      std::ranges::find_if(locations_, [&](const auto& entry) { return !retired_stores_.contains(entry.first); });
  return stores_->get_store((first != locations_.end() ? first : locations_.begin())->second);
}

Result<StatementResults> CatalogReader::run_read(Statements statements) const {
  statements.push_back({kReadState});
  ASSIGN_OR_RETURN(StatementResults results, read_catalog(*database_, statements));
  if (results.back().rows != std::vector<SqlRow>{SqlRow{epoch_, 1}}) return make_recovery_error(*database_);
  results.pop_back();
  return results;
}

Result<std::vector<SqlRow>> CatalogReader::read_rows(Statement statement) const {
  ASSIGN_OR_RETURN(StatementResults results, run_read({std::move(statement)}));
  return std::move(results[0].rows);
}

Result<std::vector<std::string>> CatalogReader::select_tenants(const std::optional<std::string>& tenant) const {
  if (tenant) return validate_tenant_name(*tenant).map([&] { return std::vector{*tenant}; });
  ASSIGN_OR_RETURN(const auto rows, read_rows({"SELECT tenant FROM tenants ORDER BY tenant"}));
  std::vector<std::string> tenants;
  for (const SqlRow& row : rows) tenants.push_back(row[0].get_text());
  return tenants;
}

Result<ListedRelease> CatalogReader::parse_release(const SqlRow& row) const {
  ASSIGN_OR_RETURN(FileRow file, parse_file_row(row));
  ListedRelease release{.record = std::move(file.record), .outcome = file.outcome, .is_missing = file.is_missing};
  LedgerRecord& record = release.record;
  if (!record.release) return release;
  const auto location = locations_.find(static_cast<std::int64_t>(record.store_index));
  if (location == locations_.end())
    return make_error(ErrorCode::Unavailable, "store {} was added during this query; repeat it", record.store_index);
  ASSIGN_OR_RETURN(const BlobStore* const store, stores_->get_store(location->second));
  release.store_location = store->get_location();
  release.is_store_retired = retired_stores_.contains(location->first);
  record.path = store->get_release_path({record.key.file, record.attempt_id}, record.release->name);
  for (const FileCopy& copy : file.copies) {
    if (const auto entry = locations_.find(static_cast<std::int64_t>(copy.store_index)); entry != locations_.end())
      release.add_copy(copy, entry->second, file.lacks_original);
  }
  return release;
}

Statement CatalogReader::make_log_query(const std::string& tenant, std::int64_t sequence, std::size_t max_count) {
  static const std::string kQuery = fmt::format(
      "SELECT {}, sequence FROM {} JOIN releases ON releases.file_number = files.file_number"
      " WHERE releases.tenant = $1 AND sequence > $2 AND sequence <= $2 + $3 ORDER BY sequence",
      kFileColumns, kFileTables);
  return {kQuery, {tenant, sequence, max_count}};
}

}  // namespace crossflow
