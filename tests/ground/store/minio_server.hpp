#pragma once

#include <sys/types.h>

#include "ground/s3/s3_client.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

/// A real MinIO on loopback, with one empty bucket.
class MinioServer {
 public:
  /// With CI=true, aborts instead of returning false, so that no test skips itself.
  static bool is_installed();

  MinioServer();
  ~MinioServer();

  [[nodiscard]] const S3Settings& get_settings() const { return settings_; }

 private:
  TemporaryDirectory directory_;
  S3Settings settings_;
  pid_t process_id_;
};

}  // namespace crossflow
