#include "ground/releases/release_selection.hpp"

#include <utility>

#include "base/crypto/secure_random.hpp"
#include "ground/ledger/release_protocol/backend_store.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/line_sorter.hpp"
#include "ground/releases/store_audit.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// As Ledger::visit_file_ids(), but visits each file ID exactly once.
Result<> visit_distinct_file_ids(StoreBackend& backend, const std::string& tenant, const EntryVisitor& visit) {
  Ledger ledger(backend);
  if (!backend.has_free_reads()) return ledger.visit_file_ids(tenant, visit);  // A bucket is never compacted.
  LineSorter sorter;
  for (int count = 0; count < kListingCount; ++count) {
    RETURN_IF_ERROR(ledger.visit_file_ids(
        tenant, [&](std::string_view file_id) { return sorter.add_line({.text = std::string(file_id)}); }));
  }
  Result<> result;
  std::string previous_id;
  RETURN_IF_ERROR(sorter.drain_lines([&](const TimedLine& line) {
    if (result && std::exchange(previous_id, line.text) != line.text) result = visit(line.text);
  }));
  return result;
}

}  // namespace

Result<std::unique_ptr<DeliveryStore>> open_selected_store(const ReleaseOptions& options) {
  if (options.stores.empty()) {
    return make_error(ErrorCode::InvalidArgument, "name the delivery store with --store or CROSSFLOW_STORE");
  }
  const DeliveryStoreSettings settings{.seed = draw_secure_seed(), .is_read_only = true};
  if (!options.tolerates_failed_stores) return open_delivery_store(options.stores, settings);
  std::vector<std::unique_ptr<DeliveryStore>> stores;
  for (const std::string& location : options.stores) {
    ASSIGN_OR_RETURN(auto backend, open_store_backend(location, settings));
    // A ReleaseFeed checks each other store before it reads that store.
    if (stores.empty()) RETURN_IF_ERROR(open_store_format(*backend, {0, options.stores.size()}, /*is_read_only=*/true));
    stores.push_back(make_backend_store(std::move(backend), settings));
  }
  return combine_stores(std::move(stores));
}

Result<ReleaseSelection> ReleaseSelection::open(const ReleaseOptions& options) {
  if (!options.file_ids.empty() && !options.tenant)
    return make_error(ErrorCode::InvalidArgument, "a file ID needs --tenant");
  ASSIGN_OR_RETURN(auto stores, open_read_only_backends(options.stores).and_then(open_checked_stores));
  return ReleaseSelection(options, std::move(stores));
}

Result<> ReleaseSelection::visit_keys(const std::function<Result<>(std::span<const FileKey>)>& visit) const {
  constexpr std::size_t kBatchKeyCount = 256;
  std::vector<FileKey> keys;
  if (!options_.file_ids.empty()) {
    for (const std::string& file_id : options_.file_ids) keys.push_back({*options_.tenant, file_id});
    RETURN_IF_ERROR(visit(keys));
    return check_stores(stores_);
  }
  const auto visit_batch = [&] {
    std::ranges::sort(keys);
    return visit(std::exchange(keys, {}));
  };
  for (const CheckedStore& store : stores_) {
    Ledger ledger(*store.backend);
    ASSIGN_OR_RETURN(const auto tenants, options_.tenant ? std::vector{*options_.tenant} : ledger.list_tenants());
    for (const std::string& tenant : tenants) {
      RETURN_IF_ERROR(visit_distinct_file_ids(*store.backend, tenant, [&](std::string_view file_id) {
        keys.push_back({tenant, std::string(file_id)});
        return keys.size() < kBatchKeyCount ? Result<>() : visit_batch();
      }));
    }
  }
  RETURN_IF_ERROR(visit_batch());
  return check_stores(stores_);
}

Result<> ReleaseSelection::add_ledger_losses(Result<> result) const {
  if (!options_.file_ids.empty() && result) return {};
  RETURN_IF_ERROR(report_ledger_losses(stores_, options_));
  RETURN_IF_ERROR(check_stores(stores_));
  return result;
}

Result<LedgerRecord> read_published_record(DeliveryStore& store, const FileKey& key) {
  ASSIGN_OR_RETURN(auto record, store.read_record(key));
  ASSIGN_OR_RETURN(const bool is_published, record ? store.is_published(*record) : false);
  if (is_published) return std::move(*record);
  const bool is_cancelled = record && !record->release;
  return make_error(is_cancelled ? ErrorCode::Conflict : ErrorCode::NotFound, R"(file ID "{}" of tenant "{}" {})",
                    key.file_id, key.tenant, is_cancelled ? "was cancelled" : "has not been released");
}

}  // namespace crossflow
