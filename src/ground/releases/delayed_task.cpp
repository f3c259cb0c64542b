#include "ground/releases/delayed_task.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kStepFileCount = 256;
/// A release that is dated further ahead than the task's delay, within these bounds, has a wrong time.
constexpr Duration kMinClockTolerance = 10s;
constexpr Duration kMaxClockTolerance = 1h;

}  // namespace

Result<bool> DelayedTask::run_step(TimePoint now, WallTime wall_time, const LogHeads& delivered_heads,
                                   const std::set<std::size_t>& failed_stores) {
  if (now < retry_time_) return false;
  failed_stores_ = failed_stores;
  Result<bool> has_more = advance_queue(now, wall_time).and_then([&](bool has_more_entries) {
    return advance_log(wall_time, delivered_heads).map([&](bool has_read) { return has_read || has_more_entries; });
  });
  if (!has_more) {
    cursor_.close_feed();
    retry_time_ = now + kMaxRetryDelay;
  }
  return has_more;
}

Result<bool> DelayedTask::advance_queue(TimePoint now, WallTime wall_time) {
  if (remaining_ids_.empty() && now >= pass_time_) {
    ASSIGN_OR_RETURN(const auto file_ids, context_.records.list_entries(queue_directory_));
    ASSIGN_OR_RETURN(
        const auto undelivered_ids,
        file_ids.empty() ? file_ids : context_.records.list_entries(get_retry_queue_directory(context_.tenant)));
    std::ranges::set_difference(file_ids, undelivered_ids, std::back_inserter(remaining_ids_));
    pass_time_ = now + kMaxRetryDelay;
  }
  std::vector<std::string> finished_keys;
  for (std::size_t count = 0; count < kStepFileCount && !remaining_ids_.empty(); ++count, remaining_ids_.pop_back()) {
    const std::string& file_id = remaining_ids_.back();
    if (is_in_failed_store(file_id)) continue;  // Its record would seem to be gone.
    const Result<bool> result =
        context_.store.read_record({context_.tenant, file_id}).and_then([&](const auto& record) {
          if (record && record->release) return try_action(*record, wall_time);
          return context_.check_file_store(file_id).map([] { return true; });  // A restored store may lack it.
        });
    if (check_outcome(file_id, result)) finished_keys.push_back(queue_directory_ + "/" + file_id);
  }
  if (!finished_keys.empty()) {
    RETURN_IF_ERROR(context_.commit_records());
    RETURN_IF_ERROR(context_.records.remove_records(finished_keys));
  }
  return !remaining_ids_.empty() || now >= pass_time_;
}

Result<bool> DelayedTask::advance_log(WallTime wall_time, const LogHeads& delivered_heads) {
  ASSIGN_OR_RETURN(ReleaseFeed* const feed, cursor_.open_feed());
  const Duration tolerance = std::clamp(settings_.delay, kMinClockTolerance, kMaxClockTolerance);
  feed->set_skipped_stores(failed_stores_);
  feed->set_limit(delivered_heads, {wall_time - settings_.delay, wall_time + tolerance});
  ASSIGN_OR_RETURN(const auto releases, feed->read_releases());
  const bool has_gap = feed->has_passed_gap();
  ASSIGN_OR_RETURN(auto deferred_ids,
                   has_gap ? cursor_.list_unlogged_files(failed_stores_) : std::vector<std::string>());
  if (!deferred_ids.empty()) request_pass();
  for (const LedgerRecord& record : releases) {
    const std::string& file_id = record.key.file.file_id;
    if (!check_outcome(file_id, try_action(record, wall_time))) deferred_ids.push_back(file_id);
  }
  RETURN_IF_ERROR(defer_files(deferred_ids));
  if (!releases.empty()) RETURN_IF_ERROR(context_.commit_records());
  RETURN_IF_ERROR(cursor_.save_position());
  return !releases.empty() || has_gap;
}

bool DelayedTask::is_in_failed_store(const std::string& file_id) const {
  return failed_stores_.contains(context_.store.get_store_index({context_.tenant, file_id}));
}

Result<bool> DelayedTask::try_action(const LedgerRecord& record, WallTime wall_time) const {
  if (!settings_.is_selected(record)) return true;
  if (is_in_failed_store(record.key.file.file_id)) return false;
  if (record.release->release_time > wall_time - settings_.delay) return false;
  const std::string retry_key = get_retry_queue_directory(context_.tenant) + "/" + record.key.file.file_id;
  ASSIGN_OR_RETURN(const bool awaits_retry,
                   settings_.waits_for_retries ? context_.records.has_entry(retry_key) : false);
  if (awaits_retry) return false;
  RETURN_IF_ERROR(settings_.apply_action(record));
  // An action finds nothing to do in a store that has just been unmounted.
  return context_.check_file_store(record.key.file.file_id).map([] { return true; });
}

bool DelayedTask::check_outcome(const std::string& file_id, const Result<bool>& result) const {
  if (!result && settings_.report_failure) settings_.report_failure(file_id, result.error());
  return result == true;
}

}  // namespace crossflow
