#include "transfer/source/sender.hpp"

#include <utility>

#include "transfer/source/deferral_queue.hpp"
#include "transfer/source/expiry_schedule.hpp"
#include "transfer/source/marker_dependencies.hpp"
#include "transfer/source/record_status.hpp"
#include "transfer/source/spool_reader.hpp"
#include "transfer/source/spool_updater.hpp"
#include "transfer/source/status_exchange.hpp"
#include "transfer/source/tenant_flow.hpp"

namespace crossflow {
namespace {

using enum TransferPhase;

/// Bounds memory while receipts do not arrive. A flow below the minimum may exceed the limit.
constexpr std::size_t kMaxOpenFiles = 16'384;
constexpr std::size_t kMinOpenFilesPerFlow = 256;
/// How many resumptions and cancellations of files that are not yet open proceed at once.
constexpr std::size_t kMaxQueryingFiles = 256;
/// A flow below this may exceed the limit, so that a tenant whose queries fail cannot block the others.
constexpr std::size_t kMinQueryingFilesPerFlow = 32;
/// Asking about a smaller file after a restart would cost about as much as sending it again.
constexpr std::uint64_t kMinResumedFileBytes = 4096;
/// For this long after a deferral or a hold, a file is queried before it is sent, because it may have the same store.
constexpr Duration kAdmissionQueryDuration = 10s;
/// An upload has no sequence in the spool yet, and is newer than every file that has.
constexpr std::int64_t kFirstUploadSequence = std::int64_t{1} << 62;
constexpr const char* kReplacedReason = "an intact copy has replaced it";

Result<> require_active(const SpoolStatus& status) {
  if (status.state == SpoolState::Active) return {};
  return make_error(ErrorCode::Conflict, "the transfer's state is {}", to_string(to_transfer_state(status)));
}

Result<> request_cancellation(SpoolStatus& status) {
  if (status.state == SpoolState::Acknowledged) return require_active(status);
  status.state = SpoolState::Cancelling;
  return {};
}

Result<> expire_transfer(SpoolStatus& status) {
  RETURN_IF_ERROR(require_active(status));
  status.discard_content(CancellationReason::Expired);
  return {};
}

Result<> mark_damaged(const Error& cause, SpoolStatus& status) {
  if (status.state != SpoolState::Active) return {};
  status.state = SpoolState::Failed;
  status.failure_reason = "the spooled copy is damaged: " + cause.message;
  return {};
}

/// The copy is deleted only if the ground has released it, or if this satellite's client has asked for that.
void apply_outcome(DeliveryOutcome outcome, SpoolStatus& status) {
  if (outcome == DeliveryOutcome::Released) {
    status.state = SpoolState::Acknowledged;
    status.failure_reason.clear();
    status.reason = {};
  } else if (status.state == SpoolState::Cancelling) {
    status.state = SpoolState::Cancelled;
  } else if (status.state != SpoolState::Failed) {
    status.state = SpoolState::Conflict;
    status.failure_reason = outcome == DeliveryOutcome::Conflict
                                ? "the ground has released another file under this file ID"
                                : kGroundCancellationReason;
  }
}

/// Deferred files come last and in rotation, so they cannot starve another file.
using QueryOrder = std::tuple<TimePoint, int, std::int64_t>;

QueryOrder make_query_order(const Transfer& transfer, Priority priority) {
  return {transfer.deferral_end_time, -static_cast<int>(priority), transfer.record.handle.sequence};
}

class SpoolSender final : public Sender, private TransferListener {
 public:
  SpoolSender(const SenderSettings& settings, Spool& spool, Credentials& credentials, Executor& executor,
              std::uint64_t seed, TimePoint now)
      : context_{settings, credentials.get_identity(), Random(seed)},
        spool_(spool),
        max_manifest_memory_bytes_(spool.get_history_limit().memory_bytes / 2),
        table_(spool.get_history_limit()),
        reader_(context_, spool, executor, *this),
        updater_(context_, spool, executor, table_, *this, now),
        exchange_(context_, credentials, *this) {}

