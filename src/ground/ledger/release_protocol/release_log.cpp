#include "ground/ledger/release_protocol/release_log.hpp"

#include <tuple>

#include "base/core/field_parser.hpp"
#include "base/core/parallel_loop.hpp"
#include "base/core/timestamp.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/store/entry_chains.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kPageReleaseCount = 1024;
constexpr std::uint64_t kMaxProbeDistance = 1024;
constexpr std::size_t kMaxReadAheadCount = 256;
/// The number of entries after which the head of a chain moves to another record.
constexpr std::uint64_t kHeadKeyInterval = 512;

std::uint64_t count_entries(const HistoryHeads& heads) {
  std::uint64_t count = 0;
  for (const auto& [chain, number] : heads) count += number;
  return count;
}

/// Shows that an entry is damaged, and not a gateway's page. A reader must not pass such a page: it can stand for an
/// intact entry, or for one that does not exist yet.
Result<> confirm_damage(StoreBackend& backend, const std::string& key) {
  if (backend.has_free_reads()) return {};
  bool is_listed = false;
  RETURN_IF_ERROR(backend.visit_entries(get_parent_path(key), [&](std::string_view name) {
    is_listed |= name == std::string_view(key).substr(key.rfind('/') + 1);
    return Result<>();
  }));
  ASSIGN_OR_RETURN(const auto text, backend.read_record(key));
  if (is_listed && text && !parse_release_log_entry(*text)) return {};
  return make_error(ErrorCode::Unavailable, "the store has answered a read of {} with other content", key);
}

/// Returns whether the entry `number` and its predecessors have only releases before `start_time`. An entry has no
/// checksum, so its header needs the confirmation of its releases, or of the last predecessor that has any.
Result<bool> is_early_entry(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain,
                            WallTime start_time, std::uint64_t number) {
  for (; number > 0; --number) {
    ASSIGN_OR_RETURN(const auto text, backend.read_record(get_log_key(tenant, chain, number)));
    if (!text || parse_timestamp(text->substr(0, text->find(' '))).value_or(WallTime::max()) >= start_time)
      return false;
    const Result<ReleaseLogEntry> entry = parse_release_log_entry(*text);
    if (entry && entry->releases.empty()) continue;
    const auto is_early = [&](const LedgerRecord& record) { return record.release->release_time < start_time; };
    return !entry || std::ranges::all_of(entry->releases, is_early);
  }
  return true;
}

Result<LogHead> read_head_record(StoreBackend& backend, const std::string& key) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(key));
  std::string_view fields = text ? *text : std::string_view();
  LogHead head;
  if (!take_number(fields, ' ', head.store_id) || !take_number(fields, ' ', head.number)) return LogHead();
  head.latest_release_time = parse_timestamp(std::string(take_field(fields, '\n'))).value_or(WallTime());
  return text == encode_log_head(head) ? head : LogHead();
}

/// Returns whether the closed chain lacks its last entry, and its head record dates all releases before `start_time`.
Result<bool> has_early_lost_end(StoreBackend& backend, const std::string& tenant, const LogChain& entry,
                                WallTime start_time) {
  if (!entry.end_number) return false;
  ASSIGN_OR_RETURN(const bool has_entry, backend.has_entry(get_log_key(tenant, entry.chain, *entry.end_number)));
  ASSIGN_OR_RETURN(const LogHead head, has_entry ? LogHead() : read_log_head(backend, tenant, entry.chain));
  if (head.number == 0 || head.number + 1 != *entry.end_number || head.latest_release_time >= start_time) return false;
  // With this record, the last entry is an appended one, which may still be written.
  return backend.has_entry(get_log_end_key(tenant, entry.chain, head.number)).map(std::logical_not());
}

}  // namespace

std::string get_log_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t number) {
  return fmt::format("{}/{}/{}-{:012}", kLogArea, tenant, get_chain_name(chain), number);
}

std::string get_log_chain_key(const std::string& tenant, const HistoryChain& chain) {
  return fmt::format("{}/{}/{}", kLogChainArea, tenant, get_chain_name(chain));
}

std::string get_log_import_key(std::uint64_t store_id) {
  return fmt::format("{}/.imported-{:016x}", kLogChainArea, store_id);
}

std::string get_log_end_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t number) {
  return fmt::format("{}-{}", get_log_chain_key(tenant, chain), number);
}

std::string get_log_head_key(const std::string& tenant, const HistoryChain& chain, std::uint64_t base_number) {
  const std::string key = fmt::format("{}/{}/head-{}", kLogChainArea, tenant, get_chain_name(chain));
  return base_number == 0 ? key : fmt::format("{}.{}", key, base_number);
}

