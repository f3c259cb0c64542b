// Follows a tenant's release log. A release that fails moves to a retry queue in the store, so it delays no later one.
#pragma once

#include "base/backoff.hpp"
#include "releases/product_events.hpp"
#include "releases/release_feed.hpp"

namespace crossflow {

/// Has a record for each tenant whose delivery has ever started.
inline constexpr const char* kDeliveryStartArea = "delivery-starts";
inline std::string get_delivery_cursor_key(const std::string& tenant) { return "delivery-cursors/" + tenant; }
inline std::string get_retry_queue_directory(const std::string& tenant) { return "delivery-retries/" + tenant; }

struct DeliveryLoopSettings {
  /// An empty `cursor` starts at the tenant's first release if `reads_whole_log`, and otherwise at --since.
  std::function<Result<ReleaseFeed>(std::string_view cursor, bool reads_whole_log)> open_feed;
  std::function<void(const LedgerRecord& record, const std::string& location)> report_delivery;
  std::function<void(const Product& product, std::string_view state)> report_product;
  std::function<void(const std::string& file_id, const Error& error)> report_failure;
  bool repeats_retries = true;  ///< Otherwise the loop makes one pass over the retry queue.
  std::size_t thread_count = 32;
  // These count from a file's release.
  std::optional<Duration> content_retention;
  Duration product_timeout = std::chrono::days(1);
  Duration record_retention = std::chrono::days(7);
};

/// Blocking. It reads no clock, and keeps no state that the store lacks.
class DeliveryLoop {
 public:
  DeliveryLoop(DeliveryContext context, DeliveryLoopSettings settings);

  /// Returns whether more work is due at once. After an error, the next call continues at the stored cursors.
  Result<bool> run_step(TimePoint now, WallTime wall_time);
  Result<> deliver_named_files(std::span<const std::string> file_ids, bool should_repeat);
  /// Call it after a successful step.
  [[nodiscard]] Result<> check_completeness() const { return cursor_.feed->check_completeness(); }

 private:
  struct Cursor {
    std::string key;
    std::optional<ReleaseFeed> feed;
    std::optional<std::string> saved_text;
  };
  /// Follows the log with its own cursor, and calls `action` for each delivered release once that is `delay` old.
  struct DelayedTask {
    Cursor cursor;
    Duration delay;
    Result<> (DeliveryLoop::*action)(const LedgerRecord&);
    std::vector<LedgerRecord> page;
    TimePoint retry_time = TimePoint::min();
    bool is_page_passed = false;  // The delivery has reached the end of the log since `page` was read.
  };

  Result<std::vector<LedgerRecord>> read_page(Cursor& cursor);
  Result<> save_cursor(Cursor& cursor) const;
  Result<bool> advance_deliveries(TimePoint now);
  Result<> advance_retries(TimePoint now);
  Result<bool> advance_task(DelayedTask& task);
  Result<> retry_files(std::span<const std::string> file_ids);
  /// On success, each release is delivered or is in the retry queue.
  Result<> deliver_batch(const std::vector<LedgerRecord>& releases, bool are_queued);
  Result<> update_queue(const std::vector<LedgerRecord>& releases, const BatchResults& results, bool are_queued);
  Result<> run_skipped_tasks(const LedgerRecord& record, const std::string& queue_key);
  [[nodiscard]] Result<> add_queue_line(const std::string& queue_key, const std::string& entry,
                                        const std::string& line) const;
  [[nodiscard]] bool has_age(const LedgerRecord& record, Duration age) const {
    return wall_time_ - record.release->release_time >= age;
  }
  Result<> check_product(const LedgerRecord& record);
  Result<> remove_content(const LedgerRecord& record);
  Result<> expire_records(const LedgerRecord& record);
  Result<> purge_release(const LedgerRecord& record);

  const DeliveryContext context_;
  const DeliveryLoopSettings settings_;
  const std::string queue_directory_ = get_retry_queue_directory(context_.tenant);
  TenantDelivery delivery_{context_};
  ProductEvents products_{context_};
  Cursor cursor_{get_delivery_cursor_key(context_.tenant)};
  std::vector<DelayedTask> tasks_;
  WallTime wall_time_;
  std::vector<std::string> retried_ids_;    // What remains of one pass over the queue.
  std::vector<std::string> finished_keys_;  // Of the queue entries that this step has finished.
  TimePoint retry_time_ = TimePoint::min();
  Backoff retry_backoff_{1s, 1min};
  std::size_t failure_count_ = 0;
};

}  // namespace crossflow
