// Events that are signed as the Standard Webhooks specification describes, so that its libraries verify them.
#pragma once

#include <semaphore>

#include "ground/destinations/event_throttle.hpp"
#include "ground/s3/curl_pool.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class Webhook {
 public:
  /// Each line of the file is a secret of 24 to 64 bytes in Base64, optionally after "whsec_". Each secret signs.
  static Result<std::unique_ptr<Webhook>> open(const std::string& url, const std::string& secret_path);
  Webhook(std::string url, std::vector<Bytes> secrets);

  /// Lets send_event() wait for each pause that ends within `duration` of its first wait. Call it before any event.
  void allow_waiting(Duration duration) { max_wait_ = duration; }
  /// Makes one try. `data` is JSON. The event's ID depends only on `type` and `subject`, so a repetition has the same.
  Result<> send_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data);

 private:
  static constexpr std::ptrdiff_t kMaxConcurrentEventCount = 32;

  Result<> wait_for_admission(const std::string& id);
  Result<> post_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data);

  const std::string url_;
  const std::vector<Bytes> secrets_;
  CurlPool pool_;
  std::counting_semaphore<kMaxConcurrentEventCount> event_slots_{kMaxConcurrentEventCount};
  std::mutex mutex_;
  /// A call that it refuses fails at once, which spares an overloaded receiver, and the copies a wait for one that
  /// hangs.
  EventThrottle throttle_;
  Duration max_wait_{};
  std::optional<TimePoint> wait_end_time_;
  Error outage_error_{};
};

}  // namespace crossflow