std::string encode_log_head(const LogHead& head) {
  const std::string line =
      fmt::format("{} {} {}\n", head.store_id, head.number, format_timestamp(head.latest_release_time));
  return line + line;  // The second line shows damage.
}

Result<LogHead> read_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain) {
  ASSIGN_OR_RETURN(LogHead head, read_head_record(backend, get_log_head_key(tenant, chain)));
  if (head.number < kHeadKeyInterval) return head;
  const std::uint64_t base_number = head.number;
  ASSIGN_OR_RETURN(const LogHead later_head, read_head_record(backend, get_log_head_key(tenant, chain, base_number)));
  if (later_head.number > head.number && later_head.store_id == head.store_id) head = later_head;
  head.base_number = base_number;
  return head;
}

Result<LogHead> write_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain,
                               LogHead head) {
  const std::string key = get_log_head_key(tenant, chain, head.base_number);
  if (head.number < head.base_number + kHeadKeyInterval)
    return backend.replace_record(key, encode_log_head(head)).map([&] { return head; });
  RETURN_IF_ERROR(backend.replace_record(get_log_head_key(tenant, chain), encode_log_head(head)));
  if (head.base_number > 0) std::ignore = backend.remove_record(key);  // No reader finds it any longer.
  head.base_number = head.number;
  return head;
}

std::string get_chain_summary_key(const std::string& tenant, std::uint64_t number) {
  return fmt::format("{}/{}/summary-{}", kLogChainArea, tenant, number);
}

std::string encode_chain_summary(const HistoryHeads& ends) {
  std::string text;
  for (const auto& [chain, number] : ends) text += fmt::format("{}-{}\n", get_chain_name(chain), number);
  return text;
}

HistoryHeads parse_chain_summary(std::string_view text) {
  HistoryHeads ends;
  HistoryChain chain;
  for (std::uint64_t end_number = 0; take_chain_name(text, chain) && take_number(text, '\n', end_number);)
    ends[chain] = end_number;
  return ends;
}

Result<HistoryHeads> read_chain_summary(StoreBackend& backend, const std::string& tenant, std::uint64_t number) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(get_chain_summary_key(tenant, number)));
  return parse_chain_summary(text.value_or(""));
}

std::string encode_release_log_entry(WallTime latest_release_time, const std::string& lines) {
  return fmt::format("{} {}\n{}", format_timestamp(latest_release_time), std::ranges::count(lines, '\n'), lines);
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

Result<std::vector<LogChain>> list_log_chains(StoreBackend& backend, const std::string& tenant) {
  ASSIGN_OR_RETURN(const auto names, backend.list_entries(fmt::format("{}/{}", kLogChainArea, tenant)));
  std::map<HistoryChain, std::optional<std::uint64_t>> end_numbers;
  for (std::string_view name : names) {
    HistoryChain chain;
    if (!take_chain_name(name, chain)) continue;
    std::optional<std::uint64_t>& end_number = end_numbers[chain];
    if (std::uint64_t number = 0; take_number(name, '-', number) && number > end_number) end_number = number;
  }
  std::vector<LogChain> chains;
  for (const auto& [chain, end_number] : end_numbers) chains.push_back({chain, end_number});
  std::ranges::stable_sort(chains, {}, [](const LogChain& entry) { return entry.chain.start_time_ms; });
  return chains;
}

Result<std::vector<std::string>> list_log_tenants(StoreBackend& backend) {
  ASSIGN_OR_RETURN(auto tenants, backend.list_entries(std::string(kLogChainArea)));
  std::erase_if(tenants, [](const std::string& name) { return !validate_tenant_name(name); });
  return tenants;
}

Result<std::uint64_t> find_log_head(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain,
                                    std::uint64_t head) {
  return find_last_number(head,
                          [&](std::uint64_t number) { return backend.has_entry(get_log_key(tenant, chain, number)); });
}

Result<> ReleaseLogReader::extend_page(ReleaseLogPage& page) {
  const HistoryHeads previous_cursor = cursor_;
  const std::size_t release_count = page.releases.size();
  const std::size_t loss_count = page.losses.size();
  const std::size_t closed_count = page.closed_chains.size();
  Result<> result = read_chains(page);
  if (count_entries(cursor_) == count_entries(previous_cursor)) return result;
  // A power loss must not remove an entry that a cursor has passed.
  Result<> sync = ignore_error(ErrorCode::Unavailable, backend_.sync_records(fmt::format("{}/{}", kLogArea, tenant_)));
  if (sync) return result;
  cursor_ = previous_cursor;
  unread_chains_.clear();
  page.releases.resize(release_count);
  page.losses.resize(loss_count);
  page.closed_chains.resize(closed_count);
  return sync;
}

Result<> ReleaseLogReader::read_chains(ReleaseLogPage& page) {
  std::optional<ParallelLoop> threads;
  Result<> result;
  const auto read_unread_chains = [&]() -> Result<> {
    while (page.is_last && !unread_chains_.empty()) {
      Result<> chain_result = read_chain(unread_chains_.back(), threads, page);
      // An unreadable entry stops only its own chain, but in an outage each chain would wait for a timeout.
      if (!chain_result && chain_result.error().code == ErrorCode::Unavailable) return chain_result;
      if (result) result = std::move(chain_result);
      if (page.is_last) unread_chains_.pop_back();
    }
    return {};
  };
  RETURN_IF_ERROR(read_unread_chains());
  if (!page.is_last) return result;
  ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend_, tenant_));
  for (const auto& [chain, end_number] : chains) {
    if (cursor_[chain] == end_number) continue;
    unread_chains_.push_back(chain);
    if (end_number) end_numbers_[chain] = *end_number;
  }
  std::ranges::reverse(unread_chains_);
  RETURN_IF_ERROR(read_unread_chains());
  return result;
}

