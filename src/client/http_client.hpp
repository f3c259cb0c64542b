// HTTP requests to a node's Unix socket.
#pragma once

#include <memory>
#include <string>

#include "transfer/source/intake.hpp"

namespace crossflow {

struct AttachedFile;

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
  Result<std::string> perform_request(const std::string& target, Duration wait_time, const char* expect_header);

  std::string socket_path_;
  Duration timeout_;
  TimePoint deadline_;
  bool has_stalled_after_deadline_ = false;
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace crossflow
