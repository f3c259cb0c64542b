#include "ground/ledger/release_protocol/release_log_writer.hpp"

#include <deque>
#include <set>

#include "base/core/field_parser.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/store/entry_chains.hpp"
#include "ground/store/group_commit.hpp"

namespace crossflow {
namespace {

/// Exceeds the entries that concurrent jobs write between the commit of a release and its own entry.
constexpr std::size_t kMaxCachedEntryCount = 128;
constexpr std::size_t kMaxOtherWriterCount = 64;
/// A longer loss keeps a gap between its first marker and this many last ones.
constexpr std::uint64_t kLastLossMarkerCount = 128;

struct LogItem {
  std::string line;  ///< The ledger record.
  Digest line_hash;
  WallTime release_time;
  std::uint64_t entry_count;  ///< As in LogPosition.
};

Result<> write_chain_summaries(StoreBackend& backend, const std::string& tenant, const HistoryHeads& ends) {
  if (ends.size() < kChainSummaryInterval) return {};
  const auto has_summary = [&](std::uint64_t number) {
    return backend.has_entry(get_chain_summary_key(tenant, number));
  };
  ASSIGN_OR_RETURN(std::uint64_t number, find_last_number(0, has_summary));
  while (++number <= ends.size() / kChainSummaryInterval) {
    const Result<> creation = backend.create_record(get_chain_summary_key(tenant, number), encode_chain_summary(ends));
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, creation));
  }
  return {};
}

}  // namespace

class ReleaseLogWriter::ChainWriter {
 public:
  ChainWriter(StoreBackend& backend, std::uint64_t store_id, std::string tenant, const HistoryChain& chain, bool is_own)
      : backend_(backend), store_id_(store_id), tenant_(std::move(tenant)), chain_(chain), is_own_(is_own) {}

  Result<> append_items(std::span<const LogItem> items) {
    return groups_.commit_items(items, std::bind_front(&ChainWriter::write_group, this));
  }

