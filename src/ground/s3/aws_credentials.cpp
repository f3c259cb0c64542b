#include "ground/s3/aws_credentials.hpp"

#include <algorithm>

namespace crossflow {

Result<AwsCredentials> AwsCredentialCache::get_credentials(WallTime now) {
  const auto is_valid = [&] { return credentials_ && now < credentials_->expiry_time.value_or(WallTime::max()); };
  const auto is_due = [&] {
    const bool has_clock_stepped_back = now < fetch_time_ - kExpiryMargin;
    return has_clock_stepped_back || now >= std::max(renewal_time_, fetch_time_ + kMinFetchInterval);
  };
  std::unique_lock fetch_lock(fetch_mutex_, std::defer_lock);
  std::unique_lock lock(mutex_);
  if (is_due()) {
    const bool must_wait = !is_valid();
    lock.unlock();
    if (!fetch_lock.try_lock() && must_wait) fetch_lock.lock();
    lock.lock();
  }
  if (fetch_lock && is_due()) {
    lock.unlock();
    const TimePoint start_time = TimePoint::clock::now();
    Result<AwsCredentials> fetched = source_();
    lock.lock();
    // Counts from the end, so that the callers that have waited for a slow failure do not each repeat it.
    fetch_time_ = now + std::chrono::floor<std::chrono::seconds>(TimePoint::clock::now() - start_time);
    error_ = {ErrorCode::Unavailable,
              fetched ? "the AWS credentials have expired" : "cannot get AWS credentials: " + fetched.error().message};
    if (fetched) {
      const std::optional<WallTime> expiry_time = fetched->expiry_time;
      renewal_time_ = expiry_time ? *expiry_time - std::min(kExpiryMargin, (std::max(*expiry_time, now) - now) / 2)
                                  : now + kRenewalInterval;
      credentials_ = std::move(*fetched);
    }
  }
  if (is_valid()) return *credentials_;
  return tl::make_unexpected(error_);
}

void AwsCredentialCache::request_renewal() {
  const std::lock_guard lock(mutex_);
  renewal_time_ = {};
}

std::shared_ptr<AwsCredentialCache> make_fixed_credentials(AwsCredentials credentials) {
  return std::make_shared<AwsCredentialCache>([fixed = std::move(credentials)] { return fixed; });
}

}  // namespace crossflow
