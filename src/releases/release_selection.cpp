#include "releases/release_selection.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/json_text.hpp"
#include "releases/store_audit.hpp"
#include "storage/release_protocol/ledger.hpp"
#include "storage/store_backends/open_store.hpp"

namespace crossflow {

Result<std::unique_ptr<DeliveryStore>> open_selected_store(const ReleaseOptions& options) {
  if (options.stores.empty()) {
    return make_error(ErrorCode::InvalidArgument, "name the delivery store with --store or CROSSFLOW_STORE");
  }
  return open_delivery_store(options.stores, {.is_read_only = true});
}

Result<> visit_selected_keys(const ReleaseOptions& options,
                             const std::function<Result<>(std::span<const FileKey>)>& visit) {
  constexpr std::size_t kBatchKeyCount = 256;
  std::vector<FileKey> keys;
  if (!options.file_ids.empty()) {
    if (!options.tenant) return make_error(ErrorCode::InvalidArgument, "a file ID needs --tenant");
    for (const std::string& file_id : options.file_ids) keys.push_back({*options.tenant, file_id});
    return visit(keys);
  }
  const auto visit_batch = [&] {
    std::ranges::sort(keys);
    return visit(std::exchange(keys, {}));
  };
  for (const std::string& location : options.stores) {
    ASSIGN_OR_RETURN(const auto backend, open_store_backend(location, {.is_read_only = true}));
    Ledger ledger(*backend);
    ASSIGN_OR_RETURN(const auto tenants, options.tenant ? std::vector{*options.tenant} : ledger.list_tenants());
    for (const std::string& tenant : tenants) {
      RETURN_IF_ERROR(ledger.visit_file_ids(tenant, [&](std::string_view file_id) {
        keys.push_back({tenant, std::string(file_id)});
        return keys.size() < kBatchKeyCount ? Result<>() : visit_batch();
      }));
    }
  }
  return visit_batch();
}

Result<LedgerRecord> read_published_record(DeliveryStore& store, const FileKey& key) {
  ASSIGN_OR_RETURN(auto record, store.read_record(key));
  ASSIGN_OR_RETURN(const bool is_published, record ? store.is_published(*record) : false);
  if (is_published) return std::move(*record);
  const bool is_cancelled = record && !record->release;
  return make_error(is_cancelled ? ErrorCode::Conflict : ErrorCode::NotFound, R"(file ID "{}" of tenant "{}" {})",
                    key.file_id, key.tenant, is_cancelled ? "was cancelled" : "has not been released");
}

std::string encode_located_record(const LedgerRecord& record, const std::string& location) {
  return encode_ledger_record(record).insert(1, fmt::format(R"("location":{},)", dump_json(nlohmann::json(location))));
}

Result<> add_ledger_losses(Result<> result, const ReleaseOptions& options) {
  if (options.file_ids.empty() || !result) RETURN_IF_ERROR(report_ledger_losses(options));
  return result;
}

}  // namespace crossflow