  /// Returns false if the transfer is already known.
  bool add_record(SpoolRecord record, bool may_be_sent, TimePoint now) {
    unaccepted_uploads_.erase(record.upload_id);
    // Another upload can evict a file before the sender learns of its acceptance.
    if (const auto current =
            record.removal.is_evictable ? spool_.find_record(record.key).value_or(std::nullopt) : std::nullopt;
        current && current->handle == record.handle) {
      record.status = current->status;
    }
    if (uploads_.contains(record.upload_id) && record.status.state == SpoolState::Active &&
        table_.find_transfer(record.key) == nullptr) {
      accept_upload(std::move(record), now);
      return true;
    }
    close_upload(record.upload_id, now);
    may_be_sent |= record.upload_id != 0;
    if (Transfer* known = table_.find_transfer(record.key); known != nullptr && !is_final(known->record.status.state) &&
                                                            known->record.handle.sequence < record.handle.sequence) {
      retire_replaced_transfer(*known, now);
    }
    Transfer* transfer = table_.add_transfer(std::move(record), now);
    if (transfer == nullptr) return false;
    const SpoolState state = transfer->record.status.state;
    index_transfer(*transfer, now);
    if (state == SpoolState::Failed) {
      // With an index that is older than the content, a delivered file looks like a lost one.
      transfer->needs_ledger_query = true;
      set_phase(*transfer, AwaitingQuery);
      on_changed(*transfer, now);
    }
    if (!is_in_progress(state)) return true;
    const bool must_resume = may_be_sent && transfer->record.size >= kMinResumedFileBytes;
    set_phase(*transfer, must_resume ? AwaitingQuery : Queued);
    ++context_.counters.open_transfers;
    on_changed(*transfer, now);
    return true;
  }

  void load_records(std::vector<SpoolRecord> records, TimePoint now) override {
    for (SpoolRecord& record : records) add_record(std::move(record), /*may_be_sent=*/true, now);
  }

  void handle_accepted(AcceptedFile file, TimePoint now) override {
    updater_.report_evictions(now);
    if (add_record(std::move(file.record), /*may_be_sent=*/file.is_duplicate, now)) ++context_.counters.accepted_files;
  }

  void add_upload_segment(const UploadSegment& segment, TimePoint now) override {
    const std::uint64_t upload_id = segment.record.upload_id;
    unaccepted_uploads_[upload_id] = {segment.record.key,
                                      (segment.index + 1) * segment.segment_bytes >= segment.record.size};
    if (segment.index == 1) {
      Transfer& transfer = *(uploads_[upload_id] = std::make_unique<Transfer>(Transfer{segment.record, nullptr, now}));
      transfer.record.handle.sequence = next_upload_sequence_++;
      transfer.record.accept_time = context_.settings.wall_clock.to_wall_time(now);
      transfer.record.manifest_hash = make_staging_key({}, upload_id).manifest_hash;
      set_phase(transfer, Queued);
      set_phase(transfer, Sending);
    }
    const auto upload = uploads_.find(upload_id);
    if (upload == uploads_.end()) return;
    upload->second->file->add_upload_segment(segment, now);
    on_changed(*upload->second, now);
  }

  void end_upload(std::uint64_t upload_id, TimePoint now) override {
    close_upload(upload_id, now);
    const auto upload = unaccepted_uploads_.extract(upload_id);
    if (!upload) return;
    const auto& [key, is_complete] = upload.mapped();
    // A commit that has failed can still take effect, and the ground stores no segment of an aborted upload.
    const std::optional<SpoolRecord> record = spool_.find_record(key).value_or(std::nullopt);
    if (record ? record->upload_id != upload_id : !is_complete) exchange_.abort_upload(key, upload_id, now);
  }

  void end_interrupted_upload(const TransferKey& key, std::uint64_t upload_id, TimePoint now) override {
    const Result<std::optional<SpoolRecord>> record = spool_.find_record(key);
    if (record && (!*record || (*record)->upload_id != upload_id)) exchange_.abort_upload(key, upload_id, now);
  }

  [[nodiscard]] bool has_unsent_aborts() const override { return exchange_.has_unsent_aborts(); }

  /// An upload that meets any obstacle also ends here. Once it is accepted, it resumes as after a restart.
  void close_upload(std::uint64_t upload_id, TimePoint now) {
    const auto upload = uploads_.extract(upload_id);
    if (!upload) return;
    set_phase(*upload.mapped(), Idle);
    on_changed(*upload.mapped(), now);
  }

