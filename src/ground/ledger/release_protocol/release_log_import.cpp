#include "ground/ledger/release_protocol/release_log_import.hpp"

#include "base/crypto/sha256.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"

namespace crossflow {
namespace {

constexpr int kStepPageCount = 64;
constexpr std::size_t kStepFileCount = 4096;

/// A backup of a running store can have the head and end records of entries that neither its log nor its ledger has.
Result<> remove_records_of_absent_entries(StoreBackend& backend, const std::string& tenant) {
  ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend, tenant));
  for (const LogChain& entry : chains) {
    const auto remove_unless_present = [&](const std::string& key, std::uint64_t number) -> Result<bool> {
      ASSIGN_OR_RETURN(const bool has_entry,
                       number == 0 ? true : backend.has_entry(get_log_key(tenant, entry.chain, number)));
      if (has_entry) return false;
      RETURN_IF_ERROR(backend.remove_record(key));
      return backend.sync_records(get_parent_path(key)).map([] { return true; });
    };
    ASSIGN_OR_RETURN(const LogHead head, read_log_head(backend, tenant, entry.chain));
    for (const std::uint64_t base_number : {std::uint64_t{0}, head.base_number})
      RETURN_IF_ERROR(remove_unless_present(get_log_head_key(tenant, entry.chain, base_number), head.number));
    // The end records of a chain have consecutive numbers. Each can precede its own entry, but not the one before.
    for (std::uint64_t number = entry.end_number.value_or(0); number > 0; --number) {
      const std::string key = get_log_end_key(tenant, entry.chain, number);
      ASSIGN_OR_RETURN(const bool has_record, backend.has_entry(key));
      ASSIGN_OR_RETURN(const bool is_removed, has_record ? remove_unless_present(key, number - 1) : false);
      if (!is_removed) break;
    }
  }
  return {};
}

}  // namespace

Result<> ReleaseLogImport::start_import(std::uint64_t store_id, const std::string& copy_id, NodeId node,
                                        bool has_earlier_session) {
  const std::string store_key = get_log_import_key(store_id);
  const std::string node_key = fmt::format("{}-{}", store_key, node);
  const std::string copy_key = fmt::format("{}-copy-{:.16}", store_key, to_hex(compute_sha256(as_byte_view(copy_id))));
  const std::string heads_key = copy_key + "-heads";  // An earlier version writes copy_key, but keeps stale heads.
  ASSIGN_OR_RETURN(is_new_copy_, copy_id.empty() ? false : backend_.has_entry(heads_key).map(std::logical_not()));
  ASSIGN_OR_RETURN(const bool has_node_imported, backend_.has_entry(node_key));
  if (has_node_imported && !is_new_copy_) return {};
  completion_keys_ = {node_key, store_key};
  if (is_new_copy_) completion_keys_.insert(completion_keys_.end(), {heads_key, copy_key});
  ASSIGN_OR_RETURN(const bool is_store_imported, backend_.has_entry(store_key));
  if (!is_store_imported || has_earlier_session || is_new_copy_) {
    ASSIGN_OR_RETURN(remaining_tenants_, store_.list_tenants());
  }
  is_running_ = !remaining_tenants_.empty();
  return {};
}

Result<> ReleaseLogImport::advance_import() {
  for (; !remaining_tenants_.empty(); remaining_tenants_.pop_back()) {
    ASSIGN_OR_RETURN(const bool is_complete, advance_tenant(remaining_tenants_.back()));
    if (!is_complete) return {};
    reader_.reset();
  }
  is_running_ = false;
  for (; !completion_keys_.empty(); completion_keys_.pop_back())
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(completion_keys_.back(), "\n")));
  return {};
}

Result<bool> ReleaseLogImport::advance_tenant(const std::string& tenant) {
  if (!reader_) {
    if (is_new_copy_) RETURN_IF_ERROR(remove_records_of_absent_entries(backend_, tenant));
    ASSIGN_OR_RETURN(const auto file_ids, store_.list_file_ids(tenant));
    RETURN_IF_ERROR(backend_.sync_records(fmt::format("{}/{}", kLedgerArea, tenant)));
    unlogged_ids_ = {file_ids.begin(), file_ids.end()};
    reader_.emplace(backend_, tenant, HistoryHeads(), backend_.get_max_caller_count());
  }
  for (int page_count = 1;; ++page_count) {
    ReleaseLogPage page;
    const Result<> result = reader_->extend_page(page);
    for (const LedgerRecord& record : page.releases) unlogged_ids_.erase(record.key.file.file_id);
    RETURN_IF_ERROR(result);
    if (page.is_last) break;
    if (page_count == kStepPageCount) return false;
  }

  const auto end = std::next(unlogged_ids_.begin(), static_cast<int>(std::min(unlogged_ids_.size(), kStepFileCount)));
  const std::vector<std::string> file_ids(unlogged_ids_.begin(), end);
  std::vector<std::optional<LedgerRecord>> records(file_ids.size());
  const auto read_release = [&](std::size_t index) -> Result<> {
    auto record = store_.read_record({tenant, file_ids[index]});
    // `releases verify` reports a damaged record. It must not stop the others.
    if (!record && (record.error().code == ErrorCode::Unavailable || record.error().code == ErrorCode::Io))
      return tl::make_unexpected(record.error());
    if (!record || !*record || (log_.has_position(**record) && !is_new_copy_)) return {};
    ASSIGN_OR_RETURN(const bool is_published, store_.is_published(**record));
    // Nothing else would log an unresolved file that turns out to be published. Until then, readers omit it.
    ASSIGN_OR_RETURN(const bool is_marked,
                     is_published ? false : backend_.has_entry(get_unresolved_key((*record)->key.file)));
    if (is_published || (is_marked && (*record)->release)) records[index] = std::move(*record);
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(file_ids.size(), read_release, backend_.get_max_caller_count()).get_first_failure());
  std::vector<const LedgerRecord*> releases;
  for (const auto& record : records) {
    if (record) releases.push_back(&*record);
  }
  HistoryHeads cursor = reader_->get_cursor();
  RETURN_IF_ERROR(log_.log_releases(releases, cursor[log_.get_import_chain()]).get_first_failure());
  unlogged_ids_.erase(unlogged_ids_.begin(), end);
  return unlogged_ids_.empty();
}

}  // namespace crossflow
