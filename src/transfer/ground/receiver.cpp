#include "transfer/ground/receiver.hpp"

#include "base/core/backoff.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "transfer/ground/assembly_table.hpp"
#include "transfer/ground/reply_outbox.hpp"
#include "transfer/ground/store_scheduler.hpp"

namespace crossflow {
namespace {

/// Caches the most recently finished streams, so that late data and repeated queries cost one lookup.
class FinishedStreams {
 public:
  struct Record {
    status_format::StreamState state = status_format::STORED;
    std::optional<ReceiptEntry> receipt_entry;
    TimePoint expiry_time = TimePoint::max();
    Backoff deferral{2s, 15min, /*factor=*/4};
    std::size_t store_index = 0;                       ///< Of a deferred stream.
    std::weak_ptr<const StreamAssembly> space_waiter;  ///< A deferral lasts at least as long as this segment.
    bool is_store_failed = false;
    bool has_outcome = false;
  };

  [[nodiscard]] const Record* find_record(std::uint64_t stream_id, TimePoint now) const {
    const auto position = records_.find(stream_id);
    if (position == records_.end()) return nullptr;
    const Record& record = position->second;
    return now >= record.expiry_time && record.space_waiter.expired() ? nullptr : &record;
  }
  /// Reports a dropped stream as decoded for an exponentially growing time, which delays its retransmission.
  void defer_stream(std::uint64_t stream_id, std::size_t store_index, std::weak_ptr<const StreamAssembly> space_waiter,
                    TimePoint now) {
    const auto position = records_.find(stream_id);
    Backoff deferral = position == records_.end() ? Record().deferral : position->second.deferral;
    const TimePoint expiry_time = now + deferral.take_delay();
    add_record(stream_id, {.state = status_format::DECODED,
                           .expiry_time = expiry_time,
                           .deferral = deferral,
                           .store_index = store_index,
                           .space_waiter = std::move(space_waiter)});
  }
  /// Defers the file of a dropped stream until end_deferrals().
  void defer_stream_indefinitely(std::uint64_t stream_id, std::size_t store_index) {
    add_record(stream_id, {.state = status_format::DECODED, .store_index = store_index, .is_store_failed = true});
  }
  void end_deferrals(std::size_t store_index, TimePoint now) {
    for (auto& [stream_id, record] : records_) {
      if (record.state == status_format::DECODED && record.store_index == store_index) record.expiry_time = now;
    }
  }
  void expire_stored_streams() {
    for (auto& [stream_id, record] : records_) {
      if (record.state == status_format::STORED) record.expiry_time = TimePoint::min();
    }
  }
  void add_record(std::uint64_t stream_id, const Record& record) {
    if (records_.insert_or_assign(stream_id, record).second) stream_ids_.push_back(stream_id);
    if (stream_ids_.size() <= kMaxRecordCount) return;
    records_.erase(stream_ids_.front());
    stream_ids_.pop_front();
  }

 private:
  static constexpr std::size_t kMaxRecordCount = 100'000;

  std::unordered_map<std::uint64_t, Record> records_;
  std::deque<std::uint64_t> stream_ids_;  ///< Oldest first.
};

status_format::FileReport make_file_report(std::uint32_t query_id, std::span<const std::uint32_t> stored_segments,
                                           bool has_streams) {
  status_format::FileReport report;
  report.set_query_id(query_id);
  report.set_has_streams(has_streams);
  auto& runs = *report.mutable_segment_runs();
  std::uint32_t next_index = 0;
  for (const std::uint32_t index : stored_segments) {
    if (runs.empty() || index != next_index) {
      runs.Add(index - next_index);
      runs.Add(0);
    }
    ++runs[runs.size() - 1];
    next_index = index + 1;
  }
  return report;
}

}  // namespace

class Receiver::Implementation final : public StoreListener {
 public:
  Implementation(const ReceiverSettings& settings, DeliveryStore& store, FileSystem& scratch, Credentials& credentials,
                 Executor& executor, ReceiverObserver* observer, std::uint64_t seed, TimePoint now)
      : settings_(settings),
        store_(store),
        observer_(observer),
        assemblies_(settings, scratch, executor, observer, counters_, now),
        scheduler_(ReleaseProtocol(store, scratch, credentials, *settings.content_handler), store, executor, *this,
                   counters_, seed, now),
        outbox_(credentials, counters_) {}

