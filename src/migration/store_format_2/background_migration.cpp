#include "migration/store_format_2/background_migration.hpp"

#include "daemon/runtime/log.hpp"

namespace crossflow {

Result<bool> BackgroundMigration::advance_migration(const KnownStores& known, bool is_adoption, bool may_create) {
  const auto is_idle = [&] { return !is_running_; };
  const Duration timeout = is_adoption ? 45s : 1s;
  std::unique_lock lock(mutex_);
  if (is_adoption) finished_.wait_for(lock, timeout, is_idle);
  if (!is_running_) {
    ASSIGN_OR_RETURN(const bool is_due, is_migration_due(settings_));
    if (!is_due) return check_migrated_stores(*settings_.database, known, is_adoption).map([] { return false; });
    if (!is_adoption && TimePoint::clock::now() < retry_time_) RETURN_IF_ERROR(last_result_);
    MigrationOptions options = options_;
    options.is_adoption = is_adoption;
    options.may_create = may_create;
    is_running_ = true;
    progress_ = "starting";
    thread_ = std::jthread([this, known, options](std::stop_token stop_token) mutable {
      options.stop_token = std::move(stop_token);
      run_migration(known, std::move(options));
    });
  }
  if (finished_.wait_for(lock, timeout, is_idle)) {
    RETURN_IF_ERROR(last_result_);
    return check_migrated_stores(*settings_.database, known, is_adoption).map([] { return true; });
  }
  // A refusal stays visible while the checks are repeated.
  if (!last_result_ && !is_adoption && progress_.starts_with("checking")) RETURN_IF_ERROR(last_result_);
  return make_error(ErrorCode::Unavailable, "the stores are being migrated to the catalog: {}", progress_);
}

void BackgroundMigration::run_migration(const KnownStores& known, MigrationOptions options) {
  const TimePoint start_time = TimePoint::clock::now();
  options.report_progress = [this](const std::string& text) {
    const std::lock_guard lock(mutex_);
    progress_ = text;
  };
  const Result<LegacyStateCounts> counts = migrate_stores(settings_, known, options);
  if (counts) log_event(LogLevel::Info, "stores_migrated", {{"catalog", settings_.database->get_name()}});
  const std::lock_guard lock(mutex_);
  last_result_ = counts.map([](const LegacyStateCounts&) {});
  // The checks of a large store cost many requests, so they take at most a fifth of the time.
  const bool is_refused = !counts && counts.error().code != ErrorCode::Unavailable;
  retry_time_ = TimePoint::clock::now() + (is_refused ? 4 * (TimePoint::clock::now() - start_time) : Duration());
  is_running_ = false;
  finished_.notify_all();
}

}  // namespace crossflow
