#include "ground/releases/delivery_loop.hpp"

#include <atomic>
#include <set>
#include <tuple>

#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/releases/log_gaps.hpp"
#include "ground/releases/release_selection.hpp"

namespace crossflow {
namespace {

constexpr const char* kProductTask = "product";
constexpr const char* kRemovalTask = "removal";
constexpr const char* kPurgeTask = "purge";
/// An earlier version gave an entry of the retry queue a line with the cursor key of each delayed task that had skipped
/// it, and this one once it was delivered.
constexpr const char* kFinishedLine = "/finished/";
/// The file was queued although its content could not be opened, so it may have been delivered and purged.
constexpr const char* kUnconfirmedLine = "/unconfirmed/";
/// The file has had a copy record. A restore can bring the queue back before the records.
constexpr const char* kCopiedLine = "/copied/";

bool has_line(const std::optional<std::string>& entry, const std::string& line) {
  return entry && entry->find(line + "\n") != std::string::npos;
}

}  // namespace

DeliveryLoop::DeliveryLoop(DeliveryContext context, DeliveryLoopSettings settings)
    : context_(std::move(context)),
      settings_(std::move(settings)),
      cursor_(context_, get_delivery_cursor_keys(context_.tenant),
              [this](std::string_view cursor) { return settings_.open_feed(cursor, /*reads_whole_log=*/false); }) {
  const auto add_task = [&](DelayedTaskSettings task, auto action, bool reads_whole_log = true) {
    task.apply_action = std::bind_front(action, this);
    if (settings_.report_task_failure) task.report_failure = std::bind_front(settings_.report_task_failure, task.name);
    tasks_.emplace_back(context_, std::move(task), [this, reads_whole_log](std::string_view cursor) {
      return settings_.open_feed(cursor, reads_whole_log);
    });
  };
  const auto has_product = [](const LedgerRecord& record) { return find_product(*record.release).has_value(); };
  add_task({.name = kProductTask, .delay = settings_.product_timeout, .is_selected = has_product},
           &DeliveryLoop::check_product);
  const std::optional<Duration> content_retention = settings_.content_retention;
  if (content_retention) add_task({kRemovalTask, *content_retention}, &DeliveryLoop::remove_content);
  if (!content_retention || *content_retention > settings_.record_retention)
    add_task({"expiry", settings_.record_retention}, &DeliveryLoop::expire_records);
  // Failures and clock steps can reorder the tasks, so the later one repeats the action of the earlier one.
  if (content_retention)
    add_task({kPurgeTask, std::max(*content_retention, settings_.record_retention)}, &DeliveryLoop::purge_release);
  // An earlier version passed a release without delivering it if another store had the same attempt ID.
  if (context_.store.get_store_count() > 1) {
    const auto is_imported = [](const LedgerRecord& record) {
      return store_format_1::has_started_attempt(record.attempt_id);
    };
    add_task({.name = "import", .is_selected = is_imported, .waits_for_retries = false},
             &DeliveryLoop::enqueue_omitted_release, /*reads_whole_log=*/false);
  }
}

Result<> DeliveryLoop::deliver_named_files(std::span<const std::string> file_ids, bool should_repeat) {
  BatchResults results(file_ids.size());
  std::set<std::string> prepared_ids;
  results.apply_step([&](std::size_t index) -> Result<> {
    if (!prepared_ids.contains(file_ids[index])) RETURN_IF_ERROR(prepare_named_file(file_ids[index], should_repeat));
    prepared_ids.insert(file_ids[index]);
    return {};
  });
  for (std::size_t index = 0; index < file_ids.size(); ++index) {
    if (!results[index] && file_ids.size() > 1) settings_.report_failure(file_ids[index], results[index].error());
  }
  const std::vector prepared_list(prepared_ids.begin(), prepared_ids.end());
  RETURN_IF_ERROR(retry_files(prepared_list, BatchSource::Command));
  // The cursors of the retention may have passed these files while they had no copy.
  RETURN_IF_ERROR(enqueue_removals(prepared_list));
  RETURN_IF_ERROR(remove_finished_entries());
  return results.get_first_failure();
}

Result<> DeliveryLoop::prepare_named_file(const std::string& file_id, bool should_repeat) {
  ASSIGN_OR_RETURN(const LedgerRecord record, read_published_record(context_.store, {context_.tenant, file_id}));
  ASSIGN_OR_RETURN(const bool is_finished, context_.records.has_entry(context_.get_key(file_id, "finished")));
  // A file whose content has been removed would stay in the retry queue.
  if (context_.destination != nullptr && (should_repeat || !is_finished))
    RETURN_IF_ERROR(context_.store.open_release(record));
  if (!should_repeat) return {};
  const std::string queue_key = queue_directory_ + "/" + file_id;
  ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_key));
  if (has_line(entry, kFinishedLine)) RETURN_IF_ERROR(context_.records.remove_record(queue_key));
  return delivery_.prepare_repetition(file_id);
}

