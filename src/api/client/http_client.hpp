// HTTP requests to a node's Unix socket.
#pragma once

#include <memory>
#include <string>

#include "base/core/posix.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

/// A file that the node reads itself, through a descriptor that the request carries.
struct AttachedFile {
  int descriptor = -1;
  std::function<void(std::size_t byte_count)> on_read;  ///< The node has read that many more bytes.
  /// Runs once the node has read the whole file. After an error, the node does not accept it.
  std::function<Result<>()> check_unchanged;
};

/// Each request returns the body of a successful response, or else the error that the node sent. See ApiClient.
class HttpClient {
 public:
  HttpClient(std::string socket_path, Duration timeout, OptionalTime deadline = std::nullopt);

  /// `wait_time` is how long the node may intentionally delay its response.
  Result<std::string> send_get(const std::string& target, Duration wait_time = 0s);
  Result<std::string> send_post(const std::string& target, std::string_view body = "");
  /// A body of unknown `size` is chunked.
  Result<std::string> stream_post(const std::string& target, ContentReader& body, std::optional<std::uint64_t> size);
  Result<std::string> post_file(const std::string& target, const AttachedFile& file);

 private:
  class Exchange;

  std::string socket_path_;
  Duration timeout_;
  TimePoint deadline_;
  bool has_stalled_after_deadline_ = false;
  FileDescriptor connection_;  ///< Kept between requests.
};

}  // namespace crossflow
