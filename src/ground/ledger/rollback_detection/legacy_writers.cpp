#include "ground/ledger/rollback_detection/legacy_writers.hpp"

#include <map>

#include "ground/ledger/release_protocol/ledger.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxSearchedEntryCount = 256;

}  // namespace

Result<std::vector<LedgerRecord>> read_last_releases(StoreBackend& backend, const HistoryDirectory& directory) {
  ASSIGN_OR_RETURN(const std::uint64_t head, find_history_head(backend, directory));
  std::vector<LedgerRecord> records;
  for (std::uint64_t count = 0; records.empty() && count < std::min(head, kMaxSearchedEntryCount); ++count) {
    ASSIGN_OR_RETURN(const auto entry, read_history_entry(backend, directory, head - count));
    if (!entry) break;
    for (const HistoryFile& file : entry->get_new_files()) {
      ASSIGN_OR_RETURN(const auto text, backend.read_record(get_ledger_record_key(file.key)));
      Result<LedgerRecord> record = parse_ledger_record(text.value_or(""));
      if (record && record->release) records.push_back(std::move(*record));
    }
  }
  return records;
}

Result<LegacyWriters> find_legacy_writers(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent,
                                          const SignerLookup& find_unseen_signer) {
  LegacyWriters writers;
  std::map<std::string, LedgerRecord> latest_records;  // By signer.
  ASSIGN_OR_RETURN(const auto directories, list_history_directories(backend));
  for (const HistoryDirectory& directory : directories) {
    ASSIGN_OR_RETURN(const auto records, read_last_releases(backend, directory));
    for (const LedgerRecord& record : records) {
      const WallTime release_time = record.release->release_time;
      if (!record.log_position && is_recent(release_time)) return LegacyWriters{.has_recent_release = true};
      const std::optional<std::string> name = find_unseen_signer(record);
      if (!name) continue;
      LedgerRecord& latest_record = latest_records.try_emplace(*name, record).first->second;
      if (latest_record.release->release_time < release_time) latest_record = record;
    }
  }
  for (const auto& [name, record] : latest_records) {
    if (!record.log_position) writers.names.push_back(name);
  }
  return writers;
}

}  // namespace crossflow
