#include "testbed/simulated_disk/extent_map.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/core/random.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kBlockBytes = 2048;
/// Two whole words at any alignment.
constexpr std::size_t kMinRunBytes = 3 * kWordBytes;

constexpr std::uint64_t unmix_bits(std::uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089;
  return value ^ (value >> 30) ^ (value >> 60);
}

constexpr std::uint64_t kStateIncrement = unmix_bits(Random(0)());
static_assert(unmix_bits(Random(12345)()) == 12345 + kStateIncrement);
static_assert(std::endian::native == std::endian::little);

/// Fills `output` with the output of Random(seed), from byte `position` on.
void generate_bytes(std::uint64_t seed, std::uint64_t position, MutableByteView output) {
  Random random(seed + position / kWordBytes * kStateIncrement);
  const auto append_word = [&](std::uint64_t word, std::size_t size) {
    std::memcpy(output.data(), &word, size);
    output = output.subspan(size);
  };
  if (const std::size_t skipped = position % kWordBytes; skipped != 0 && !output.empty()) {
    append_word(random() >> (8 * skipped), std::min(kWordBytes - skipped, output.size()));
  }
  while (output.size() >= kWordBytes) append_word(random(), kWordBytes);
  if (!output.empty()) append_word(random(), output.size());
}

/// Returns how many leading `bytes` equal the output of Random(seed) from byte `position` on.
std::size_t count_matching_bytes(std::uint64_t seed, std::uint64_t position, ByteView bytes) {
  std::uint8_t expected[kBlockBytes];
  for (std::size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
    const ByteView block = bytes.subspan(offset, std::min(kBlockBytes, bytes.size() - offset));
    generate_bytes(seed, position + offset, {expected, block.size()});
    if (std::memcmp(block.data(), expected, block.size()) != 0) {
      return offset + (std::mismatch(block.begin(), block.end(), expected).first - block.begin());
    }
  }
  return bytes.size();
}

std::uint64_t recover_state(ByteView bytes, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, &bytes[offset], kWordBytes);
  return unmix_bits(word);
}

/// Returns the offset below kWordBytes at which `bytes` has two consecutive outputs, or kWordBytes if there is none.
std::size_t find_word_alignment(ByteView bytes) {
  if (bytes.size() < kMinRunBytes) return kWordBytes;
  std::size_t shift = 0;
  while (shift < kWordBytes &&
         recover_state(bytes, shift) + kStateIncrement != recover_state(bytes, shift + kWordBytes)) {
    ++shift;
  }
  return shift;
}

}  // namespace

void ExtentMap::read_bytes(std::uint64_t offset, MutableByteView output) const {
  for (auto entry = extents_.upper_bound(offset); !output.empty();) {
    const bool is_hole = entry == extents_.end() || entry->second.begin > offset;
    const std::uint64_t end = entry == extents_.end() ? UINT64_MAX : is_hole ? entry->second.begin : entry->first;
    const MutableByteView piece = output.first(std::min<std::uint64_t>(output.size(), end - offset));
    if (is_hole) {
      std::memset(piece.data(), 0, piece.size());
    } else if (const Extent& extent = (entry++)->second; extent.buffer) {
      std::memcpy(piece.data(), extent.buffer.get() + (offset - extent.origin), piece.size());
    } else {
      generate_bytes(extent.seed, offset - extent.origin, piece);
    }
    offset += piece.size();
    output = output.subspan(piece.size());
  }
}

void ExtentMap::write_bytes(std::uint64_t offset, ByteView bytes) {
  erase_range(offset, offset + bytes.size());
  while (!bytes.empty()) {
    std::size_t size = write_generated_prefix(offset, bytes);
    if (size == 0) {
      do {
        size = std::min(size + kBlockBytes, bytes.size());
      } while (size < bytes.size() && find_word_alignment(bytes.subspan(size)) == kWordBytes);
      auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(size);
      std::memcpy(buffer.get(), bytes.data(), size);
      extents_[offset + size] = {.begin = offset, .origin = offset, .buffer = std::move(buffer)};
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

std::size_t ExtentMap::write_generated_prefix(std::uint64_t offset, ByteView bytes) {
  if (const auto previous = extents_.find(offset); previous != extents_.end() && !previous->second.buffer) {
    if (const std::size_t size = count_matching_bytes(previous->second.seed, offset - previous->second.origin, bytes)) {
      auto node = extents_.extract(previous);
      node.key() += size;
      extents_.insert(std::move(node));
      return size;
    }
  }
  const std::size_t shift = find_word_alignment(bytes);
  if (shift == kWordBytes) return 0;
  // The word at `shift` becomes the second output, so that the bytes before it belong to the first.
  const Extent extent{.begin = offset,
                      .origin = offset + shift - kWordBytes,
                      .seed = recover_state(bytes, shift) - 2 * kStateIncrement};
  const std::size_t size = count_matching_bytes(extent.seed, offset - extent.origin, bytes);
  if (size > 0) extents_[offset + size] = extent;
  return size;
}

void ExtentMap::erase_range(std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  for (auto entry = extents_.upper_bound(begin); entry != extents_.end() && entry->second.begin < end;) {
    if (entry->second.begin < begin) extents_.emplace_hint(entry, begin, entry->second);
    if (entry->first > end) {
      entry->second.begin = end;
    } else {
      entry = extents_.erase(entry);
    }
  }
}

void ExtentMap::copy_range(const ExtentMap& source, std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  erase_range(begin, end);
  for (auto entry = source.extents_.upper_bound(begin); entry != source.extents_.end() && entry->second.begin < end;
       ++entry) {
    Extent& extent = extents_[std::min(entry->first, end)] = entry->second;
    extent.begin = std::max(extent.begin, begin);
  }
}

std::uint64_t ExtentMap::get_resident_bytes() const {
  std::uint64_t size = 0;
  for (const auto& [end, extent] : extents_) size += extent.buffer ? end - extent.begin : 0;
  return size;
}

}  // namespace crossflow
