#include "releases/log_end_check.hpp"

#include <map>

#include "storage/release_protocol/ledger.hpp"
#include "storage/rollback_detection/store_history.hpp"

namespace crossflow {
namespace {

/// Concurrent jobs can reach the history and the log in different orders.
constexpr std::size_t kCheckedFileCount = 32;

template <typename T>
Result<T> ignore_permanent_error(Result<T> result) {
  return result || result.error().code == ErrorCode::Unavailable ? std::move(result) : T();
}

Result<std::vector<HistoryFile>> list_last_files(StoreBackend& backend, const std::string& tenant,
                                                 const HistoryChain& chain) {
  ASSIGN_OR_RETURN(const auto directories, list_history_directories(backend));
  // A session's later log chains have other nonces.
  const auto directory = std::ranges::find_if(directories, [&](const HistoryDirectory& other) {
    return other.chain.node == chain.node && other.chain.start_time_ms == chain.start_time_ms;
  });
  std::vector<HistoryFile> files;
  if (directory == directories.end()) return files;
  ASSIGN_OR_RETURN(std::uint64_t number, find_history_head(backend, *directory));
  while (number > 0 && files.size() < kCheckedFileCount) {
    ASSIGN_OR_RETURN(const auto entry, read_history_entry(backend, *directory, number));
    if (!entry) break;
    for (auto file = entry->files.rbegin(); file != entry->files.rend() && files.size() < kCheckedFileCount; ++file) {
      if (file->key.tenant == tenant) files.push_back(*file);
    }
    number -= entry->span;
  }
  return files;
}

}  // namespace

Result<std::map<std::string, WallTime>> find_unlogged_last_releases(StoreBackend& backend, const std::string& tenant,
                                                                    const HistoryChain& chain) {
  ASSIGN_OR_RETURN(const auto files, ignore_permanent_error(list_last_files(backend, tenant, chain)));
  std::map<std::string, WallTime> unlogged_ids;
  std::uint64_t entry_count = UINT64_MAX;
  for (const HistoryFile& file : files) {
    ASSIGN_OR_RETURN(const auto record, ignore_permanent_error(Ledger(backend).read_record(file.key)));
    if (!record || !record->log_position || record->log_position->chain != chain) continue;
    if (!record->release || make_history_file(*record) != file) continue;
    // The history also lists the unpublished file whose ID has caused a conflict.
    ASSIGN_OR_RETURN(const bool is_published,
                     ignore_permanent_error(backend.is_published(get_released_attempt(*record))));
    if (!is_published) continue;
    unlogged_ids[file.key.file_id] = record->release->release_time;
    entry_count = std::min(entry_count, record->log_position->entry_count);
  }
  if (unlogged_ids.empty()) return unlogged_ids;
  ReleaseLogReader reader(backend, tenant, {{chain, entry_count}}, /*thread_count=*/1);
  reader.set_limit({{chain, UINT64_MAX}}, {});
  for (bool has_more = true; has_more;) {
    ReleaseLogPage page;
    ASSIGN_OR_RETURN(const bool is_read, ignore_permanent_error(reader.extend_page(page).map([] { return true; })));
    // Each reader of the chain reports that itself.
    if (!is_read || !page.losses.empty()) return std::map<std::string, WallTime>();
    for (const LedgerRecord& record : page.releases) unlogged_ids.erase(record.key.file.file_id);
    has_more = !page.is_last;
  }
  return unlogged_ids;
}

}  // namespace crossflow
