// An append-only record of what a ground node has decoded. It survives SIGKILL, and a restarted node continues it.
// Each line has six tab-separated fields: Unix nanoseconds, satellite, tenant, file ID, offset and length.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "transfer/ground/receiver.hpp"

namespace crossflow {

/// Creates `path` if absent. The observer writes each range before on_decoded() returns.
Result<std::unique_ptr<ReceiverObserver>> open_decode_log(const std::string& path);

/// Follows a log while a node writes it.
class DecodeLogReader {
 public:
  /// `decode_time` replaces range.decode_time, which is not set.
  using RangeHandler = std::function<void(const DecodedRange& range, WallTime decode_time)>;

  explicit DecodeLogReader(std::string path) : path_(std::move(path)) {}

  /// Calls `handler` for each complete line added since the last call. An absent file has no lines.
  Result<> read_new_ranges(const RangeHandler& handler);

 private:
  std::string path_;
  std::uint64_t offset_ = 0;
};

}  // namespace crossflow