  [[nodiscard]] std::optional<TransferStatus> get_status(const TransferKey& key) const override {
    const Transfer* transfer = table_.find_transfer(key);
    return transfer == nullptr ? std::nullopt : std::optional(transfer->get_status());
  }
  [[nodiscard]] std::vector<TransferStatus> list_transfers(const TransferFilter& filter,
                                                           const TransferPage& page) const override {
    return table_.list_transfers(filter, page);
  }
  [[nodiscard]] std::vector<TransferStatus> list_current_transfers(std::size_t max_count) const override {
    return table_.list_current_transfers(max_count);
  }
  [[nodiscard]] std::vector<TransferStatus> search_transfers(std::string_view tenant, std::string_view text,
                                                             std::size_t max_count) const override {
    return table_.search_transfers(tenant, text, max_count);
  }
  [[nodiscard]] std::vector<TransferStatus> list_started_transfers(std::size_t max_count) const override {
    std::multimap<std::uint64_t, const Transfer*> started;
    for (const auto& [sequence, transfer] : open_transfers_) {
      const std::uint64_t sent_bytes = transfer->file->get_sent_bytes();
      if (sent_bytes > 0 && !transfer->is_upload()) started.emplace(sent_bytes, transfer);
      if (started.size() > max_count) started.erase(started.begin());
    }
    std::vector<TransferStatus> statuses;
    for (const auto& [sent_bytes, transfer] : started) statuses.push_back(transfer->get_status());
    return statuses;
  }

