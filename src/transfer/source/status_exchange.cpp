#include "transfer/source/status_exchange.hpp"

#include "base/wire/protobuf_bytes.hpp"
#include "transfer/format/status_format.pb.h"

namespace crossflow {
namespace {

constexpr Duration kMinRequestInterval = 20ms;
/// A request may exceed this by one query.
constexpr std::size_t kTargetRequestBytes = 4096;
/// Requests exceed kUnansweredRequestRate only by what replies have earned. A file query is this many times as large as
/// its answer.
constexpr std::size_t kRequestBytesPerReplyByte = 12;
constexpr Rate kUnansweredRequestRate = Rate::from_bytes_per_second(4096);
/// A sample of this many addresses almost always includes every ground node.
constexpr std::size_t kMaxStaleRoutes = 16;
/// A request asks for the weights if none has for this long. After twice as long and this many bytes of data,
/// the query gets a request of its own.
constexpr Duration kWeightQueryInterval = 200ms;
constexpr ByteCount kWeightRefreshBytes = 4 << 20;
constexpr std::size_t kMaxMissingCertificates = 1024;
constexpr Duration kQueryLifetime = 30s;
constexpr Duration kSilenceTimeout = 8s;
constexpr Duration kStoreDownLifetime = 10s;
/// An abort is repeated whether or not it is answered, because segments that are still in flight recreate the staging.
/// Each delay starts at the previous abort, which may have waited for a contact.
constexpr Duration kAbortDelays[] = {1s, 3s, 12s, 48s};
/// The staging of further uploads remains until its lease expires.
constexpr std::size_t kMaxAbortCount = 1024;
constexpr Duration kClockQueryInterval = 1h;

std::string describe_cancellation(const SpoolRecord& record, const std::string& satellite) {
  return encode_cancellation({record.status.reason, record.name, record.size, satellite, record.product.id,
                              record.accept_time, record.status.update_time});
}

}  // namespace

StatusExchange::StatusExchange(SendContext& context, const SignatureVerifier& verifier, TransferListener& events)
    : context_(context),
      verifier_(verifier),
      events_(events),
      first_query_id_(static_cast<std::uint32_t>(context.random())) {}

void StatusExchange::add_transfer(Transfer& transfer) { transfers_[transfer.file->get_file_digest()] = &transfer; }

void StatusExchange::update_query_time(Transfer& transfer) {
  set_query_time(transfer, transfer.is_committing() ? std::nullopt : transfer.file->get_query_time());
}

void StatusExchange::remove_transfer(Transfer& transfer) {
  set_query_time(transfer, std::nullopt);
  transfers_.erase(transfer.file->get_file_digest());
}

void StatusExchange::refresh_route(GroundAddress destination) {
  if (stale_routes_.size() < kMaxStaleRoutes) stale_routes_.insert(destination);
}

void StatusExchange::abort_upload(const FileKey& key, std::uint64_t upload_id, TimePoint now) {
  if (aborts_.size() >= kMaxAbortCount) return;
  aborts_.emplace(now + kAbortDelays[0], AbortedUpload{key, upload_id});
}

void StatusExchange::set_path_available(bool is_available, TimePoint now) {
  if (is_available && !is_path_available_) {
    context_.repair_timeout.restart(now);
    if (context_.settings.queries_ground_clock && !context_.ground_clock) {
      clock_query_time_ = now;
      clock_query_backoff_.reset_delay();
    }
  }
  is_path_available_ = is_available;
}

std::optional<GroundRequest> StatusExchange::poll_request(TimePoint now) {
  if (get_wake_time().value_or(TimePoint::max()) > now) return std::nullopt;
  for (; !sent_queries_.empty() && now - sent_queries_.front().time > kQueryLifetime; ++first_query_id_)
    sent_queries_.pop_front();

  GroundRequest request;
  std::size_t byte_count = 0;
  while (byte_count < kTargetRequestBytes && !schedule_.empty() && schedule_.begin()->first.first <= now) {
    Transfer& transfer = *schedule_.begin()->second;
    status_format::Query query;
    query.set_query_id(first_query_id_ + static_cast<std::uint32_t>(sent_queries_.size()));
    const QueryTarget target = transfer.file->write_query(query, now);
    if (query.file().is_cancellation())
      query.mutable_file()->set_cancellation(describe_cancellation(transfer.record, context_.source.name));
    update_query_time(transfer);
    // The answer is either a report, which restores the usual interval, or a receipt that joins the backlog.
    if (transfer.query_time && transfer.file->get_state() == TransferState::AwaitingReceipt)
      set_query_time(transfer, std::max(*transfer.query_time, receipt_backlog_end_time_));
    sent_queries_.push_back({transfer.file->get_file_digest(), target.stream, now});
    stale_routes_.erase(target.destination);
    byte_count += request.emplace_back(encode_query(query, target.destination)).payload.size();
  }
  std::size_t paced_byte_count = byte_count;
  if (!request.empty()) {
    first_unanswered_time_ = first_unanswered_time_.value_or(now);
    condition_.is_silent = now - *first_unanswered_time_ >= kSilenceTimeout;
  }
  while (byte_count < kTargetRequestBytes && !aborts_.empty() && aborts_.begin()->first <= now) {
    AbortedUpload upload = std::move(aborts_.extract(aborts_.begin()).mapped());
    byte_count += request.emplace_back(encode_abort(upload)).payload.size();
    if (const std::size_t sent_count = ++upload.sent_count; sent_count < std::size(kAbortDelays))
      aborts_.emplace(now + kAbortDelays[sent_count], std::move(upload));
  }
  for (const GroundAddress destination : std::exchange(stale_routes_, {})) {
    status_format::Query query;
    byte_count += request.emplace_back(encode_query(query, destination)).payload.size();
  }
  if (clock_query_time_ && *clock_query_time_ <= now) {
    status_format::Query query;
    query.set_needs_time(true);
    const GroundAddress destination{
        static_cast<std::uint32_t>(derive_seed(first_query_id_, now.time_since_epoch().count()))};
    byte_count += request.emplace_back(encode_query(query, destination)).payload.size();
    clock_query_time_ = now + clock_query_backoff_.take_delay();
  }
  if (now >= weight_query_time_ + kWeightQueryInterval) {
    request.push_back({kStationAddress});
    weight_query_time_ = now;
    bytes_since_weight_query_ = 0;
  }
  last_request_time_ = now;
  const std::size_t credited_bytes = std::min(paced_byte_count, request_credit_bytes_);
  request_credit_bytes_ -= credited_bytes;
  paced_byte_count -= credited_bytes;
  earliest_request_time_ = now + std::max(kMinRequestInterval, paced_byte_count / kUnansweredRequestRate);
  ++context_.counters.requests;
  context_.counters.request_bytes += byte_count;
  return request;
}

void StatusExchange::handle_reply(ByteView payload, TimePoint now) {
  ++context_.counters.replies;
  context_.counters.reply_bytes += payload.size();
  if (!dispatch_reply(payload, now)) ++context_.counters.rejected_replies;
}

OptionalTime StatusExchange::get_wake_time() const {
  OptionalTime time = schedule_.empty() ? OptionalTime() : schedule_.begin()->first.first;
  time = get_earliest(time, clock_query_time_);
  if (!aborts_.empty()) time = get_earliest(time, aborts_.begin()->first);
  if (bytes_since_weight_query_ >= kWeightRefreshBytes)
    time = get_earliest(time, weight_query_time_ + 2 * kWeightQueryInterval);
  if (!stale_routes_.empty()) time = earliest_request_time_;
  return is_path_available_ && time ? std::max(earliest_request_time_, *time) : OptionalTime();
}

GroundQuery StatusExchange::encode_abort(const AbortedUpload& upload) const {
  const DeliveryKey key = make_staging_key({upload.key}, upload.upload_id);
  status_format::Query query;
  query.set_query_id(first_query_id_ - 1);  // The reply matches no query.
  status_format::FileQuery& file_query = *query.mutable_file();
  file_query.set_tenant(key.file.tenant);
  file_query.set_file_id(key.file.file_id);
  file_query.set_manifest_hash(to_field(key.manifest_hash));
  file_query.set_upload_id(upload.upload_id);
  file_query.set_is_aborted(true);
  return encode_query(query, make_ground_address(compute_address_seed(key), 0));
}

void StatusExchange::set_query_time(Transfer& transfer, OptionalTime time) {
  if (time == transfer.query_time) return;
  if (transfer.query_time) schedule_.erase({*transfer.query_time, transfer.record.handle.sequence});
  if (time) schedule_[{*time, transfer.record.handle.sequence}] = &transfer;
  transfer.query_time = time;
}

GroundQuery StatusExchange::encode_query(status_format::Query& query, GroundAddress destination) const {
  query.set_needs_certificate(certificates_.empty() ||
                              (destination.is_node_id && missing_certificates_.contains(destination.value)));
  query.set_needs_keys(context_.needs_keys);
  if (!context_.unsent_key_announcement.empty())
    query.set_key_announcement(std::exchange(context_.unsent_key_announcement, {}));
  return {destination, encode_protobuf(query)};
}

std::pair<StatusExchange::SentQuery, Transfer*> StatusExchange::claim_query(std::uint32_t query_id) {
  const std::uint32_t index = query_id - first_query_id_;
  if (index >= sent_queries_.size() || std::exchange(sent_queries_[index].is_answered, true)) return {};
  return {sent_queries_[index], find_transfer(sent_queries_[index].file_digest)};
}

Transfer* StatusExchange::find_transfer(const Digest& file_digest) const {
  const auto position = transfers_.find(file_digest);
  return position == transfers_.end() || position->second->is_committing() ? nullptr : position->second;
}

void StatusExchange::update_ground_condition(const status_format::Reply& reply, TimePoint now) {
  first_unanswered_time_.reset();
  if (std::exchange(condition_.is_silent, false)) context_.repair_timeout.restart(now);
  if (reply.is_store_down()) {
    condition_.is_store_down = true;
    store_down_reporter_ = reply.ground_node();
    store_down_time_ = now;
  } else if (reply.ground_node() == store_down_reporter_ || now - store_down_time_ > kStoreDownLifetime) {
    condition_.is_store_down = false;
  }
}

Result<> StatusExchange::dispatch_reply(ByteView payload, TimePoint now) {
  ASSIGN_OR_RETURN(const auto reply, parse_protobuf<status_format::Reply>(payload));
  if (reply.has_ground_weights()) {
    context_.steering.set_weights(reply.ground_weights(), now);
    return {};
  }
  earliest_request_time_ = last_request_time_ + kMinRequestInterval;
  request_credit_bytes_ = std::max(request_credit_bytes_, kRequestBytesPerReplyByte * payload.size());
  receipt_backlog_end_time_ = now + std::min<Duration>(reply.receipt_backlog_seconds() * 1s, kQueryLifetime);
  update_ground_condition(reply, now);
  if (reply.wall_time_ms() > 0 && reply.wall_time_ms() < Duration::max() / 2ms) {
    context_.ground_clock = WallClock{std::chrono::milliseconds(reply.wall_time_ms()) - now.time_since_epoch()};
    clock_query_time_ = now + kClockQueryInterval;
  }
  context_.received_key_announcement = reply.key_announcement();
  // A failed store may not have applied the aborts, so two more follow its last report.
  if (reply.is_store_down() || reply.deferred_query_ids_size() > 0) {
    for (auto& [time, upload] : aborts_) upload.sent_count = std::min(upload.sent_count, std::size(kAbortDelays) - 2);
  }
  for (const status_format::StreamReport& report : reply.streams()) {
    const auto [query, transfer] = claim_query(report.query_id());
    if (transfer == nullptr || !query.stream) continue;
    if (transfer->file->handle_stream_report(*query.stream, report, reply.ground_node(), query.time, now)) {
      events_.on_segment_rejected(*transfer, query.stream->segment_index);
    }
    events_.on_changed(*transfer, now);
  }
  for (const status_format::FileReport& report : reply.files()) {
    const auto [query, transfer] = claim_query(report.query_id());
    if (transfer == nullptr || query.stream) continue;
    transfer->file->handle_file_report(report, query.time, now);
    events_.on_changed(*transfer, now);
  }
  for (int index = 0; index < reply.deferred_query_ids_size(); ++index) {
    const std::uint32_t store_index =
        index < reply.deferred_store_indices_size() ? reply.deferred_store_indices(index) : 0;
    if (Transfer* transfer = claim_query(reply.deferred_query_ids(index)).second)
      events_.on_deferred(*transfer, store_index, now);
  }
  return reply.has_receipt() ? handle_receipt(reply.receipt(), reply.ground_node(), now) : Result<>();
}

Result<> StatusExchange::handle_receipt(const status_format::Receipt& receipt, NodeId ground_node, TimePoint now) {
  const ByteView statement = as_byte_view(receipt.statement());
  ASSIGN_OR_RETURN(std::vector<ReceiptEntry> entries, parse_receipt_statement(statement));
  // After a conflict from an earlier version, the next entry is another file's, so the comparison finds a difference.
  for (std::size_t index = 1; index < entries.size(); ++index) {
    if (entries[index - 1].outcome == DeliveryOutcome::Conflict && entries[index].outcome == DeliveryOutcome::Released)
      entries[index - 1].released_digest = entries[index].file_digest;
  }
  std::erase_if(entries, [&](const ReceiptEntry& entry) { return find_transfer(entry.file_digest) == nullptr; });
  if (entries.empty()) return {};

  const bool is_certificate_attached = !receipt.certificate().empty();
  const auto cached = certificates_.find(ground_node);
  const ByteView certificate =
      is_certificate_attached || cached == certificates_.end() ? as_byte_view(receipt.certificate()) : cached->second;
  const Result<NodeIdentity> signer =
      verifier_.verify(SignaturePurpose::Receipt, statement, as_byte_view(receipt.signature()), certificate);
  if (!signer && !is_certificate_attached) {
    // The certificate is unknown or has been replaced.
    if (missing_certificates_.size() == kMaxMissingCertificates) missing_certificates_.clear();
    missing_certificates_.insert(ground_node);
    for (const ReceiptEntry& entry : entries) {
      Transfer& transfer = *find_transfer(entry.file_digest);
      transfer.file->request_receipt(ground_node, now);
      update_query_time(transfer);
    }
    if (certificate.empty()) return {};
  }
  RETURN_IF_ERROR(signer);
  if (is_certificate_attached) certificates_[signer->id] = to_bytes(certificate);
  missing_certificates_.erase(signer->id);
  for (const ReceiptEntry& entry : entries) {
    Transfer* transfer = find_transfer(entry.file_digest);
    if (transfer == nullptr) continue;
    if (entry.outcome == DeliveryOutcome::Released) transfer->file->record_release(signer->id, now);
    events_.on_receipt(*transfer, entry, now);
  }
  return {};
}

}  // namespace crossflow
