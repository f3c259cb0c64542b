#include "ground/catalog/catalog_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

Result<bool> has_file(const std::string& path) { return get_posix_file_system().has_path(path); }

Result<> create_file(const std::string& path) {
  return open_database(path, DatabaseAccess::Create).map([](const auto&) {});
}

/// The catalog must outlast the state directory of any one node, so it belongs into the parent. But a parent such as
/// /var/lib, /tmp or the root of a container is not the node's, or not on its volume.
fs::path choose_directory(const std::string& state_directory) {
  std::error_code error;
  fs::path directory = fs::weakly_canonical(state_directory, error);
  if (error) return state_directory;
  if (!directory.has_filename()) directory = directory.parent_path();
  struct stat parent{};
  struct stat child{};
  const bool is_own = ::stat(directory.parent_path().c_str(), &parent) == 0 && (parent.st_mode & S_IWOTH) == 0 &&
                      ::access(directory.parent_path().c_str(), W_OK) == 0;
  const bool is_mount_point = ::stat(directory.c_str(), &child) == 0 && child.st_dev != parent.st_dev;
  return is_own && !is_mount_point ? directory.parent_path() : directory;
}

/// The name tells the fleets of one directory apart, and stays if that directory moves together with the store.
std::string get_default_path(const std::string& state_directory, const BlobStore& first_store) {
  const fs::path directory = choose_directory(state_directory);
  const std::string store = first_store.is_remote()
                                ? first_store.get_location()
                                : fs::path(first_store.get_location())
                                      .lexically_relative(fs::path(state_directory + "/..").lexically_normal())
                                      .string();
  return directory / fmt::format("catalog-{}.sqlite", to_hex(compute_sha256(as_byte_view(store))).substr(0, 8));
}

/// Forwards each call to the file that was found last.
class DefaultCatalog final : public Database {
 public:
  DefaultCatalog(std::string default_path, const CatalogSettings& settings)
      : default_path_(std::move(default_path)), fleet_id_(settings.fleet_id), locations_(settings.locations) {}

  TransactionResult run_write(const Statements& statements) override { return get_file()->run_write(statements); }
  Result<StatementResults> run_read(const Statements& statements) override { return get_file()->run_read(statements); }
  Result<> run_schema_script(std::string_view script) override { return get_file()->run_schema_script(script); }
  Result<bool> has_table(std::string_view table) override { return get_file()->has_table(table); }
  [[nodiscard]] std::string get_name() const override { return get_file()->get_name(); }

  Result<> select_file(const std::string& path) {
    ASSIGN_OR_RETURN(std::shared_ptr<Database> file, open_database(path, DatabaseAccess::Write));
    const std::lock_guard lock(mutex_);
    if (!file_ || file_->get_name() != path) file_ = std::move(file);
    return {};
  }

  /// A store's record never replaces an existing file, because the store could be a copy or another fleet's.
  Result<bool> find_file() {
    if (const Result<bool> exists = has_file(get_name()); exists != false) return exists;
    for (const CatalogLocation& location : locations_) {
      const std::optional<std::string> path = read_catalog_pointer(*location.store).value_or(std::nullopt);
      if (!path || !path->starts_with('/')) continue;
      ASSIGN_OR_RETURN(const bool exists, has_file(*path));
      if (exists && !is_foreign(*path)) return select_file(*path).map([] { return true; });
    }
    return false;
  }

  Result<> create_default_file(bool is_adoption) {
    std::string path = default_path_;
    if (!is_adoption) {  // The nodes of a new fleet start together, and the first record decides.
      BlobStore& store = *locations_[0].store;
      RETURN_IF_ERROR(store.create_store());
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists,
                                   store.create_record(kCatalogLocationKey, encode_catalog_pointer(0, path))));
      ASSIGN_OR_RETURN(const auto recorded_path, read_catalog_pointer(store));
      if (recorded_path && has_file(get_parent_path(*recorded_path)) == true) path = *recorded_path;
    }
    return create_file(path).and_then([&] { return select_file(path); });
  }

 private:
  /// This node's commands and reports must not reach the catalog of another fleet on the same machine.
  [[nodiscard]] bool is_foreign(const std::string& path) const {
    const auto rows = open_database(path, DatabaseAccess::Read).and_then([&](const auto& database) {
      return database->read_rows({"SELECT 1 FROM catalog_state WHERE fleet_id NOT IN ('', $1)", {fleet_id_}});
    });
    return rows && !rows->empty();
  }

  [[nodiscard]] std::shared_ptr<Database> get_file() const {
    const std::lock_guard lock(mutex_);
    return file_;
  }

  const std::string default_path_;
  const std::string fleet_id_;
  const std::vector<CatalogLocation> locations_;
  mutable std::mutex mutex_;
  std::shared_ptr<Database> file_;
};

}  // namespace

Result<> use_catalog_file(CatalogSettings& settings, const std::string& path) {
  ASSIGN_OR_RETURN(settings.database, open_database(path, DatabaseAccess::Write));
  settings.find_database = std::bind_front(has_file, path);
  settings.create_database = [path](bool /*is_adoption*/) { return create_file(path); };
  return {};
}

Result<> use_default_catalog_file(CatalogSettings& settings, const std::string& state_directory) {
  if (settings.locations.empty()) return make_error(ErrorCode::InvalidArgument, "store.locations is empty");
  const std::string path = get_default_path(state_directory, *settings.locations[0].store);
  const auto catalog = std::make_shared<DefaultCatalog>(path, settings);
  settings.database = catalog;
  settings.find_database = std::bind_front(&DefaultCatalog::find_file, catalog);
  settings.create_database = std::bind_front(&DefaultCatalog::create_default_file, catalog);
  return catalog->select_file(path);
}

}  // namespace crossflow