bool ReleaseLogReader::is_at_limit() const {
  return max_heads_ &&
         std::ranges::all_of(*max_heads_, [&](const auto& head) { return count_allowed_entries(head.first) == 0; });
}

std::uint64_t ReleaseLogReader::count_allowed_entries(const HistoryChain& chain) const {
  if (!max_heads_) return UINT64_MAX;
  if (!max_heads_->contains(chain)) return 0;
  if (held_times_.contains(chain) && hold_period_.contains_time(held_times_.at(chain))) return 0;
  const std::uint64_t head = max_heads_->at(chain);
  return head - (cursor_.contains(chain) ? std::min(head, cursor_.at(chain)) : 0);
}

bool ReleaseLogReader::hold_entry(const HistoryChain& chain, const ReleaseLogEntry& entry) {
  held_times_.erase(chain);
  for (const LedgerRecord& record : entry.releases) {
    if (hold_period_.contains_time(record.release->release_time)) held_times_[chain] = record.release->release_time;
  }
  return held_times_.contains(chain);
}

Result<> ReleaseLogReader::correct_early_times(ReleaseLogEntry& entry) {
  if (entry.latest_release_time < start_time_) return {};
  for (LedgerRecord& record : entry.releases) {
    if (record.release->release_time >= start_time_) continue;
    const auto stored = Ledger(backend_).read_record(record.key.file);
    if (!stored && stored.error().code != ErrorCode::Corrupt) return tl::make_unexpected(stored.error());
    if (stored && *stored && (*stored)->release && (*stored)->log_position == record.log_position)
      record.release->release_time = (*stored)->release->release_time;
  }
  return {};
}

Result<> ReleaseLogReader::read_chain(const HistoryChain& chain, std::optional<ParallelLoop>& threads,
                                      ReleaseLogPage& page) {
  std::uint64_t& number = cursor_[chain];
  for (std::size_t read_count = 1; page.releases.size() < kPageReleaseCount;) {
    read_count = std::min<std::uint64_t>(read_count, count_allowed_entries(chain));
    if (read_count == 0) return {};
    std::vector<std::optional<Result<ReleaseLogEntry>>> entries(read_count);
    BatchResults results(read_count);
    const auto read_entry = [&](std::size_t index, std::size_t /*worker_index*/) {
      results[index] = backend_.read_record(get_log_key(tenant_, chain, number + 1 + index)).map([&](const auto& text) {
        if (text) entries[index] = parse_release_log_entry(*text);
      });
    };
    if (read_count > 1 && !threads) threads.emplace(thread_count_);
    threads ? threads->run_tasks(read_count, read_entry) : read_entry(0, 0);
    RETURN_IF_ERROR(results.get_first_failure());
    std::size_t release_count = 0;
    for (auto& entry : entries) {
      const std::string key = get_log_key(tenant_, chain, number + 1);
      if (!entry) {
        ASSIGN_OR_RETURN(const std::uint64_t gap_end, find_gap_end(chain, number));
        if (gap_end == number) return {};
        page.losses.push_back(fmt::format("{} log entries from {}", gap_end - number, key));
        number = gap_end;
        break;
      }
      if (*entry && hold_entry(chain, **entry)) return {};
      RETURN_IF_ERROR(*entry ? correct_early_times(**entry) : confirm_damage(backend_, key));
      ++number;
      if (!*entry) {
        page.losses.push_back(fmt::format("{}: {}", key, entry->error().message));
        continue;
      }
      if ((*entry)->releases.empty()) page.closed_chains.push_back(chain);
      release_count += (*entry)->releases.size();
      for (LedgerRecord& record : (*entry)->releases) {
        const bool is_early = number <= filtered_heads_[chain] && record.release->release_time < start_time_;
        if (record.key.file.tenant != tenant_) {
          page.losses.push_back(fmt::format("{}: a release has the tenant {:?}", key, record.key.file.tenant));
        } else if (!is_early) {
          page.releases.push_back(std::move(record));
        }
      }
    }
    // Reads about a page at most, if the next entries are as large as these.
    const std::size_t page_entry_count = 1 + kPageReleaseCount * read_count / std::max(release_count, read_count);
    const std::size_t growth_factor = backend_.has_free_reads() ? 2 * thread_count_ : 2;
    read_count = std::min({growth_factor * read_count, page_entry_count, kMaxReadAheadCount});
  }
  page.is_last = false;
  return {};
}

