// Events that are signed as the Standard Webhooks specification describes, so that its libraries verify them.
#pragma once

#include "storage/s3/curl_pool.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class Webhook {
 public:
  /// The file holds 24 to 64 bytes in Base64, optionally after "whsec_".
  static Result<std::unique_ptr<Webhook>> open(const std::string& url, const std::string& secret_path);
  Webhook(std::string url, Bytes secret);

  /// Makes one try. `data` is JSON. The event's ID depends only on `type` and `subject`, so a repetition has the same.
  Result<> send_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data);

 private:
  const std::string url_;
  const Bytes secret_;
  CurlPool pool_;
  std::mutex mutex_;
  /// Until this time calls fail at once, so that a receiver that hangs does not slow the copies.
  TimePoint outage_end_time_;
  Error outage_error_{};
};

}  // namespace crossflow
