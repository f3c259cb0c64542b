#include "ground/ledger/release_protocol/product_cancellation.hpp"

#include <set>

#include "base/crypto/sha256.hpp"
#include "base/naming/product_metadata.hpp"
#include "ground/ledger/release_protocol/history_event.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"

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

std::optional<std::string> find_product_id(const LedgerRecord& record) {
  if (!record.release) return std::nullopt;
  const auto entry = record.release->metadata.find(kProductIdKey);
  if (entry == record.release->metadata.end() || !validate_file_id(entry->second)) return std::nullopt;
  return entry->second;
}

/// Returns the files of `product` whose commit or publication has begun, and may not have ended. It reads the areas in
/// the order in which a file passes them.
Result<std::set<FileKey>> list_unsettled_files(StoreBackend& backend, const FileKey& product) {
  const std::string product_hash = hash_product_id(product.file_id);
  std::set<FileKey> files;
  ASSIGN_OR_RETURN(auto names, backend.list_entries(get_announcement_directory(product.tenant)));
  for (const std::string& name : names) {
    const std::optional<FileKey> file = parse_announcement(product.tenant, name);
    if (file && name.starts_with(product_hash)) files.insert(*file);
  }
  for (const std::string_view area : {kStagingArea, kPublicationArea}) {
    ASSIGN_OR_RETURN(names, backend.list_entries(fmt::format("{}/{}", area, product.tenant)));
    for (const std::string& name : names) {
      const FileKey file{product.tenant, name.substr(0, name.rfind('.'))};
      if (!validate_file_key(file)) continue;
      const auto record = Ledger(backend).read_record(file);
      if (!record && record.error().code == ErrorCode::Corrupt) continue;  // No node publishes its attempt.
      RETURN_IF_ERROR(record);
      if (*record && find_product_id(**record) == product.file_id) files.insert(file);
    }
  }
  return files;
}

}  // namespace

Result<> cancel_product(DeliveryStore& store, const FileKey& product) {
  RETURN_IF_ERROR(validate_file_key(product));
  const std::string key = get_cancellation_key(product);
  BatchResults results(store.get_store_count());
  results.apply_step([&](std::size_t index) -> Result<> {
    std::set<FileKey> files;
    const auto record_and_list = [&](StoreBackend& backend) -> Result<> {
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend.create_record(key, product.file_id + '\n')));
      RETURN_IF_ERROR(backend.sync_records(get_parent_path(key)));  // Another creator may have crashed first.
      ASSIGN_OR_RETURN(files, list_unsettled_files(backend, product));
      return {};
    };
    RETURN_IF_ERROR(store.get_store(index).access_records(record_and_list));
    Result<> first_failure = advance_history(store, index, key);
    for (const FileKey& file : files) {
      const Result<LedgerRecord> record = store.cancel_file({file});
      if (!record && first_failure) first_failure = tl::make_unexpected(record.error());
    }
    return first_failure;
  });
  return results.get_first_failure();
}

Result<std::vector<std::string>> announce_product_files(StoreBackend& backend, std::span<LedgerRecord* const> records) {
  std::map<FileKey, std::vector<LedgerRecord*>> members;
  std::vector<StoreRecord> announcements;
  for (LedgerRecord* record : records) {
    const std::optional<std::string> product_id = find_product_id(*record);
    if (!product_id) continue;
    const auto& [tenant, file_id] = record->key.file;
    members[{tenant, *product_id}].push_back(record);
    announcements.push_back(
        {fmt::format("{}/{}.{}", get_announcement_directory(tenant), hash_product_id(*product_id), file_id)});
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
