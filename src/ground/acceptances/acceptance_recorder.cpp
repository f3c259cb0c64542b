#include "ground/acceptances/acceptance_recorder.hpp"

#include "ground/acceptances/acceptance_table.hpp"

namespace crossflow {
namespace {

/// The pause after a transaction, which lets the next one collect the batches of many satellites.
constexpr Duration kWriteInterval = 100ms;
/// A slow catalog gets longer pauses, so that receipts keep three quarters of its time. The files that they acknowledge
/// meanwhile need no entry.
constexpr int kPauseFactor = 3;
constexpr Duration kMaxWriteInterval = 1s;
constexpr Duration kLedgerInterval = 1s;
constexpr int kMaxTransactionEntryCount = 1000;
constexpr std::size_t kMaxWaitingBatchCount = 8192;

}  // namespace

AcceptanceRecorder::AcceptanceRecorder(NodeId id, OperationsRouter& router, std::shared_ptr<Database> database,
                                       Executor& executor, const WallClock& wall_clock, TimePoint now)
    : id_(id),
      router_(router),
      database_(std::move(database)),
      executor_(executor),
      wall_clock_(wall_clock),
      write_time_(now),
      ledger_time_(now + kLedgerInterval) {
  router_.add_endpoint(*this);
}

void AcceptanceRecorder::handle_message(const OperationsMessage& message, TimePoint /*now*/) {
  acceptances::Batch batch;
  if (message.topic != OperationsTopic::Acceptances || messages_.size() >= kMaxWaitingBatchCount ||
      !batch.ParseFromString(message.payload) || batch.number() == 0 || batch.number() > INT64_MAX ||
      (batch.has_recorder_id() && batch.recorder_id() != id_))
    return;
  if (messages_.insert_or_assign(message.route.node_name, message).second)
    satellites_.push_back(message.route.node_name);
}

OptionalTime AcceptanceRecorder::get_wake_time() const {
  return write_time_ && messages_.empty() ? std::max(*write_time_, ledger_time_) : write_time_;
}

void AcceptanceRecorder::poll(TimePoint now) {
  if (get_wake_time().value_or(TimePoint::max()) > now) return;
  write_time_.reset();
  if (now < ledger_time_) return write_batches(now);
  executor_.submit_work(
      [database = database_, time = wall_clock_.to_wall_time(now)] { return follow_ledger(*database, time); },
      [this](const Result<bool>& has_more, TimePoint end_time) {
        write_time_ = end_time;
        ledger_time_ = end_time + (has_more == true ? kWriteInterval : kLedgerInterval);
      });
}

void AcceptanceRecorder::write_batches(TimePoint now) {
  const auto batches = std::make_shared<std::vector<SatelliteBatch>>();
  std::vector<NodeRoute> routes;
  for (int entry_count = 0; entry_count < kMaxTransactionEntryCount && !satellites_.empty(); satellites_.pop_front()) {
    OperationsMessage message = std::move(messages_.extract(satellites_.front()).mapped());
    SatelliteBatch& received = batches->emplace_back(
        SatelliteBatch{.satellite = satellites_.front(), .time = wall_clock_.to_wall_time(message.creation_time)});
    received.batch.ParseFromString(message.payload);
    entry_count += 1 + received.batch.entries_size();
    routes.push_back(std::move(message.route));
  }
  const auto confirm_batches = [this, batches, routes, now](const Result<std::vector<bool>>& are_recorded,
                                                       TimePoint end_time) {
    write_time_ = end_time + std::clamp<Duration>(kPauseFactor * (end_time - now), kWriteInterval, kMaxWriteInterval);
    for (std::size_t index = 0; are_recorded && index < routes.size(); ++index) {
      acceptances::Confirmation confirmation;
      confirmation.set_stream_id((*batches)[index].batch.stream_id());
      confirmation.set_number((*batches)[index].batch.number());
      confirmation.set_recorder_id(id_);
      confirmation.set_needs_new_stream(!(*are_recorded)[index]);
      router_.send_to_node(OperationsTopic::AcceptanceConfirmation, confirmation.SerializeAsString(), routes[index],
                           end_time);
    }
  };
  executor_.submit_work([database = database_, batches,
                         time = wall_clock_.to_wall_time(now)] { return record_batches(*database, *batches, time); },
                        confirm_batches);
}

}  // namespace crossflow
