#include "transfer/ground/receiver.hpp"

#include "base/core/arithmetic.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "transfer/ground/assembly_table.hpp"
#include "transfer/ground/finished_streams.hpp"
#include "transfer/ground/reply_outbox.hpp"
#include "transfer/ground/store_scheduler.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kDefaultStoreQueueBytes = 16ULL << 30;
/// A tenant's queue for a store is full at this multiple of the free space. One queue can thus take most of the space,
/// and still a new one finds some (the dynamic threshold of Choudhury and Hahne).
constexpr std::uint64_t kQueueBytesPerFreeByte = 8;
/// A source asks about a stream that it has sent at least this often.
constexpr Duration kMaxSourceQueryInterval = 5s;

ReceiverSettings resolve_defaults(ReceiverSettings settings, const CatalogStore& store) {
  settings.max_store_queue_bytes =
      settings.max_store_queue_bytes.value_or(store.get_content_store_count() > 1 ? kDefaultStoreQueueBytes : 0);
  return settings;
}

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
  Implementation(const ReceiverSettings& settings, CatalogStore& store, FileSystem& scratch, Credentials& credentials,
                 Executor& executor, ReceiverObserver* observer, std::uint64_t seed, TimePoint now)
      : settings_(resolve_defaults(settings, store)),
        store_(store),
        observer_(observer),
        assemblies_(settings_, scratch, executor, observer, counters_, now),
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
    } else if (result.error().step == SegmentFailure::Step::Store && counters_.failed_stores > 0 &&
               result.error().error.code == ErrorCode::Unavailable) {
      // Another node may have the upload's store, and a deferral makes the source choose its addresses again.
      drop_segment(assembly, now + 1s);
    } else if (result.error().step == SegmentFailure::Step::Store) {
      // The source still has the file, so the segment need not occupy the backlog that all tenants share.
      ++counters_.deferred_segments;
      finished_.defer_stream(assembly.get_stream_id(), scheduler_.find_space_waiter(header.key.file), now);
      assemblies_.remove_entry(assembly.get_stream_id());
    } else {
      ++counters_.scratch_errors;
      ++counters_.expired_segments;
      assemblies_.remove_entry(assembly.get_stream_id());
    }
  }

  void on_store_recovered(TimePoint now) override { finished_.end_deferrals(now); }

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
    if (entry->assembly->is_awaiting_key()) streams_awaiting_key_.try_emplace(stream_id, false);
    if (!entry->assembly->is_decoded()) return;
    const StreamHeader& header = *entry->assembly->get_header();
    if (aborted_uploads_.contains(header.key)) return finish_stream(stream_id, {});
    if (is_overflowing(header, now)) return drop_segment(*entry->assembly, now + kMaxSourceQueryInterval);
    scheduler_.add_segment(entry->assembly, assemblies_.get_scratch_path(*entry), entry->counted_bytes,
                           get_weight(header.key.file.tenant), is_large(header.segmentation.file_size), now);
  }

  [[nodiscard]] bool is_large(std::uint64_t file_size) const { return file_size > settings_.max_small_file_bytes; }

  [[nodiscard]] double get_weight(const std::string& tenant) const {
    const auto position = policy_->find(tenant);
    return position == policy_->end() ? TenantTerms().weight : position->second.fleet_terms.weight;
  }

  /// Otherwise only withheld credit limits the backlog.
  [[nodiscard]] bool has_store_queues() const {
    return store_.get_content_store_count() > 1 || settings_.max_store_queue_bytes > 0;
  }

  /// True if the tenant should send no more files of this size class to the file's store.
  [[nodiscard]] bool is_queue_full(const FileKey& file, std::uint64_t file_size, TimePoint now) const {
    if (!has_store_queues()) return false;
    const std::uint64_t byte_count = scheduler_.get_delayed_bytes(file, is_large(file_size), now);
    // The rest of the space takes what the sources send until they have learned of this.
    const std::uint64_t capacity = assemblies_.get_queue_capacity() / 8 * 7 + settings_.max_store_backlog_bytes / 4;
    return byte_count > kQueueBytesPerFreeByte * subtract_saturating(capacity, counters_.store_backlog_bytes);
  }

  /// True if a full queue would take the memory that the other stores need. Sources of version 0.3.0 cause this, since
  /// they ignore is_queue_full.
  [[nodiscard]] bool is_overflowing(const StreamHeader& header, TimePoint now) const {
    return counters_.store_backlog_bytes > assemblies_.get_queue_capacity() + scheduler_.get_running_bytes() +
                                               settings_.max_store_backlog_bytes / 4 * 3 &&
           !scheduler_.get_slow_stores().is_node_suspected() && !scheduler_.get_monitor().is_total_outage() &&
           store_.get_content_store_count() > 1 && is_queue_full(header.key.file, header.segmentation.file_size, now);
  }

  [[nodiscard]] bool has_large_backlog() const {
    return counters_.store_backlog_bytes > settings_.max_store_backlog_bytes + scheduler_.get_exempt_backlog_bytes();
  }

  /// Returns how seldom the sources should ask, so that the cost of an outage does not grow with the waiting files.
  [[nodiscard]] Duration get_outage_query_interval() const {
    if (!counters_.is_store_down || !scheduler_.get_monitor().is_total_outage()) return {};
    const Duration interval = 5ms * static_cast<int>(assemblies_.get_stream_count());
    return interval > kMaxSourceQueryInterval ? interval : Duration();
  }

  /// A receipt from a store that has since been restored or replaced would make its source delete the only copy.
  void discard_outdated_receipts() {
    const std::uint64_t closure_count = store_.get_closure_count();
    if (std::exchange(closure_count_, closure_count) == closure_count) return;
    finished_.expire_stored_streams();
    outbox_.discard_receipts();
  }

  /// Frees a decoded segment that its store cannot take, and defers its file until `expiry_time` at the latest.
  void drop_segment(const StreamAssembly& assembly, TimePoint expiry_time) {
    ++counters_.deferred_segments;
    finished_.defer_file(assembly.get_stream_id(), expiry_time);
    assemblies_.remove_entry(assembly.get_stream_id());
  }

  Result<> handle_query(NodeId source, ByteView payload, TimePoint now) {
    ASSIGN_OR_RETURN(const auto query, parse_protobuf<status_format::Query>(payload));
    if (query.needs_certificate()) outbox_.request_certificate(source);
    if (!query.key_announcement().empty()) received_key_announcement_ = query.key_announcement();
    if (query.needs_keys() && !key_announcement_.empty()) outbox_.add_key_announcement(source, key_announcement_);
    if (query.needs_time()) outbox_.add_wall_time(source, settings_.wall_clock.to_wall_time(now));
    if (query.has_stream()) answer_stream_query(source, query.query_id(), query.stream(), now);
    if (query.has_file()) {
      FileKey key{query.file().tenant(), query.file().file_id()};
      RETURN_IF_ERROR(validate_file_key(key));
      ASSIGN_OR_RETURN(const Digest manifest_hash, to_digest(as_byte_view(query.file().manifest_hash())));
      if (query.file().has_waiting_file_size() && is_queue_full(key, query.file().waiting_file_size(), now)) {
        outbox_.add_deferral(source, query.query_id());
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
      // A description that this version cannot store must not keep the file in its spool.
      if (store_query.is_cancellation)
        store_query.cancellation = parse_cancellation(query.file().cancellation()).value_or(Cancellation());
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
    std::string key_announcement;
    if (const FinishedStreams::Record* record = finished_.find_record(query.stream_id(), now)) {
      if (record->receipt_entry) return outbox_.add_receipt_entry(source, *record->receipt_entry);
      if (record->defers_file) return outbox_.add_deferral(source, query_id);
      report.set_state(record->state);
      report.set_has_outcome(record->has_outcome);
      if (record->is_key_unknown) key_announcement = key_announcement_;
    } else if (AssemblyTable::Entry* entry = assemblies_.find_entry(query.stream_id())) {
      entry->activity_time = now;
      entry->is_queried = true;
      if (entry->assembly->is_decoded()) {
        // A report would restore the source's usual interval.
        if (get_outage_query_interval() > Duration()) return outbox_.add_store_notice(source);
        const StreamHeader& header = *entry->assembly->get_header();
        if (query.is_urgent() && !std::exchange(entry->is_urgent, true)) scheduler_.mark_urgent(*entry->assembly);
        report.set_state(status_format::DECODED);
        report.set_is_queue_full(is_queue_full(header.key.file, header.segmentation.file_size, now));
      } else {
        entry->assembly->write_ranks(query.needs_original_masks(), report);
      }
    }
    outbox_.add_stream_report(source, query.stream_id(), std::move(report), key_announcement);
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

  void set_stream_keys(const StreamPrivateKeys& keys, bool is_complete, TimePoint now) {
    opener_.set_private_keys(keys);
    for (const auto& [stream_id, is_overdue] : std::exchange(streams_awaiting_key_, {})) {
      const AssemblyTable::Entry* entry = assemblies_.find_entry(stream_id);
      if (entry == nullptr || !entry->assembly->is_awaiting_key()) continue;
      change_stream(stream_id, now, [&](StreamAssembly& assembly) { return assembly.open_envelope(opener_); });
      if (!streams_awaiting_key_.contains(stream_id)) continue;
      streams_awaiting_key_[stream_id] = is_complete;
      if (!is_complete || !is_overdue) continue;
      ++counters_.unknown_key_segments;
      finish_stream(stream_id, {.state = status_format::CORRUPT, .is_key_unknown = true});
    }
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
  const CatalogStore& store_;
  ReceiverObserver* observer_;
  std::shared_ptr<const FleetPolicy> policy_ = std::make_shared<FleetPolicy>();
  ReceiverCounters counters_;
  StreamOpener opener_;
  std::string key_announcement_;
  std::string received_key_announcement_;
  std::map<std::uint64_t, bool> streams_awaiting_key_;  ///< True once a complete set of keys has lacked the key.
  AssemblyTable assemblies_;
  FinishedStreams finished_;
  std::set<DeliveryKey> aborted_uploads_;  ///< Their late segments are not stored.
  StoreScheduler scheduler_;
  ReplyOutbox outbox_;
  std::uint64_t closure_count_ = 0;
};

Receiver::Receiver(const ReceiverSettings& settings, CatalogStore& store, FileSystem& scratch, Credentials& credentials,
                   Executor& executor, ReceiverObserver* observer, std::uint64_t seed, TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(settings, store, scratch, credentials, executor, observer, seed, now)) {}

Receiver::~Receiver() = default;

void Receiver::set_wall_clock(WallClock wall_clock) { implementation_->settings_.wall_clock = wall_clock; }

void Receiver::set_policy(std::shared_ptr<const FleetPolicy> policy) { implementation_->policy_ = std::move(policy); }

void Receiver::set_isolated(bool is_isolated) { implementation_->scheduler_.set_isolated(is_isolated); }

void Receiver::set_stream_keys(const StreamPrivateKeys& keys, bool is_complete, TimePoint now) {
  implementation_->set_stream_keys(keys, is_complete, now);
}

void Receiver::set_key_announcement(const std::string& document) { implementation_->key_announcement_ = document; }

std::string Receiver::take_key_announcement() { return std::exchange(implementation_->received_key_announcement_, {}); }

void Receiver::handle_batch(SymbolBatch batch, TimePoint now) {
  const std::size_t symbol_count = batch.get_symbol_count();
  Result<std::size_t> innovative_count = 0;
  implementation_->change_stream(batch.header.block.stream_id, now, [&](StreamAssembly& assembly) {
    const std::size_t solved_count = assembly.get_solved_symbols();
    innovative_count = assembly.add_batch(std::move(batch), implementation_->opener_, now);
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
  // The scheduler goes first, so that no segment is spilled whose job can start.
  StoreScheduler& scheduler = implementation_->scheduler_;
  const WallTime wall_time = implementation_->settings_.wall_clock.to_wall_time(now);
  scheduler.poll(now, wall_time, implementation_->has_large_backlog());
  implementation_->assemblies_.set_running_bytes(scheduler.get_running_bytes());
  const std::set<DeliveryKey> idle_files = implementation_->assemblies_.poll(now);
  for (const DeliveryKey& key : idle_files) scheduler.add_query({.key = key});
  if (!idle_files.empty()) scheduler.poll(now, wall_time, implementation_->has_large_backlog());
}

std::optional<GroundReply> Receiver::poll_reply() {
  implementation_->discard_outdated_receipts();
  implementation_->outbox_.set_receipt_delay(implementation_->get_outage_query_interval());
  return implementation_->outbox_.poll_reply();
}

OptionalTime Receiver::get_wake_time() const {
  return get_earliest(
      implementation_->assemblies_.get_wake_time(),
      get_earliest(implementation_->scheduler_.get_wake_time(), implementation_->outbox_.get_wake_time()));
}

bool Receiver::is_backlogged() const {
  const Implementation& receiver = *implementation_;
  if (!receiver.has_large_backlog()) return false;
  return !receiver.has_store_queues() || receiver.scheduler_.get_monitor().is_total_outage() ||
         receiver.assemblies_.get_waiting_memory_bytes() > receiver.settings_.max_store_backlog_bytes;
}

void Receiver::add_faults(std::vector<ComponentFault>& faults) const {
  implementation_->scheduler_.get_slow_stores().add_faults(implementation_->settings_.store_names, faults);
  if (const std::optional<Error> error = implementation_->assemblies_.find_scratch_error())
    faults.push_back({"scratch", fmt::format("{}. Waiting segments stay in memory or are sent again", error->message)});
}

StoreMonitor& Receiver::get_store_monitor() { return implementation_->scheduler_.get_monitor(); }

const WriteTimer& Receiver::get_write_timer() const { return implementation_->scheduler_.get_write_timer(); }

const ReceiverCounters& Receiver::get_counters() const { return implementation_->counters_; }

}  // namespace crossflow
