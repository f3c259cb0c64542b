// Follows a tenant's release log. A release that fails moves to a retry queue in the store, so it delays no later one.
#pragma once

#include "base/core/backoff.hpp"
#include "ground/releases/delayed_task.hpp"
#include "ground/releases/product_events.hpp"

namespace crossflow {

/// Has a record for each tenant whose delivery has ever started.
inline constexpr const char* kDeliveryStartArea = "delivery-starts";
/// Has an empty record for each tenant whose destination or secret was refused, so that the backlog shows the tenant.
inline constexpr const char* kDeliveryRefusalArea = "delivery-refusals";
inline CursorKeys get_delivery_cursor_keys(const std::string& tenant) {
  return {"delivery-cursors/.exact/" + tenant, "delivery-cursors/" + tenant,
          fmt::format("{}/{}/delivery-marker", kLogChainArea, tenant)};
}

struct DeliveryLoopSettings {
  /// An empty `cursor` starts at the tenant's first release if `reads_whole_log`, and otherwise at --since.
  std::function<Result<ReleaseFeed>(std::string_view cursor, bool reads_whole_log)> open_feed;
  std::function<void(const LedgerRecord& record, const std::string& location)> report_delivery;
  std::function<void(const Product& product, std::string_view state)> report_product;
  std::function<void(const std::string& file_id, const Error& error)> report_failure;
  /// For a removal, an expiry or a product's timeout. May be empty.
  std::function<void(std::string_view task_name, const std::string& file_id, const Error& error)> report_task_failure;
  bool repeats_retries = true;   ///< Otherwise the loop makes one pass over the retry queue.
  std::size_t retry_offset = 0;  ///< Rotates each pass, so that successive processes start with different files.
  std::size_t thread_count = 32;
  // These count from a file's release.
  std::optional<Duration> content_retention;
  Duration product_timeout = std::chrono::days(1);
  Duration record_retention = std::chrono::days(7);
};

/// Blocking. It reads no clock.
class DeliveryLoop {
 public:
  DeliveryLoop(DeliveryContext context, DeliveryLoopSettings settings);

  /// Returns whether more work is due at once. After an error, the next call continues at the stored cursors.
  Result<bool> run_step(TimePoint now, WallTime wall_time);
  Result<> deliver_named_files(std::span<const std::string> file_ids, bool should_repeat);
  /// Call it after a successful step.
  Result<> check_completeness() { return cursor_.open_feed().and_then(std::mem_fn(&ReleaseFeed::check_completeness)); }
  /// As TenantDelivery::stop_publications(). Any thread may call it.
  Result<> stop_publications() { return delivery_.stop_publications(); }

 private:
  enum class BatchSource : std::uint8_t { Log, RetryQueue, Command };

  Result<> prepare_named_file(const std::string& file_id, bool should_repeat);
  Result<bool> advance_deliveries(TimePoint now);
  /// Delivers the releases that `feed` has just returned, and queues those of the gaps that it has passed.
  Result<> deliver_page(const ReleaseFeed& feed, std::vector<LedgerRecord> releases);
  Result<> advance_retries(ReleaseFeed& feed, TimePoint now);
  /// Reports and omits the files of each failed or unread store that `feed` cannot open, whose requests could hang.
  std::vector<std::string> select_reachable_files(ReleaseFeed& feed, std::span<const std::string> file_ids);
  Result<> retry_files(std::span<const std::string> file_ids, BatchSource source);
  /// On success, each release is delivered or is in the retry queue, or the cursor's feed is closed.
  Result<> deliver_batch(const std::vector<LedgerRecord>& releases, BatchSource source);
  Result<> update_queue(const std::vector<LedgerRecord>& releases, const BatchResults& results, BatchSource source);
  /// Fails with Conflict if the queue entry of the file shows that its records have yet to be restored.
  Result<> check_restored_records(const std::string& file_id, const std::optional<std::string>& entry);
  /// Notes in the file's queue entry that it has a copy record, unless it has none.
  Result<> mark_copied_file(const std::string& file_id);
  Result<> remove_finished_entries();
  /// Queues the file unless it is delivered, or its content is gone.
  Result<> enqueue_omitted_file(const std::string& file_id, const LedgerRecord* logged_record = nullptr);
  Result<> enqueue_omitted_release(const LedgerRecord& record);
  Result<> enqueue_late_releases();
  /// Queues the last files that the open chains lack, if that check is due. Returns whether any exist.
  Result<bool> enqueue_unlogged_last_files(ReleaseFeed& feed, TimePoint now);
  /// Adds the files to the queues of the removal and the purge, which use the ledger instead of the log.
  Result<> enqueue_removals(std::span<const std::string> file_ids);
  Result<> check_product(const LedgerRecord& record);
  Result<> remove_content(const LedgerRecord& record);
  Result<> expire_records(const LedgerRecord& record);
  Result<> purge_release(const LedgerRecord& record);

  const DeliveryContext context_;
  const DeliveryLoopSettings settings_;
  const std::string queue_directory_ = get_retry_queue_directory(context_.tenant);
  TenantDelivery delivery_{context_};
  ProductEvents products_{context_};
  StoredCursor cursor_;
  std::vector<DelayedTask> tasks_;
  std::vector<std::string> retried_ids_;     // What remains of one pass over the queue.
  std::vector<std::string> finished_ids_;    // Of the queue entries that this step has finished.
  TimePoint retry_time_ = TimePoint::min();  // Of the next pass.
  bool has_unblocked_tasks_ = false;         // This pass has finished an entry.
  TimePoint log_end_check_time_ = TimePoint::min();
  LogHeads checked_heads_;               // As in ReleaseFeed::list_unlogged_last_files(). Empty before the first check.
  std::set<std::size_t> failed_stores_;  // In this step.
  bool has_read_stores_ = false;         // Whether `failed_stores_` is the result of a read.
  Backoff retry_backoff_{1s, kMaxRetryDelay};
};

}  // namespace crossflow
