#include "transfer/ground/assembly_table.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"
#include "transfer/format/receipt.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxStreamCount = 500'000;
/// How far memory may exceed max_assembly_bytes while the scratch disk is slow or fails, before streams are dropped.
constexpr std::uint64_t kMaxExcessBytes = 512 << 20;
/// Decoded segments leave the memory only at the end of their job, so it is short.
constexpr std::uint64_t kMaxDecodedSpillBytes = 32 << 20;
constexpr Duration kScratchRetryDelay = 500ms;
constexpr Duration kExpiryCheckInterval = 30s;
/// Longer than the interval at which a source queries a stream that it still needs.
constexpr Duration kFirstIdleReportDelay = 100s;

}  // namespace

AssemblyTable::AssemblyTable(const ReceiverSettings& settings, FileSystem& scratch, Executor& executor,
                             ReceiverObserver* observer, ReceiverCounters& counters, TimePoint now)
    : settings_(settings),
      scratch_(scratch),
      executor_(executor),
      observer_(observer),
      counters_(counters),
      expiry_check_time_(now),
      earliest_scratch_job_time_(now) {}

AssemblyTable::Entry* AssemblyTable::find_entry(std::uint64_t stream_id) {
  const auto position = entries_.find(stream_id);
  return position == entries_.end() ? nullptr : &position->second;
}

AssemblyTable::Entry* AssemblyTable::find_or_add_entry(std::uint64_t stream_id, TimePoint now) {
  Entry* entry = find_entry(stream_id);
  if (entry == nullptr) {
    if (entries_.size() == kMaxStreamCount) return nullptr;
    entry = &entries_[stream_id];
    entry->assembly = std::make_shared<StreamAssembly>(stream_id, settings_.symbol_format, observer_);
    entry->serial_number = next_serial_number_++;
  }
  entry->activity_time = now;
  return entry;
}

void AssemblyTable::update_entry(Entry& entry) {
  const StreamAssembly& assembly = *entry.assembly;
  get_byte_gauge(entry) -= entry.counted_bytes;
  entry.is_counted_as_backlog = assembly.is_decoded();
  entry.counted_bytes = assembly.is_decoded()
                            ? assembly.get_layout().get_symbol_count() * assembly.get_layout().symbol_bytes
                            : assembly.get_resident_bytes();
  get_byte_gauge(entry) += entry.counted_bytes;
  if (!entry.file_digest && assembly.get_header()) {
    entry.file_digest = compute_file_digest(assembly.get_header()->get_staging_key());
    file_streams_.emplace(*entry.file_digest, assembly.get_stream_id());
  }
}

void AssemblyTable::remove_entry(std::uint64_t stream_id) {
  const Entry* entry = find_entry(stream_id);
  if (entry == nullptr) return;
  get_byte_gauge(*entry) -= entry->counted_bytes;
  if (entry->is_queued_on_disk) counters_.store_queue_bytes -= entry->counted_bytes;
  if (entry->file_digest) file_streams_.erase({*entry->file_digest, stream_id});
  if (entry->has_scratch_file) obsolete_paths_.push_back(get_scratch_path(*entry));
  entries_.erase(stream_id);
}

std::vector<std::uint64_t> AssemblyTable::list_file_streams(const Digest& file_digest) const {
  std::vector<std::uint64_t> stream_ids;
  for (auto position = file_streams_.lower_bound({file_digest, 0});
       position != file_streams_.end() && position->first == file_digest; ++position) {
    stream_ids.push_back(position->second);
  }
  return stream_ids;
}

std::string AssemblyTable::get_scratch_path(const Entry& entry) const {
  return fmt::format("{}/{}", settings_.scratch_directory, entry.serial_number);
}

std::uint64_t AssemblyTable::get_waiting_memory_bytes() const {
  return subtract_saturating(counters_.store_backlog_bytes - counters_.store_queue_bytes, running_bytes_);
}

std::optional<Error> AssemblyTable::find_scratch_error() const {
  const bool needs_spill = needs_decoded_spill() || counters_.assembly_bytes > settings_.max_assembly_bytes;
  return needs_spill ? scratch_error_ : std::nullopt;
}

