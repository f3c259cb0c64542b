#include "ground/acceptances/acceptance_recorder.hpp"

#include "ground/acceptances/acceptance_table.hpp"

namespace crossflow {
namespace {

/// The pause after a transaction is this multiple of its latency, within these limits. The files that are acknowledged
/// meanwhile need no entry.
constexpr int kPauseFactor = 10;
constexpr Duration kMinWriteInterval = 500ms;
constexpr Duration kMaxWriteInterval = 10s;
constexpr Duration kLedgerInterval = 1s;
/// Between the pages of a rebuilt ledger, and while another node follows the ledger.
constexpr Duration kMinLedgerInterval = 100ms;
constexpr Duration kMaxLedgerInterval = 3s;
/// A transaction takes no further batch beyond this, which holds the lock of PostgreSQL for about 10 ms.
constexpr int kMaxStatementCount = 200;

Duration compute_pause(Duration latency, Duration min_pause) {
  return std::clamp<Duration>(kPauseFactor * latency, min_pause, kMaxWriteInterval);
}

acceptances::Confirmation make_confirmation(const acceptances::Batch& batch) {
  acceptances::Confirmation confirmation;
  confirmation.set_stream_id(batch.stream_id());
  confirmation.set_number(batch.number());
  return confirmation;
}

}  // namespace

AcceptanceRecorder::AcceptanceRecorder(const Credentials& credentials, OperationsRouter& router,
                                       std::shared_ptr<Database> database, Executor& executor,
                                       const WallClock& wall_clock, TimePoint now)
    : credentials_(credentials),
      router_(router),
      database_(std::move(database)),
      executor_(executor),
      wall_clock_(wall_clock),
      write_time_(now),
      ledger_time_(now + kLedgerInterval) {
  router_.add_endpoint(*this);
}

void AcceptanceRecorder::handle_message(const OperationsMessage& message, TimePoint now) {
  acceptances::SignedBatch signed_batch;
  acceptances::Batch batch;
  if (message.topic != OperationsTopic::Acceptances || !signed_batch.ParseFromString(message.payload) ||
      !batch.ParseFromString(signed_batch.batch()) || batch.number() == 0 || batch.number() > INT64_MAX)
    return;
  const NodeIdSet& ids = message.receiver_ids;
  if (ids.empty() ||
      *std::next(ids.begin(), batch.recorder_index() % std::ssize(ids)) != credentials_.get_identity().id)
    return;
  const std::string& satellite = message.route.node_name;
  const bool has_certificate = !signed_batch.certificate().empty();
  if (!has_certificate && certificates_.contains(satellite)) signed_batch.set_certificate(certificates_.at(satellite));
  const Result<NodeIdentity> signer =
      credentials_.verify(SignaturePurpose::Acceptances, as_byte_view(signed_batch.batch()),
                          as_byte_view(signed_batch.signature()), as_byte_view(signed_batch.certificate()));
  if (!signer && !has_certificate) {
    acceptances::Confirmation request = make_confirmation(batch);
    request.set_needs_certificate(true);
    router_.send_to_node(OperationsTopic::AcceptanceConfirmation, request.SerializeAsString(), message.route, now);
  }
  if (!signer || signer->name != satellite) return;
  certificates_[satellite] = signed_batch.certificate();
  const auto [entry, is_new] = messages_.insert_or_assign(satellite, message);
  entry->second.payload = signed_batch.batch();
  if (is_new) satellites_.push_back(satellite);
}

OptionalTime AcceptanceRecorder::get_wake_time() const {
  if (!write_time_) return std::nullopt;
  return messages_.empty() ? ledger_time_ : std::min(*write_time_, ledger_time_);
}

void AcceptanceRecorder::poll(TimePoint now) {
  if (get_wake_time().value_or(TimePoint::max()) > now) return;
  const TimePoint write_time = *std::exchange(write_time_, std::nullopt);
  if (!messages_.empty() && write_time <= ledger_time_) return write_batches(now);
  executor_.submit_work([database = database_, position = ledger_position_,
                         time = wall_clock_.to_wall_time(now)] { return follow_ledger(*database, position, time); },
                        [this, write_time, now](const Result<LedgerPosition>& result, TimePoint end_time) {
                          const LedgerPosition position = result.value_or(LedgerPosition{ledger_position_});
                          write_time_ = write_time;
                          ledger_position_ = position.file_number;
                          ledger_time_ = end_time + compute_pause(end_time - now, position.has_more ? kMinLedgerInterval
                                                                                  : position.has_other_follower
                                                                                      ? kMaxLedgerInterval
                                                                                      : kLedgerInterval);
                        });
}

void AcceptanceRecorder::write_batches(TimePoint now) {
  const auto batches = std::make_shared<std::vector<SatelliteBatch>>();
  std::vector<NodeRoute> routes;
  for (int statement_count = 0; statement_count < kMaxStatementCount && !satellites_.empty(); satellites_.pop_front()) {
    OperationsMessage message = std::move(messages_.extract(satellites_.front()).mapped());
    SatelliteBatch& received = batches->emplace_back(
        SatelliteBatch{.satellite = satellites_.front(), .time = wall_clock_.to_wall_time(message.creation_time)});
    received.batch.ParseFromString(message.payload);
    statement_count += 1 + received.batch.entries_size();
    routes.push_back(std::move(message.route));
  }
  const auto confirm_batches = [this, batches, routes, now](const Result<std::vector<BatchResult>>& results,
                                                            TimePoint end_time) {
    write_time_ = end_time + compute_pause(end_time - now, kMinWriteInterval);
    for (std::size_t index = 0; results && index < routes.size(); ++index) {
      acceptances::Confirmation confirmation = make_confirmation((*batches)[index].batch);
      if (!(*results)[index].is_recorded) confirmation.set_catalog_stream_id((*results)[index].stream_id);
      router_.send_to_node(OperationsTopic::AcceptanceConfirmation, confirmation.SerializeAsString(), routes[index],
                           end_time);
    }
  };
  executor_.submit_work([database = database_, batches,
                         time = wall_clock_.to_wall_time(now)] { return record_batches(*database, *batches, time); },
                        confirm_batches);
}

}  // namespace crossflow
