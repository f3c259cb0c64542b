#include "transfer/source/outgoing_file.hpp"

#include "base/core/arithmetic.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// Bounds a file's memory while the ground does not answer. It allows at least 32 GiB in an open-loop pass.
constexpr std::size_t kMaxOpenStreams = 4096;
/// How many unstored segments a resumed file asks about at first. It asks about two more for each that has arrived,
/// because a slow store can have thousands in its queue. Later ones are sent from their start.
constexpr std::size_t kInitialProbeCount = 16;
constexpr Duration kLeaseRenewalInterval = 10min;
/// A file that has waited longer is part of a backlog. Redundancy would lengthen that by more than a fade costs.
constexpr Duration kMaxProtectedAge = 300ms;
/// An urgent file may also have waited for its first grant. A wait for a contact does not count.
constexpr Duration kMaxUrgentProtectedAge = 1s;

}  // namespace

std::uint64_t compute_address_seed(const DeliveryKey& staging_key) {
  return truncate_digest(compute_file_digest(staging_key));
}

GroundAddress make_ground_address(std::uint64_t address_seed, std::uint32_t stripe_index) {
  return {static_cast<std::uint32_t>(derive_seed(address_seed, stripe_index))};
}

OutgoingFile::OutgoingFile(SendContext& context, const SpoolRecord& record, bool must_resume,
                           std::uint64_t address_offset)
    : context_(context),
      record_(record),
      file_digest_(compute_file_digest({record.key, record.manifest_hash})),
      address_seed_(compute_address_seed(make_staging_key({record.key, record.manifest_hash}, record.upload_id)) +
                    address_offset),
      phase_(must_resume ? Phase::QueryingStore : Phase::Sending),
      unsent_segment_bytes_(record.size),
      queue_(context.buffered_symbols),
      file_query_address_(make_address(0)) {}

void OutgoingFile::add_upload_segment(const UploadSegment& segment, TimePoint now) {
  manifest_.segmentation = {record_.size, segment.segment_bytes};
  segments_.resize(manifest_.segmentation.get_segment_count());
  manifest_.segment_hashes.resize(segments_.size());
  CROSSFLOW_CHECK(segment.index > 0 && segments_.at(segment.index).state == SegmentState::Withheld);
  manifest_.segment_hashes[segment.index] = segment.hash;
  if (segment.chaining_value) manifest_.chaining_values.push_back(*segment.chaining_value);
  set_segment_state(segment.index, SegmentState::Unsent);
  advance_queue(now);
}

void OutgoingFile::update_file_digest() { file_digest_ = compute_file_digest({record_.key, record_.manifest_hash}); }

void OutgoingFile::set_manifest(Manifest manifest, Bytes encoded_manifest, TimePoint now) {
  if (phase_ == Phase::Cancelling) return;
  manifest_ = std::move(manifest);
  manifest_.metadata.clear();
  encoded_manifest_ = std::move(encoded_manifest);
  context_.manifest_memory_bytes += get_manifest_memory_bytes();
  segments_.resize(manifest_.segmentation.get_segment_count());
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].state == SegmentState::Withheld) set_segment_state(index, SegmentState::Unsent);
  }
  file_query_time_ = get_earliest(file_query_time_, phase_ == Phase::QueryingStore ? now : now + kLeaseRenewalInterval);
  advance_queue(now);
}

void OutgoingFile::start_ledger_query(TimePoint now) {
  phase_ = Phase::QueryingLedger;
  file_query_time_ = now;
}

void OutgoingFile::start_cancellation(TimePoint now) {
  if (phase_ == Phase::Cancelling) return;
  sent_bytes_at_cancellation_ = get_sent_bytes();
  phase_ = Phase::Cancelling;
  streams_.clear();
  held_segment_indices_.clear();
  advance_queue(now);
  file_query_time_ = now;
  file_query_backoff_.reset_delay();
}

bool OutgoingFile::has_unsent_data() const {
  return phase_ == Phase::Sending && (segments_.empty() || !queue_.empty());
}

std::uint64_t OutgoingFile::get_unsent_bytes() const {
  return unsent_segment_bytes_ + queue_.get_symbol_count() * context_.get_symbol_bytes();
}

std::uint64_t OutgoingFile::get_sent_bytes() const {
  if (phase_ == Phase::Cancelling) return sent_bytes_at_cancellation_;  // The queue has been emptied.
  const std::uint64_t unsent_bytes = unsent_segment_bytes_ + queue_.get_original_count() * context_.get_symbol_bytes();
  return subtract_saturating(record_.size, unsent_bytes);
}

std::uint64_t OutgoingFile::get_confirmed_bytes() const {
  std::uint64_t byte_count = stored_bytes_;
  for (const auto& [index, stream] : streams_) byte_count += stream.get_confirmed_bytes();
  return byte_count;
}