Result<bool> DeliveryLoop::run_step(TimePoint now, WallTime wall_time) {
  const Result<bool> delivery = advance_deliveries(now);
  if (!delivery) cursor_.close_feed();  // It may have advanced past releases that are not queued.
  if (retried_ids_.empty() && std::exchange(has_unblocked_tasks_, false))
    std::ranges::for_each(tasks_, &DelayedTask::request_pass);
  Result<bool> has_more = delivery;
  for (DelayedTask& task : tasks_) {
    // The files of a failed store would seem to be gone. Only a removal depends on no other file.
    if (!failed_stores_.empty() && task.get_name() != kRemovalTask) continue;
    // A full store fails every delivery until files are removed. A conflict means a wrong or incomplete store.
    if (!delivery && (task.get_name() != kRemovalTask || delivery.error().code == ErrorCode::Conflict)) continue;
    // The rest of the log may have a further file of the product.
    if (task.get_name() == kProductTask && (!cursor_.is_at_end() || !retried_ids_.empty())) continue;
    // The purge's queue can have a file that was delivered by name, whose .finished record the cursor still needs.
    if (task.get_name() == kPurgeTask && !cursor_.is_at_end()) continue;
    const Result<bool> result = task.run_step(now, wall_time, cursor_.get_saved_heads(), failed_stores_);
    // A failed store fails the next step too, so its error can wait for the removals in the other stores.
    if ((has_more && result != false) || (!failed_stores_.empty() && result == true)) has_more = result;
  }
  return has_more;
}

Result<bool> DeliveryLoop::advance_deliveries(TimePoint now) {
  finished_ids_.clear();
  RETURN_IF_ERROR(cursor_.close_stale_feed());
  ASSIGN_OR_RETURN(ReleaseFeed* const feed, cursor_.open_feed());
  RETURN_IF_ERROR(advance_retries(*feed, now));
  auto releases = feed->read_releases();
  failed_stores_ = feed->get_failed_stores();
  has_read_stores_ = true;
  if (failed_stores_.empty()) RETURN_IF_ERROR(releases);
  const bool has_read = (releases && !releases->empty()) || feed->has_passed_gap();
  RETURN_IF_ERROR(deliver_page(*feed, releases ? std::move(*releases) : std::vector<LedgerRecord>()));
  RETURN_IF_ERROR(cursor_.save_position());
  // Until the cursor has passed a release, an entry of an earlier version may be its only record.
  RETURN_IF_ERROR(remove_finished_entries());
  if (retried_ids_.empty()) RETURN_IF_ERROR(releases);
  // A backup of a running store can have a cursor that is newer than its retry queue.
  ASSIGN_OR_RETURN(const bool has_audited,
                   !failed_stores_.empty()
                       ? false
                       : cursor_.save_marker(std::bind_front(&DeliveryLoop::enqueue_omitted_release, this)));
  // The feed may have been closed since its read.
  ASSIGN_OR_RETURN(const bool has_unlogged_files,
                   !has_read && cursor_.is_at_end() ? enqueue_unlogged_last_files(*feed, now) : false);
  return has_read || has_audited || has_unlogged_files || !retried_ids_.empty() || !cursor_.is_open();
}