std::set<DeliveryKey> AssemblyTable::poll(TimePoint now) {
  std::set<DeliveryKey> idle_files;
  if (now >= expiry_check_time_) idle_files = expire_entries(now);
  if (counters_.assembly_bytes > settings_.max_assembly_bytes + kMaxExcessBytes) drop_excess_entries();
  if (get_scratch_job_time().value_or(TimePoint::max()) <= now) start_scratch_job();
  return idle_files;
}

OptionalTime AssemblyTable::get_wake_time() const {
  return get_earliest(get_scratch_job_time(), entries_.empty() ? OptionalTime() : expiry_check_time_);
}

std::uint64_t& AssemblyTable::get_byte_gauge(const Entry& entry) {
  return entry.is_counted_as_backlog ? counters_.store_backlog_bytes : counters_.assembly_bytes;
}

OptionalTime AssemblyTable::get_scratch_job_time() const {
  const bool has_work =
      !is_directory_ready_ || !obsolete_paths_.empty() || counters_.assembly_bytes > settings_.max_assembly_bytes;
  if (!earliest_scratch_job_time_) return std::nullopt;
  return get_earliest(has_work ? earliest_scratch_job_time_ : std::nullopt,
                      needs_decoded_spill() ? earliest_decoded_spill_time_ : OptionalTime());
}

std::vector<AssemblyTable::Entry*> AssemblyTable::list_incomplete_entries() {
  std::vector<Entry*> incomplete;
  for (auto& [stream_id, entry] : entries_) {
    if (!entry.is_counted_as_backlog) incomplete.push_back(&entry);
  }
  std::ranges::sort(incomplete, {}, &Entry::serial_number);
  return incomplete;
}

void AssemblyTable::select_incomplete_spills(std::vector<Spill>& spills) {
  if (counters_.assembly_bytes <= settings_.max_assembly_bytes) return;
  // The oldest streams are the slowest, so they are the least likely to be read back soon.
  std::uint64_t remaining_bytes = counters_.assembly_bytes;
  for (Entry* entry : list_incomplete_entries()) {
    if (remaining_bytes <= settings_.max_assembly_bytes / 8 * 7) break;
    SpillSelection selection = entry->assembly->select_spill();
    if (selection.symbols.empty()) continue;
    remaining_bytes -= selection.symbols.size() * settings_.symbol_format.get_symbol_bytes();
    entry->has_scratch_file = true;
    spills.push_back({entry->assembly, get_scratch_path(*entry), std::move(selection)});
  }
}

bool AssemblyTable::needs_decoded_spill() const {
  return settings_.max_store_queue_bytes > 0 && get_waiting_memory_bytes() > settings_.max_store_backlog_bytes / 2;
}

void AssemblyTable::select_decoded_spills(std::vector<Spill>& spills) {
  if (!needs_decoded_spill()) return;
  std::vector<Entry*> candidates;
  for (auto& [stream_id, entry] : entries_) {
    if (entry.is_counted_as_backlog && !entry.is_queued_on_disk && entry.assembly.use_count() == 1)
      candidates.push_back(&entry);
  }
  // Large segments first, which free the most for each scratch file. Of those, the oldest belong to a slow store.
  std::ranges::sort(candidates, {}, [](const Entry* entry) {
    return std::pair(std::countl_zero(entry->counted_bytes), entry->serial_number);
  });
  const std::uint64_t target_bytes =
      std::min(kMaxDecodedSpillBytes, get_waiting_memory_bytes() - settings_.max_store_backlog_bytes / 8 * 3);
  std::uint64_t byte_count = 0;
  for (Entry* entry : candidates) {
    if (byte_count >= target_bytes) break;
    if (counters_.store_queue_bytes + byte_count + entry->counted_bytes > queue_capacity_) continue;
    byte_count += entry->counted_bytes;
    entry->has_scratch_file = true;
    spills.push_back({entry->assembly, get_scratch_path(*entry), entry->assembly->select_spill(), /*is_decoded=*/true});
  }
}

void AssemblyTable::start_scratch_job() {
  earliest_scratch_job_time_.reset();
  auto job = std::make_shared<ScratchJob>(ScratchJob{!is_directory_ready_, std::exchange(obsolete_paths_, {})});
  select_incomplete_spills(job->spills);
  select_decoded_spills(job->spills);
  job->is_queue_full = needs_decoded_spill() && std::ranges::none_of(job->spills, &Spill::is_decoded);
  executor_.submit_work(
      [this, job] { return run_scratch_job(*job); },
      [this, job](const Result<>& result, TimePoint now) { finish_scratch_job(std::move(*job), result, now); });
}

