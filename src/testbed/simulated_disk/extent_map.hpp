// The bytes of one simulated file.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/core/bytes.hpp"

namespace crossflow {

/// An unbounded array of bytes that are zero until written. Copies share their buffers, and runs of a Random's output
/// need no buffer.
class ExtentMap {
 public:
  void read_bytes(std::uint64_t offset, MutableByteView output) const;
  void write_bytes(std::uint64_t offset, ByteView bytes);
  /// Sets [begin, end) to zero.
  void erase_range(std::uint64_t begin, std::uint64_t end);
  /// Sets [begin, end) to the same range of `source`.
  void copy_range(const ExtentMap& source, std::uint64_t begin, std::uint64_t end);
  [[nodiscard]] std::uint64_t get_resident_bytes() const;

 private:
  /// Byte `offset` of the file is byte `offset - origin` of `buffer`, or without one of the output of Random(seed).
  struct Extent {
    std::uint64_t begin = 0;
    std::uint64_t origin = 0;
    std::uint64_t seed = 0;
    std::shared_ptr<const std::uint8_t[]> buffer;
  };

  /// Stores the longest prefix of `bytes` that is a generated run, and returns its size.
  std::size_t write_generated_prefix(std::uint64_t offset, ByteView bytes);

  std::map<std::uint64_t, Extent> extents_;  ///< Disjoint, and keyed by their end.
};

}  // namespace crossflow
