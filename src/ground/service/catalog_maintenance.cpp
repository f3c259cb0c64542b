#include "ground/service/catalog_maintenance.hpp"

#include <condition_variable>
#include <thread>

#include "base/crypto/secure_random.hpp"
#include "daemon/runtime/log.hpp"
#include "ground/catalog/operations_backup.hpp"
#include "ground/queries/exported_log.hpp"
#include "ground/queries/release_index.hpp"
#include "ground/queries/usage_query.hpp"

namespace crossflow {
namespace {

constexpr Duration kIndexInterval = 2s;
/// A query reads this many releases of a tenant in about a millisecond.
constexpr std::size_t kMinIndexedCount = 256;
constexpr Duration kBackupInterval = 1s;
constexpr Duration kStopTimeout = 3s;

}  // namespace

void skip_exit_handlers() {
  const auto exit_immediately = [](int exit_code, void* /*argument*/) {
    std::ignore = std::fflush(nullptr);
    std::_Exit(exit_code);
  };
  // Exit handlers and static destructors run in the reverse order of their registration.
  ::on_exit(exit_immediately, nullptr);
}

struct CatalogMaintenance::State {
  /// Logs each new error once.
  static void report_result(const char* event, const Result<>& result, std::string& last_message) {
    if (std::exchange(last_message, result ? "" : result.error().message) != last_message && !result)
      log_event(LogLevel::Warning, event, {{"error", last_message}});
  }

  void run_indexer() {
    StoreSet stores;
    std::string last_message;
    std::unique_lock lock(mutex);
    for (bool has_more = false; !changed.wait_for(lock, has_more ? 0s : kIndexInterval, [&] { return is_stopping; });) {
      lock.unlock();
      const Result<bool> result = update_release_indexes(*database, stores, kMinIndexedCount);
      has_more = result == true;
      report_result("release_index_failed", result.map([](bool) {}), last_message);
      lock.lock();
    }
    --thread_count;
    changed.notify_all();
  }

  void run_log_exporter() {
    StoreSet stores;
    LogExporter exporter;
    std::string last_message;
    std::unique_lock lock(mutex);
    Duration pause = kLogExportInterval;
    for (bool is_last = false; !is_last;) {
      is_last = changed.wait_for(lock, pause, [&] { return is_stopping; });
      lock.unlock();
      const TimePoint start_time = TimePoint::clock::now();
      if (const auto catalog = CatalogReader::open(*database, stores))
        report_result("log_export_failed", exporter.export_logs(*catalog, is_last), last_message);
      // Longer pauses leave a busy store to the releases.
      pause = std::clamp<Duration>(2 * (TimePoint::clock::now() - start_time), kLogExportInterval, 10s);
      lock.lock();
    }
    --thread_count;
    changed.notify_all();
  }

  void run_backup() {
    OperationsBackup backup(database);
    std::string last_message;
    std::unique_lock lock(mutex);
    for (bool is_last = false, has_more = false; !is_last;) {
      is_last = changed.wait_for(lock, has_more ? 0s : kBackupInterval, [&] { return is_stopping; });
      lock.unlock();
      const Result<bool> result = backup.save_changes(WallTime::clock::now());
      has_more = result == true;
      report_result("catalog_backup_failed", result.map([](bool) {}), last_message);
      lock.lock();
    }
    --thread_count;
    changed.notify_all();
  }

  void run_entitlement_writer(const std::string& node_name) {
    EntitlementWriter writer(node_name, draw_secure_seed());
    std::string last_message;
    std::unique_lock lock(mutex);
    for (bool is_last = false; !is_last;) {
      changed.wait(lock, [&] { return is_stopping || !samples.empty(); });
      is_last = is_stopping;
      const auto new_samples = std::exchange(samples, {});
      lock.unlock();
      for (const auto& [sample, time] : new_samples) writer.add_sample(sample, time);
      report_result("entitlements_failed", writer.write_samples(*database), last_message);
      lock.lock();
    }
    --thread_count;
    changed.notify_all();
  }

  const std::shared_ptr<Database> database;
  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  std::vector<std::pair<EntitlementSample, WallTime>> samples;
  bool is_stopping = false;
  int thread_count = 4;
};

CatalogMaintenance::CatalogMaintenance(std::shared_ptr<Database> database, std::string node_name)
    : state_(new State{std::move(database)}) {
  threads_.emplace_back(&State::run_indexer, state_);
  threads_.emplace_back(&State::run_log_exporter, state_);
  threads_.emplace_back(&State::run_backup, state_);
  threads_.emplace_back(&State::run_entitlement_writer, state_, std::move(node_name));
}

CatalogMaintenance::~CatalogMaintenance() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->changed.notify_all();
  const bool has_stopped = state_->changed.wait_for(lock, kStopTimeout, [&] { return state_->thread_count == 0; });
  lock.unlock();
  if (!has_stopped) skip_exit_handlers();
  // A thread's own destructors still use OpenSSL, which an exit handler frees.
  for (std::thread& thread : threads_) has_stopped ? thread.join() : thread.detach();
}

void CatalogMaintenance::add_sample(EntitlementSample sample, WallTime time) {
  const std::lock_guard lock(state_->mutex);
  state_->samples.emplace_back(std::move(sample), time);
  state_->changed.notify_all();
}

}  // namespace crossflow
