#include "ground/releases/record_compaction.hpp"

#include <utility>

#include "base/core/field_parser.hpp"
#include "base/core/timestamp.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/ledger/rollback_detection/file_id_marks.hpp"
#include "ground/ledger/rollback_detection/store_check.hpp"
#include "ground/ledger/store_backends/directory_publisher.hpp"
#include "ground/ledger/store_backends/record_pack.hpp"

namespace crossflow {
namespace {

/// Each line is "NUMBER CHAIN": the last packed entry of a chain of the history or of a log.
constexpr const char* kCursorKey = "compaction/cursor";
/// Bounds the memory. A step must fill several packs of each tenant.
constexpr std::size_t kStepBytes = 32 << 20;

class RecordCompaction {
 public:
  RecordCompaction(StoreBackend& backend, StoreCheck& check, const std::function<bool(WallTime)>& is_recent)
      : backend_(backend), check_(check), is_recent_(is_recent) {}

  Result<std::uint64_t> compact_store() {
    ASSIGN_OR_RETURN(const auto cursor, backend_.read_record(kCursorKey));
    std::string_view lines = cursor ? *cursor : std::string_view();
    for (std::uint64_t number = 0; take_number(lines, ' ', number);)
      cursor_[std::string(take_field(lines, '\n'))] = number;

    ASSIGN_OR_RETURN(const auto directories, list_history_directories(backend_));
    for (const HistoryDirectory& directory : directories) {
      RETURN_IF_ERROR(add_chain(std::bind_front(&HistoryDirectory::get_entry_key, directory),
                                std::bind_front(&RecordCompaction::add_listed_files, this)));
    }
    const auto is_old_log_entry = [&](std::string_view text) -> Result<bool> {
      return !is_recent_(parse_timestamp(std::string(take_field(text, ' '))).value_or(WallTime()));
    };
    ASSIGN_OR_RETURN(const auto tenants, list_log_tenants(backend_));
    for (const std::string& tenant : tenants) {
      ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend_, tenant));
      for (const LogChain& entry : chains)
        RETURN_IF_ERROR(add_chain(std::bind_front(get_log_key, tenant, entry.chain), is_old_log_entry));
    }
    RETURN_IF_ERROR(finish_step());
    return packed_count_;
  }

 private:
  /// Adds the entries after the cursor, until one is absent or `accept_entry` returns false for its text.
  Result<> add_chain(const std::function<std::string(std::uint64_t)>& get_entry_key,
                     const std::function<Result<bool>(std::string_view)>& accept_entry) {
    const std::string chain_name = get_entry_key(0);
    for (std::uint64_t& number = cursor_[chain_name];;) {
      std::string key = get_entry_key(number + 1);
      ASSIGN_OR_RETURN(auto text, backend_.read_record(key));
      ASSIGN_OR_RETURN(const bool is_accepted, text ? accept_entry(*text) : false);
      if (!is_accepted) return {};
      add_record({std::move(key), std::move(*text)});
      ++number;
      if (step_bytes_ >= kStepBytes) RETURN_IF_ERROR(finish_step());
    }
  }

  /// Adds the ledger record, the proof and the mark of each new file of a history entry, unless one file is recent.
  Result<bool> add_listed_files(std::string_view entry_text) {
    const HistoryEntry entry = parse_history_entry(entry_text).value_or(HistoryEntry());
    std::vector<StoreRecord> records;
    for (const HistoryFile& file : entry.get_new_files()) {
      ASSIGN_OR_RETURN(auto text, backend_.read_record(get_ledger_record_key(file.key)));
      // `releases verify` reports a lost or damaged record, and an operator may replace it.
      const Result<LedgerRecord> record = parse_ledger_record(text.value_or(""));
      if (!record) continue;
      if (record->release && is_recent_(record->release->release_time)) return false;
      records.push_back({get_ledger_record_key(file.key), std::move(*text)});
      for (std::string key : {get_mark_key(file.key), get_proof_key(get_released_attempt(*record))}) {
        ASSIGN_OR_RETURN(text, backend_.read_record(key));
        if (text) records.push_back({std::move(key), std::move(*text)});
      }
    }
    for (StoreRecord& record : records) add_record(std::move(record));
    return true;
  }

  void add_record(StoreRecord record) {
    step_bytes_ += record.key.size() + record.text.size();
    records_.push_back(std::move(record));
  }

  Result<> finish_step() {
    if (records_.empty()) return {};
    packed_count_ += records_.size();
    step_bytes_ = 0;
    // The records of one store must not be written to another, or to a restored one.
    RETURN_IF_ERROR(check_.check_store());
    RETURN_IF_ERROR(pack_records(backend_, std::exchange(records_, {})));
    std::string cursor;
    for (const auto& [chain_name, number] : cursor_) cursor += fmt::format("{} {}\n", number, chain_name);
    RETURN_IF_ERROR(check_.check_store());
    return backend_.replace_record(kCursorKey, cursor);
  }

  StoreBackend& backend_;
  StoreCheck& check_;
  const std::function<bool(WallTime)>& is_recent_;
  std::map<std::string, std::uint64_t> cursor_;  // Includes the entries in records_.
  std::vector<StoreRecord> records_;
  std::size_t step_bytes_ = 0;
  std::uint64_t packed_count_ = 0;
};

}  // namespace

Result<std::uint64_t> compact_records(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent) {
  ASSIGN_OR_RETURN(const auto check, StoreCheck::open(backend));
  return RecordCompaction(backend, *check, is_recent).compact_store();
}

std::function<bool(WallTime)> make_recency_test(WallTime now, Duration age) {
  return [now, age](WallTime time) { return time > now - age && time < now + age; };
}

}  // namespace crossflow
