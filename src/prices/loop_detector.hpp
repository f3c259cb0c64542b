// Recognizes a batch that returns to a node that has already forwarded it.
#pragma once

#include <array>

#include "wire/symbol_batch.hpp"

namespace crossflow::prices {

/// A direct-mapped cache of recently forwarded rows. After an eviction, a loop is recognized one lap later or by
/// another of its nodes.
class LoopDetector {
 public:
  /// `header.hop_count` includes the hop that the batch is about to take.
  void record_forwarded(const BatchHeader& header);
  [[nodiscard]] bool has_looped(const BatchHeader& header) const;

 private:
  struct Entry {
    std::uint64_t row_mask = 0;
    std::uint32_t block_hash = 0;
    std::uint8_t hop_count = 0;
  };

  std::array<Entry, 512> entries_{};
};

}  // namespace crossflow::prices
