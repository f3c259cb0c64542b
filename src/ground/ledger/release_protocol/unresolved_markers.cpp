#include "ground/ledger/release_protocol/unresolved_markers.hpp"

#include "ground/ledger/release_protocol/ledger.hpp"

namespace crossflow {
namespace {

constexpr const char* kIndexArea = "unresolved";

std::string get_index_directory(const std::string& tenant) { return fmt::format("{}/{}", kIndexArea, tenant); }

}  // namespace

// No file ID starts with '.', so these are no ledger records.
std::string get_unresolved_key(const FileKey& key) {
  return fmt::format("{}/{}/.{}.unresolved", kLedgerArea, key.tenant, key.file_id);
}

std::string get_resolution_key(const Attempt& attempt) {
  return fmt::format("{}/{}/.{}.{}.resolution", kLedgerArea, attempt.file.tenant, attempt.file.file_id, attempt.id);
}

Result<> mark_unresolved(StoreBackend& backend, const Attempt& attempt) {
  ASSIGN_OR_RETURN(const std::string copy_id, backend.read_copy_id());
  ASSIGN_OR_RETURN(const auto marked_copy_id, read_unresolved_marker(backend, attempt));
  if (marked_copy_id == copy_id) return {};
  RETURN_IF_ERROR(backend.replace_record(get_index_directory(attempt.file.tenant) + "/" + attempt.file.file_id, ""));
  return backend.replace_record(get_unresolved_key(attempt.file), attempt.id + " " + copy_id);
}

Result<> remove_obsolete_unresolved_marker(StoreBackend& backend, const Attempt& attempt) {
  const std::string key = get_unresolved_key(attempt.file);
  ASSIGN_OR_RETURN(const bool is_marked, backend.has_entry(key));
  ASSIGN_OR_RETURN(const bool is_obsolete, is_marked ? backend.is_published(attempt) : false);
  if (!is_obsolete) return {};
  RETURN_IF_ERROR(backend.remove_record(key));
  return backend.sync_records(fmt::format("{}/{}", kLedgerArea, attempt.file.tenant));
}

Result<std::optional<std::string>> read_unresolved_marker(StoreBackend& backend, const Attempt& attempt) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(get_unresolved_key(attempt.file)));
  if (!text || !text->starts_with(attempt.id + " ")) return std::nullopt;
  return text->substr(attempt.id.size() + 1);
}

Result<LoggedReleaseState> read_logged_release_state(DeliveryStore& store, const LedgerRecord& record) {
  LoggedReleaseState state = LoggedReleaseState::Published;
  const auto read_state = [&](StoreBackend& backend) -> Result<> {
    const Attempt attempt = get_released_attempt(record);
    ASSIGN_OR_RETURN(const bool is_marked, backend.has_entry(get_unresolved_key(attempt.file)));
    ASSIGN_OR_RETURN(const bool is_published, is_marked ? backend.is_published(attempt) : true);
    if (is_published) return {};
    ASSIGN_OR_RETURN(const auto resolution, backend.read_record(get_resolution_key(attempt)));
    state = resolution.value_or("") == kLostResolution ? LoggedReleaseState::Abandoned : LoggedReleaseState::Unresolved;
    return {};
  };
  RETURN_IF_ERROR(store.get_store(store.get_store_index(record.key.file)).access_records(read_state));
  return state;
}

Result<std::set<std::string>> list_unpublished_marked_ids(DeliveryStore& store, const std::string& tenant) {
  std::set<std::string> file_ids;
  const auto add_files = [&](StoreBackend& backend) -> Result<> {
    ASSIGN_OR_RETURN(const auto names, backend.list_entries(get_index_directory(tenant)));
    for (const std::string& file_id : names) {
      ASSIGN_OR_RETURN(const auto record, Ledger(backend).read_record({tenant, file_id}));
      if (!record || !record->release) continue;
      ASSIGN_OR_RETURN(const bool is_published, backend.is_published(get_released_attempt(*record)));
      if (!is_published) file_ids.insert(file_id);
    }
    return {};
  };
  for (std::size_t index = 0; index < store.get_store_count(); ++index)
    RETURN_IF_ERROR(store.get_store(index).access_records(add_files));
  return file_ids;
}

Result<std::vector<FileKey>> list_marked_keys(StoreBackend& backend) {
  ASSIGN_OR_RETURN(const auto tenants, backend.list_entries(kIndexArea));
  std::vector<FileKey> keys;
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(auto file_ids, backend.list_entries(get_index_directory(tenant)));
    for (std::string& file_id : file_ids) keys.push_back({tenant, std::move(file_id)});
  }
  return keys;
}

}  // namespace crossflow
