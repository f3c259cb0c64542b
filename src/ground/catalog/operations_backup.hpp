// Keeps in the stores what their journals lack: commands, policy, deliveries and entitlements
// (journal/catalog-second-review.md). Each record has a number that its catalog has committed before, so a record with
// a higher number than the catalog's last one holds transactions that the catalog has lost.
#pragma once

#include <atomic>
#include <future>

#include "ground/catalog/store_table.hpp"

namespace crossflow {

/// Runs a call on the store of a row. The call owns what it uses, so it may outlast a timeout.
using BackupCaller = std::function<Result<bool>(const StoreRow&, std::function<Result<bool>(BlobStore&)>)>;
/// As OperationsBackup::save_changes(), but without threads of its own.
Result<bool> save_operations(const std::shared_ptr<Database>& database, const BackupCaller& call_store, WallTime now,
                             bool includes_rows = true);

/// Blocking and thread-safe. Any number of processes may run it.
class OperationsBackup {
 public:
  explicit OperationsBackup(std::shared_ptr<Database> database) : database_(std::move(database)) {}

  /// Writes the changes since the last backup to the first active store that works, or to the first two while a
  /// tenant has two copies. Returns true if more remain. Without `includes_rows`, it writes only the documents.
  Result<bool> save_changes(WallTime now, bool includes_rows = true);
  /// After a success, a store has the commands and the policy that the recovered catalog had at the call.
  /// It does not wait for the tables' rows, of which an outage can leave a million unsaved.
  Result<> save_documents();
  /// Returns whether any node has saved the command log up to the entry `index`. False if the catalog cannot tell.
  bool has_command_entry(std::uint64_t index);

 private:
  struct Target {
    std::shared_ptr<BlobStore> store;
    std::future<Result<bool>> call;  ///< Valid after a timeout, until the call has returned.
  };

  /// Fails if the store has not answered an earlier call, or does not answer `call` in time.
  Result<bool> call_store(const StoreRow& row, std::function<Result<bool>(BlobStore&)> call);

  const std::shared_ptr<Database> database_;
  std::atomic<std::uint64_t> saved_command_index_ = 0;
  std::mutex mutex_;                       // Held during a backup.
  std::map<std::string, Target> targets_;  // By location.
};

/// Returns whether `store` has a backup of transactions that the catalog lacks.
Result<bool> has_later_backup(Database& database, BlobStore& store);
/// Applies those backups of all stores in service. It must follow the import of their journals. Idempotent.
Result<> restore_operations(Database& database, const StoreTable& locations, const CatalogState& state);

}  // namespace crossflow
