#include "tests/ground/store/store_fixture.hpp"

#include <deque>

#include "ground/ledger/release_protocol/backend_store.hpp"
#include "ground/ledger/release_protocol/release_log_writer.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/s3_backend.hpp"
#include "ground/store/store_identity.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

Result<std::unique_ptr<DeliveryStore>> open_logging_store(Result<std::unique_ptr<StoreBackend>> backend,
                                                          std::uint64_t seed) {
  RETURN_IF_ERROR(backend);
  RETURN_IF_ERROR(open_store_format(**backend, {}, /*is_read_only=*/false));
  auto log = std::make_shared<ReleaseLogWriter>(**backend, /*store_id=*/1, HistoryChain{1, seed});
  return make_backend_store(std::move(*backend), {.seed = seed}, std::move(log));
}

class DirectoryFixture final : public StoreFixture {
 public:
  DirectoryFixture(std::uint64_t seed, const DiskFaults& faults) : disk_(seed) { disk_.set_faults(faults); }

  Result<std::unique_ptr<DeliveryStore>> open_store(OperationGate gate) override {
    SimulatedFileSystem& process = *processes_.emplace_back(disk_.mount_file_system());
    process.set_operation_hook([gate](std::string_view, const std::string&) -> Result<> {
      if (gate()) return {};
      return make_error(ErrorCode::Io, "injected");
    });
    return open_logging_store(open_directory_backend(process, "/site/store", {.seed = processes_.size()}),
                              processes_.size());
  }

  std::unique_ptr<StoreBackend> open_reader() override {
    return require_value(open_directory_backend(*observer_, "/site/store", {.is_read_only = true}));
  }

  void lose_power() override { disk_.lose_power(); }

  std::optional<Bytes> take_release(const FileKey& key, const std::string& name) override {
    const std::string tenant_directory = "/site/store/" + key.tenant;
    const std::string release_directory = tenant_directory + "/" + key.file_id;
    if (!require_value(observer_->has_path(release_directory))) return std::nullopt;
    Bytes content = read_whole_file(*observer_, release_directory + "/" + name).value_or(Bytes());
    require_value(remove_tree(*observer_, release_directory));
    require_value(observer_->sync_directory(tenant_directory));
    return content;
  }

  std::vector<std::string> list_staging_entries(const std::string& tenant) override {
    std::vector<std::string> paths;
    for (const std::string& directory : {"staging/" + tenant, "progress/" + tenant, "elections/" + tenant,
                                         "product-commits/" + tenant, std::string("temporary")}) {
      const auto names = observer_->list_directory("/site/store/.crossflow/" + directory);
      if (!names) continue;
      for (const std::string& name : *names) paths.push_back(directory + "/" + name);
    }
    return paths;
  }

 private:
  SimulatedDisk disk_;
  std::unique_ptr<FileSystem> observer_ = disk_.mount_observer();
  std::vector<std::unique_ptr<SimulatedFileSystem>> processes_;
};

/// A process's access key ID is its index.
class S3Fixture final : public StoreFixture {
 public:
  explicit S3Fixture(MockS3Server& server) : server_(server) {
    server.clear_bucket();
    server.set_interceptor([this](MockS3Server::Request& request, const auto& execute) {
      std::unique_lock fixture_lock(mutex_);
      Process& process = processes_[std::stoul(request.access_key_id)];
      fixture_lock.unlock();
      const std::lock_guard lock(process.mutex);
      return process.gate() ? execute() : MockS3Server::make_failure(403, "AccessDenied");
    });
    tenant_store_ = require_value(open_store([] { return true; }));
  }

  Result<std::unique_ptr<DeliveryStore>> open_store(OperationGate gate) override {
    std::unique_lock lock(mutex_);
    const std::size_t index = processes_.size();
    processes_.emplace_back().gate = std::move(gate);
    lock.unlock();
    S3Settings settings = server_.get_settings();
    settings.credentials = make_fixed_credentials({std::to_string(index), "test-password"});
    return open_logging_store(open_s3_backend(settings, {.seed = index}), index);
  }

  std::unique_ptr<StoreBackend> open_reader() override {
    S3Settings settings = server_.get_settings();
    settings.credentials = make_fixed_credentials({"0", "test-password"});
    return require_value(open_s3_backend(settings, {.is_read_only = true}));
  }

  void lose_power() override {}  // Every reply of S3 is durable.

  std::optional<Bytes> take_release(const FileKey& key, const std::string& /*name*/) override {
    const auto record = require_value(tenant_store_->read_record(key));
    if (!record || !record->release || record == taken_record_) return std::nullopt;
    taken_record_ = record;
    Bytes content = read_release(*tenant_store_, *record).value_or(Bytes());
    server_.remove_object(record->path);
    return content;
  }

  std::vector<std::string> list_staging_entries(const std::string& /*tenant*/) override {
    std::vector<std::string> keys = server_.list_keys();
    std::erase_if(keys, [](const auto& key) {
      return key == ".crossflow/format" || key == ".crossflow/origin" || key == ".crossflow/origin-time" ||
             key.starts_with(".crossflow/ledger/") || key.starts_with(".crossflow/log");
    });
    keys.resize(keys.size() + server_.get_upload_count(), "a multipart upload");
    return keys;
  }

 private:
  struct Process {
    std::mutex mutex;
    OperationGate gate;
  };

  MockS3Server& server_;
  std::mutex mutex_;
  std::deque<Process> processes_;
  std::unique_ptr<DeliveryStore> tenant_store_;
  std::optional<LedgerRecord> taken_record_;
};

}  // namespace

std::unique_ptr<StoreFixture> make_directory_fixture(std::uint64_t seed, const DiskFaults& faults) {
  return std::make_unique<DirectoryFixture>(seed, faults);
}

std::unique_ptr<StoreFixture> make_s3_fixture(MockS3Server& server) { return std::make_unique<S3Fixture>(server); }

}  // namespace crossflow