Result<> DeliveryLoop::deliver_page(const ReleaseFeed& feed, std::vector<LedgerRecord> releases) {
  // The log has no checksum, so the ledger decides wherever both differ.
  std::atomic<bool> has_gap = feed.has_passed_gap();
  const auto compare_release = [&](std::size_t index) -> Result<> {
    LedgerRecord& record = releases[index];
    ASSIGN_OR_RETURN(auto current_record, context_.store.read_record(record.key.file));
    if (!current_record || current_record->key != record.key) {
      has_gap = true;  // The entry may have a damaged file ID. Its path then has the right one.
      if (record.path.find(context_.tenant + "/" + record.key.file.file_id) == std::string::npos)
        record.release.reset();
    }
    if (!record.release || !current_record || !current_record->release || *current_record == record) return {};
    ASSIGN_OR_RETURN(record, read_published_record(context_.store, record.key.file));
    return {};
  };
  run_in_parallel(releases.size(), compare_release, settings_.thread_count);  // After an error, the log's record stays.
  ASSIGN_OR_RETURN(const auto unlogged_ids,
                   has_gap ? cursor_.list_unlogged_files(failed_stores_) : std::vector<std::string>());
  for (const std::string& file_id : unlogged_ids) RETURN_IF_ERROR(enqueue_omitted_file(file_id));
  RETURN_IF_ERROR(enqueue_removals(unlogged_ids));
  std::set<std::string> file_ids;
  std::erase_if(releases, [&](const LedgerRecord& record) {
    return !record.release || !file_ids.insert(record.key.file.file_id).second;
  });
  return deliver_batch(releases, BatchSource::Log);
}

std::vector<std::string> DeliveryLoop::select_reachable_files(ReleaseFeed& feed,
                                                              std::span<const std::string> file_ids) {
  std::map<std::size_t, Result<>> store_results;
  std::vector<std::string> reachable_ids;
  for (const std::string& file_id : file_ids) {
    const std::size_t store_index = context_.store.get_store_index({context_.tenant, file_id});
    // A new probe of a slow store always times out, and the next read of the log takes its late result.
    const bool was_readable = has_read_stores_ && !failed_stores_.contains(store_index);
    if (!was_readable && !store_results.contains(store_index))
      store_results[store_index] = feed.open_store(store_index);
    const Result<>& result = store_results[store_index];
    result ? reachable_ids.push_back(file_id) : settings_.report_failure(file_id, result.error());
  }
  return reachable_ids;
}

Result<> DeliveryLoop::advance_retries(ReleaseFeed& feed, TimePoint now) {
  if (retried_ids_.empty()) {
    if (now < retry_time_) return {};
    RETURN_IF_ERROR(enqueue_late_releases());
    ASSIGN_OR_RETURN(retried_ids_, context_.records.list_entries(queue_directory_));
    if (retried_ids_.empty()) retry_backoff_.reset_delay();
    const std::size_t offset = retried_ids_.empty() ? 0 : settings_.retry_offset % retried_ids_.size();
    std::ranges::rotate(retried_ids_, retried_ids_.begin() + static_cast<std::ptrdiff_t>(offset));
    retry_time_ = settings_.repeats_retries ? now + retry_backoff_.take_delay() : TimePoint::max();
  }
  const std::size_t count = std::min<std::size_t>(retried_ids_.size(), 8 * settings_.thread_count);
  RETURN_IF_ERROR(
      retry_files(select_reachable_files(feed, std::span(retried_ids_).last(count)), BatchSource::RetryQueue));
  retried_ids_.resize(retried_ids_.size() - count);
  if (!finished_ids_.empty()) {
    retry_backoff_.reset_delay();
    if (settings_.repeats_retries) retry_time_ = std::min(retry_time_, now + retry_backoff_.take_delay());
  }
  return {};
}