Result<> AssemblyTable::run_scratch_job(ScratchJob& job) const {
  if (job.resets_directory) {
    RETURN_IF_ERROR(remove_tree(scratch_, settings_.scratch_directory));
    RETURN_IF_ERROR(create_directories(scratch_, get_parent_path(settings_.scratch_directory)));
  }
  // An operator may have removed it to free space.
  RETURN_IF_ERROR(
      ignore_error(ErrorCode::AlreadyExists, scratch_.create_private_directory(settings_.scratch_directory)));
  // A file whose removal fails remains until the next start.
  Result<> removal_result;
  for (const std::string& path : job.removed_paths) {
    if (Result<> result = ignore_error(ErrorCode::NotFound, scratch_.remove_path(path)); !result)
      removal_result = std::move(result);
  }
  // No sync: a restart discards the files, and the hash check covers what is read back.
  for (Spill& spill : job.spills) {
    if (spill.is_decoded) spill.assembly->solve_generations();
    ASSIGN_OR_RETURN(const std::unique_ptr<File> file, scratch_.open_file(spill.path, OpenMode::Create));
    RETURN_IF_ERROR(spill.assembly->write_spill(spill.selection, *file));
  }
  ASSIGN_OR_RETURN(job.available_bytes, scratch_.get_available_bytes(settings_.scratch_directory));
  return removal_result;
}

void AssemblyTable::finish_scratch_job(ScratchJob job, const Result<>& result, TimePoint now) {
  earliest_scratch_job_time_ = result && !job.spills.empty() ? now : now + kScratchRetryDelay;
  earliest_decoded_spill_time_ = result && !job.is_queue_full ? now : now + kScratchRetryDelay;
  scratch_error_ = result ? std::nullopt : std::optional(result.error());
  if (!result) {
    ++counters_.scratch_errors;
    return;
  }
  is_directory_ready_ = true;
  for (const Spill& spill : job.spills) {
    counters_.spilled_bytes += spill.selection.symbols.size() * settings_.symbol_format.get_symbol_bytes();
    Entry* entry = find_entry(spill.assembly->get_stream_id());
    // An owner besides the entry and the spill is a store job that has started meanwhile, and reads the symbols.
    if (entry == nullptr || entry->assembly != spill.assembly || spill.assembly.use_count() > 2) continue;
    spill.assembly->finish_spill(spill.selection);
    update_entry(*entry);
    entry->is_queued_on_disk = spill.is_decoded;
    if (spill.is_decoded) counters_.store_queue_bytes += entry->counted_bytes;
  }
  // The other half of the free space is for incomplete segments, and for whatever shares the volume.
  queue_capacity_ =
      std::min(*settings_.max_store_queue_bytes, (counters_.store_queue_bytes + *job.available_bytes) / 2);
}

void AssemblyTable::drop_excess_entries() {
  // Newest first, so that the oldest streams still complete.
  std::vector<Entry*> incomplete = list_incomplete_entries();
  for (; counters_.assembly_bytes > settings_.max_assembly_bytes + kMaxExcessBytes / 8 * 7; incomplete.pop_back()) {
    remove_entry(incomplete.back()->assembly->get_stream_id());
    ++counters_.expired_segments;
  }
}

std::set<DeliveryKey> AssemblyTable::expire_entries(TimePoint now) {
  expiry_check_time_ = now + kExpiryCheckInterval;
  std::vector<std::uint64_t> expired_ids;
  std::set<DeliveryKey> idle_files;
  for (auto& [stream_id, entry] : entries_) {
    const Duration timeout = entry.is_queried ? kStreamIdleTimeout : kUnclaimedStreamTimeout;
    const Duration idle_duration = now - entry.activity_time;
    if (idle_duration > timeout) {
      expired_ids.push_back(stream_id);
    } else if (entry.file_digest &&
               idle_duration > std::max(kFirstIdleReportDelay, 2 * (entry.idle_report_time - entry.activity_time))) {
      entry.idle_report_time = now;
      idle_files.insert(entry.assembly->get_header()->get_staging_key());
    }
  }
  for (const std::uint64_t stream_id : expired_ids) remove_entry(stream_id);
  counters_.expired_segments += expired_ids.size();
  return idle_files;
}

}  // namespace crossflow