  void on_segment_finished(const StreamAssembly& assembly, const SegmentResult& result, TimePoint now) override {
    const StreamHeader& header = *assembly.get_header();
    // The write may have created the staging again.
    if (aborted_uploads_.contains(header.key)) scheduler_.add_query({.key = header.key, .is_aborted = true});
    if (result) {
      ++counters_.stored_segments;
      counters_.stored_bytes += assembly.get_layout().content.length;
      if (result->has_outcome) return finish_file(header.source_id, header.key, header.upload_id, *result, now);
      finish_stream(assembly.get_stream_id(), {status_format::STORED});
    } else if (result.error().step == SegmentFailure::Step::Verify) {
      reject_stream(assembly.get_stream_id());
    } else if (result.error().step == SegmentFailure::Step::Publish) {
      assemblies_.remove_entry(assembly.get_stream_id());
    } else if (result.error().step == SegmentFailure::Step::Store) {
      // The source still has the file, so the segment need not occupy the backlog that all tenants share.
      ++counters_.deferred_segments;
      finished_.defer_stream(assembly.get_stream_id(), store_.get_store_index(header.key.file),
                             scheduler_.find_space_waiter(header.key.file), now);
      assemblies_.remove_entry(assembly.get_stream_id());
    } else {
      ++counters_.scratch_errors;
      ++counters_.expired_segments;
      assemblies_.remove_entry(assembly.get_stream_id());
    }
  }

  void on_store_failed(std::size_t store_index) override {
    for (const std::shared_ptr<StreamAssembly>& assembly : assemblies_.list_decoded_streams()) {
      if (store_.get_store_index(assembly->get_header()->key.file) == store_index) drop_segment(*assembly);
    }
  }

  void on_store_recovered(std::size_t store_index, TimePoint now) override {
    finished_.end_deferrals(store_index, now);
  }

  void on_query_finished(const StoreQuery& query, const Result<FileProgress>& result, TimePoint now) override {
    if (result && result->has_outcome) return finish_file(query.source, query.key, query.upload_id, *result, now);
    if (!query.source) return;
    if (!result) return outbox_.add_store_notice(*query.source);
    if (!query.needs_report) return;
    const bool has_streams = !list_streams(query.key, query.upload_id).empty();
    outbox_.add_file_report(*query.source, query.key,
                            make_file_report(query.query_id, result->stored_segments, has_streams));
  }

 private:
  friend class Receiver;

  /// Calls `change(assembly)`, which returns a Result, unless the stream is finished. Then stores or rejects the stream
  /// if it has become decoded or corrupt.
  template <typename Change>
  void change_stream(std::uint64_t stream_id, TimePoint now, Change change) {
    if (finished_.find_record(stream_id, now) != nullptr) return;
    AssemblyTable::Entry* entry = assemblies_.find_or_add_entry(stream_id, now);
    if (entry == nullptr || entry->assembly->is_decoded()) return;
    if (!change(*entry->assembly)) return reject_stream(stream_id);
    assemblies_.update_entry(*entry);
    if (!entry->assembly->is_decoded()) return;
    if (aborted_uploads_.contains(entry->assembly->get_header()->key)) return finish_stream(stream_id, {});
    if (scheduler_.is_store_failed(entry->assembly->get_header()->key.file)) return drop_segment(*entry->assembly);
    scheduler_.add_segment(entry->assembly, assemblies_.get_scratch_path(*entry), entry->counted_bytes, now);
  }

  /// A receipt from a store that has since been restored or replaced would make its source delete the only copy.
  void discard_outdated_receipts() {
    for (std::size_t index = 0; index < closure_counts_.size(); ++index) {
      const std::uint64_t closure_count = store_.get_closure_count(index);
      if (closure_count == closure_counts_[index]) continue;
      closure_counts_[index] = closure_count;
      finished_.expire_stored_streams();
      outbox_.discard_receipts();
    }
  }

