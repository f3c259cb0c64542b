#include "satellite/spool/record_table.hpp"

#include <algorithm>
#include <ranges>

namespace crossflow {

void RecordTable::put_record(StoredRecord stored) {
  const std::lock_guard lock(mutex_);
  if (const auto known = records_by_key_.find(stored.record.key); known != records_by_key_.end())
    erase_record(known->second->record.handle.sequence);
  const std::int64_t sequence = stored.record.handle.sequence;
  last_sequence_ = std::max(last_sequence_, sequence);
  const auto [position, is_new] = records_.emplace(sequence, std::move(stored));
  CROSSFLOW_CHECK(is_new);
  StoredRecord& added = position->second;
  records_by_key_.emplace(added.record.key, &added);
  update_totals(added, 1);
  if (!is_final(added.record.status.state)) return;
  history_.push_back(sequence);
  erase_oldest_final_records(history_limit_.record_count);
}

void RecordTable::update_totals(const StoredRecord& stored, int sign) {
  const SpoolRecord& record = stored.record;
  const auto factor = static_cast<std::uint64_t>(sign);  // The products wrap around.
  totals_.record_count += factor;
  if (is_final(record.status.state)) {
    history_memory_bytes_ += factor * record.estimate_memory_bytes();
    return;
  }
  totals_.open_record_count += factor;
  totals_.lost_record_count += stored.is_lost ? factor : 0;
  totals_.inline_bytes += factor * record.handle.inline_bytes;
  totals_.content_bytes += factor * stored.count_content_bytes();
  totals_.pending_index_bytes += factor * count_pending_frames(record.status) * estimate_index_frame_bytes(record);
  if (record.status.state != SpoolState::Active) return;
  if (record.removal.is_evictable) {
    EvictableFiles& files = evictable_files_[{record.key.tenant, record.status.priority}];
    const std::pair key(stored.is_started, record.handle.sequence);
    files.bytes += factor * record.size;
    files.order.erase(key);
    if (sign > 0) files.order.insert(key);
  }
  if (record.status.is_paused) return;
  std::int64_t& active_count = active_counts_[record.key.tenant];
  active_count += sign;
  if (active_count == 0) active_counts_.erase(record.key.tenant);
}

bool RecordTable::has_active_files(const std::string& tenant) const {
  const std::lock_guard lock(mutex_);
  return active_counts_.contains(tenant);
}

void RecordTable::mark_started(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  const auto position = records_by_key_.find(key);
  if (position == records_by_key_.end() || position->second->is_started) return;
  update_totals(*position->second, -1);
  position->second->is_started = true;
  update_totals(*position->second, 1);
}

std::uint64_t RecordTable::count_evictable_bytes(const std::string& tenant, std::uint8_t priority) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t byte_count = 0;
  const auto end = evictable_files_.lower_bound({tenant, priority});
  for (auto files = evictable_files_.lower_bound({tenant, 0}); files != end; ++files) byte_count += files->second.bytes;
  return byte_count;
}

std::vector<SpoolRecord> RecordTable::select_evicted_files(const std::string& tenant, std::uint8_t priority,
                                                           std::uint64_t byte_count,
                                                           std::optional<std::int64_t> held_sequence,
                                                           std::uint64_t deferred_bytes) const {
  const std::lock_guard lock(mutex_);
  std::vector<const SpoolRecord*> candidates;
  std::vector<const SpoolRecord*> deferred_records;
  std::uint64_t freed_bytes = 0;
  const auto end = evictable_files_.lower_bound({tenant, priority});
  for (auto files = evictable_files_.lower_bound({tenant, 0}); files != end; ++files) {
    for (const auto& [is_started, sequence] : files->second.order) {
      if (freed_bytes >= byte_count) break;
      const SpoolRecord& record = records_.at(sequence).record;
      if (held_sequence && (sequence <= *held_sequence || record.handle.content_file == 0 || record.is_clone)) continue;
      if (deferred_bytes > 0) {
        deferred_bytes -= std::min(deferred_bytes, deferred_records.emplace_back(&record)->size);
      } else {
        freed_bytes += candidates.emplace_back(&record)->size;
      }
    }
  }
  for (const SpoolRecord* record : deferred_records) {
    if (freed_bytes < byte_count) freed_bytes += candidates.emplace_back(record)->size;
  }
  std::vector<SpoolRecord> selected;
  if (freed_bytes < byte_count) return selected;
  for (const SpoolRecord* record : candidates | std::views::reverse) {
    if (freed_bytes - record->size >= byte_count) {
      freed_bytes -= record->size;
    } else {
      selected.push_back(*record);
    }
  }
  return selected;
}