Result<> DeliveryLoop::retry_files(std::span<const std::string> file_ids, BatchSource source) {
  std::vector<LedgerRecord> releases(file_ids.size());
  const auto read_release = [&](std::size_t index) -> Result<> {
    // The operator may have given the file up since the queue was listed.
    ASSIGN_OR_RETURN(
        const bool is_requested,
        source == BatchSource::Command ? true : context_.records.has_entry(queue_directory_ + "/" + file_ids[index]));
    if (!is_requested) return {};
    const auto record = context_.store.read_record({context_.tenant, file_ids[index]}).value_or(std::nullopt);
    if (source == BatchSource::RetryQueue && record && record->release &&
        read_logged_release_state(context_.store, *record) == LoggedReleaseState::Abandoned) {
      releases[index] = *record;  // deliver_batch() ends its retries.
      return {};
    }
    ASSIGN_OR_RETURN(releases[index], read_published_record(context_.store, {context_.tenant, file_ids[index]}));
    return {};
  };
  const BatchResults results = run_in_parallel(file_ids.size(), read_release, settings_.thread_count);
  for (std::size_t index = 0; index < file_ids.size(); ++index) {
    if (!results[index]) settings_.report_failure(file_ids[index], results[index].error());
  }
  std::erase_if(releases, [](const LedgerRecord& record) { return !record.release; });
  return deliver_batch(releases, source);
}

Result<> DeliveryLoop::deliver_batch(const std::vector<LedgerRecord>& releases, BatchSource source) {
  if (releases.empty()) return {};
  std::vector<std::string> delivered_ids(releases.size());
  const auto deliver_file = [&](std::size_t index) -> Result<> {
    const std::string& file_id = releases[index].key.file.file_id;
    ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_directory_ + "/" + file_id));
    if (has_line(entry, kFinishedLine)) return {};
    ASSIGN_OR_RETURN(const LoggedReleaseState state, read_logged_release_state(context_.store, releases[index]));
    if (state == LoggedReleaseState::Abandoned) return {};
    // An absent release of format 1 is skipped, and enqueue_late_releases() returns to it.
    if (state == LoggedReleaseState::Unresolved && !store_format_1::has_started_attempt(releases[index].attempt_id))
      return make_error(ErrorCode::NotFound, "its publication is unresolved, or the file is being sent again");
    RETURN_IF_ERROR(check_restored_records(file_id, entry));
    if (has_line(entry, kUnconfirmedLine) && !has_line(entry, kCopiedLine)) {
      const auto content = context_.store.open_release(releases[index]);
      // The ledger record shows that the store is still mounted.
      if (!content && content.error().code == ErrorCode::NotFound)
        return read_published_record(context_.store, releases[index].key.file).map([](auto&&) {});
    }
    ASSIGN_OR_RETURN(const auto location, delivery_.deliver_release(releases[index]));
    if (!location) return {};
    settings_.report_delivery(releases[index], *location);
    delivered_ids[index] = file_id;
    return {};
  };
  BatchResults results = run_in_parallel(releases.size(), deliver_file, settings_.thread_count);
  std::map<Product, Result<>> product_results;
  results.apply_step([&](std::size_t index) -> Result<> {
    const std::optional<Product> product = find_product(*releases[index].release);
    if (product && !product_results.contains(*product)) {
      product_results[*product] = products_.complete_product(*product).map([&](bool is_announced) {
        if (is_announced) settings_.report_product(*product, "completed");
      });
    }
    return product ? product_results[*product] : Result<>();
  });
  RETURN_IF_ERROR(context_.commit_records());
  std::erase(delivered_ids, "");
  std::ignore = delivery_.remove_step_records(delivered_ids);  // The expiry repeats it.
  return update_queue(releases, results, source);
}