  /// Frees a decoded segment whose store has failed, so that it does not occupy the backlog that all stores share.
  void drop_segment(const StreamAssembly& assembly) {
    ++counters_.deferred_segments;
    finished_.defer_stream_indefinitely(assembly.get_stream_id(),
                                        store_.get_store_index(assembly.get_header()->key.file));
    assemblies_.remove_entry(assembly.get_stream_id());
  }

  Result<> handle_query(NodeId source, ByteView payload, TimePoint now) {
    ASSIGN_OR_RETURN(const auto query, parse_protobuf<status_format::Query>(payload));
    if (query.needs_certificate()) outbox_.request_certificate(source);
    if (query.has_stream()) answer_stream_query(source, query.query_id(), query.stream(), now);
    if (query.has_file()) {
      FileKey key{query.file().tenant(), query.file().file_id()};
      RETURN_IF_ERROR(validate_file_key(key));
      ASSIGN_OR_RETURN(const Digest manifest_hash, to_digest(as_byte_view(query.file().manifest_hash())));
      if (scheduler_.is_store_failed(key)) {
        outbox_.add_deferral(source, query.query_id(), store_.get_store_index(key));
        // A cancellation or an abort can free a full store.
        if (!query.file().is_cancellation() && !query.file().is_aborted()) return {};
      }
      StoreQuery store_query{source,
                             query.query_id(),
                             {std::move(key), manifest_hash},
                             query.file().is_cancellation(),
                             /*needs_report=*/true,
                             query.file().upload_id()};
      store_query.is_aborted = query.file().is_aborted() && is_upload_key(store_query.key);
      if (store_query.is_aborted) abort_upload(store_query.key);
      scheduler_.add_query(std::move(store_query));
    }
    return {};
  }

  void abort_upload(const DeliveryKey& upload_key) {
    constexpr std::size_t kMaxAbortedUploadCount = 4096;
    if (aborted_uploads_.size() == kMaxAbortedUploadCount) aborted_uploads_.clear();
    aborted_uploads_.insert(upload_key);
    for (const std::uint64_t stream_id : list_streams(upload_key, /*upload_id=*/0)) finish_stream(stream_id, {});
  }

  void answer_stream_query(NodeId source, std::uint32_t query_id, const status_format::StreamQuery& query,
                           TimePoint now) {
    status_format::StreamReport report;
    report.set_query_id(query_id);
    if (const FinishedStreams::Record* record = finished_.find_record(query.stream_id(), now)) {
      if (record->receipt_entry) return outbox_.add_receipt_entry(source, *record->receipt_entry);
      if (record->is_store_failed) return outbox_.add_deferral(source, query_id, record->store_index);
      report.set_state(record->state);
      report.set_has_outcome(record->has_outcome);
    } else if (AssemblyTable::Entry* entry = assemblies_.find_entry(query.stream_id())) {
      entry->activity_time = now;
      entry->is_queried = true;
      if (entry->assembly->is_decoded()) {
        report.set_state(status_format::DECODED);
      } else {
        entry->assembly->write_ranks(query.needs_original_masks(), report);
      }
    }
    outbox_.add_stream_report(source, query.stream_id(), std::move(report));
  }

  [[nodiscard]] std::vector<std::uint64_t> list_streams(const DeliveryKey& key, std::uint64_t upload_id) const {
    return assemblies_.list_file_streams(compute_file_digest(make_staging_key(key, upload_id)));
  }

  /// Sends the receipt, and frees every stream of the file.
  void finish_file(std::optional<NodeId> source, const DeliveryKey& key, std::uint64_t upload_id,
                   const FileProgress& progress, TimePoint now) {
    if (source && progress.receipt_entry) outbox_.add_receipt_entry(*source, *progress.receipt_entry);
    const FinishedStreams::Record record{.receipt_entry = is_upload_key(key) ? std::nullopt : progress.receipt_entry,
                                         .has_outcome = true};
    for (const std::uint64_t stream_id : list_streams(key, upload_id)) {
      finish_stream(stream_id, record);
      if (source) outbox_.remove_stream_report(*source, stream_id);
    }
    if (!progress.released_file) return;
    ++counters_.released_files;
    if (observer_ != nullptr) observer_->on_released(*progress.released_file, now);
  }

