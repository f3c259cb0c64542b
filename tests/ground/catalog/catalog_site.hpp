// A catalog and its stores that several processes share, with a hook before each of their operations.
#pragma once

#include <deque>

#include "ground/catalog/catalog_store.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

class CatalogSite {
 public:
  /// Returns whether the operation may proceed; otherwise it fails. Calls for one process do not overlap.
  using OperationGate = std::function<bool()>;

  struct ProcessSettings {
    OperationGate gate = [] { return true; };
    bool stays_with_server = false;  ///< See SimulatedCatalog::connect().
    Duration takeover_delay{};
    std::optional<NodeId> node;  ///< By default, each process is another node.
  };

  /// `kinds` has a letter for each store: d for a directory, or s for a prefix in the bucket of `server`.
  CatalogSite(std::string kinds, std::uint64_t seed, MockS3Server* server = nullptr)
      : disk(seed), kinds_(std::move(kinds)), seed_(seed), server_(server) {
    if (kinds_.find('s') == std::string::npos) return;
    server->clear_bucket();
    server->set_interceptor([this](MockS3Server::Request& request, const auto& execute) {
      std::unique_lock lock(mutex_);
      Process& process = processes_[std::stoul(request.access_key_id)];
      lock.unlock();
      const bool is_down = !failing_directory.empty() && request.key.starts_with(failing_directory);
      return !is_down && process.pass_gate() ? execute() : MockS3Server::make_failure(403, "AccessDenied");
    });
  }

  static std::string get_directory(std::size_t store_index) { return fmt::format("store-{}", store_index); }

  /// The store must not outlive the site.
  std::unique_ptr<CatalogStore> start_process(ProcessSettings process_settings) {
    std::unique_lock lock(mutex_);
    const std::size_t number = processes_.size();
    Process& process = processes_.emplace_back();
    lock.unlock();
    process.gate = std::move(process_settings.gate);
    process.file_system = disk.mount_file_system();
    const auto inject_error = [&process](ErrorCode code) -> Result<> {
      return process.pass_gate() ? Result<>() : make_error(code, "injected");
    };
    process.file_system->set_operation_hook([=, this](std::string_view, const std::string& path) {
      const bool is_down = !failing_directory.empty() && path.starts_with(failing_directory);
      return is_down ? make_error(ErrorCode::Io, "the store is down") : inject_error(ErrorCode::Io);
    });
    const DeliveryStoreSettings settings{.seed = derive_seed(seed_, number)};
    CatalogSettings catalog_settings{
        .database = catalog.connect([=](std::string_view) { return inject_error(ErrorCode::Unavailable); },
                                    process_settings.stays_with_server),
        .read_clock = [this] { return now; },
        .takeover_delay = process_settings.takeover_delay,
        .challenge_duration = {}};
    catalog_settings.open_location = [&process, settings](const std::string& name) -> Result<CatalogLocation> {
      return CatalogLocation{open_directory_blob_store(*process.file_system, name, settings)};
    };
    for (std::size_t index = 0; index < kinds_.size(); ++index) {
      std::shared_ptr<BlobStore>& store = catalog_settings.locations.emplace_back().store;
      if (kinds_[index] == 'd') {
        store = open_directory_blob_store(*process.file_system, get_directory(index), settings);
        continue;
      }
      S3Settings s3_settings = server_->get_settings();
      s3_settings.prefix = get_directory(index) + "/";
      s3_settings.credentials = make_fixed_credentials({std::to_string(number), "test-password"});
      store = open_s3_blob_store(s3_settings, settings);
    }
    auto store = std::make_unique<CatalogStore>(catalog_settings, settings, process_settings.node.value_or(number));
    store->get_guard().set_known_stores({}, /*is_urgent=*/true, kStartTime);
    return store;
  }
  std::unique_ptr<CatalogStore> start_process() { return start_process(ProcessSettings()); }

  /// Of the stores' disk and of the database server.
  void lose_power() {
    disk.lose_power();
    catalog.restart_server();
  }

  /// As a tenant: reads and durably removes each release of `key` that is visible and that it has not taken yet.
  std::vector<Bytes> take_releases(const FileKey& key, const std::string& name) {
    std::vector<Bytes> contents;
    for (std::size_t index = 0; index < kinds_.size(); ++index) {
      const std::string directory = fmt::format("{}/{}/{}", get_directory(index), key.tenant, key.file_id);
      if (!require_value(observer->has_path(directory))) continue;
      contents.push_back(read_whole_file(*observer, directory + "/" + name).value_or(Bytes()));
      require_value(remove_tree(*observer, directory));
      require_value(observer->sync_directory(get_parent_path(directory)));
    }
    if (kinds_.find('s') == std::string::npos) return contents;
    if (!reader_) reader_ = start_process();
    const auto record = reader_->read_record(key).value_or(std::nullopt);
    if (!record || !record->release || kinds_[record->store_index] != 's') return contents;
    if (!taken_paths_.insert(record->path).second) return contents;
    contents.push_back(read_release(*reader_, *record).value_or(Bytes()));
    require_value(reader_->remove_release(*record));
    return contents;
  }

  /// Returns the content and the unfinished work that the stores and the catalog hold outside tenants' directories.
  std::vector<std::string> list_leftovers(const std::string& tenant) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < kinds_.size(); ++index) {
      for (const std::string& area : {"staging/" + tenant, "publishing/" + tenant, std::string("temporary")}) {
        const std::string directory = get_directory(index) + "/.crossflow/" + area;
        for (const std::string& name : observer->list_directory(directory).value_or(std::vector<std::string>()))
          names.push_back(directory + "/" + name);
      }
    }
    for (const std::string table : {"claims", "uploads", "segments"}) {
      if (count_rows(table) > 0) names.push_back("a row of " + table);
    }
    if (kinds_.find('s') == std::string::npos) return names;
    std::ranges::copy_if(server_->list_keys(), std::back_inserter(names),
                         [](const std::string& key) { return key.find("/objects/") != std::string::npos; });
    names.resize(names.size() + server_->get_upload_count(), "a multipart upload");
    return names;
  }

  std::uint64_t count_rows(const std::string& table) {
    return require_value(catalog.connect()->read_rows({"SELECT COUNT(*) FROM " + table}))[0][0].get_unsigned();
  }

  SimulatedDisk disk;
  const std::unique_ptr<FileSystem> observer = disk.mount_observer();
  SimulatedCatalog catalog;
  TimePoint now;
  std::string failing_directory;  ///< Every operation below it fails, unless it is empty.

 private:
  struct Process {
    bool pass_gate() {
      const std::lock_guard lock(mutex);
      return gate();
    }

    std::mutex mutex;
    OperationGate gate;
    std::unique_ptr<SimulatedFileSystem> file_system;
  };

  const std::string kinds_;
  const std::uint64_t seed_;
  MockS3Server* const server_;
  std::mutex mutex_;
  std::deque<Process> processes_;
  std::unique_ptr<CatalogStore> reader_;
  std::set<std::string> taken_paths_;
};

}  // namespace crossflow