Result<> ReleaseLogReader::skip_early_releases(WallTime start_time) {
  start_time_ = start_time;
  ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend_, tenant_));
  for (const LogChain& entry : chains) {
    const auto is_early = [&](std::uint64_t number) {
      return is_early_entry(backend_, tenant_, entry.chain, start_time, number);
    };
    ASSIGN_OR_RETURN(const bool has_ended_early, entry.end_number ? is_early(*entry.end_number) : false);
    if (has_ended_early) {
      ASSIGN_OR_RETURN(const bool has_later_entries, is_closed_inside_gap(entry.chain, *entry.end_number));
      cursor_[entry.chain] = *entry.end_number - (has_later_entries ? 1 : 0);  // A chain at its end is not read.
      continue;
    }
    ASSIGN_OR_RETURN(const bool is_early_loss, has_early_lost_end(backend_, tenant_, entry, start_time));
    if (is_early_loss) {
      cursor_[entry.chain] = *entry.end_number;
      continue;
    }
    ASSIGN_OR_RETURN(cursor_[entry.chain], find_last_number(0, is_early));
    ASSIGN_OR_RETURN(filtered_heads_[entry.chain], find_log_head(backend_, tenant_, entry.chain, cursor_[entry.chain]));
  }
  return {};
}

Result<> ReleaseLogReader::skip_superseded_chains() {
  ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend_, tenant_));
  const HistoryHeads old_cursor = cursor_;
  for (const auto& [chain, end_number] : chains) {
    if (count_earlier_entries(old_cursor, chain)) continue;
    ASSIGN_OR_RETURN(cursor_[chain], find_log_head(backend_, tenant_, chain));
  }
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

Result<bool> ReleaseLogReader::is_closed_inside_gap(const HistoryChain& chain, std::uint64_t end_number) {
  ASSIGN_OR_RETURN(const LogHead head, read_log_head(backend_, tenant_, chain));
  return head.number > 0 ? head.number > end_number : may_have_gap(chain, end_number);
}

Result<std::uint64_t> ReleaseLogReader::find_gap_end(const HistoryChain& chain, std::uint64_t number) {
  // The record of an end can precede its own entry, but not the one before.
  const std::uint64_t known_number = std::max<std::uint64_t>(end_numbers_[chain], 1) - 1;
  ASSIGN_OR_RETURN(const bool needs_listing, known_number > number ? true : may_have_gap(chain, number));
  if (needs_listing) {
    ASSIGN_OR_RETURN(const auto names, backend_.list_entries(fmt::format("{}/{}", kLogArea, tenant_)));
    for (std::string_view name : names) {
      HistoryChain other;
      std::uint64_t listed_number = 0;
      if (!take_chain_name(name, other) || other != chain || !take_number(name, '-', listed_number) ||
          listed_number <= number)
        continue;
      // A listing can omit the entries that a compaction replaces during it.
      while (--listed_number > number) {
        ASSIGN_OR_RETURN(const bool exists, backend_.has_entry(get_log_key(tenant_, chain, listed_number)));
        if (!exists) break;
      }
      return listed_number;
    }
  }
  if (known_number > number) return known_number;
  return checked_ends_[chain] = std::max<std::uint64_t>(number, 1);
}

}  // namespace crossflow
