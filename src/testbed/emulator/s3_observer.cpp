// Observes S3 stores, where the ledger record is the release. S3 reports no events, so a host reads the record of each
// of its own satellites' files after the acknowledgement, and takes the time of release from the record.
#include <set>

#include "ground/catalog/catalog_store.hpp"
#include "ground/s3/s3_client.hpp"
#include "ground/store/delivery_store.hpp"
#include "testbed/emulator/store_observer.hpp"

namespace crossflow {
namespace {

constexpr double kRetryDelaySeconds = 1;
/// How long the store may remain unavailable after the run.
constexpr double kFinalTimeoutSeconds = 60;

class S3Observer final : public StoreObserver {
 public:
  explicit S3Observer(const RunContext& context) : context_(context) {}

  Result<> create_clients() {
    for (const std::string& location : context_.deployment.store_locations) {
      ASSIGN_OR_RETURN(S3Settings settings, read_s3_settings(location));
      clients_.try_emplace(location + '/', std::move(settings));
    }
    return {};
  }

  void find_release(RowIndex row) override { check_file(context_.scenario.get_file_key(row)); }

  void scan_store() override {
    retry_deadline_s_ = context_.loop.get_time_s() + kFinalTimeoutSeconds;
    run_job([this] { return list_files(); },
            [this](const std::vector<FileKey>& keys) {
              for (const FileKey& key : keys) {
                if (is_checked_here(key)) check_file(key);
              }
            });
  }

  [[nodiscard]] bool is_idle() const override { return pending_count_ == 0; }

 private:
  /// Repeats `work` while the store is unavailable, and passes its value to `completion`.
  template <typename Work, typename Completion>
  void run_job(Work work, Completion completion) {
    ++pending_count_;
    context_.loop.get_disk_executor().submit_work(work, [this, work, completion](auto result, TimePoint /*now*/) {
      const double retry_time_s = context_.loop.get_time_s() + kRetryDelaySeconds;
      if (result) {
        --pending_count_;
        completion(*result);
      } else if (result.error().code != ErrorCode::Unavailable ||
                 retry_time_s > retry_deadline_s_.value_or(retry_time_s)) {
        context_.loop.abort_run(result.error());
      } else {
        context_.loop.schedule_task(retry_time_s, [this, work, completion] {
          --pending_count_;
          run_job(work, completion);
        });
      }
    });
  }

  [[nodiscard]] bool is_checked_here(const FileKey& key) const {
    const std::optional<RowIndex> row = context_.scenario.find_row(key.tenant, key.file_id);
    if (row) return context_.deployment.is_local(context_.scenario.transfers[*row].node);
    return context_.options.hosts.index == 0 && !context_.options.keeps_running;
  }

  void check_file(const FileKey& key) {
    if (!checked_files_.insert(key).second) return;
    run_job([this, key] { return record_release(key); },
            [this, key](const std::optional<LedgerRecord>& record) {
              if (!record || !context_.is_release_removable(key)) return;
              run_job([this, record] { return remove_object(*record); }, [](const S3Response&) {});
            });
  }

  // The remaining functions run on workers.

  /// Opens the store on first use, because a ground node of another host may create it after this host has started.
  Result<> open_store() {
    const std::lock_guard lock(open_mutex_);
    if (store_) return {};
    CatalogSettings settings;
    ASSIGN_OR_RETURN(settings.database, open_database(context_.deployment.catalog, DatabaseAccess::Read));
    for (const std::string& location : context_.deployment.store_locations) {
      ASSIGN_OR_RETURN(settings.locations.emplace_back().store, open_blob_store(location, {}));
    }
    store_ = std::make_unique<CatalogStore>(std::move(settings), DeliveryStoreSettings(), NodeId{0});
    return {};
  }

  Result<std::vector<FileKey>> list_files() {
    RETURN_IF_ERROR(open_store());
    std::vector<FileKey> keys;
    const std::lock_guard lock(catalog_mutex_);
    ASSIGN_OR_RETURN(const std::vector<std::string> tenants, store_->list_tenants());
    for (const std::string& tenant : tenants) {
      ASSIGN_OR_RETURN(const std::vector<std::string> file_ids, store_->list_file_ids(tenant));
      for (const std::string& file_id : file_ids) keys.push_back({tenant, file_id});
    }
    return keys;
  }

  /// Returns nullopt if the file has no released object.
  Result<std::optional<LedgerRecord>> record_release(const FileKey& key) {
    RETURN_IF_ERROR(open_store());
    std::unique_lock lock(catalog_mutex_);
    ASSIGN_OR_RETURN(std::optional<LedgerRecord> record, store_->read_record(key));
    lock.unlock();
    if (!record || !record->release) return std::nullopt;
    const Result<std::unique_ptr<File>> file = store_->open_release(*record);
    if (!file && file.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(file);
    ObservedRelease release{key, context_.loop.to_run_seconds(record->release->release_time), record->release->name};
    RETURN_IF_ERROR(hash_released_file(**file, release));
    if (context_.options.keeps_files) release.path = store_->get_location(*record);
    context_.recorder.record_release(std::move(release));
    return record;
  }

  Result<S3Response> remove_object(const LedgerRecord& record) {
    const std::string url = store_->get_location(record);
    return clients_.at(url.substr(0, url.size() - record.path.size())).send_request({"DELETE", record.path});
  }

  RunContext context_;
  std::mutex open_mutex_;
  std::mutex catalog_mutex_;  // Limits each of many hosts to one connection to the database server.
  std::unique_ptr<CatalogStore> store_;
  std::map<std::string, S3Client> clients_;  // By URL prefix.
  std::set<FileKey> checked_files_;
  std::size_t pending_count_ = 0;
  std::optional<double> retry_deadline_s_;
};

}  // namespace

Result<std::unique_ptr<StoreObserver>> open_s3_observer(const RunContext& context) {
  auto observer = std::make_unique<S3Observer>(context);
  RETURN_IF_ERROR(observer->create_clients());
  return observer;
}

}  // namespace crossflow
