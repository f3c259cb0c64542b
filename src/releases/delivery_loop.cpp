#include "releases/delivery_loop.hpp"

#include <tuple>

#include "releases/release_selection.hpp"

namespace crossflow {
namespace {

/// An entry of the retry queue has a line for each delayed task that has skipped it, and this one once it is delivered.
constexpr const char* kFinishedLine = "/finished/";

bool has_line(const std::optional<std::string>& entry, const std::string& line) {
  return entry && entry->find(line + "\n") != std::string::npos;
}

}  // namespace

DeliveryLoop::DeliveryLoop(DeliveryContext context, DeliveryLoopSettings settings)
    : context_(std::move(context)), settings_(std::move(settings)) {
  const auto add_task = [&](std::string_view name, Duration delay, auto action) {
    tasks_.push_back({{fmt::format("delivery-{}-cursors/{}", name, context_.tenant)}, delay, action});
  };
  add_task("product", settings_.product_timeout, &DeliveryLoop::check_product);
  const std::optional<Duration> content_retention = settings_.content_retention;
  if (content_retention && *content_retention < settings_.record_retention) {
    add_task("removal", *content_retention, &DeliveryLoop::remove_content);
  } else {
    add_task("expiry", settings_.record_retention, &DeliveryLoop::expire_records);
  }
  // Failures and clock steps can reorder the tasks, so the later one repeats the action of the earlier one.
  if (content_retention)
    add_task("purge", std::max(*content_retention, settings_.record_retention), &DeliveryLoop::purge_release);
}

Result<> DeliveryLoop::deliver_named_files(std::span<const std::string> file_ids, bool should_repeat) {
  for (const std::string& file_id : file_ids) {
    ASSIGN_OR_RETURN(const LedgerRecord record, read_published_record(context_.store, {context_.tenant, file_id}));
    ASSIGN_OR_RETURN(const bool is_finished, context_.records.has_entry(context_.get_key(file_id, "finished")));
    // A file whose content has been removed would stay in the retry queue.
    if (context_.destination != nullptr && (should_repeat || !is_finished))
      RETURN_IF_ERROR(context_.store.open_release(record));
  }
  for (const std::string& file_id : file_ids) {
    if (!should_repeat) break;
    const std::string queue_key = queue_directory_ + "/" + file_id;
    ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_key));
    if (has_line(entry, kFinishedLine)) RETURN_IF_ERROR(context_.records.remove_record(queue_key));
    RETURN_IF_ERROR(delivery_.prepare_repetition(file_id));
  }
  return retry_files(file_ids);
}

Result<bool> DeliveryLoop::run_step(TimePoint now, WallTime wall_time) {
  wall_time_ = wall_time;
  Result<bool> has_more = advance_deliveries(now);
  if (!has_more) cursor_.feed.reset();  // It may have advanced past releases that are not queued.
  RETURN_IF_ERROR(has_more);
  for (DelayedTask& task : tasks_) {
    if (now < task.retry_time) continue;
    Result<bool> result = advance_task(task);
    if (!result) {
      task.cursor.feed.reset();
      task.retry_time = now + 1min;
      return result;
    }
    *has_more |= *result;
  }
  return has_more;
}

Result<std::vector<LedgerRecord>> DeliveryLoop::read_page(Cursor& cursor) {
  if (!cursor.feed) {
    RETURN_IF_ERROR(context_.check_store());
    ASSIGN_OR_RETURN(cursor.saved_text, context_.records.read_record(cursor.key));
    // An earlier process may have crashed before its sync.
    for (const std::string& directory : {get_parent_path(cursor.key), queue_directory_})
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, context_.records.sync_records(directory)));
    ASSIGN_OR_RETURN(cursor.feed, settings_.open_feed(cursor.saved_text.value_or(""), &cursor != &cursor_));
    RETURN_IF_ERROR(context_.check_store());
  }
  return cursor.feed->read_releases();
}

Result<> DeliveryLoop::save_cursor(Cursor& cursor) const {
  std::string text = cursor.feed->encode_cursor();
  if (text == cursor.saved_text) return {};
  RETURN_IF_ERROR(context_.check_store());
  RETURN_IF_ERROR(context_.records.replace_record(cursor.key, text));
  // Records expire once the cursor has passed them, so a write to another store must not count.
  RETURN_IF_ERROR(context_.check_store());
  cursor.saved_text = std::move(text);
  return {};
}

Result<bool> DeliveryLoop::advance_deliveries(TimePoint now) {
  finished_keys_.clear();
  RETURN_IF_ERROR(advance_retries(now));
  ASSIGN_OR_RETURN(const auto releases, read_page(cursor_));
  RETURN_IF_ERROR(deliver_batch(releases, /*are_queued=*/false));
  if (!cursor_.feed) return true;
  RETURN_IF_ERROR(save_cursor(cursor_));
  // Until the cursor has passed a release, its entry may be its only record.
  if (!finished_keys_.empty()) {
    RETURN_IF_ERROR(context_.commit_records());
    RETURN_IF_ERROR(context_.records.remove_records(finished_keys_));
    RETURN_IF_ERROR(context_.records.sync_records(queue_directory_));
  }
  for (DelayedTask& task : tasks_) task.is_page_passed |= releases.empty();
  return !releases.empty() || (!retried_ids_.empty() && retry_time_ == TimePoint::min());
}

