// Read access to a catalog and to the content of its stores.
#pragma once

#include <map>
#include <mutex>

#include "ground/catalog/epoch_records.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/content/blob_store.hpp"

namespace crossflow {

inline std::int64_t to_unix_microseconds(WallTime time) {
  return std::chrono::ceil<std::chrono::microseconds>(std::min(time, WallTime::max() - 1s).time_since_epoch()).count();
}

/// A row of `files`, with its path.
struct ListedRelease {
  LedgerRecord record;
  std::string store_location;
  FileOutcome outcome = FileOutcome::Release;
  bool is_missing = false;  ///< As in FileRow.
  bool is_store_retired = false;
  /// The stores and paths of its further copies. If its own store has lost it, one of its copies takes that place.
  std::vector<std::pair<std::string, std::string>> copies;

  [[nodiscard]] std::string get_location() const { return store_location + "/" + record.path; }
  /// With `lacks_original`, the first call makes the copy the release's location.
  void add_copy(const FileCopy& copy, const std::string& location, bool lacks_original);
};

/// Fails with Unavailable for an empty mount point.
Result<> check_presence(BlobStore& store);

/// Opens each store on first use. Blocking and thread-safe.
class StoreSet {
 public:
  using Opener = std::function<Result<std::unique_ptr<BlobStore>>(const std::string& location)>;

  /// The default opens the operating system's directories and real buckets.
  explicit StoreSet(Opener open_store = nullptr);

  Result<BlobStore*> get_store(const std::string& location);
  /// These fail with NotFound only if the store is present and lacks the file, unlike an empty mount point.
  /// After any other error, open_release() tries the copies. The ground nodes remove those.
  Result<std::unique_ptr<File>> open_release(const ListedRelease& release);
  Result<> remove_release(const ListedRelease& release);
  /// Returns `read(file)`, where `file` comes from open_release(). If that is damaged or unreadable, it tries the
  /// copies.
  auto read_release(const ListedRelease& release, File& file, const auto& read) {
    auto result = read(file);
    if (!result) report_damage(release, result.error());
    for (const auto& [location, path] : release.copies) {
      if (result || (result.error().code != ErrorCode::Corrupt && result.error().code != ErrorCode::Io)) break;
      const auto copy = open_file(release, location, path);
      if (!copy) continue;
      if (auto copy_result = read(**copy)) {
        warn_about_copy(release, result.error(), location);
        result = std::move(copy_result);
      }
    }
    return result;
  }
  /// Reads the further copies of `release`, and reports each damaged one with a warning.
  void verify_copies(const ListedRelease& release);

  /// Asks the ground nodes to repair a file that has a copy. Set it before the first read.
  std::function<void(const FileKey&)> request_repair;

 private:
  void report_damage(const ListedRelease& release, const Error& error) const;
  Result<std::unique_ptr<File>> open_file(const ListedRelease& release, const std::string& location,
                                          const std::string& path);
  static void warn_about_copy(const ListedRelease& release, const Error& error, const std::string& location);

  Opener open_store_;
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<BlobStore>> stores_;
};

/// The transactions of one query, which all see one epoch of a recovered catalog. Belongs to one thread at a time.
class CatalogReader {
 public:
  /// By store ID. They replace the catalog's locations, for a machine that mounts a store elsewhere.
  using StoreLocations = std::map<std::int64_t, std::string>;

  /// `database` and `stores` must outlive the result.
  static Result<CatalogReader> open(Database& database, StoreSet& stores, const StoreLocations& locations = {});

  /// Fails with Unavailable if a recovery has started since open().
  Result<StatementResults> run_read(Statements statements) const;
  Result<std::vector<SqlRow>> read_rows(Statement statement) const;
  /// Returns `tenant`, or else every tenant that has a file, sorted.
  Result<std::vector<std::string>> select_tenants(const std::optional<std::string>& tenant) const;
  /// `row` starts with kFileColumns.
  Result<ListedRelease> parse_release(const SqlRow& row) const;
  /// Returns the releases that follow `sequence` in the log of `tenant`, as kFileColumns and the sequence number.
  static Statement make_log_query(const std::string& tenant, std::int64_t sequence, std::size_t max_count);

  [[nodiscard]] std::int64_t get_epoch() const { return epoch_; }
  /// Differs between the catalogs of two fleets.
  [[nodiscard]] std::int64_t get_lineage_id() const { return lineage_id_; }
  [[nodiscard]] bool has_lineage_of(const EpochRecord& record) const {
    return static_cast<std::uint64_t>(lineage_id_) == record.stores.front().identity.lineage_id;
  }
  [[nodiscard]] const StoreLocations& get_store_locations() const { return locations_; }
  /// By store ID, whether its files are lost.
  [[nodiscard]] const std::map<std::int64_t, bool>& get_retired_stores() const { return retired_stores_; }
  /// Returns the first that is not retired.
  [[nodiscard]] Result<BlobStore*> get_first_store() const;

 private:
  CatalogReader(Database& database, StoreSet& stores) : database_(&database), stores_(&stores) {}

  Database* database_;
  StoreSet* stores_;
  std::int64_t epoch_ = 0;
  std::int64_t lineage_id_ = 0;
  StoreLocations locations_;
  std::map<std::int64_t, bool> retired_stores_;
};

}  // namespace crossflow
