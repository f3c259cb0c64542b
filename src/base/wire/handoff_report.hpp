// The run-length encoded list in which feedback gives the state of consecutive handoffs (docs/link-protocol.md).
#pragma once

#include <optional>

#include "base/core/bytes.hpp"

namespace crossflow {

struct HandoffReport {
  bool is_complete = false;
  std::uint8_t rank = 0;  ///< Of an incomplete handoff: 0 to 63.
  /// Bit i is set if row i of an incomplete handoff has not arrived as an original. 0: not reported.
  std::uint64_t missing_mask = 0;

  bool operator==(const HandoffReport&) const = default;
};

class HandoffReportWriter {
 public:
  explicit HandoffReportWriter(MutableByteView buffer) : buffer_(buffer) {}

  /// Returns false, and writes nothing, if the buffer is full.
  bool append_report(const HandoffReport& report);
  [[nodiscard]] ByteView get_bytes() const { return buffer_.first(size_); }

 private:
  MutableByteView buffer_;
  std::size_t size_ = 0;
  std::size_t last_entry_offset_ = 0;
};

class HandoffReportReader {
 public:
  explicit HandoffReportReader(ByteView bytes) : bytes_(bytes) {}

  /// Returns nullopt at the end of the list or at a truncated entry.
  std::optional<HandoffReport> read_report();

 private:
  ByteView bytes_;
  unsigned run_index_ = 0;
};

}  // namespace crossflow
