#include "api/client/transfer_waiter.hpp"

#include <ranges>
#include <set>
#include <thread>

#include "api/client/report_text.hpp"

namespace crossflow {
namespace {

/// The progress bar counts the sent bytes of this many of the largest open transfers, and of all final ones.
constexpr std::size_t kMaxSampledTransfers = 32;
constexpr Duration kLongPollTimeout = 30s;

/// Visits the next page of events, calls `query_transfers` if events are missing, and then advances `cursor`.
Result<> read_event_page(ApiClient& client, std::string& cursor, Duration timeout,
                         const std::function<Result<>(const TransferStatus&)>& visit_status,
                         const std::function<Result<>()>& query_transfers) {
  ASSIGN_OR_RETURN(EventPage page, client.poll_events(cursor, timeout));
  for (const TransferStatus& status : page.events) RETURN_IF_ERROR(visit_status(status));
  if (page.has_gap) RETURN_IF_ERROR(query_transfers());
  cursor = std::move(page.cursor);
  return {};
}

class TransferWaiter {
 public:
  TransferWaiter(ApiClient& client, std::string cursor, const std::vector<TransferStatus>& transfers,
                 const std::function<void(const TransferStatus&)>& on_final)
      : client_(client), cursor_(std::move(cursor)), on_final_(on_final) {
    for (const TransferStatus& status : transfers) {
      if (open_transfers_.emplace(status.size, status.key).second) total_bytes_ += status.size;
      accepted_times_[status.key] = status.accepted_time;
    }
    for (const TransferStatus& status : transfers) handle_status(status);
  }

  [[nodiscard]] std::size_t get_open_count() const { return open_transfers_.size(); }

  Result<> poll_events(Duration timeout) {
    return read_event_page(client_, cursor_, timeout, std::bind_front(&TransferWaiter::handle_event, this),
                           [this]() -> Result<> {
                             for (const auto& [size, key] : OpenTransfers(open_transfers_)) {
                               ASSIGN_OR_RETURN(const TransferReport report, client_.get_transfer(key));
                               handle_status(report.status);
                             }
                             return {};
                           });
  }

  void draw_progress(ProgressLine& progress) {
    std::uint64_t done_bytes = final_bytes_;
    for (const auto& [size, key] : open_transfers_ | std::views::take(kMaxSampledTransfers)) {
      if (const Result<TransferReport> report = client_.get_transfer(key)) done_bytes += report->status.sent_bytes;
    }
    progress.draw_line(done_bytes, total_bytes_, describe_activity());
  }

  std::string describe_activity() {
    const Result<TransferReport> report = client_.get_transfer(open_transfers_.begin()->second);
    return report ? std::string(report->wait_reason.empty() ? to_string(report->status.state)
                                                            : describe_wait_reason(report->wait_reason))
                  : report.error().message;
  }

 private:
  /// Largest first.
  using OpenTransfers = std::set<std::pair<std::uint64_t, TransferKey>, std::greater<>>;

  /// An event of another submission of the same file ID says nothing about the transfer's present state.
  Result<> handle_event(const TransferStatus& status) {
    if (open_transfers_.contains({status.size, status.key}) && accepted_times_.at(status.key) != status.accepted_time)
      return client_.get_transfer(status.key).map([this](const TransferReport& report) {
        handle_status(report.status);
      });
    handle_status(status);
    return {};
  }

  void handle_status(const TransferStatus& status) {
    if (!is_final(status.state) || open_transfers_.erase({status.size, status.key}) == 0) return;
    final_bytes_ += status.size;
    on_final_(status);
  }

  ApiClient& client_;
  std::string cursor_;
  const std::function<void(const TransferStatus&)>& on_final_;
  OpenTransfers open_transfers_;
  std::map<TransferKey, WallTime> accepted_times_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t final_bytes_ = 0;
};

}  // namespace

void SubmissionTracker::expect_transfer(const TransferKey& key) {
  const std::scoped_lock lock(mutex_);
  final_statuses_.try_emplace(key);
}

Result<> SubmissionTracker::read_events(ApiClient& client) {
  const auto query_transfers = [&]() -> Result<> {
    for (const TransferKey& key : list_open_keys()) {
      // The submission may have been refused, or may still run.
      RETURN_IF_ERROR(ignore_error(
          ErrorCode::NotFound,
          client.get_transfer(key).map([this](const TransferReport& report) { record_if_final(report.status); })));
    }
    return {};
  };
  const auto record_event = [this](const TransferStatus& status) {
    record_if_final(status);
    return Result<>();
  };
  for (std::string previous_cursor; std::exchange(previous_cursor, cursor_) != cursor_;)
    RETURN_IF_ERROR(read_event_page(client, cursor_, 0s, record_event, query_transfers));
  return {};
}

TransferStatus SubmissionTracker::get_latest_status(const TransferStatus& accepted) const {
  const std::optional<TransferStatus>& status = final_statuses_.at(accepted.key);
  // An earlier submission of the file ID has another time.
  return status && status->accepted_time == accepted.accepted_time ? *status : accepted;
}

void SubmissionTracker::record_if_final(const TransferStatus& status) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = final_statuses_.find(status.key); entry != final_statuses_.end() && is_final(status.state))
    entry->second = status;
}

std::vector<TransferKey> SubmissionTracker::list_open_keys() const {
  const std::scoped_lock lock(mutex_);
  std::vector<TransferKey> keys;
  for (const auto& [key, status] : final_statuses_) {
    if (!status) keys.push_back(key);
  }
  return keys;
}

Result<> wait_for_transfers(ApiClient& client, std::string cursor, const std::vector<TransferStatus>& transfers,
                            OptionalTime deadline, ProgressLine& progress,
                            const std::function<void(const TransferStatus&)>& on_final) {
  TransferWaiter waiter(client, std::move(cursor), transfers, on_final);
  while (waiter.get_open_count() > 0) {
    Duration timeout = progress.is_visible() ? ProgressLine::kRefreshInterval : kLongPollTimeout;
    if (deadline) timeout = std::min(timeout, *deadline - TimePoint::clock::now());
    if (timeout <= 0s) {
      return make_error(ErrorCode::Unavailable,
                        "--timeout has passed ({}); open transfers, which the node continues: {}",
                        waiter.describe_activity(), waiter.get_open_count());
    }
    if (progress.needs_refresh()) waiter.draw_progress(progress);
    if (const Result<> result = waiter.poll_events(timeout); !result) {
      if (result.error().code != ErrorCode::Unavailable) return result;
      std::this_thread::sleep_for(std::min(timeout, kRetryDelay));
    }
  }
  return {};
}

}  // namespace crossflow
