// Waits for many transfers with one long poll, across restarts of the node.
#pragma once

#include <functional>
#include <mutex>

#include "api/client/api_client.hpp"
#include "api/client/progress_line.hpp"

namespace crossflow {

/// Follows the node's events during a long series of submissions, because the node forgets old receipts. Thread-safe,
/// except that calls of read_events() must not overlap.
class SubmissionTracker {
 public:
  explicit SubmissionTracker(std::string cursor) : cursor_(std::move(cursor)) {}

  /// Call it before the submission, whose event can precede its response.
  void expect_transfer(const TransferKey& key);
  /// Does not wait for new events. After an error, the next call continues.
  Result<> read_events(ApiClient& client);

  /// Call these after the last submission. They are the arguments of wait_for_transfers().
  [[nodiscard]] const std::string& get_cursor() const { return cursor_; }
  [[nodiscard]] TransferStatus get_latest_status(const TransferStatus& accepted) const;

 private:
  void record_if_final(const TransferStatus& status);
  [[nodiscard]] std::vector<TransferKey> list_open_keys() const;

  std::string cursor_;
  mutable std::mutex mutex_;
  std::map<TransferKey, std::optional<TransferStatus>> final_statuses_;
};

/// `cursor` must precede the time at which each of `transfers` was last seen open. Calls `on_final` once for each.
/// Fails with Unavailable at `deadline`.
Result<> wait_for_transfers(ApiClient& client, std::string cursor, const std::vector<TransferStatus>& transfers,
                            OptionalTime deadline, ProgressLine& progress,
                            const std::function<void(const TransferStatus&)>& on_final);

}  // namespace crossflow