TransferState OutgoingFile::get_state() const {
  if (!encoded_manifest_.empty() && phase_ == Phase::Sending && unsent_segment_count_ == 0 &&
      queue_.get_original_count() == 0) {
    return TransferState::AwaitingReceipt;
  }
  return get_sent_bytes() > 0 ? TransferState::Sending : TransferState::Queued;
}

std::optional<SpoolRead> OutgoingFile::start_read(std::size_t target_symbols, std::size_t read_symbols) {
  if (queue_.get_buffered_symbols() >= context_.settings.payload->limit_read_ahead(target_symbols)) return std::nullopt;
  if (queue_.get_buffered_symbols() == queue_.get_symbol_count()) {
    if (!can_open_stream()) return std::nullopt;
    open_next_stream().queue_originals();
  }
  return queue_.start_read(read_symbols);
}

bool OutgoingFile::take_verification_request() {
  return has_lost_progress_ && !encoded_manifest_.empty() && !std::exchange(has_requested_verification_, true);
}

bool OutgoingFile::is_ready() const {
  return !queue_.empty() && context_.settings.payload->is_batch_loaded(queue_.front().batch);
}

bool OutgoingFile::is_next_express() const {
  return record_.size <= context_.settings.express_file_bytes || queue_.front().kind == BatchKind::Repair;
}

SymbolBatch OutgoingFile::take_batch(std::size_t max_symbol_count, TimePoint deadline, TimePoint now) {
  QueuedBatch taken = queue_.pop_rows(max_symbol_count);
  OutgoingStream& stream = streams_.at(taken.source->segment_index);
  stream.set_urgent(get_priority(record_) == Priority::Urgent);
  stream.record_sent(taken, deadline, now);
  taken.batch.header.destination = stream.get_destination();
  if (now > context_.last_batch_time + kMaxUrgentProtectedAge) context_.busy_start = now;
  context_.last_batch_time = now;
  taken.batch.protection = select_protection(now);
  advance_queue(now);
  return std::move(taken.batch);
}

bool OutgoingFile::return_batches(const ReturnedBatches& batches, TimePoint now) {
  bool has_batches = false;
  for (auto& [index, stream] : streams_) {
    const auto entry = batches.find(stream.get_source().stream_id);
    if (entry == batches.end()) continue;
    has_batches = true;
    for (const BatchHeader& header : entry->second) stream.queue_returned_rows(header);
  }
  if (has_batches) advance_queue(now);
  return has_batches;
}

Protection OutgoingFile::select_protection(TimePoint now) const {
  const SenderSettings& settings = context_.settings;
  if (record_.size > settings.express_file_bytes) return Protection::None;
  const Duration age = settings.wall_clock.to_wall_time(now) - record_.accept_time;
  if (get_priority(record_) == Priority::Urgent && std::min(age, now - context_.busy_start) < kMaxUrgentProtectedAge)
    return Protection::Urgent;
  return age < kMaxProtectedAge ? Protection::Normal : Protection::None;
}

OptionalTime OutgoingFile::get_query_time() const {
  OptionalTime time = file_query_time_;
  for (const auto& [index, stream] : streams_) time = get_earliest(time, stream.get_query_time());
  return time;
}

QueryTarget OutgoingFile::write_query(status_format::Query& query, TimePoint now) {
  for (auto& [index, stream] : streams_) {
    if (stream.get_query_time().value_or(TimePoint::max()) > now) continue;
    const GroundAddress destination = stream.write_query(*query.mutable_stream(), now);
    if (stream.needs_store_query(store_query_time_, now)) file_query_time_ = now;
    return {destination, StreamReference{index, stream.get_source().stream_id, destination, stream.is_probing()}};
  }
  has_sent_file_query_ = true;
  status_format::FileQuery& file_query = *query.mutable_file();
  file_query.set_tenant(record_.key.tenant);
  file_query.set_file_id(record_.key.file_id);
  file_query.set_manifest_hash(to_field(record_.manifest_hash));
  file_query.set_upload_id(record_.upload_id);
  if (phase_ == Phase::QueryingStore && stored_segment_count_ == 0 && get_priority(record_) != Priority::Urgent)
    file_query.set_waiting_file_size(record_.size);
  file_query.set_is_cancellation(phase_ == Phase::Cancelling);
  if (phase_ == Phase::QueryingStore || phase_ == Phase::Cancelling || stored_segment_count_ == segments_.size()) {
    file_query_time_ = context_.align_query_time(now, file_query_backoff_.take_delay());
  } else {
    file_query_time_ = now + kLeaseRenewalInterval;
  }
  const bool is_small_file = record_.size <= context_.settings.express_file_bytes;
  file_query_address_ = context_.steering.steer_address(file_query_address_, is_small_file, now);
  return {file_query_address_, std::nullopt};
}

