#include "transfer/source/spool_updater.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr std::size_t kMaxChangesPerTransaction = 1024;
constexpr Duration kRetryDelay = 500ms;

tl::unexpected<Error> make_not_found_error(const TransferKey& key) {
  return make_error(ErrorCode::NotFound, "tenant '{}' has no transfer with file ID '{}'", key.tenant, key.file_id);
}

}  // namespace

void SpoolUpdater::add_change(TransferKey key, StatusEdit edit, Sender::ChangeCallback callback) {
  const Transfer* transfer = table_.find_transfer(key);
  changes_.push_back({std::move(key), std::move(edit), std::move(callback),
                      transfer != nullptr ? transfer->record.handle.sequence : 0});
}

std::optional<SpoolStatus> SpoolUpdater::take_running_status(const TransferKey& key) {
  auto entry = running_transaction_.statuses.extract(key);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void SpoolUpdater::report_evictions(TimePoint now) {
  for (const TransferKey& key : spool_.take_evicted_keys()) {
    const std::optional<SpoolRecord> record = spool_.find_record(key).value_or(std::nullopt);
    if (!record || record->status.state != SpoolState::Cancelling) continue;  // The running transaction has ended it.
    needs_reclaim_ |= record->size >= kMinDeferredReclaimBytes;
    start_reclaim();
    Transfer* transfer = table_.find_transfer(key);
    if (transfer == nullptr || transfer->record.handle != record->handle) continue;
    // The spool skips any other update that has overlooked the eviction.
    auto& statuses = running_transaction_.statuses;
    if (statuses.contains(key) && statuses[key].state != SpoolState::Acknowledged) statuses.erase(key);
    events_.on_committed(*transfer, std::exchange(transfer->record.status, record->status).state, now);
  }
}

void SpoolUpdater::poll(TimePoint now) {
  report_evictions(now);
  if (get_wake_time().value_or(TimePoint::max()) > now) return;
  earliest_start_time_.reset();  // Before the callbacks, which may call poll().
  Transaction transaction;
  while (!changes_.empty() && transaction.changes.size() < kMaxChangesPerTransaction) {
    Change change = std::move(changes_.front());
    changes_.pop_front();
    if (const Result<> result = apply_edit(change, transaction, now)) {
      transaction.changes.push_back(std::move(change));
    } else if (change.callback) {
      change.callback(tl::make_unexpected(result.error()));
    }
  }
  if (transaction.changes.empty()) {
    earliest_start_time_ = now;
    return;
  }

  std::vector<SpoolUpdate> updates;
  for (const auto& [key, status] : transaction.statuses)
    updates.push_back({key, status, table_.find_transfer(key)->record.handle.sequence});
  running_transaction_ = std::move(transaction);
  executor_.submit_work([this, updates = std::move(updates)] { return spool_.update_records(updates); },
                        std::bind_front(&SpoolUpdater::finish_transaction, this));
}

Result<> SpoolUpdater::apply_edit(Change& change, Transaction& transaction, TimePoint now) const {
  const Transfer* transfer = table_.find_transfer(change.key);
  if (transfer == nullptr) return make_not_found_error(change.key);
  // An outcome never applies to a later submission of its file ID.
  if (!change.callback && change.sequence != transfer->record.handle.sequence) return make_not_found_error(change.key);
  change.sequence = transfer->record.handle.sequence;
  const auto position = transaction.statuses.find(change.key);
  const SpoolStatus& previous = position == transaction.statuses.end() ? transfer->record.status : position->second;
  SpoolStatus status = previous;
  RETURN_IF_ERROR(change.edit(status));
  if (is_final(previous.state)) return {};
  // The time of an eviction or an expiry stays that of the deletion.
  if (status != previous && (previous.reason == CancellationReason::Cancelled || status.reason != previous.reason))
    status.update_time = context_.settings.wall_clock.to_wall_time(now);
  transaction.statuses[change.key] = std::move(status);
  return {};
}

/// Runs one job at a time, so that slow deletions cannot occupy all workers.
void SpoolUpdater::start_reclaim() {
  if (is_reclaiming_ || !std::exchange(needs_reclaim_, false)) return;
  is_reclaiming_ = true;
  executor_.submit_work(
      [this] {
        spool_.reclaim_space();
        return Result<>();
      },
      [this](const Result<>& /*result*/, TimePoint /*now*/) {
        is_reclaiming_ = false;
        start_reclaim();
      });
}

/// The spool skips the update of a record that it has replaced.
void SpoolUpdater::report_replacements(TimePoint now) {
  std::vector<SpoolRecord> replacements;
  for (const auto& [key, status] : running_transaction_.statuses) {
    std::optional<SpoolRecord> record = spool_.find_record(key).value_or(std::nullopt);
    if (record && record->handle.sequence > table_.find_transfer(key)->record.handle.sequence)
      replacements.push_back(std::move(*record));
  }
  for (SpoolRecord& record : replacements) events_.on_replaced(std::move(record), now);
}

void SpoolUpdater::finish_transaction(const Result<>& result, TimePoint now) {
  report_evictions(now);
  report_replacements(now);
  Transaction transaction = std::exchange(running_transaction_, {});
  const auto repeated_changes = std::ranges::stable_partition(transaction.changes, [this](const Change& change) {
    const Transfer* transfer = table_.find_transfer(change.key);
    return transfer == nullptr || transfer->record.handle.sequence == change.sequence;
  });
  changes_.insert(changes_.begin(), repeated_changes.begin(), repeated_changes.end());
  transaction.changes.erase(repeated_changes.begin(), repeated_changes.end());
  earliest_start_time_ = result ? now : now + kRetryDelay;
  if (result) {
    for (auto& [key, status] : transaction.statuses) {
      Transfer& transfer = *table_.find_transfer(key);  // The table evicts only final transfers.
      needs_reclaim_ |=
          (is_final(status.state) || status.is_discarded) && transfer.record.size >= kMinDeferredReclaimBytes;
      events_.on_committed(transfer, std::exchange(transfer.record.status, std::move(status)).state, now);
    }
    start_reclaim();
  } else {
    ++context_.counters.spool_errors;
  }
  for (Change& change : transaction.changes) {
    if (!change.callback) {
      if (!result) changes_.push_back(std::move(change));
    } else if (!result) {
      change.callback(tl::make_unexpected(result.error()));
    } else if (const Transfer* transfer = table_.find_transfer(change.key)) {
      change.callback(transfer->get_status());
    } else {
      change.callback(make_not_found_error(change.key));
    }
  }
}

}  // namespace crossflow
