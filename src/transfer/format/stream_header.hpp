// A stream carries one epoch of one segment: a header, the manifest (in segment 0 only), the segment's bytes, and zeros
// up to the end of a symbol. The header and the manifest together are the stream's prefix.
// See stream_envelope.hpp for an encrypted stream.
#pragma once

#include "base/core/identity.hpp"
#include "base/naming/delivery_key.hpp"
#include "transfer/format/manifest.hpp"

namespace crossflow {

/// Bounds a stream's state and the size of its report. A source uses larger generations than configured to keep it.
inline constexpr std::size_t kMaxStreamGenerations = 5000;

struct StreamHeader {
  DeliveryKey key;  ///< With an upload_id, only segment 0 has the manifest hash and accept_time.
  NodeId source_id = 0;
  std::string source_name;
  WallTime accept_time;
  Segmentation segmentation;
  std::uint32_t segment_index = 0;
  Digest segment_hash{};
  std::uint32_t generation_size = 0;  ///< Symbols in every generation but the last.
  std::uint32_t manifest_bytes = 0;   ///< Positive exactly in segment 0.
  /// 0 at first, so that a restarted source continues the same stream. Random after the ground has discarded the data.
  std::uint32_t epoch = 0;
  std::uint64_t upload_id = 0;
  /// The state of the file's SHA-256 before this segment. It is a hint: the commit checks it.
  std::optional<Digest> chaining_value;
  std::optional<WallTime> deadline;  ///< Only in segment 0, which has no chaining value.

  [[nodiscard]] DeliveryKey get_staging_key() const { return make_staging_key(key, upload_id); }
  bool operator==(const StreamHeader&) const = default;
};

/// Returns the header with its length field. The result fits the smallest symbol.
Bytes encode_stream_header(const StreamHeader& header);

struct ParsedStreamHeader {
  StreamHeader header;
  std::size_t encoded_bytes = 0;
  std::uint64_t stream_id = 0;
};
/// Ignores the bytes of `stream_start` that follow the header.
Result<ParsedStreamHeader> parse_stream_header(ByteView stream_start);

/// A stream's ID is a hash of its header, so it also serves as the header's checksum.
std::uint64_t compute_stream_id(ByteView encoded_header);
/// Returns the first 8 bytes as a big-endian number.
std::uint64_t truncate_digest(const Digest& digest);

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// Returns the part of `range` that is inside `window`, with its offset relative to `window`.
constexpr ByteRange clip_range(ByteRange range, ByteRange window) {
  const std::uint64_t begin = std::clamp(range.offset, window.offset, window.offset + window.length);
  const std::uint64_t end = std::clamp(range.offset + range.length, begin, window.offset + window.length);
  return {begin - window.offset, end - begin};
}

/// Maps symbols and generations to bytes.
struct StreamLayout {
  std::size_t symbol_bytes = 0;
  std::size_t generation_size = 0;
  ByteRange content;                        ///< The segment's bytes in the stream.
  std::uint64_t file_offset = 0;            ///< Of the segment.
  std::size_t generation_prefix_bytes = 0;  ///< Only in an encrypted stream. No stream offset counts them.

  /// Includes the generations' prefixes, but not the padding.
  [[nodiscard]] std::uint64_t get_coded_bytes() const {
    const std::uint64_t stream_bytes = content.offset + content.length;
    return stream_bytes + divide_rounding_up(stream_bytes, generation_size * symbol_bytes - generation_prefix_bytes) *
                              generation_prefix_bytes;
  }
  [[nodiscard]] std::size_t get_symbol_count() const { return divide_rounding_up(get_coded_bytes(), symbol_bytes); }
  /// Returns the zeros that fill the last symbol.
  [[nodiscard]] std::size_t get_padding_bytes() const { return get_symbol_count() * symbol_bytes - get_coded_bytes(); }
  [[nodiscard]] std::size_t get_generation_count() const {
    return divide_rounding_up(get_symbol_count(), generation_size);
  }
  [[nodiscard]] std::size_t get_generation_size(std::size_t generation_index) const {
    return std::min(generation_size, get_symbol_count() - generation_index * generation_size);
  }
  /// Returns the stream bytes of `row_count` consecutive original symbols.
  [[nodiscard]] ByteRange get_row_range(std::size_t generation_index, std::size_t first_row,
                                        std::size_t row_count) const {
    const std::size_t first_symbol = generation_index * generation_size + first_row;
    const std::uint64_t offset = get_symbol_offset(first_symbol);
    return {offset, get_symbol_offset(first_symbol + row_count) - offset};
  }
  [[nodiscard]] std::uint64_t get_symbol_offset(std::size_t symbol_index) const {
    return symbol_index * symbol_bytes - divide_rounding_up(symbol_index, generation_size) * generation_prefix_bytes;
  }
};

StreamLayout make_stream_layout(const StreamHeader& header, std::size_t encoded_header_bytes, std::size_t symbol_bytes);

}  // namespace crossflow