void OutgoingFile::request_receipt(NodeId ground_node, TimePoint now) {
  file_query_address_ = {ground_node, /*is_node_id=*/true};
  file_query_time_ = now;
}

bool OutgoingFile::handle_stream_report(StreamReference reference, const status_format::StreamReport& report,
                                        NodeId ground_node, TimePoint query_time, TimePoint now) {
  OutgoingStream* stream = find_stream(reference);
  if (stream == nullptr) return false;
  const bool is_empty = report.state() == status_format::RECEIVING && report.rank_runs().empty();
  const bool has_probe_succeeded = stream->is_probing() && report.state() != status_format::RECEIVING;
  if (has_probe_succeeded && phase_ == Phase::ProbingStreams) start_probes(2, now);
  if (report.is_queue_full()) {
    held_segment_indices_.insert(reference.segment_index);
  } else {
    held_segment_indices_.erase(reference.segment_index);
  }
  if (report.state() == status_format::STORED) {
    stream->confirm_all(ground_node, now);
    mark_stored(reference.segment_index, now);
    if (report.has_outcome() && phase_ == Phase::Sending) {
      phase_ = Phase::QueryingStore;
      if (!encoded_manifest_.empty()) file_query_time_ = now;
    }
  } else if (report.state() == status_format::CORRUPT) {
    set_segment_state(reference.segment_index, SegmentState::Rejected);
  } else if (stream->is_probing() && is_empty) {
    if (stream->exclude_probed_address(reference.destination))
      set_segment_state(reference.segment_index, SegmentState::Unsent);
  } else if (!is_empty || !reference.is_probe) {
    stream->handle_report(report, ground_node, query_time, now);
    stream->queue_repairs(store_query_time_, now);
  }
  advance_queue(now);
  return report.state() == status_format::CORRUPT;
}

void OutgoingFile::handle_file_report(const status_format::FileReport& report, TimePoint query_time, TimePoint now) {
  if (phase_ == Phase::QueryingLedger) phase_ = Phase::Sending;
  if (segments_.empty() || phase_ == Phase::Cancelling || query_time < store_query_time_) return;
  store_query_time_ = query_time;
  std::vector<bool> is_stored;
  for (int run = 0; run < report.segment_runs_size(); ++run) {
    is_stored.resize(std::min(segments_.size(), is_stored.size() + report.segment_runs(run)), run % 2 == 1);
  }
  is_stored.resize(segments_.size());
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    if (is_stored[index] && segments_[index].state != SegmentState::Withheld) {
      mark_stored(index, now);
    } else if (segments_[index].state == SegmentState::Stored && segments_[index].stored_time <= query_time) {
      has_lost_progress_ = true;
      start_new_epoch(index);
    }
  }
  for (auto& [index, stream] : streams_) stream.queue_repairs(store_query_time_, now);
  if (phase_ == Phase::QueryingStore) {
    phase_ = Phase::ProbingStreams;
    if (stored_segment_count_ < segments_.size()) file_query_time_ = now + kLeaseRenewalInterval;
    // The only stream of a file belongs to the node that has just reported, unless it may have been steered.
    const bool needs_probes = segments_.size() > 1 || report.has_streams() ||
                              context_.steering.list_likely_addresses(make_address(0), now).size() > 1;
    next_probe_index_ = 0;
    if (needs_probes) start_probes(subtract_saturating(kInitialProbeCount, streams_.size()), now);
  }
  advance_queue(now);
}

void OutgoingFile::restart_segment(std::uint32_t segment_index, TimePoint now) {
  if (segments_[segment_index].state != SegmentState::Rejected) return;
  start_new_epoch(segment_index);
  advance_queue(now);
}

bool OutgoingFile::reopen_unsent_streams(TimePoint now) {
  std::vector<std::uint32_t> indices;
  for (const auto& [index, stream] : streams_) {
    if (stream.is_unsent()) indices.push_back(index);
  }
  for (const std::uint32_t index : indices) set_segment_state(index, SegmentState::Unsent);
  if (!indices.empty()) advance_queue(now);
  return !indices.empty();
}

void OutgoingFile::record_release(NodeId ground_node, TimePoint now) {
  // The answer to a file query does not show when the data arrived.
  if (has_sent_file_query_) return;
  for (auto& [index, stream] : streams_) stream.confirm_all(ground_node, now);
}