Result<> DeliveryLoop::update_queue(const std::vector<LedgerRecord>& releases, const BatchResults& results,
                                    BatchSource source) {
  if (source == BatchSource::Log && !results.get_first_failure()) {
    // Another process may have delivered and removed these files.
    ASSIGN_OR_RETURN(const bool is_stale, cursor_.close_stale_feed());
    if (is_stale) return {};
  }
  std::vector<std::string> failed_ids;
  for (std::size_t index = 0; index < releases.size(); ++index) {
    const std::string& file_id = releases[index].key.file.file_id;
    if (results[index] && source != BatchSource::Log) finished_ids_.push_back(file_id);
    if (results[index]) continue;
    settings_.report_failure(file_id, results[index].error());
    if (source != BatchSource::RetryQueue) failed_ids.push_back(file_id);
  }
  RETURN_IF_ERROR(context_.enqueue_files(queue_directory_, failed_ids));
  // An error must not delay other files, and the next retry repeats this.
  const auto mark_file = [&](std::size_t index) {
    return results[index] ? Result<>() : mark_copied_file(releases[index].key.file.file_id);
  };
  run_in_parallel(releases.size(), mark_file, settings_.thread_count);
  return {};
}

Result<> DeliveryLoop::mark_copied_file(const std::string& file_id) {
  ASSIGN_OR_RETURN(const bool has_copy, context_.records.has_entry(context_.get_key(file_id, "copy")));
  const std::string key = queue_directory_ + "/" + file_id;
  ASSIGN_OR_RETURN(const auto entry, has_copy ? context_.records.read_record(key) : std::nullopt);
  if (!entry || has_line(entry, kCopiedLine)) return {};
  RETURN_IF_ERROR(context_.commit_records());
  return context_.records.replace_record(key, *entry + kCopiedLine + "\n");
}

Result<> DeliveryLoop::check_restored_records(const std::string& file_id, const std::optional<std::string>& entry) {
  if (!has_line(entry, kCopiedLine)) return {};
  // One of the other two precedes the removal of a copy record.
  for (const char* kind : {"copy", "finished", "repetitions"}) {
    ASSIGN_OR_RETURN(const bool has_record, context_.records.has_entry(context_.get_key(file_id, kind)));
    if (has_record) return {};
  }
  return make_error(ErrorCode::Conflict,
                    "the store lacks its record {}; complete the restore, or copy the file again with --again",
                    context_.get_key(file_id, "copy"));
}

Result<> DeliveryLoop::remove_finished_entries() {
  std::vector<std::string> keys;
  for (const std::string& file_id : finished_ids_) {
    const std::string key = queue_directory_ + "/" + file_id;
    ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(key));
    if (entry) keys.push_back(key);
    for (const DelayedTask& task : tasks_) {
      if (has_line(entry, task.get_cursor_key())) RETURN_IF_ERROR(task.defer_files({&file_id, 1}));
    }
  }
  if (keys.empty()) return {};
  has_unblocked_tasks_ = true;
  RETURN_IF_ERROR(context_.commit_records());
  RETURN_IF_ERROR(context_.records.remove_records(keys));
  return context_.records.sync_records(queue_directory_);
}

Result<> DeliveryLoop::enqueue_omitted_release(const LedgerRecord& record) {
  return enqueue_omitted_file(record.key.file.file_id, &record);
}

Result<> DeliveryLoop::enqueue_omitted_file(const std::string& file_id, const LedgerRecord* logged_record) {
  ASSIGN_OR_RETURN(const bool is_waiting, context_.awaits_delivery(file_id, logged_record));
  if (!is_waiting) return {};
  retry_time_ = TimePoint::min();
  const auto content =
      read_published_record(context_.store, {context_.tenant, file_id}).and_then([&](const auto& record) {
        return context_.store.open_release(record);
      });
  return context_.enqueue_files(queue_directory_, {&file_id, 1}, content ? "" : kUnconfirmedLine + std::string("\n"));
}

