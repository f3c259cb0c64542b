// Finds the ledger records that a command's options select.
#pragma once

#include "ground/queries/release_output.hpp"
#include "ground/releases/checked_stores.hpp"
#include "ground/releases/release_commands.hpp"
#include "ground/store/delivery_store.hpp"

namespace crossflow {

/// A directory's listing can omit or repeat a record that a compaction replaces during it. Each compaction replaces a
/// record once, so one of these listings has it even if a ground node and an operator both compact.
inline constexpr int kListingCount = 3;

/// With options.tolerates_failed_stores, it checks only the first store.
Result<std::unique_ptr<DeliveryStore>> open_selected_store(const ReleaseOptions& options);
/// Fails with NotFound if the file ID is unknown or not published yet, and with Conflict if it was cancelled.
Result<LedgerRecord> read_published_record(DeliveryStore& store, const FileKey& key);

class ReleaseSelection {
 public:
  /// `options` must outlive the result.
  static Result<ReleaseSelection> open(const ReleaseOptions& options);

  /// Passes the selected keys to `visit` in batches of bounded size, so its memory does not depend on the ledger's
  /// size. Fails with Unavailable if a store was replaced or rolled back since open().
  [[nodiscard]] Result<> visit_keys(const std::function<Result<>(std::span<const FileKey>)>& visit) const;
  /// Returns the error of report_ledger_losses(), or else `result`, the outcome of a command for the selected keys.
  [[nodiscard]] Result<> add_ledger_losses(Result<> result) const;

 private:
  ReleaseSelection(const ReleaseOptions& options, std::vector<CheckedStore> stores)
      : options_(options), stores_(std::move(stores)) {}

  const ReleaseOptions& options_;
  std::vector<CheckedStore> stores_;
};

}  // namespace crossflow
