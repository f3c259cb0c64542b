// A stream of file contents.
#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace crossflow {

class ContentReader {
 public:
  virtual ~ContentReader() = default;
  /// Blocks until it can store at least one byte in `buffer`. Returns the byte count, which is 0 only at the end of the
  /// contents. A truncated upload must be an error.
  virtual Result<std::size_t> read_bytes(MutableByteView buffer) = 0;
};

}  // namespace crossflow
