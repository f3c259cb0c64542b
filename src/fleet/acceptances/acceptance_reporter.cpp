#include "fleet/acceptances/acceptance_reporter.hpp"

#include <cmath>

#include "base/wire/protobuf_bytes.hpp"
#include "fleet/acceptances/acceptances.pb.h"

namespace crossflow {
namespace {

/// The pause after a batch that was not full. Each batch costs the uplink one confirmation.
constexpr Duration kChangeInterval = 2s;
/// Without changes, a batch renews the progress and the time as of which the catalog is complete.
constexpr Duration kBusyInterval = 10s;
constexpr Duration kIdleInterval = 30s;
/// A batch occupies the first link for this long, within these limits.
constexpr Duration kBatchDuration = 100ms;
constexpr std::size_t kMinBatchBytes = 512;
constexpr std::size_t kMaxBatchBytes = 16 << 10;
/// Each second timeout selects another ground node. Returning to the first one lets the fleet share its transactions.
constexpr std::uint64_t kRecorderResetBatchCount = 16;
constexpr double kMaxBudgetBytes = 4 << 10;
constexpr std::size_t kEnvelopeBytes = 64;
constexpr std::size_t kMaxStartedFileCount = 8;
constexpr int kMaxFlowCount = 128;
constexpr std::size_t kMaxReasonBytes = 400;

/// Only the ledger ends a file. It has the outcome of one that has left the spool, unless a restore has lost that.
std::string_view get_state_name(TransferState state) {
  if (state < TransferState::Paused) return "";
  return has_left_spool(state) ? "missing" : to_string(state);
}

std::uint64_t to_unix_milliseconds(WallTime time) { return std::max(time, WallTime()).time_since_epoch() / 1ms; }

void encode_entry(const TransferStatus& status, const TransferStatus& previous, acceptances::Entry& entry) {
  if (status.key.tenant != previous.key.tenant) entry.set_tenant(status.key.tenant);
  if (status.product.id != previous.product.id) entry.set_product(status.product.id);
  if (status.product.file_count != previous.product.file_count) entry.set_product_file_count(status.product.file_count);
  entry.set_file_id(status.key.file_id);
  if (status.name != status.key.file_id) entry.set_name(status.name);
  entry.set_size(status.size);
  entry.set_accept_time_ms(to_unix_milliseconds(status.accepted_time));
  if (status.deadline) entry.set_deadline_ms(to_unix_milliseconds(*status.deadline));
  entry.set_priority(static_cast<std::uint32_t>(status.priority));
  entry.set_state(std::string(get_state_name(status.state)));
  if (is_final(status.state) && !has_left_spool(status.state))
    entry.set_failure_reason(status.failure_reason.substr(0, kMaxReasonBytes));
}

}  // namespace

AcceptanceReporter::AcceptanceReporter(OperationsRouter& router, Sender& sender, const Credentials& credentials,
                                       Inputs inputs, std::uint64_t seed, TimePoint now)
    : router_(router),
      sender_(sender),
      credentials_(credentials),
      inputs_(std::move(inputs)),
      random_(seed),
      batch_(std::make_unique<acceptances::Batch>()),
      budget_bytes_(kMaxBudgetBytes),
      budget_time_(now) {
  router_.add_endpoint(*this);
  sender_.set_record_listener([this](const SpoolRecord& record) {
    if (record.status.state == SpoolState::Acknowledged) {
      unreported_keys_.erase(record.key);
    } else {
      unreported_keys_.insert(record.key);
    }
  });
  start_stream(/*previous_stream_id=*/0);
}

AcceptanceReporter::~AcceptanceReporter() = default;

void AcceptanceReporter::start_stream(std::uint64_t previous_stream_id) {
  batch_->Clear();
  batch_->set_stream_id(random_() | 1);  // The catalog uses 0 for no stream.
  batch_->set_previous_stream_id(previous_stream_id);
  has_ended_inventory_ = false;
  send_time_ = TimePoint::min();
  for (TransferPage page;;) {
    const std::vector<TransferStatus> statuses = sender_.list_transfers({}, page);
    if (statuses.empty()) return;
    page.after = statuses.back().key;
    for (const TransferStatus& status : statuses) {
      if (!has_left_spool(status.state)) unreported_keys_.insert(unreported_keys_.end(), status.key);
    }
  }
}

void AcceptanceReporter::handle_message(const OperationsMessage& message, TimePoint /*now*/) {
  acceptances::Confirmation confirmation;
  if (message.topic != OperationsTopic::AcceptanceConfirmation || is_confirmed_ ||
      !confirmation.ParseFromString(message.payload) || confirmation.stream_id() != batch_->stream_id() ||
      confirmation.number() != batch_->number())
    return;
  timeout_.reset_delay();
  if (confirmation.needs_certificate()) {
    if (repetition_count_ == 0) send_interval_ = {};
    return;
  }
  is_confirmed_ = true;
  send_interval_ = batch_->entries().empty() && batch_->progress().flows().empty() ? kIdleInterval : kBusyInterval;
  if (confirmation.has_catalog_stream_id()) start_stream(confirmation.catalog_stream_id());
}

TimePoint AcceptanceReporter::get_due_time() const {
  if (!is_confirmed_ || unreported_keys_.empty()) return send_time_ + send_interval_;
  const bool is_paused = batch_->unreported_count() == 0 && !batch_->entries().empty();
  return send_time_ + (is_paused ? kChangeInterval : 0s);
}

Rate AcceptanceReporter::get_idle_rate() const { return std::min(router_.get_periodic_rate(), kMaxIdleRate); }

OptionalTime AcceptanceReporter::get_wake_time() const {
  if (!router_.has_next_hop()) return std::nullopt;
  if (get_due_time() > budget_time_ && budget_bytes_ >= 0) return get_due_time();
  const Rate rate = get_idle_rate();
  if (!rate.is_positive()) return std::nullopt;
  const auto missing_bytes = static_cast<ByteCount>(std::ceil(std::max(0.0, 1 - budget_bytes_)));
  return std::max(get_due_time(), budget_time_ + missing_bytes / rate);
}

void AcceptanceReporter::poll(TimePoint now) {
  if (now > poll_time_) previous_poll_time_ = std::exchange(poll_time_, now);
  if (!router_.has_next_hop() && !is_confirmed_) {
    // The batch is repeated as soon as there is a path again.
    timeout_.reset_delay();
    send_interval_ = std::min(send_interval_, timeout_.get_delay());
  }
  if (now < get_due_time()) return;
  const Rate idle_rate = get_idle_rate();
  const std::uint64_t symbol_count = sender_.get_counters().original_symbols;
  const ByteCount data_bytes = (symbol_count - std::exchange(counted_symbols_, symbol_count)) * inputs_.symbol_bytes;
  budget_bytes_ += kDataFraction * static_cast<double>(data_bytes) +
                   idle_rate.to_bytes_per_second() * to_seconds(now - std::exchange(budget_time_, now));
  budget_bytes_ = std::min(budget_bytes_, kMaxBudgetBytes);
  if (budget_bytes_ < 0 || !idle_rate.is_positive()) return;
  if (std::exchange(is_confirmed_, false)) {
    fill_batch();
    repetition_count_ = 0;
    if (batch_->number() % kRecorderResetBatchCount == 0) batch_->clear_recorder_index();
  } else if (++repetition_count_ % 2 == 0) {
    batch_->set_recorder_index(batch_->recorder_index() + 1);
  }
  batch_->set_unreported_count(unreported_keys_.size());
  batch_->clear_complete_time_ms();
  if (has_ended_inventory_ && unreported_keys_.empty())
    batch_->set_complete_time_ms(to_unix_milliseconds(inputs_.to_wall_time(previous_poll_time_)));
  add_progress();
  acceptances::SignedBatch message;
  message.set_batch(batch_->SerializeAsString());
  message.set_signature(to_field(credentials_.sign(SignaturePurpose::Acceptances, as_byte_view(message.batch()))));
  if (batch_->number() == 1 || repetition_count_ > 0) message.set_certificate(to_field(credentials_.get_certificate()));
  std::string payload = message.SerializeAsString();
  budget_bytes_ -= static_cast<double>(payload.size() + kEnvelopeBytes);
  send_time_ = now;
  send_interval_ = timeout_.take_delay();
  router_.send_to_ground(OperationsTopic::Acceptances, std::move(payload), now);
}

void AcceptanceReporter::fill_batch() {
  const Rate capacity = router_.get_periodic_rate() / OperationsRouter::kPeriodicFraction;
  batch_->set_number(batch_->number() + 1);
  if (batch_->number() > 1) batch_->clear_previous_stream_id();
  // The catalog refuses the first batch after a restart, so that one is small.
  const std::size_t max_bytes = std::clamp<std::size_t>(capacity * kBatchDuration, kMinBatchBytes,
                                                        batch_->number() == 1 ? kMinBatchBytes : kMaxBatchBytes);
  batch_->clear_entries();
  TransferStatus previous;
  for (std::size_t byte_count = 0; byte_count < max_bytes && !unreported_keys_.empty();) {
    const auto next = unreported_keys_.upper_bound(last_key_);
    last_key_ =
        std::move(unreported_keys_.extract(next != unreported_keys_.end() ? next : unreported_keys_.begin()).value());
    std::optional<TransferStatus> status = sender_.get_status(last_key_);
    if (!status) continue;
    acceptances::Entry& entry = *batch_->add_entries();
    encode_entry(*status, previous, entry);
    byte_count += entry.ByteSizeLong();
    previous = std::move(*status);
  }
  batch_->set_ends_inventory(!has_ended_inventory_ && unreported_keys_.empty() && inputs_.is_spool_loaded());
  has_ended_inventory_ |= batch_->ends_inventory();
}

void AcceptanceReporter::add_progress() {
  batch_->clear_progress();
  const std::vector<TransferStatus> started = sender_.list_started_transfers(kMaxStartedFileCount);
  const Rate link_capacity = inputs_.get_link_capacity();
  const std::span<const FlowBacklog> backlogs = sender_.get_flows();
  for (std::size_t index = 0; index < backlogs.size() && batch_->progress().flows_size() < kMaxFlowCount; ++index) {
    acceptances::Progress::Flow flow;
    for (const TransferStatus& status : started) {
      if (status.key.tenant != backlogs[index].tenant) continue;
      acceptances::Progress::File& file = *flow.add_files();
      file.set_file_id(status.key.file_id);
      file.set_sent_bytes(status.sent_bytes);
    }
    if (backlogs[index].unsent_bytes == 0 && flow.files().empty()) continue;
    flow.set_tenant(backlogs[index].tenant);
    flow.set_tenant_share(inputs_.get_tenant_share(index) * 1s);
    batch_->mutable_progress()->set_link_capacity(link_capacity * 1s);
    *batch_->mutable_progress()->add_flows() = std::move(flow);
  }
}

}  // namespace crossflow