  /// Must not overlap append_items().
  Result<> close_chain(const LostLogEnd& lost_end) {
    ASSIGN_OR_RETURN(std::uint64_t head, find_log_head(backend_, tenant_, chain_, lost_end.min_head));
    ASSIGN_OR_RETURN(const bool has_gap, backend_.has_entry(get_log_key(tenant_, chain_, head + 2)));
    if (has_gap) return {};  // An entry in a gap would hide the loss from readers.
    // A cursor can be at any lost entry, and the positions of concurrent releases do not show the last one.
    const bool has_lost_end = lost_end.follows_head || lost_end.last_number > head;
    const std::uint64_t last_number =
        has_lost_end ? std::max(lost_end.last_number, head + lost_end.release_count) : head;
    ASSIGN_OR_RETURN(const auto head_text,
                     head < last_number ? backend_.read_record(get_log_key(tenant_, chain_, head)) : std::nullopt);
    // An entry's time covers its predecessors.
    const auto head_time = parse_timestamp(head_text ? head_text->substr(0, head_text->find(' ')) : "");
    const WallTime marker_time = std::max(lost_end.latest_release_time, head_time.value_or(WallTime()));
    while (head < last_number) {
      const Result<> creation =
          backend_.create_record(get_log_key(tenant_, chain_, ++head), format_timestamp(marker_time) + " lost\n");
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, creation));
      if (last_number - head > kLastLossMarkerCount) head = last_number - kLastLossMarkerCount;
    }
    if (head == 0) return {};
    seek_entry(head);
    while (head_ < head || !is_closed_) RETURN_IF_ERROR(advance_head({}));
    return backend_.replace_record(get_log_end_key(tenant_, chain_, head_), "\n");
  }

  [[nodiscard]] const HistoryChain& get_chain() const { return chain_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// Stays below the closing entry, so every writer that starts from a record's position reads that entry.
  [[nodiscard]] std::uint64_t get_open_entry_count() const { return open_entry_count_; }

 private:
  Result<> write_group(std::vector<LogItem> items) {
    while (true) {
      std::erase_if(items, [&](const LogItem& item) { return cached_hashes_.contains(item.line_hash); });
      if (items.empty()) {
        // The head is only a lower bound, so a store that refuses it, such as a full one, withholds no receipt.
        const Result<> result = record_head();
        return !result && result.error().code == ErrorCode::Unavailable ? result : Result<>();
      }
      const std::uint64_t entry_count = std::ranges::min_element(items, {}, &LogItem::entry_count)->entry_count;
      if (entry_count + cached_entries_.size() < head_ || entry_count > head_ + 1) seek_entry(entry_count);
      RETURN_IF_ERROR(advance_head(items));
      for (LogItem& item : items) item.entry_count = std::max(item.entry_count, head_);
    }
  }

  Result<> record_head() {
    if (head_ <= recorded_head_.number) return {};
    // A repeated receipt reads only up to the entry of its file.
    ASSIGN_OR_RETURN(const LogHead stored, is_own_ ? recorded_head_ : read_log_head(backend_, tenant_, chain_));
    const LogHead head{store_id_, head_, latest_release_time_, stored.base_number};
    ASSIGN_OR_RETURN(recorded_head_, stored.number < head_ ? write_log_head(backend_, tenant_, chain_, head) : stored);
    return {};
  }

  /// Makes `number` the next entry to read, because its successor needs its latest release time.
  void seek_entry(std::uint64_t number) {
    head_ = std::max<std::uint64_t>(number, 1) - 1;
    cached_entries_.clear();
    cached_hashes_.clear();
  }

  /// Reads the next entry, or creates it. Without `items`, a created entry closes the chain.
  Result<> advance_head(const std::vector<LogItem>& items) {
    const std::string key = get_log_key(tenant_, chain_, head_ + 1);
    std::optional<std::string> text;
    if (!is_own_ || head_ != open_entry_count_) {
      ASSIGN_OR_RETURN(text, backend_.read_record(key));
    }
    bool is_durable = false;
    if (const std::optional<std::string> proposal = text ? std::nullopt : encode_entry(items)) {
      if (is_closed_) RETURN_IF_ERROR(backend_.replace_record(get_log_end_key(tenant_, chain_, head_ + 1), "\n"));
      const Result<> creation = backend_.create_record(key, *proposal);
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, creation));
      is_durable = creation.has_value();
      ASSIGN_OR_RETURN(text, is_durable ? proposal : backend_.read_record(key));
      if (!text) return make_error(ErrorCode::Unavailable, "{} exists, but is not readable yet", key);
    }
    // The entry's creator may have crashed before either step.
    if (text && !is_durable) RETURN_IF_ERROR(backend_.sync_records(get_parent_path(key)));
    if (text && head_ == 0) RETURN_IF_ERROR(name_chain());
    cache_entry(text.value_or(""));
    return {};
  }

  Result<> name_chain() {
    const std::string key = get_log_chain_key(tenant_, chain_);
    ASSIGN_OR_RETURN(const bool is_named, is_own_ ? false : backend_.has_entry(key));
    return is_named ? backend_.sync_records(get_parent_path(key)) : backend_.replace_record(key, "\n");
  }

  /// Returns nullopt if all of `items` belong after the next entry, which the log has then lost.
  [[nodiscard]] std::optional<std::string> encode_entry(const std::vector<LogItem>& items) const {
    WallTime latest_release_time = latest_release_time_;
    std::string lines;
    std::set<Digest> hashes;
    for (const LogItem& item : items) {
      if (item.entry_count > head_) continue;
      latest_release_time = std::max(latest_release_time, item.release_time);
      if (hashes.insert(item.line_hash).second) lines += item.line;  // Concurrent calls can bring one release twice.
    }
    if (lines.empty() && !items.empty()) return std::nullopt;
    return encode_release_log_entry(latest_release_time, lines);
  }

  void cache_entry(std::string_view text) {
    const Result<WallTime> latest_release_time = parse_timestamp(std::string(take_field(text, ' ')));
    latest_release_time_ = std::max(latest_release_time_, latest_release_time.value_or(WallTime()));
    if (take_field(text, '\n') == "0") is_closed_ = true;
    if (++head_ > open_entry_count_ && !is_closed_) open_entry_count_ = head_;
    for (cached_entries_.emplace_back(); text.find('\n') != std::string_view::npos; take_field(text, '\n')) {
      cached_entries_.back().push_back(compute_sha256(as_byte_view(text.substr(0, text.find('\n') + 1))));
      cached_hashes_.insert(cached_entries_.back().back());
    }
    if (cached_entries_.size() <= kMaxCachedEntryCount) return;
    for (const Digest& hash : cached_entries_.front()) cached_hashes_.erase(hash);
    cached_entries_.pop_front();
  }

  StoreBackend& backend_;
  const std::uint64_t store_id_;
  const std::string tenant_;
  const HistoryChain chain_;
  const bool is_own_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<std::uint64_t> open_entry_count_ = 0;
  GroupCommit<LogItem> groups_;  // Guards the members below.
  std::uint64_t head_ = 0;
  LogHead recorded_head_;  // As last read or written.
  WallTime latest_release_time_;
  std::deque<std::vector<Digest>> cached_entries_;  // The hashes of the lines of the entries up to head_.
  std::set<Digest> cached_hashes_;
};

