#include "ground/ledger/rollback_detection/log_end_check.hpp"

#include <set>

#include "ground/ledger/release_protocol/ledger.hpp"

namespace crossflow {
namespace {

/// Concurrent jobs can reach the history and the log in different orders.
constexpr std::size_t kCheckedFileCount = 32;
/// Under load one job has more files than that. Its files share a log position, so this counts jobs.
constexpr std::size_t kCheckedPositionCount = 8;
/// Unless the comparison keeps finding releases.
constexpr std::size_t kMaxCheckedFileCount = 512;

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
  return &(scans_[session] = {*directory, head, head, {}, kCheckedFileCount});
}

Result<std::uint64_t> LogEndCheck::find_compared_head(const HistoryChain& chain) {
  bool is_complete = true;
  return ignore_permanent_error(open_scan(chain).map([](const Scan* scan) { return scan->head; }), is_complete);
}

Result<> LogEndCheck::advance_scan(Scan& scan, const std::string& tenant, std::uint64_t checked_number) {
  while (scan.next_number > checked_number && scan.last_files[tenant].size() < scan.max_file_count) {
    ASSIGN_OR_RETURN(const auto entry, read_history_entry(backend_, scan.directory, scan.next_number));
    if (!entry)
      return make_error(ErrorCode::Corrupt, "{} is missing or damaged", scan.directory.get_entry_key(scan.next_number));
    for (auto file = entry->files.rbegin(); file != entry->files.rend(); ++file) {
      std::vector<HistoryFile>& files = scan.last_files[file->key.tenant];
      if (files.size() < scan.max_file_count) files.push_back(*file);
    }
    scan.next_number -= entry->span;
  }
  return {};
}

Result<UnloggedReleases> LogEndCheck::find_unlogged_releases(const std::string& tenant, const HistoryChain& chain,
                                                             std::uint64_t last_number) {
  bool is_complete = true;
  ASSIGN_OR_RETURN(Scan* const scan, ignore_permanent_error(open_scan(chain), is_complete));
  if (!is_complete) return UnloggedReleases{.is_complete = false};
  ASSIGN_OR_RETURN(UnloggedReleases unlogged, compare_last_files(*scan, tenant, chain, last_number));
  bool has_grown = !unlogged.releases.empty();
  for (Scan last_scan = {.last_files = {{tenant, scan->last_files[tenant]}}, .max_file_count = kCheckedFileCount};
       last_scan.last_files[tenant].size() == last_scan.max_file_count &&
       (has_grown ||
        (unlogged.position_count < kCheckedPositionCount && last_scan.max_file_count < kMaxCheckedFileCount));) {
    last_scan = {scan->directory, scan->head, scan->head, {}, 2 * last_scan.max_file_count};
    ASSIGN_OR_RETURN(UnloggedReleases longer, compare_last_files(last_scan, tenant, chain, last_number));
    has_grown = longer.releases.size() > unlogged.releases.size();
    // An earlier gap cannot explain the releases that a shorter comparison has found.
    if (unlogged.releases.empty()) unlogged.has_gap = longer.has_gap;
    if (has_grown) unlogged.releases = std::move(longer.releases);
    unlogged.head = std::max(unlogged.head, longer.head);
    unlogged.position_count = longer.position_count;
    unlogged.is_complete &= longer.is_complete;
  }
  return unlogged;
}

Result<UnloggedReleases> LogEndCheck::compare_last_files(Scan& scan, const std::string& tenant,
                                                         const HistoryChain& chain, std::uint64_t last_number) {
  UnloggedReleases unlogged;
  bool& is_complete = unlogged.is_complete;
  RETURN_IF_ERROR(ignore_permanent_error(advance_scan(scan, tenant, checked_heads_[chain]), is_complete));
  const std::vector<HistoryFile>& files = scan.last_files[tenant];
  std::vector<std::optional<LedgerRecord>> records(files.size());
  const auto read_release = [&](std::size_t index) -> Result<> {
    ASSIGN_OR_RETURN(auto record, Ledger(backend_).read_record(files[index].key));
    if (!record || !record->log_position || record->log_position->chain != chain) return {};
    if (!record->release || make_history_file(*record) != files[index]) return {};
    // The history also lists the unpublished file whose ID has caused a conflict.
    ASSIGN_OR_RETURN(const bool is_published, backend_.is_published(get_released_attempt(*record)));
    if (is_published) records[index] = std::move(record);
    return {};
  };
  const BatchResults results = run_in_parallel(files.size(), read_release, backend_.get_max_caller_count());
  std::map<std::string, LedgerRecord> releases;  // By file ID.
  std::set<std::uint64_t> entry_counts;
  for (std::size_t index = 0; index < files.size(); ++index) {
    RETURN_IF_ERROR(ignore_permanent_error(results[index], is_complete));
    const std::optional<LedgerRecord>& record = records[index];
    if (!record) continue;
    releases[record->key.file.file_id] = *record;
    entry_counts.insert(record->log_position->entry_count);
  }
  unlogged.position_count = entry_counts.size();
  if (releases.empty()) return unlogged;
  const std::uint64_t entry_count = *entry_counts.begin();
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
  if (const std::uint64_t head = reader.get_cursor().at(chain); head > entry_count) unlogged.head = head;
  for (auto& [file_id, record] : releases) unlogged.releases.push_back(std::move(record));
  return unlogged;
}

}  // namespace crossflow
