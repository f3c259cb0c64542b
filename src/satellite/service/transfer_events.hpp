// The recent transfers that have become final, for long polls.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "api/common/api_types.hpp"

namespace crossflow {

/// Thread-safe.
class TransferEvents {
 public:
  static constexpr std::size_t kMaxEventCount = 20'000;

  /// `instance` must differ at each start, so that an old cursor is recognized.
  explicit TransferEvents(std::uint64_t instance);

  void add_event(const TransferStatus& status);
  /// Wakes the readers if events were added since the last call. One call per poll gives them whole batches.
  void notify_readers();
  /// Ends all present and future waits.
  void close();

  /// See ApiClient::poll_events(). Fails with Unavailable instead of waiting after close().
  Result<EventPage> wait_for_events(std::string_view cursor, TimePoint deadline);

 private:
  std::string cursor_prefix_;
  std::condition_variable has_changed_;
  std::mutex mutex_;  // Guards the members below.
  std::deque<TransferStatus> events_;
  std::uint64_t end_sequence_ = 0;
  std::uint64_t notified_sequence_ = 0;
  bool is_closed_ = false;
};

}  // namespace crossflow
