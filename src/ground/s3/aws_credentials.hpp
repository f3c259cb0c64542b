// AWS credentials and their renewal.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct AwsCredentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  ///< Empty for a permanent key.
  std::optional<WallTime> expiry_time;
};

/// May block. An error never contains a secret.
using AwsCredentialSource = std::function<Result<AwsCredentials>()>;

/// Blocking and thread-safe.
class AwsCredentialCache {
 public:
  static constexpr Duration kMinFetchInterval = 5s;
  static constexpr Duration kExpiryMargin = 5min;
  /// For credentials without an expiry time, such as those in a file that an operator replaces.
  static constexpr Duration kRenewalInterval = 5min;

  explicit AwsCredentialCache(AwsCredentialSource source) : source_(std::move(source)) {}

  /// Renews the credentials before they expire. While they are valid, a failed renewal is no error, and only one caller
  /// waits for the source. Fails with Unavailable.
  Result<AwsCredentials> get_credentials(WallTime now);
  /// Call it when the store has refused the credentials.
  void request_renewal();

 private:
  const AwsCredentialSource source_;
  std::mutex fetch_mutex_;  // Held during a call of source_.
  std::mutex mutex_;        // Guards the members below.
  std::optional<AwsCredentials> credentials_;
  Error error_{};
  WallTime fetch_time_;
  WallTime renewal_time_;
};

std::shared_ptr<AwsCredentialCache> make_fixed_credentials(AwsCredentials credentials);

}  // namespace crossflow