void OutgoingFile::set_segment_state(std::uint32_t index, SegmentState state) {
  const std::uint64_t size = manifest_.segmentation.get_segment_size(index);
  const SegmentState previous_state = std::exchange(segments_[index].state, state);
  if (previous_state == SegmentState::Withheld) {
    unsent_segment_bytes_ -= size;
  } else if (previous_state == SegmentState::Unsent) {
    --unsent_segment_count_;
    unsent_segment_bytes_ -= size;
  } else if (previous_state == SegmentState::Stored) {
    --stored_segment_count_;
    stored_bytes_ -= size;
  }
  if (state == SegmentState::Unsent) {
    ++unsent_segment_count_;
    unsent_segment_bytes_ += size;
    first_unsent_index_ = std::min(first_unsent_index_, index);
  } else if (state == SegmentState::Stored) {
    ++stored_segment_count_;
    stored_bytes_ += size;
  }
  if (state != SegmentState::Open) {
    streams_.erase(index);
    held_segment_indices_.erase(index);
  }
  CROSSFLOW_CHECK(unsent_segment_count_ + stored_segment_count_ + streams_.size() <= segments_.size());
  CROSSFLOW_CHECK(stored_bytes_ <= record_.size && unsent_segment_bytes_ <= record_.size - stored_bytes_);
  CROSSFLOW_CHECK(stored_segment_count_ < segments_.size() || stored_bytes_ == record_.size);
}

void OutgoingFile::mark_stored(std::uint32_t index, TimePoint now) {
  if (segments_[index].state == SegmentState::Stored) return;
  set_segment_state(index, SegmentState::Stored);
  segments_[index].stored_time = now;
  if (stored_segment_count_ == segments_.size())
    file_query_time_ = get_earliest(file_query_time_, now + kMinFileQueryInterval);
}

void OutgoingFile::start_new_epoch(std::uint32_t index) {
  set_segment_state(index, SegmentState::Unsent);
  segments_[index].needs_new_epoch = true;
  ++context_.counters.restarted_segments;
}

bool OutgoingFile::can_open_stream() const {
  return phase_ == Phase::Sending && unsent_segment_count_ > 0 && streams_.size() < kMaxOpenStreams && !is_held();
}

void OutgoingFile::start_probes(std::size_t count, TimePoint now) {
  for (; count > 0 && next_probe_index_ < segments_.size() && streams_.size() < kMaxOpenStreams; ++next_probe_index_) {
    if (segments_[next_probe_index_].state != SegmentState::Unsent) continue;
    open_stream(next_probe_index_).start_probe(now);
    --count;
  }
}

OutgoingStream& OutgoingFile::open_next_stream() {
  while (segments_[first_unsent_index_].state != SegmentState::Unsent) ++first_unsent_index_;
  return open_stream(first_unsent_index_);
}

OutgoingStream& OutgoingFile::open_stream(std::uint32_t index) {
  set_segment_state(index, SegmentState::Open);
  StreamHeader header{.key = {record_.key, record_.manifest_hash},
                      .source_id = context_.source.id,
                      .source_name = context_.source.name,
                      .accept_time = record_.accept_time,
                      .segmentation = manifest_.segmentation,
                      .segment_index = index,
                      .segment_hash = manifest_.get_segment_hash(index),
                      .epoch = segments_[index].needs_new_epoch ? static_cast<std::uint32_t>(context_.random()) : 0,
                      .upload_id = record_.upload_id,
                      .chaining_value = manifest_.find_chaining_value(index),
                      .deadline = index == 0 ? record_.status.deadline : std::nullopt};
  if (index > 0 && header.upload_id != 0) {
    // The stream ID must be the same before and after the acceptance.
    header.key = header.get_staging_key();
    header.accept_time = {};
  }
  const ByteView manifest = index == 0 ? encoded_manifest_ : ByteView();
  return streams_.try_emplace(index, context_, queue_, std::move(header), manifest, make_address(index)).first->second;
}

OutgoingStream* OutgoingFile::find_stream(StreamReference reference) {
  const auto position = streams_.find(reference.segment_index);
  const bool is_found = position != streams_.end() && position->second.get_source().stream_id == reference.stream_id;
  return is_found ? &position->second : nullptr;
}

void OutgoingFile::advance_queue(TimePoint now) {
  if (phase_ == Phase::ProbingStreams &&
      std::ranges::none_of(streams_, [](const auto& entry) { return entry.second.is_probing(); })) {
    phase_ = Phase::Sending;
  }
  while (!queue_.empty()) {
    const QueuedBatch& first = queue_.front();
    OutgoingStream* stream = find_stream({first.source->segment_index, first.source->stream_id});
    if (stream != nullptr && &stream->get_source() != first.source.get()) stream = nullptr;  // It has been reopened.
    if (stream != nullptr && !stream->is_generation_complete(first.batch.header.block.generation_index)) return;
    const QueuedBatch dropped = queue_.pop_rows();
    if (stream != nullptr) stream->record_dropped(dropped, now);
  }
  if (can_open_stream()) open_next_stream().queue_originals();
}

GroundAddress OutgoingFile::make_address(std::uint32_t segment_index) const {
  const bool is_striped = record_.size > context_.settings.striped_file_bytes;
  return make_ground_address(address_seed_, is_striped ? segment_index : 0);
}

}  // namespace crossflow
