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
      !batch.ParseFromString(message.payload) || batch.number() == 0 || batch.number() > INT64_MAX)
    return;
  const std::set<NodeId>& ids = message.receiver_ids;
  if (ids.empty() || *std::next(ids.begin(), batch.recorder_index() % std::ssize(ids)) != id_) return;
  if (messages_.insert_or_assign(message.route.node_name, message).second)
    satellites_.push_back(message.route.node_name);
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
                        [this, write_time](const Result<LedgerPosition>& result, TimePoint end_time) {
                          const LedgerPosition position = result.value_or(LedgerPosition{ledger_position_});
                          write_time_ = write_time;
                          ledger_position_ = position.file_number;
                          ledger_time_ = end_time + (position.has_more             ? kMinLedgerInterval
                                                     : position.has_other_follower ? kMaxLedgerInterval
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
  const auto confirm_batches = [this, batches, routes, now](const Result<std::vector<bool>>& are_recorded,
                                                            TimePoint end_time) {
    write_time_ =
        end_time + std::clamp<Duration>(kPauseFactor * (end_time - now), kMinWriteInterval, kMaxWriteInterval);
    for (std::size_t index = 0; are_recorded && index < routes.size(); ++index) {
      acceptances::Confirmation confirmation;
      confirmation.set_stream_id((*batches)[index].batch.stream_id());
      confirmation.set_number((*batches)[index].batch.number());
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
