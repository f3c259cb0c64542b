#include "fleet/operations/cancellation_recorder.hpp"

namespace crossflow {
namespace {

constexpr Duration kLedgerTimeout = 5s;
/// Limits the workers that the catalog can occupy by hanging.
constexpr std::size_t kMaxCallCount = 2;

}  // namespace

void CancellationRecorder::add_command(std::uint64_t id) {
  proposals_.try_emplace(id);
  wake_time_ = TimePoint::min();
}

void CancellationRecorder::wait_for_commands(std::set<std::uint64_t> ids, std::function<void()> callback) {
  std::erase_if(ids, [this](std::uint64_t id) { return !proposals_.contains(id); });
  if (ids.empty() || !table_.get_log_status()) return callback();
  waiters_.push_back({std::move(ids), std::move(callback)});
  wake_time_ = TimePoint::min();
}

void CancellationRecorder::apply_result(std::uint64_t id, const Result<LedgerState>& result, TimePoint now) {
  --call_count_;
  Proposal& proposal = proposals_.at(id);
  proposal.start_time = now + proposal.backoff.take_delay();
  if (result) proposals_.erase(id);
  if (CommandRecord* record = table_.find_record(id); result && record != nullptr) record->ledger_state = *result;
  for (Waiter& waiter : waiters_) {
    if (waiter.ids.erase(id) > 0) waiter.deadline.reset();
  }
}

void CancellationRecorder::start_calls(TimePoint now) {
  for (auto entry = proposals_.begin(); entry != proposals_.end() && call_count_ < kMaxCallCount;) {
    auto& [id, proposal] = *entry++;
    if (!proposal.start_time) continue;
    // Only the log's status shows that the database is the fleet's catalog, and not an empty one.
    if (proposal.start_time <= now && !table_.get_log_status())
      proposal.start_time = now + proposal.backoff.get_delay();
    if (proposal.start_time > now) {
      wake_time_ = get_earliest(wake_time_, proposal.start_time);
    } else if (const CommandRecord* record = table_.find_record(id);
               record != nullptr && record->needs_ledger_record()) {
      proposal.start_time.reset();
      ++call_count_;
      cancel_(record->command.body, [this, command_id = id](Result<LedgerState> result) {
        results_.emplace_back(command_id, std::move(result));
        wake_time_ = TimePoint::min();
      });
    } else {
      proposals_.erase(std::prev(entry));
    }
  }
}

void CancellationRecorder::poll(TimePoint now) {
  while (wake_time_ && *wake_time_ <= now) {
    wake_time_.reset();
    for (const auto& [id, result] : std::exchange(results_, {})) apply_result(id, result, now);
    start_calls(now);
    for (Waiter& waiter : std::exchange(waiters_, {})) {
      waiter.deadline = waiter.deadline.value_or(now + kLedgerTimeout);
      if (waiter.ids.empty() || now >= *waiter.deadline) {
        waiter.callback();
      } else {
        wake_time_ = get_earliest(wake_time_, waiter.deadline);
        waiters_.push_back(std::move(waiter));
      }
    }
  }
}

}  // namespace crossflow
