#include "prices/loop_detector.hpp"

#include "base/random.hpp"

namespace crossflow::prices {
namespace {

std::uint32_t hash_block(const BlockKey& block) {
  return static_cast<std::uint32_t>(
      derive_seed(block.stream_id, std::uint64_t{block.generation_index} << 32 | block.repair_seed));
}

}  // namespace

void LoopDetector::record_forwarded(const BatchHeader& header) {
  const std::uint32_t block_hash = hash_block(header.block);
  Entry& entry = entries_[block_hash % entries_.size()];
  if (entry.block_hash != block_hash) entry = {.block_hash = block_hash, .hop_count = header.hop_count};
  entry.row_mask |= header.row_mask;
}

bool LoopDetector::has_looped(const BatchHeader& header) const {
  const std::uint32_t block_hash = hash_block(header.block);
  const Entry& entry = entries_[block_hash % entries_.size()];
  // A batch that a failed link has returned has the recorded hop count.
  return entry.block_hash == block_hash && (entry.row_mask & header.row_mask) != 0 &&
         header.hop_count > entry.hop_count;
}

}  // namespace crossflow::prices