Result<bool> DeliveryLoop::enqueue_unlogged_last_files(ReleaseFeed& feed, TimePoint now) {
  if (!feed.checks_log_ends() || now < log_end_check_time_) return false;
  if (checked_heads_.empty())
    checked_heads_ = read_checked_heads(context_.records, context_.tenant, context_.store.get_store_count());
  LogHeads checked_heads = checked_heads_;
  ASSIGN_OR_RETURN(const auto file_ids, feed.list_unlogged_last_files(checked_heads));
  for (const std::string& file_id : file_ids) RETURN_IF_ERROR(enqueue_omitted_file(file_id));
  // A later run may be the first with a retention. No purge is queued: the files' entries may still be written, and the
  // cursor then needs their .finished records.
  RETURN_IF_ERROR(context_.enqueue_files(get_task_queue_directory(kRemovalTask, context_.tenant), file_ids));
  has_unblocked_tasks_ |= !file_ids.empty();
  RETURN_IF_ERROR(context_.check_store());
  save_checked_heads(context_.records, checked_heads, checked_heads_);
  checked_heads_ = std::move(checked_heads);
  log_end_check_time_ = now + kMaxRetryDelay;
  return !file_ids.empty();
}

Result<> DeliveryLoop::enqueue_late_releases() {
  const std::string directory = fmt::format("{}/{}", store_format_1::kLateReleaseArea, context_.tenant);
  const auto move_entries = [&](StoreBackend& backend) -> Result<> {
    if (!backend.has_free_reads()) return {};  // Only a directory store has late releases.
    ASSIGN_OR_RETURN(const auto file_ids, backend.list_entries(directory));
    for (const std::string& file_id : file_ids) {
      const auto record = read_published_record(context_.store, {context_.tenant, file_id});
      if (!record || !context_.store.open_release(*record) || !context_.check_file_store(file_id)) continue;
      RETURN_IF_ERROR(context_.enqueue_files(queue_directory_, {&file_id, 1}).and_then(context_.check_store));
      RETURN_IF_ERROR(backend.remove_record(fmt::format("{}/{}", directory, file_id)));
    }
    return {};
  };
  for (std::size_t index = 0; index < context_.store.get_store_count(); ++index) {
    const Result<> result = context_.store.get_store(index).access_records(move_entries);
    if (index == 0) RETURN_IF_ERROR(result);
    if (!result) settings_.report_failure("*", result.error());
  }
  return {};
}

Result<> DeliveryLoop::enqueue_removals(std::span<const std::string> file_ids) {
  for (const DelayedTask& task : tasks_) {
    if (task.get_name() == kRemovalTask || task.get_name() == kPurgeTask) RETURN_IF_ERROR(task.defer_files(file_ids));
  }
  return {};
}

Result<> DeliveryLoop::check_product(const LedgerRecord& record) {
  const std::optional<Product> product = find_product(*record.release);
  if (!product) return {};
  ASSIGN_OR_RETURN(const bool is_announced,
                   products_.report_incomplete_product(*product, record.release->release_time));
  if (is_announced) settings_.report_product(*product, "incomplete");
  return {};
}

Result<> DeliveryLoop::remove_content(const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const auto current_record, context_.store.read_record(record.key.file));
  if (!current_record || !current_record->release) return {};
  // The log's time is damaged, or the file ID has been released again after a restore.
  if (current_record->release->release_time != record.release->release_time)
    return enqueue_removals({&record.key.file.file_id, 1});
  ASSIGN_OR_RETURN(const bool is_copied, delivery_.is_copied(*current_record));
  return is_copied ? context_.store.remove_release(*current_record) : Result<>();
}

Result<> DeliveryLoop::purge_release(const LedgerRecord& record) {
  RETURN_IF_ERROR(remove_content(record));
  return expire_records(record);
}

Result<> DeliveryLoop::expire_records(const LedgerRecord& record) {
  const auto awaits_retry = [&](const std::string& file_id) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_directory_ + "/" + file_id));
    if (!entry || has_line(entry, kFinishedLine)) return false;
    return context_.records.has_entry(context_.get_key(file_id, "finished")).map(std::logical_not());
  };
  if (const auto product = find_product(*record.release))
    RETURN_IF_ERROR(products_.expire_records(*product, awaits_retry));
  return delivery_.expire_records(record);
}

}  // namespace crossflow