  void reject_stream(std::uint64_t stream_id) {
    ++counters_.corrupt_segments;
    finish_stream(stream_id, {status_format::CORRUPT});
  }

  void finish_stream(std::uint64_t stream_id, const FinishedStreams::Record& record) {
    finished_.add_record(stream_id, record);
    assemblies_.remove_entry(stream_id);
  }

  ReceiverSettings settings_;
  const DeliveryStore& store_;
  ReceiverObserver* observer_;
  ReceiverCounters counters_;
  AssemblyTable assemblies_;
  FinishedStreams finished_;
  std::set<DeliveryKey> aborted_uploads_;  ///< Their late segments are not stored.
  StoreScheduler scheduler_;
  ReplyOutbox outbox_;
  std::vector<std::uint64_t> closure_counts_ = std::vector<std::uint64_t>(store_.get_store_count());
};

Receiver::Receiver(const ReceiverSettings& settings, DeliveryStore& store, FileSystem& scratch,
                   Credentials& credentials, Executor& executor, ReceiverObserver* observer, std::uint64_t seed,
                   TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(settings, store, scratch, credentials, executor, observer, seed, now)) {}

Receiver::~Receiver() = default;

void Receiver::set_wall_clock(WallClock wall_clock) { implementation_->settings_.wall_clock = wall_clock; }

void Receiver::set_isolated(bool is_isolated) { implementation_->scheduler_.set_isolated(is_isolated); }

void Receiver::handle_batch(SymbolBatch batch, TimePoint now) {
  const std::size_t symbol_count = batch.get_symbol_count();
  Result<std::size_t> innovative_count = 0;
  implementation_->change_stream(batch.header.block.stream_id, now, [&](StreamAssembly& assembly) {
    const std::size_t solved_count = assembly.get_solved_symbols();
    innovative_count = assembly.add_batch(std::move(batch), now);
    implementation_->counters_.solved_symbols += assembly.get_solved_symbols() - solved_count;
    return innovative_count;
  });
  implementation_->counters_.received_symbols += symbol_count;
  implementation_->counters_.non_innovative_symbols += symbol_count - innovative_count.value_or(0);
}

void Receiver::handle_queries(const ReturnRoute& route, std::vector<Bytes> payloads, TimePoint now) {
  implementation_->outbox_.advance_time(now);
  implementation_->outbox_.set_route(route);
  for (const Bytes& payload : payloads) {
    if (!implementation_->handle_query(route.source, payload, now)) ++implementation_->counters_.malformed_queries;
  }
}

void Receiver::poll(TimePoint now) {
  implementation_->outbox_.advance_time(now);
  for (const DeliveryKey& key : implementation_->assemblies_.poll(now)) {
    implementation_->scheduler_.add_query({.key = key});
  }
  implementation_->scheduler_.poll(now, implementation_->settings_.wall_clock.to_wall_time(now), is_backlogged());
}

std::optional<GroundReply> Receiver::poll_reply() {
  implementation_->discard_outdated_receipts();
  return implementation_->outbox_.poll_reply();
}

OptionalTime Receiver::get_wake_time() const {
  return get_earliest(
      implementation_->assemblies_.get_wake_time(),
      get_earliest(implementation_->scheduler_.get_wake_time(), implementation_->outbox_.get_wake_time()));
}

bool Receiver::is_backlogged() const {
  return implementation_->counters_.store_backlog_bytes >
         implementation_->settings_.max_store_backlog_bytes + implementation_->scheduler_.get_exempt_backlog_bytes();
}

StoreMonitor& Receiver::get_store_monitor() { return implementation_->scheduler_.get_monitor(); }

const WriteTimer& Receiver::get_write_timer() const { return implementation_->scheduler_.get_write_timer(); }

const ReceiverCounters& Receiver::get_counters() const { return implementation_->counters_; }

}  // namespace crossflow