Result<> DeliveryLoop::advance_retries(TimePoint now) {
  if (now < retry_time_) return {};
  if (retried_ids_.empty()) {
    ASSIGN_OR_RETURN(retried_ids_, context_.records.list_entries(queue_directory_));
  }
  const std::size_t count = std::min<std::size_t>(retried_ids_.size(), 8 * settings_.thread_count);
  failure_count_ = 0;
  RETURN_IF_ERROR(retry_files(std::span(retried_ids_).last(count)));
  retried_ids_.resize(retried_ids_.size() - count);
  const bool have_all_failed = count > 0 && failure_count_ == count;
  if (!have_all_failed) retry_backoff_.reset_delay();
  if (!retried_ids_.empty() && (!have_all_failed || !settings_.repeats_retries)) {
    retry_time_ = TimePoint::min();
  } else {
    retry_time_ = settings_.repeats_retries ? now + retry_backoff_.take_delay() : TimePoint::max();
  }
  return {};
}

Result<> DeliveryLoop::retry_files(std::span<const std::string> file_ids) {
  std::vector<LedgerRecord> releases(file_ids.size());
  const auto read_release = [&](std::size_t index) -> Result<> {
    ASSIGN_OR_RETURN(releases[index], read_published_record(context_.store, {context_.tenant, file_ids[index]}));
    return {};
  };
  const BatchResults results = run_in_parallel(file_ids.size(), read_release, settings_.thread_count);
  for (std::size_t index = 0; index < file_ids.size(); ++index) {
    if (!results[index]) settings_.report_failure(file_ids[index], results[index].error());
  }
  failure_count_ += std::erase_if(releases, [](const LedgerRecord& record) { return !record.release; });
  return deliver_batch(releases, /*are_queued=*/true);
}

Result<> DeliveryLoop::deliver_batch(const std::vector<LedgerRecord>& releases, bool are_queued) {
  if (releases.empty()) return {};
  std::vector<std::string> delivered_ids(releases.size());
  const auto deliver_file = [&](std::size_t index) -> Result<> {
    const std::string key = queue_directory_ + "/" + releases[index].key.file.file_id;
    ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(key));
    if (has_line(entry, kFinishedLine)) return {};
    ASSIGN_OR_RETURN(const auto location, delivery_.deliver_release(releases[index]));
    if (!location) return {};
    settings_.report_delivery(releases[index], *location);
    delivered_ids[index] = releases[index].key.file.file_id;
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
  return update_queue(releases, results, are_queued);
}

Result<> DeliveryLoop::update_queue(const std::vector<LedgerRecord>& releases, const BatchResults& results,
                                    bool are_queued) {
  if (!are_queued && !results.get_first_failure()) {
    // Another process may have delivered and removed these files.
    ASSIGN_OR_RETURN(const auto text, context_.records.read_record(cursor_.key));
    if (text != cursor_.saved_text) {
      cursor_.feed.reset();
      return {};
    }
  }
  std::vector<StoreRecord> failed_entries;
  for (std::size_t index = 0; index < releases.size(); ++index) {
    const std::string& file_id = releases[index].key.file.file_id;
    const std::string key = queue_directory_ + "/" + file_id;
    if (results[index] && are_queued) RETURN_IF_ERROR(run_skipped_tasks(releases[index], key));
    if (results[index]) continue;
    settings_.report_failure(file_id, results[index].error());
    failed_entries.push_back({key, ""});
  }
  if (failed_entries.empty()) return {};
  failure_count_ += failed_entries.size();
  const BatchResults created = context_.records.create_records(failed_entries);
  for (std::size_t index = 0; index < failed_entries.size(); ++index)
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
  return context_.records.sync_records(queue_directory_);
}

Result<> DeliveryLoop::run_skipped_tasks(const LedgerRecord& record, const std::string& queue_key) {
  ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_key));
  if (entry && !entry->empty()) RETURN_IF_ERROR(add_queue_line(queue_key, *entry, kFinishedLine));
  for (const DelayedTask& task : tasks_) {
    if (has_line(entry, task.cursor.key)) RETURN_IF_ERROR((this->*task.action)(record));
  }
  finished_keys_.push_back(queue_key);
  return {};
}

Result<> DeliveryLoop::add_queue_line(const std::string& queue_key, const std::string& entry,
                                      const std::string& line) const {
  return context_.records.replace_record(queue_key, has_line(entry, line) ? entry : entry + line + "\n");
}

Result<bool> DeliveryLoop::advance_task(DelayedTask& task) {
  if (task.page.empty() || !task.cursor.feed) {
    ASSIGN_OR_RETURN(task.page, read_page(task.cursor));
    task.is_page_passed = false;
    return !task.page.empty();
  }
  std::vector<LedgerRecord> remaining_releases;
  for (const LedgerRecord& record : task.page) {
    if (has_age(record, task.delay)) {
      const std::string& file_id = record.key.file.file_id;
      const std::string queue_key = queue_directory_ + "/" + file_id;
      ASSIGN_OR_RETURN(const auto entry, context_.records.read_record(queue_key));
      const bool is_queued = entry.has_value();
      if (entry) RETURN_IF_ERROR(add_queue_line(queue_key, *entry, task.cursor.key));
      ASSIGN_OR_RETURN(const bool is_finished, context_.records.has_entry(context_.get_key(file_id, "finished")));
      if ((is_finished || task.is_page_passed) && !is_queued) RETURN_IF_ERROR((this->*task.action)(record));
      if (is_finished || is_queued || task.is_page_passed) continue;
    }
    remaining_releases.push_back(record);
  }
  if (remaining_releases.size() == task.page.size()) return false;
  RETURN_IF_ERROR(context_.commit_records());
  task.page = std::move(remaining_releases);
  if (task.page.empty()) RETURN_IF_ERROR(save_cursor(task.cursor));
  return task.page.empty();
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
  // After a restore, the log can list a release whose file ID now has other content.
  ASSIGN_OR_RETURN(const auto current_record, context_.store.read_record(record.key.file));
  if (!current_record || !current_record->release ||
      current_record->release->release_time != record.release->release_time)
    return {};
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
