#include "storage/store/release_log.hpp"

#include <set>

#include "base/field_parser.hpp"
#include "base/timestamp.hpp"
#include "storage/store/file_id_marks.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kPageReleaseCount = 1024;
constexpr std::uint64_t kMaxProbeDistance = 1024;
constexpr std::size_t kMaxReadAheadCount = 16;

std::string get_chain_name(const HistoryChain& chain) {
  return fmt::format("{}-{}-{}", chain.node, chain.start_time_ms, chain.nonce);
}

std::string get_log_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t number) {
  return fmt::format("{}/{}/{}-{:012}", kLogArea, tenant, get_chain_name(chain), number);
}

bool take_chain(std::string_view& name, HistoryChain& chain) {
  return take_number(name, '-', chain.node) && take_number(name, '-', chain.start_time_ms) &&
         take_number(name, '-', chain.nonce);
}

}  // namespace

std::string encode_release_log_entry(const ReleaseLogEntry& entry) {
  std::string text = fmt::format("{} {}\n", format_timestamp(entry.latest_release_time), entry.releases.size());
  for (const LedgerRecord& record : entry.releases) text += encode_ledger_record(record);
  return text;
}

Result<ReleaseLogEntry> parse_release_log_entry(std::string_view text) {
  ReleaseLogEntry entry;
  ASSIGN_OR_RETURN(entry.latest_release_time, parse_timestamp(std::string(take_field(text, ' '))));
  const std::string_view expected_count = take_field(text, '\n');
  while (!text.empty()) {
    ASSIGN_OR_RETURN(LedgerRecord record, parse_ledger_record(take_field(text, '\n')));
    if (record.release) entry.releases.push_back(std::move(record));
  }
  if (std::to_string(entry.releases.size()) == expected_count) return entry;
  return make_error(ErrorCode::Corrupt, "the entry has {} releases, expected {:?}", entry.releases.size(),
                    expected_count);
}

std::string ReleaseLogWriter::get_entry_key(std::uint64_t number) const { return get_log_key(tenant_, chain_, number); }

std::string ReleaseLogWriter::encode_entry(std::uint64_t /*number*/, const std::vector<LedgerRecord>& items) {
  for (const LedgerRecord& record : items)
    latest_release_time_ = std::max(latest_release_time_, record.release->release_time);
  return encode_release_log_entry({latest_release_time_, items});
}

Result<> ReleaseLogWriter::confirm_entry(std::uint64_t number, const Result<>& write_result) {
  if (!write_result || number > 1) return write_result;
  return get_backend().replace_record(fmt::format("{}/{}/{}", kLogChainArea, tenant_, get_chain_name(chain_)), "\n");
}

Result<> ReleaseLogReader::extend_page(ReleaseLogPage& page) {
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(fmt::format("{}/{}", kLogChainArea, tenant_)));
  std::set<HistoryChain> chains;
  for (std::string_view name : names) {
    if (HistoryChain chain; take_chain(name, chain)) chains.insert(chain);
  }
  // A chain enters the cursor only after its node's earlier ones have been read, so the oldest can leave it.
  for (const HistoryChain& chain : chains) {
    if (page.is_last && count_earlier_entries(cursor_, chain)) RETURN_IF_ERROR(read_chain(chain, cursor_[chain], page));
  }
  return {};
}

Result<> ReleaseLogReader::read_chain(const HistoryChain& chain, std::uint64_t& number, ReleaseLogPage& page) {
  if (start_time_ && number == 0) RETURN_IF_ERROR(skip_early_entries(chain, number));
  for (std::size_t read_count = 1; page.releases.size() < kPageReleaseCount;
       read_count = std::min(2 * read_count, kMaxReadAheadCount)) {
    std::vector<std::optional<Result<ReleaseLogEntry>>> entries(read_count);
    const auto read_entry = [&](std::size_t index) {
      return backend_.read_record(get_log_key(tenant_, chain, number + 1 + index)).map([&](const auto& text) {
        if (text) entries[index] = parse_release_log_entry(*text);
      });
    };
    RETURN_IF_ERROR(run_in_parallel(read_count, read_entry, thread_count_).get_first_failure());
    for (auto& entry : entries) {
      const std::string key = get_log_key(tenant_, chain, number + 1);
      if (!entry) {
        ASSIGN_OR_RETURN(const std::uint64_t gap_end, find_gap_end(chain, number));
        if (gap_end == number) return {};
        page.losses.push_back(fmt::format("{} log entries from {}", gap_end - number, key));
        number = gap_end;
        break;
      }
      ++number;
      if (!*entry) {
        page.losses.push_back(fmt::format("{}: {}", key, entry->error().message));
        continue;
      }
      for (LedgerRecord& record : (*entry)->releases) {
        if (record.key.file.tenant == tenant_ && record.release->release_time >= start_time_)
          page.releases.push_back(std::move(record));
      }
    }
  }
  page.is_last = false;
  return {};
}

Result<> ReleaseLogReader::skip_early_entries(const HistoryChain& chain, std::uint64_t& number) {
  const auto is_early = [&](std::uint64_t candidate) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto text, backend_.read_record(get_log_key(tenant_, chain, candidate)));
    if (!text) return false;
    return parse_timestamp(text->substr(0, text->find(' '))).value_or(WallTime::max()) < start_time_;
  };
  ASSIGN_OR_RETURN(number, find_last_number(number, is_early));
  return {};
}

Result<bool> ReleaseLogReader::may_have_gap(const HistoryChain& chain, std::uint64_t number) {
  if (number == 0) return true;  // A chain is named only after its first entry.
  if (checked_ends_[chain] == number) return false;
  // An expiry rule would have removed the last entry that was read, too.
  ASSIGN_OR_RETURN(const bool has_last_entry, backend_.has_entry(get_log_key(tenant_, chain, number)));
  if (!has_last_entry) return true;
  for (std::uint64_t distance = 2; distance <= (checked_ends_[chain] == 0 ? kMaxProbeDistance : 2); distance *= 2) {
    ASSIGN_OR_RETURN(const bool has_later_entry, backend_.has_entry(get_log_key(tenant_, chain, number + distance)));
    if (has_later_entry) return backend_.has_entry(get_log_key(tenant_, chain, number + 1)).map(std::logical_not());
  }
  return false;
}

Result<std::uint64_t> ReleaseLogReader::find_gap_end(const HistoryChain& chain, std::uint64_t number) {
  ASSIGN_OR_RETURN(const bool needs_listing, may_have_gap(chain, number));
  if (needs_listing) {
    ASSIGN_OR_RETURN(const auto names, backend_.list_entries(fmt::format("{}/{}", kLogArea, tenant_)));
    for (std::string_view name : names) {
      HistoryChain other;
      std::uint64_t listed_number = 0;
      if (take_chain(name, other) && other == chain && take_number(name, '-', listed_number) && listed_number > number)
        return listed_number - 1;
    }
  }
  return checked_ends_[chain] = std::max<std::uint64_t>(number, 1);
}

}  // namespace crossflow
