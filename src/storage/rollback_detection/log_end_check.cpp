#include "storage/rollback_detection/log_end_check.hpp"

#include "storage/release_protocol/ledger.hpp"

namespace crossflow {
namespace {

/// Concurrent jobs can reach the history and the log in different orders.
constexpr std::size_t kCheckedFileCount = 32;

/// Clears `is_complete` after an error. Returns a default value in place of any error but Unavailable.
template <typename T>
Result<T> ignore_permanent_error(Result<T> result, bool& is_complete) {
  is_complete &= result.has_value();
  return result || result.error().code == ErrorCode::Unavailable ? std::move(result) : Result<T>();
}

}  // namespace

Result<LogEndCheck::Scan*> LogEndCheck::open_scan(const HistoryChain& chain) {
  // A session's later log chains have other nonces.
  const HistoryChain session{.node = chain.node, .start_time_ms = chain.start_time_ms};
  if (scans_.contains(session)) return &scans_[session];
  ASSIGN_OR_RETURN(const auto directories, list_history_directories(backend_));
  const auto directory = std::ranges::find_if(directories, [&](const HistoryDirectory& other) {
    return other.chain.node == chain.node && other.chain.start_time_ms == chain.start_time_ms;
  });
  if (directory == directories.end()) return &scans_[session];
  ASSIGN_OR_RETURN(const std::uint64_t head, find_history_head(backend_, *directory));
  return &(scans_[session] = {*directory, head, head});
}

Result<std::uint64_t> LogEndCheck::find_compared_head(const HistoryChain& chain) {
  bool is_complete = true;
  return ignore_permanent_error(open_scan(chain).map([](const Scan* scan) { return scan->head; }), is_complete);
}

Result<> LogEndCheck::advance_scan(Scan& scan, const std::string& tenant, std::uint64_t checked_number) {
  while (scan.next_number > checked_number && scan.last_files[tenant].size() < kCheckedFileCount) {
    ASSIGN_OR_RETURN(const auto entry, read_history_entry(backend_, scan.directory, scan.next_number));
    if (!entry)
      return make_error(ErrorCode::Corrupt, "{} is missing or damaged", scan.directory.get_entry_key(scan.next_number));
    for (auto file = entry->files.rbegin(); file != entry->files.rend(); ++file) {
      std::vector<HistoryFile>& files = scan.last_files[file->key.tenant];
      if (files.size() < kCheckedFileCount) files.push_back(*file);
    }
    scan.next_number -= entry->span;
  }
  return {};
}

Result<UnloggedReleases> LogEndCheck::find_unlogged_releases(const std::string& tenant, const HistoryChain& chain,
                                                             std::uint64_t last_number) {
  UnloggedReleases unlogged;
  bool& is_complete = unlogged.is_complete;
  ASSIGN_OR_RETURN(Scan* const scan, ignore_permanent_error(open_scan(chain), is_complete));
  if (!is_complete) return unlogged;
  RETURN_IF_ERROR(ignore_permanent_error(advance_scan(*scan, tenant, checked_heads_[chain]), is_complete));
  std::map<std::string, LedgerRecord> releases;  // By file ID.
  std::uint64_t entry_count = UINT64_MAX;
  for (const HistoryFile& file : scan->last_files[tenant]) {
    ASSIGN_OR_RETURN(const auto record, ignore_permanent_error(Ledger(backend_).read_record(file.key), is_complete));
    if (!record || !record->log_position || record->log_position->chain != chain) continue;
    if (!record->release || make_history_file(*record) != file) continue;
    // The history also lists the unpublished file whose ID has caused a conflict.
    ASSIGN_OR_RETURN(const bool is_published,
                     ignore_permanent_error(backend_.is_published(get_released_attempt(*record)), is_complete));
    if (!is_published) continue;
    releases[file.key.file_id] = *record;
    entry_count = std::min(entry_count, record->log_position->entry_count);
  }
  if (releases.empty()) return unlogged;
  ReleaseLogReader reader(backend_, tenant, {{chain, entry_count}}, /*thread_count=*/1);
  reader.set_limit({{chain, last_number}}, {});
  for (bool has_more = true; has_more;) {
    ReleaseLogPage page;
    ASSIGN_OR_RETURN(const bool is_read,
                     ignore_permanent_error(reader.extend_page(page).map([] { return true; }), is_complete));
    if (!is_read) return unlogged;
    for (const LedgerRecord& record : page.releases) releases.erase(record.key.file.file_id);
    unlogged.has_gap |= !page.losses.empty();
    has_more = !page.is_last;
  }
  for (auto& [file_id, record] : releases) unlogged.releases.push_back(std::move(record));
  return unlogged;
}

}  // namespace crossflow
