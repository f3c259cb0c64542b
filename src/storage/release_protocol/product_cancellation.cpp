#include "storage/release_protocol/product_cancellation.hpp"

#include "crypto/sha256.hpp"
#include "storage/naming/product_metadata.hpp"
#include "storage/release_protocol/ledger.hpp"

namespace crossflow {
namespace {

/// Holds an empty record TENANT/PRODUCT_HASH.FILE_ID for each announced file.
constexpr const char* kAnnouncementArea = "product-commits";
constexpr std::size_t kHashDigitCount = 32;

std::string get_announcement_directory(const std::string& tenant) {
  return fmt::format("{}/{}", kAnnouncementArea, tenant);
}

std::string hash_product_id(const std::string& product_id) {
  return to_hex(compute_sha256(as_byte_view(product_id))).substr(0, kHashDigitCount);
}

std::string get_cancellation_key(const FileKey& product) {
  return fmt::format("{}/.products/{}.{}", kLedgerArea, product.tenant, hash_product_id(product.file_id));
}

std::optional<FileKey> parse_announcement(const std::string& tenant, const std::string& name) {
  FileKey key{tenant, name.substr(std::min(name.size(), kHashDigitCount + 1))};
  return validate_file_key(key) ? std::optional(std::move(key)) : std::nullopt;
}

}  // namespace

Result<> cancel_product(DeliveryStore& store, const FileKey& product) {
  RETURN_IF_ERROR(validate_file_key(product));
  const std::string key = get_cancellation_key(product);
  const std::string product_hash = hash_product_id(product.file_id);
  BatchResults results(store.get_store_count());
  results.apply_step([&](std::size_t index) -> Result<> {
    std::vector<std::string> names;
    const auto record_and_list = [&](StoreBackend& backend) -> Result<> {
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend.create_record(key, product.file_id + '\n')));
      RETURN_IF_ERROR(backend.sync_records(get_parent_path(key)));  // Another creator may have crashed first.
      ASSIGN_OR_RETURN(names, backend.list_entries(get_announcement_directory(product.tenant)));
      return {};
    };
    RETURN_IF_ERROR(store.get_store(index).access_records(record_and_list));
    for (const std::string& name : names) {
      const std::optional<FileKey> file = parse_announcement(product.tenant, name);
      if (file && name.starts_with(product_hash)) RETURN_IF_ERROR(store.cancel_file({*file}));
    }
    return {};
  });
  return results.get_first_failure();
}

Result<std::vector<std::string>> announce_product_files(StoreBackend& backend, std::span<LedgerRecord* const> records) {
  std::map<FileKey, std::vector<LedgerRecord*>> members;
  std::vector<StoreRecord> announcements;
  for (LedgerRecord* record : records) {
    if (!record->release) continue;
    const auto product_id = record->release->metadata.find(kProductIdKey);
    if (product_id == record->release->metadata.end() || !validate_file_id(product_id->second)) continue;
    const auto& [tenant, file_id] = record->key.file;
    members[{tenant, product_id->second}].push_back(record);
    announcements.push_back(
        {fmt::format("{}/{}.{}", get_announcement_directory(tenant), hash_product_id(product_id->second), file_id)});
  }
  std::vector<std::string> keys;
  if (announcements.empty()) return keys;
  const BatchResults created = backend.create_records(announcements);
  for (std::size_t index = 0; index < announcements.size(); ++index) {
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
    keys.push_back(std::move(announcements[index].key));
  }
  for (const auto& [product, product_records] : members) {
    const std::string key = get_cancellation_key(product);
    ASSIGN_OR_RETURN(const bool is_cancelled, backend.has_entry(key));
    if (!is_cancelled) continue;
    for (LedgerRecord* record : product_records) *record = {.key = record->key};
  }
  return keys;
}

Result<> collect_product_announcements(StoreBackend& backend) {
  ASSIGN_OR_RETURN(const auto tenants, backend.list_entries(kAnnouncementArea));
  for (const std::string& tenant : tenants) {
    const std::string directory = get_announcement_directory(tenant);
    ASSIGN_OR_RETURN(const auto names, backend.list_entries(directory));
    for (const std::string& name : names) {
      const std::optional<FileKey> file = parse_announcement(tenant, name);
      if (file && backend.has_entry(get_ledger_record_key(*file)) == true)
        RETURN_IF_ERROR(backend.remove_record(fmt::format("{}/{}", directory, name)));
    }
  }
  return {};
}

}  // namespace crossflow