  void cancel_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) override {
    add_client_change(key, std::move(callback), now, request_cancellation);
  }
  void discard_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) override {
    add_client_change(key, std::move(callback), now, [](SpoolStatus& status) {
      if (status.state == SpoolState::Acknowledged) return require_active(status);
      status.discard_content(CancellationReason::Cancelled);
      return Result<>();
    });
  }
  void fail_transfer(const DamagedCopy& copy, ChangeCallback callback, TimePoint now) override {
    add_client_change(copy.key, std::move(callback), now, [this, copy](SpoolStatus& status) {
      const bool has_copy = table_.find_transfer(copy.key)->record.handle.sequence == copy.sequence;
      return has_copy ? mark_damaged(copy.cause, status) : Result<>();
    });
  }
  void pause_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) override {
    add_client_change(key, std::move(callback), now, [](SpoolStatus& status) {
      status.is_paused = true;
      return require_active(status);
    });
  }
  void resume_transfer(const TransferKey& key, ChangeCallback callback, TimePoint now) override {
    add_client_change(key, std::move(callback), now, [](SpoolStatus& status) {
      status.is_paused = false;
      return require_active(status);
    });
  }
  void set_priority(const TransferKey& key, Priority priority, ChangeCallback callback, TimePoint now) override {
    add_client_change(key, std::move(callback), now, [priority](SpoolStatus& status) {
      status.priority = static_cast<std::uint8_t>(priority);
      return require_active(status);
    });
  }

  void set_state_listener(StateListener listener) override { state_listener_ = std::move(listener); }
  void set_record_listener(std::function<void(const SpoolRecord&)> listener) override {
    record_listener_ = std::move(listener);
  }
  void set_stream_sealer(std::shared_ptr<const StreamSealer> sealer, TimePoint now) override {
    context_.sealer = std::move(sealer);
    for (const auto& [sequence, transfer] : std::map(open_transfers_)) {
      if (transfer->file && transfer->file->reopen_unsent_streams(now)) on_changed(*transfer, now);
    }
  }
  std::string take_key_announcement() override { return std::exchange(context_.received_key_announcement, {}); }
  void send_key_announcement(const std::string& document) override { context_.unsent_key_announcement = document; }
  void set_needs_keys(bool needs_keys) override { context_.needs_keys = needs_keys; }
  void set_wall_clock(WallClock wall_clock) override { context_.settings.wall_clock = wall_clock; }
  [[nodiscard]] Result<RemovalTerms> resolve_expiry(RemovalTerms terms, TimePoint now) const override {
    return expiries_.resolve_expiry(terms, now);
  }
  void set_path_available(bool is_available, TimePoint now) override {
    exchange_.set_path_available(is_available, now);
  }

  [[nodiscard]] std::span<const FlowBacklog> get_flows() const override { return backlogs_; }

  [[nodiscard]] std::optional<std::size_t> find_selecting_flow(const TransferKey& key, TimePoint now) const override {
    const auto index = flow_indices_.find(key.tenant);
    const Transfer* transfer = table_.find_transfer(key);
    if (index == flow_indices_.end() || transfer == nullptr || dependencies_.is_blocked(*transfer)) return std::nullopt;
    return flows_[index->second].queue.is_behind_others(*transfer, now) ? std::nullopt : std::optional(index->second);
  }

  [[nodiscard]] bool is_awaiting_progress(const TransferKey& key) const override {
    const Transfer* transfer = table_.find_transfer(key);
    return transfer != nullptr &&
           (transfer->phase == TransferPhase::AwaitingQuery || transfer->phase == TransferPhase::Querying);
  }

  void visit_files(std::size_t flow_index, const FileVisitor& visit) const override {
    flows_[flow_index].queue.visit_files(visit);
  }

  [[nodiscard]] std::optional<WallTime> find_oldest_file_time(std::size_t flow_index, TimePoint now) const override {
    const Transfer* aged = flows_[flow_index].queue.find_aged_transfer(now);
    return aged == nullptr ? std::nullopt : std::optional(aged->record.accept_time);
  }

  [[nodiscard]] std::vector<FlowUrgency> list_urgencies(TimePoint now) const override {
    const SpoolUsage usage = backlogged_flow_count_ > 0 ? spool_.get_usage() : SpoolUsage();
    std::vector<FlowUrgency> urgencies;
    for (const Flow& flow : flows_)
      urgencies.push_back(flow.queue.compute_urgency(usage, backlogs_[urgencies.size()].tenant, now));
    return urgencies;
  }

  SymbolBatch take_batch(std::size_t flow_index, FileChoice file, std::size_t max_symbol_count, TimePoint deadline,
                         TimePoint now) override {
    Flow& flow = flows_[flow_index];
    CROSSFLOW_CHECK(flow.next_transfer != nullptr && max_symbol_count > 0);
    Transfer* aged = file == FileChoice::Oldest ? flow.queue.find_aged_transfer(now) : nullptr;
    Transfer& transfer = aged != nullptr && aged->file && aged->file->is_ready() ? *aged : *flow.next_transfer;
    SymbolBatch batch = transfer.file->take_batch(max_symbol_count, deadline, now);
    CROSSFLOW_CHECK(transfer.phase == Sending && batch.get_symbol_count() <= max_symbol_count);
    if (transfer.record.removal.is_evictable) spool_.mark_started(transfer.record.key);
    taken_symbol_count_ += batch.get_symbol_count();
    const SenderCounters& counters = context_.counters;
    CROSSFLOW_CHECK(taken_symbol_count_ ==
                    counters.original_symbols + counters.repair_symbols + counters.redundant_symbols);
    flow.queue.record_sent(file, batch.get_symbol_count(), now);
    if (!transfer.file->has_unsent_data()) exchange_.refresh_route(batch.header.destination);
    exchange_.record_sent(batch.get_symbol_count() * context_.get_symbol_bytes());
    on_changed(transfer, now);
    return batch;
  }

  void return_batches(const ReturnedBatches& batches, TimePoint now) override {
    // A copy, because on_changed() may close the transfer.
    for (const auto& [sequence, transfer] : std::map(open_transfers_)) {
      if (transfer->file && transfer->file->return_batches(batches, now)) on_changed(*transfer, now);
    }
  }

  std::optional<GroundRequest> poll_request(TimePoint now) override {
    end_deferrals(now);
    while (const Transfer* expired = expiries_.take_expired_transfer(now))
      updater_.add_change(expired->record.key, expire_transfer, nullptr);
    while (!changed_flow_indices_.empty()) {
      const std::size_t flow_index = *changed_flow_indices_.begin();
      start_queries(flows_[flow_index], now);
      read_ahead(flow_index, now);
      changed_flow_indices_.erase(flow_index);
    }
    reader_.poll(now);
    updater_.poll(now);
    return exchange_.poll_request(now);
  }
  void handle_reply(ByteView payload, TimePoint now) override { exchange_.handle_reply(payload, now); }
  [[nodiscard]] OptionalTime get_wake_time() const override {
    const std::optional<DeferralQueue::Retry> retry = deferrals_.find_next_retry();
    const OptionalTime deferral_end_time = retry ? retry->time : OptionalTime();
    return get_earliest(
        get_earliest(exchange_.get_wake_time(), get_earliest(deferral_end_time, expiries_.get_wake_time())),
        get_earliest(reader_.get_wake_time(), updater_.get_wake_time()));
  }

  [[nodiscard]] GroundCondition get_ground_condition() const override {
    const bool is_waiting = exchange_.get_transfer_count() > 0 || deferrals_.find_next_retry();
    return is_waiting ? exchange_.get_ground_condition() : GroundCondition{};
  }
  [[nodiscard]] const SenderCounters& get_counters() const override { return context_.counters; }

 private:
  struct Flow {
    TenantFlow queue;
    Transfer* next_transfer = nullptr;
    std::size_t open_file_count = 0;
    std::map<QueryOrder, Transfer*> waiting_queries;  ///< The transfers in the phase AwaitingQuery.
    std::set<std::int64_t> querying_sequences;        ///< Opened for a query, and neither resumed nor closed since.
  };

  struct UnacceptedUpload {
    TransferKey key;
    bool is_complete = false;  ///< Its last segment has been copied, so its commit may have started.
  };

  void add_open_transfer(Transfer& transfer) {
    exchange_.add_transfer(transfer);
    open_transfers_[transfer.record.handle.sequence] = &transfer;
  }

  void remove_open_transfer(Transfer& transfer) {
    exchange_.remove_transfer(transfer);
    open_transfers_.erase(transfer.record.handle.sequence);
  }

  /// Turns an upload into the transfer of `record`, and keeps its streams.
  void accept_upload(SpoolRecord record, TimePoint now) {
    std::unique_ptr<Transfer> upload = std::move(uploads_.extract(record.upload_id).mapped());
    remove_open_transfer(*upload);
    upload->record = std::move(record);
    upload->file->update_file_digest();
    Transfer& transfer = *table_.insert_transfer(std::move(upload));
    add_open_transfer(transfer);
    index_transfer(transfer, now);
    reader_.load_manifest(transfer);
    ++context_.counters.open_transfers;
    on_changed(transfer, now);
  }

  /// The only function that changes a phase, or opens or closes a file. Call on_changed() afterwards.
  void set_phase(Transfer& transfer, TransferPhase phase) {
    const TransferPhase previous = std::exchange(transfer.phase, phase);
    CROSSFLOW_CHECK(is_valid_transition(previous, phase) && is_open(previous) == (transfer.file != nullptr));
    Flow& flow = flows_[find_or_add_flow(transfer.record.key.tenant)];
    const std::int64_t sequence = transfer.record.handle.sequence;
    if (previous == Deferred) deferrals_.remove_transfer(transfer);
    if (previous == Querying && phase != Deferred) deferrals_.record_success(transfer);
    if (phase == Querying) {
      flow.querying_sequences.insert(sequence);
      ++querying_file_count_;
      transfer.is_queried = true;
    } else if (!is_open(phase) || (previous == Querying && phase == Sending)) {
      querying_file_count_ -= flow.querying_sequences.erase(sequence);
    }
    if (is_open(phase) && !is_open(previous)) {
      // Only one ground node may lack the file's store, so each deferral changes the address.
      const TimePoint deferral_time = transfer.deferral_end_time;
      const auto address_offset = deferral_time == TimePoint::min() ? 0 : deferral_time.time_since_epoch().count();
      transfer.file =
          std::make_shared<OutgoingFile>(context_, transfer.record, /*must_resume=*/phase == Querying, address_offset);
      ++flow.open_file_count;
      add_open_transfer(transfer);
    } else if (is_open(previous) && !is_open(phase)) {
      --flow.open_file_count;
      remove_open_transfer(transfer);
      context_.manifest_memory_bytes -= transfer.file->get_manifest_memory_bytes();
      transfer.file.reset();
      transfer.read_error.reset();
      CROSSFLOW_CHECK(exchange_.get_transfer_count() > 0 || context_.buffered_symbols == 0);
    }
    CROSSFLOW_CHECK(flow.querying_sequences.size() <= flow.open_file_count);
  }

  /// Makes the transition that the durable state or the ground's answer requires, if any.
  void advance_phase(Transfer& transfer, TimePoint now) {
    const SpoolState state = transfer.record.status.state;
    if (!is_in_progress(state)) {
      const bool has_answer = transfer.is_committing() || (transfer.file && !transfer.file->is_awaiting_ground());
      if (has_answer || state != SpoolState::Failed) transfer.needs_ledger_query = false;
      if (transfer.phase != Idle && !transfer.needs_ledger_query) set_phase(transfer, Idle);
    } else if (state == SpoolState::Cancelling) {
      if (transfer.phase == Idle || transfer.phase == Queued) set_phase(transfer, AwaitingQuery);
      if (transfer.file) transfer.file->start_cancellation(now);
    } else if (transfer.phase == Querying && !transfer.file->is_awaiting_ground()) {
      // A resumed file without progress waits for its turn like a new one.
      set_phase(transfer, transfer.file->get_confirmed_bytes() == 0 ? Queued : Sending);
    }
  }

  /// Brings the phase and every index up to date with the transfer's state.
  void on_changed(Transfer& transfer, TimePoint now) override {
    advance_phase(transfer, now);
    if (transfer.phase == Deferred) deferrals_.update_priority(transfer, now);
    const bool is_paused = transfer.record.status.is_paused || dependencies_.is_blocked(transfer);
    if (transfer.file) {
      if (is_paused) transfer.file->discard_buffers();
      if (transfer.file->is_held()) get_admission_query_end_time(transfer) = now + kAdmissionQueryDuration;
      exchange_.update_query_time(transfer);
    }
    const std::size_t flow_index = find_or_add_flow(transfer.record.key.tenant);
    Flow& flow = flows_[flow_index];
    for (const Priority priority : {Priority::Bulk, Priority::Normal, Priority::Urgent})
      flow.waiting_queries.erase(make_query_order(transfer, priority));
    if (transfer.phase == AwaitingQuery)
      flow.waiting_queries[make_query_order(transfer, get_priority(transfer.record))] = &transfer;

    const bool has_unsent_data =
        transfer.phase == Queued || (transfer.phase == Sending && transfer.file->has_unsent_data());
    flow.queue.update_transfer(transfer, has_unsent_data && !is_paused && !transfer.read_error);
    update_backlog(flow_index, now);
    changed_flow_indices_.insert(flow_index);
  }

  void on_segment_rejected(Transfer& transfer, std::uint32_t segment_index) override {
    reader_.verify_segment(transfer, segment_index);
  }

  void on_deferred(Transfer& transfer, std::uint32_t store_index, TimePoint now) override {
    if (transfer.is_upload()) return close_upload(transfer.record.upload_id, now);
    set_phase(transfer, Deferred);
    deferrals_.add_transfer(transfer, now, store_index);
    get_admission_query_end_time(transfer) = now + kAdmissionQueryDuration;
    on_changed(transfer, now);
  }

  void on_damaged(Transfer& transfer, const Error& error, TimePoint now) override {
    finish_transfer(transfer, now, std::bind_front(mark_damaged, error));
  }

  void on_receipt(Transfer& transfer, const ReceiptEntry& entry, TimePoint now) override {
    if (entry.released_digest && !transfer.is_upload()) return reader_.compare_with_release(transfer, entry);
    finish_transfer(transfer, now, [outcome = entry.outcome](SpoolStatus& status) {
      apply_outcome(outcome, status);
      return Result<>();
    });
  }

  void on_committed(Transfer& transfer, SpoolState previous_state, TimePoint now) override {
    const SpoolState state = transfer.record.status.state;
    // Only a cancellation can overrule a pending outcome.
    if (state == SpoolState::Cancelling && transfer.phase == Committing) set_phase(transfer, Sending);
    on_changed(transfer, now);
    if (state == previous_state) return record_listener_(transfer.record);
    const bool is_replaced = transfer.record.status.failure_reason == kReplacedReason;
    if (is_in_progress(previous_state)) --context_.counters.open_transfers;
    if (!is_replaced) count_state_change(transfer.record);
    index_transfer(transfer, now);
    if (!is_in_progress(state) && !is_replaced && state_listener_) state_listener_(transfer.get_status(), now);
  }

  void on_replaced(SpoolRecord record, TimePoint now) override {
    if (add_record(std::move(record), /*may_be_sent=*/true, now)) ++context_.counters.accepted_files;
  }

  /// The spool has replaced a damaged copy, or an acknowledged one whose commit it has not reported yet.
  void retire_replaced_transfer(Transfer& transfer, TimePoint now) {
    SpoolStatus status = updater_.take_running_status(transfer.record.key).value_or(SpoolStatus());
    if (status.state != SpoolState::Acknowledged)
      status = {.state = SpoolState::Cancelled, .failure_reason = kReplacedReason};
    on_committed(transfer, std::exchange(transfer.record.status, std::move(status)).state, now);
  }

  void index_transfer(Transfer& transfer, TimePoint now) {
    for (Transfer* marker : dependencies_.update_transfer(transfer)) on_changed(*marker, now);
    record_listener_(transfer.record);
    expiries_.update_transfer(transfer, now);
    table_.index_transfer(transfer);
    context_.counters.undeliverable_transfers = table_.count_undeliverable_transfers();
  }

  void count_state_change(const SpoolRecord& record) {
    SenderCounters& counters = context_.counters;
    switch (record.status.state) {
      case SpoolState::Active:
      case SpoolState::Cancelling:
        ++counters.open_transfers;
        break;
      case SpoolState::Failed:
        ++counters.failed_files;
        break;
      case SpoolState::Conflict:
        ++counters.conflicting_files;
        break;
      case SpoolState::Cancelled:
        ++(record.status.reason == CancellationReason::Evicted   ? counters.evicted_files
           : record.status.reason == CancellationReason::Expired ? counters.expired_files
                                                                 : counters.cancelled_files);
        break;
      case SpoolState::Acknowledged:
        ++counters.acknowledged_files;
        counters.acknowledged_bytes += record.size;
        break;
    }
  }

  void add_client_change(const TransferKey& key, ChangeCallback callback, TimePoint now,
                         SpoolUpdater::StatusEdit edit) {
    updater_.add_change(key, std::move(edit), std::move(callback));
    updater_.poll(now);
  }

  void finish_transfer(Transfer& transfer, TimePoint now, SpoolUpdater::StatusEdit edit) {
    if (transfer.is_upload()) return close_upload(transfer.record.upload_id, now);
    set_phase(transfer, Committing);
    updater_.add_change(transfer.record.key, std::move(edit), nullptr);
    on_changed(transfer, now);
  }

  std::size_t find_or_add_flow(const std::string& tenant) {
    const auto [position, is_new] = flow_indices_.try_emplace(tenant, flows_.size());
    if (is_new) {
      flows_.push_back({TenantFlow(context_)});
      backlogs_.push_back({tenant});
    }
    return position->second;
  }

  void update_backlog(std::size_t flow_index, TimePoint now) {
    Flow& flow = flows_[flow_index];
    FlowBacklog& backlog = backlogs_[flow_index];
    if (backlog.unsent_bytes > 0) --backlogged_flow_count_;
    backlog.unsent_bytes = flow.queue.get_unsent_bytes();
    if (backlog.unsent_bytes > 0) ++backlogged_flow_count_;
    flow.next_transfer = flow.queue.select_transfer();
    backlog.is_ready = flow.next_transfer != nullptr;
    backlog.is_next_express = backlog.is_ready && flow.next_transfer->file->is_next_express();
    context_.repair_timeout.set_backlog(backlog.tenant, backlog.unsent_bytes > 0, now);
  }

  void open_file(Transfer& transfer, TransferPhase phase, TimePoint now) {
    set_phase(transfer, phase);
    if (transfer.record.status.state == SpoolState::Active) reader_.load_manifest(transfer);
    if (transfer.record.status.state == SpoolState::Failed) transfer.file->start_ledger_query(now);
    on_changed(transfer, now);
  }

  /// A store has separate queues for small and large files, so a full one costs the other kind no round trip.
  TimePoint& get_admission_query_end_time(const Transfer& transfer) {
    const bool is_small = transfer.record.size <= context_.settings.express_file_bytes;
    return is_small ? small_file_query_end_time_ : large_file_query_end_time_;
  }

  void end_deferrals(TimePoint now) {
    while (const std::optional<DeferralQueue::Retry> retry = deferrals_.find_next_retry()) {
      if (retry->time > now) return;
      deferrals_.record_retry(*retry->transfer, now);
      set_phase(*retry->transfer, AwaitingQuery);
      on_changed(*retry->transfer, now);
    }
  }

  void start_queries(Flow& flow, TimePoint now) {
    while (!flow.waiting_queries.empty() &&
           (querying_file_count_ < kMaxQueryingFiles || flow.querying_sequences.size() < kMinQueryingFilesPerFlow)) {
      open_file(*flow.waiting_queries.begin()->second, Querying, now);
    }
  }

  void read_ahead(std::size_t flow_index, TimePoint now) {
    Flow& flow = flows_[flow_index];
    const std::size_t max_symbols = context_.settings.max_read_ahead_bytes / context_.get_symbol_bytes();
    const bool is_memory_full = context_.buffered_symbols >= max_symbols;
    const bool may_open_files = (exchange_.get_transfer_count() < kMaxOpenFiles &&
                                 context_.manifest_memory_bytes < max_manifest_memory_bytes_) ||
                                flow.open_file_count < kMinOpenFilesPerFlow;
    const auto targets = flow.queue.select_read_ahead(is_memory_full ? 0 : max_symbols / (backlogged_flow_count_ + 1),
                                                      may_open_files, now);
    if (is_memory_full) {
      flow.queue.discard_other_buffers(targets);
      update_backlog(flow_index, now);
    }
    for (const auto& [transfer, symbol_count] : targets) {
      if (transfer->file) {
        reader_.read_ahead(*transfer, symbol_count);
      } else if (now < get_admission_query_end_time(*transfer) && !transfer->is_queried &&
                 transfer->record.size >= kMinResumedFileBytes &&
                 flow.querying_sequences.size() < kMinQueryingFilesPerFlow) {
        set_phase(*transfer, AwaitingQuery);
        open_file(*transfer, Querying, now);
      } else {
        open_file(*transfer, Sending, now);
      }
    }
  }

  SendContext context_;
  Spool& spool_;
  const std::uint64_t max_manifest_memory_bytes_;
  TransferTable table_;
  SpoolReader reader_;
  SpoolUpdater updater_;
  StatusExchange exchange_;
  StateListener state_listener_;
  std::function<void(const SpoolRecord&)> record_listener_ = [](const SpoolRecord&) {};

  std::map<std::string, std::size_t> flow_indices_;  ///< By tenant.
  std::deque<Flow> flows_;
  std::map<std::int64_t, Transfer*> open_transfers_;  ///< By spool sequence.
  std::vector<FlowBacklog> backlogs_;
  std::size_t backlogged_flow_count_ = 0;
  std::set<std::size_t> changed_flow_indices_;
  std::size_t querying_file_count_ = 0;
  std::uint64_t taken_symbol_count_ = 0;
  DeferralQueue deferrals_;
  TimePoint small_file_query_end_time_ = TimePoint::min();
  TimePoint large_file_query_end_time_ = TimePoint::min();
  MarkerDependencies dependencies_;
  ExpirySchedule expiries_{context_};
  std::map<std::uint64_t, std::unique_ptr<Transfer>> uploads_;    ///< By upload ID.
  std::map<std::uint64_t, UnacceptedUpload> unaccepted_uploads_;  ///< By upload ID, including closed uploads.
  std::int64_t next_upload_sequence_ = kFirstUploadSequence;
};

}  // namespace

std::unique_ptr<Sender> Sender::create(const SenderSettings& settings, Spool& spool, Credentials& credentials,
                                       Executor& executor, std::uint64_t seed, TimePoint now) {
  return std::make_unique<SpoolSender>(settings, spool, credentials, executor, seed, now);
}

}  // namespace crossflow