LogPosition ReleaseLogWriter::get_position(const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<ChainWriter>& writer = own_writers_[tenant];
  if (!writer || writer->is_closed()) {
    HistoryChain chain = own_chain_;
    if (writer) chain.nonce = writer->get_chain().nonce + 1;
    writer = std::make_shared<ChainWriter>(backend_, store_id_, tenant, chain, /*is_own=*/true);
  }
  return {store_id_, writer->get_chain(), writer->get_open_entry_count()};
}

auto ReleaseLogWriter::get_chain_writer(const std::string& tenant, const HistoryChain& chain)
    -> std::shared_ptr<ChainWriter> {
  const std::lock_guard lock(mutex_);
  if (const auto own = own_writers_.find(tenant); own != own_writers_.end() && own->second->get_chain() == chain)
    return own->second;
  if (other_writers_.size() > kMaxOtherWriterCount) other_writers_.clear();
  std::shared_ptr<ChainWriter>& writer = other_writers_[{tenant, chain}];
  if (!writer) writer = std::make_shared<ChainWriter>(backend_, store_id_, tenant, chain, /*is_own=*/false);
  return writer;
}

BatchResults ReleaseLogWriter::log_releases(std::span<const LedgerRecord* const> releases,
                                            std::uint64_t import_entry_count) {
  struct Batch {
    std::vector<LogItem> items;
    std::vector<std::size_t> indices;
  };
  std::map<std::pair<std::string, HistoryChain>, Batch> batches;
  for (std::size_t index = 0; index < releases.size(); ++index) {
    const LedgerRecord& record = *releases[index];
    const LogPosition position =
        has_position(record) ? *record.log_position : LogPosition{store_id_, get_import_chain(), import_entry_count};
    std::string line = encode_ledger_record(record);
    const Digest line_hash = compute_sha256(as_byte_view(line));
    Batch& batch = batches[{record.key.file.tenant, position.chain}];
    batch.items.push_back({std::move(line), line_hash, record.release->release_time, position.entry_count});
    batch.indices.push_back(index);
  }
  BatchResults results(releases.size());
  for (const auto& [key, batch] : batches) {
    const Result<> result = get_chain_writer(key.first, key.second)->append_items(batch.items);
    for (const std::size_t index : batch.indices) results[index] = result;
  }
  return results;
}

Result<> ReleaseLogWriter::close_earlier_chains(const LostLogEndFinder& find_lost_end) {
  if (has_closed_earlier_chains_) return {};
  ASSIGN_OR_RETURN(const auto tenants, list_log_tenants(backend_));
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend_, tenant));
    HistoryHeads ends;
    for (const auto& [chain, end_number] : chains) {
      if (end_number) {
        ends[chain] = *end_number;
        continue;
      }
      ASSIGN_OR_RETURN(const LogHead head, read_log_head(backend_, tenant, chain));
      // A tenant cannot tell that the store was adopted since, and that the import chain has the lost releases.
      if (head.number > 0 && head.store_id != store_id_)
        RETURN_IF_ERROR(backend_.remove_record(get_log_head_key(tenant, chain)));
      if (chain.node == own_chain_.node && chain.start_time_ms < own_chain_.start_time_ms &&
          chain != get_import_chain()) {
        ASSIGN_OR_RETURN(LostLogEnd lost_end, find_lost_end ? find_lost_end(tenant, chain) : LostLogEnd());
        if (head.store_id == store_id_ && !lost_end.is_imported) {
          lost_end.last_number = std::max(lost_end.last_number, head.number);
          lost_end.latest_release_time = std::max(lost_end.latest_release_time, head.latest_release_time);
        }
        RETURN_IF_ERROR(ChainWriter(backend_, store_id_, tenant, chain, /*is_own=*/false).close_chain(lost_end));
      }
    }
    RETURN_IF_ERROR(write_chain_summaries(backend_, tenant, ends));
  }
  has_closed_earlier_chains_ = true;
  return {};
}

}  // namespace crossflow
