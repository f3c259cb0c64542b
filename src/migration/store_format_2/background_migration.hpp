// Runs a ground node's migration on its own thread, so that the node can report the progress.
#pragma once

#include <condition_variable>
#include <thread>

#include "migration/store_format_2/store_migration.hpp"

namespace crossflow {

/// Thread-safe. Its destructor interrupts the migration.
class BackgroundMigration {
 public:
  /// It sets the options that concern an adoption, the progress and the interruption itself.
  BackgroundMigration(CatalogSettings settings, MigrationOptions options)
      : settings_(std::move(settings)), options_(std::move(options)) {}

  /// As CatalogSettings::migrate_stores.
  Result<bool> advance_migration(const KnownStores& known, bool is_adoption, bool may_create);

 private:
  void run_migration(const KnownStores& known, MigrationOptions options);

  const CatalogSettings settings_;
  const MigrationOptions options_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable finished_;
  bool is_running_ = false;
  std::string progress_;
  Result<> last_result_;
  TimePoint retry_time_ = TimePoint::min();
  std::jthread thread_;
};

}  // namespace crossflow
