// The one request that libcurl cannot send: a submission that carries a file descriptor (docs/api.md).
#pragma once

#include <functional>

#include "base/error.hpp"
#include "base/time.hpp"

namespace crossflow {

struct AttachedFile {
  int descriptor = -1;
  std::function<void(std::size_t byte_count)> on_read;  ///< The node has read that many more bytes.
  /// Runs once the node has read the whole file. After an error, the node does not accept it.
  std::function<Result<>()> check_unchanged;
};

/// Returns the body of a successful response. `is_stalled` receives the number of bytes that the node has read.
Result<std::string> post_descriptor(const std::string& socket_path, const std::string& target, const AttachedFile& file,
                                    const std::function<bool(std::uint64_t offset)>& is_stalled);

}  // namespace crossflow
