// Checks that a location still holds the store that a process has seen there, with all that it had then.
#pragma once

#include "ground/ledger/rollback_detection/store_history.hpp"

namespace crossflow {

/// These return a description of the difference, or nullopt if there is none.
Result<std::optional<std::string>> find_identity_change(StoreBackend& backend, const StoreIdentity& identity);
Result<std::optional<std::string>> find_rollback(StoreBackend& backend, const HistoryDirectory& directory,
                                                 std::uint64_t entry_number);

/// For the commands that use a store without the fleet's memory of it. Blocking and thread-safe. A tenant cannot read
/// the identity, so its check covers only the presence of a store.
class StoreCheck {
 public:
  /// Fails with NotFound if the location holds no store.
  static Result<std::unique_ptr<StoreCheck>> open(StoreBackend& backend);

  /// Fails with Conflict while the store is absent, replaced or rolled back, unless it has been adopted.
  Result<> check_store();
  /// Fails with Unavailable while the release log lacks releases of format 1.
  Result<> check_log_import();

 private:
  explicit StoreCheck(StoreBackend& backend) : backend_(backend) {}

  Result<std::optional<std::string>> find_difference();

  StoreBackend& backend_;
  std::mutex mutex_;
  std::optional<StoreIdentity> identity_;
  HistoryDirectory newest_directory_;
  std::uint64_t newest_number_ = 0;
};

}  // namespace crossflow
