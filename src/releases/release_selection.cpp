#include "releases/release_selection.hpp"

#include <nlohmann/json.hpp>

#include "base/json_text.hpp"
#include "releases/store_audit.hpp"

namespace crossflow {

Result<std::unique_ptr<DeliveryStore>> open_selected_store(const ReleaseOptions& options) {
  if (options.stores.empty()) {
    return make_error(ErrorCode::InvalidArgument, "name the delivery store with --store or CROSSFLOW_STORE");
  }
  return open_delivery_store(options.stores, {.is_read_only = true});
}

Result<std::vector<FileKey>> list_selected_keys(DeliveryStore& store, const ReleaseOptions& options) {
  if (!options.file_ids.empty() && !options.tenant) {
    return make_error(ErrorCode::InvalidArgument, "a file ID needs --tenant");
  }
  ASSIGN_OR_RETURN(const auto tenants, options.tenant ? std::vector{*options.tenant} : store.list_tenants());
  std::vector<FileKey> keys;
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(auto file_ids, options.file_ids.empty() ? store.list_file_ids(tenant) : options.file_ids);
    for (std::string& file_id : file_ids) keys.push_back({tenant, std::move(file_id)});
  }
  return keys;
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

Result<> add_ledger_losses(Result<> result, DeliveryStore& store, const std::vector<FileKey>& keys,
                           const ReleaseOptions& options) {
  if (options.file_ids.empty()) {
    RETURN_IF_ERROR(report_ledger_losses(store, keys, options));
  } else if (!result) {
    RETURN_IF_ERROR(report_ledger_losses(store, {}, options));
  }
  return result;
}

}  // namespace crossflow
