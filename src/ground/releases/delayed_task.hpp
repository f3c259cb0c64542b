// Applies an action to each delivered release once that is old enough. A release that fails, or that would hold up
// later ones, moves to the task's own queue in the store.
#pragma once

#include "ground/releases/stored_cursor.hpp"

namespace crossflow {

struct DelayedTaskSettings {
  std::string name;                                           ///< Part of the keys of its records.
  Duration delay{};                                           ///< From a file's release.
  std::function<Result<>(const LedgerRecord&)> apply_action;  ///< Idempotent.
  std::function<bool(const LedgerRecord&)> is_selected = [](const LedgerRecord& /*record*/) { return true; };
  bool waits_for_retries = true;  ///< The action waits while the file is in the delivery's retry queue.
  std::function<void(const std::string& file_id, const Error& error)> report_failure;  ///< May be empty.
};

inline std::string get_task_queue_directory(std::string_view task_name, const std::string& tenant) {
  return fmt::format("delivery-{}-retries/{}", task_name, tenant);
}

/// Blocking.
class DelayedTask {
 public:
  DelayedTask(const DeliveryContext& context, DelayedTaskSettings settings, StoredCursor::FeedOpener open_feed)
      : context_(context), settings_(std::move(settings)), cursor_(context, {get_cursor_key()}, std::move(open_feed)) {}

  /// Reads no further than `delivered_heads`, the delivery's saved position. Returns whether more work is due at once.
  /// The files of the stores whose indices are in `failed_stores` wait.
  Result<bool> run_step(TimePoint now, WallTime wall_time, const LogHeads& delivered_heads,
                        const std::set<std::size_t>& failed_stores);
  /// Durably adds the files to the task's queue.
  [[nodiscard]] Result<> defer_files(std::span<const std::string> file_ids) const {
    return context_.enqueue_files(queue_directory_, file_ids);
  }
  /// Starts the next pass over that queue at once.
  void request_pass() { pass_time_ = TimePoint::min(); }
  [[nodiscard]] const std::string& get_name() const { return settings_.name; }
  [[nodiscard]] std::string get_cursor_key() const {
    return fmt::format("delivery-{}-cursors/{}", settings_.name, context_.tenant);
  }

 private:
  Result<bool> advance_queue(TimePoint now, WallTime wall_time);
  Result<bool> advance_log(WallTime wall_time, const LogHeads& delivered_heads);
  [[nodiscard]] bool is_in_failed_store(const std::string& file_id) const;
  /// Returns false if the release has to wait.
  Result<bool> try_action(const LedgerRecord& record, WallTime wall_time) const;
  /// Reports an error of `result`, and returns whether the action is done.
  [[nodiscard]] bool check_outcome(const std::string& file_id, const Result<bool>& result) const;

  const DeliveryContext& context_;
  DelayedTaskSettings settings_;
  StoredCursor cursor_;
  std::string queue_directory_ = get_task_queue_directory(settings_.name, context_.tenant);
  std::vector<std::string> remaining_ids_;  // Of one pass over the queue.
  std::set<std::size_t> failed_stores_;     // In this step.
  TimePoint pass_time_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace crossflow