void RecordTable::erase_record(std::int64_t sequence) {
  const auto position = records_.find(sequence);
  if (position == records_.end()) return;
  const StoredRecord& stored = position->second;
  update_totals(stored, -1);
  records_by_key_.erase(stored.record.key);
  records_.erase(position);
  CROSSFLOW_CHECK(records_.size() == records_by_key_.size());
}

void RecordTable::erase_oldest_final_records(std::uint64_t max_count) {
  for (; history_.size() > max_count || history_memory_bytes_ > history_limit_.memory_bytes; history_.pop_front())
    erase_record(history_.front());
}

bool RecordTable::prune_history(std::uint64_t kept_count, std::uint64_t max_index_bytes) {
  const std::lock_guard lock(mutex_);
  std::map<std::pair<std::string_view, std::string_view>, std::uint64_t> member_counts;  // By tenant and product.
  std::uint64_t index_bytes = 0;
  for (const auto& [sequence, stored] : records_) {
    ++member_counts[{stored.record.key.tenant, stored.record.product.id}];
    index_bytes += estimate_index_frame_bytes(stored.record);
  }
  std::vector<std::int64_t> pruned_sequences;
  for (std::size_t index = 0; index + kept_count < history_.size(); ++index) {
    const auto position = records_.find(history_[index]);
    if (position == records_.end()) continue;
    const SpoolRecord& record = position->second.record;
    if (member_counts[{record.key.tenant, record.product.id}] < record.product.file_count) continue;
    pruned_sequences.push_back(position->first);
    index_bytes -= estimate_index_frame_bytes(record);
  }
  if (index_bytes > max_index_bytes) return false;
  for (const std::int64_t sequence : pruned_sequences) erase_record(sequence);
  std::erase_if(history_, [this](std::int64_t sequence) { return !records_.contains(sequence); });
  return true;
}

std::int64_t RecordTable::allocate_sequence() {
  const std::lock_guard lock(mutex_);
  return ++last_sequence_;
}

std::optional<StoredRecord> RecordTable::start_update(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  const auto position = records_by_key_.find(key);
  if (position == records_by_key_.end() || is_final(position->second->record.status.state)) return std::nullopt;
  ++position->second->status_version;
  return *position->second;
}

void RecordTable::lock_key(const FileKey& key) {
  std::unique_lock lock(mutex_);
  key_unlocked_.wait(lock, [&] { return locked_keys_.insert(key).second; });
}

void RecordTable::unlock_key(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  locked_keys_.erase(key);
  key_unlocked_.notify_all();
}

std::optional<SpoolRecord> RecordTable::find_record(const FileKey& key) const {
  std::optional<StoredRecord> stored = find_stored_record(key);
  return stored ? std::optional(std::move(stored->record)) : std::nullopt;
}

std::optional<StoredRecord> RecordTable::find_stored_record(const FileKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto position = records_by_key_.find(key);
  return position == records_by_key_.end() ? std::nullopt : std::optional(*position->second);
}

std::vector<SpoolRecord> RecordTable::list_records(const SpoolQuery& query) const {
  const std::lock_guard lock(mutex_);
  std::vector<SpoolRecord> records;
  for (auto position = records_.upper_bound(query.after_sequence);
       position != records_.end() && records.size() < query.limit; ++position) {
    const SpoolRecord& record = position->second.record;
    if (query.tenant && record.key.tenant != *query.tenant) continue;
    if (query.states.empty() || std::ranges::count(query.states, record.status.state) > 0) records.push_back(record);
  }
  return records;
}

Bytes RecordTable::encode_index() const {
  const std::lock_guard lock(mutex_);
  Bytes frames;
  for (const std::int64_t sequence : history_) {
    if (const auto position = records_.find(sequence); position != records_.end())
      append_index_frame(position->second, frames);
  }
  for (const auto& [sequence, stored] : records_) {
    if (!is_final(stored.record.status.state)) append_index_frame(stored, frames);
  }
  return frames;
}

RecordTable::Totals RecordTable::get_totals() const {
  const std::lock_guard lock(mutex_);
  return totals_;
}

}  // namespace crossflow
