// What moves through the mesh: some symbols of one generation. A handoff transfers one batch over one link.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/arithmetic.hpp"
#include "base/time.hpp"
#include "wire/ground_message.hpp"
#include "wire/symbol.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxGenerationSymbols = 64;

/// Names up to 64 rows, each a known linear combination of one generation's original symbols. Relays do not interpret
/// it.
struct BlockKey {
  std::uint64_t stream_id = 0;  ///< One epoch of one segment of one file.
  std::uint16_t generation_index = 0;
  std::uint8_t generation_size = 0;  ///< Original symbols in the generation, 1 to 64.
  /// 0: row i is original symbol i. Otherwise row i is the source's mixture of the generation for (repair_seed, i).
  std::uint32_t repair_seed = 0;

  auto operator<=>(const BlockKey&) const = default;
};

/// The part of a batch that each of its data packets carries.
struct BatchHeader {
  BlockKey block;
  std::uint64_t row_mask = 0;  ///< The rows of `block` that the batch holds; never 0.
  GroundAddress destination;
  TimePoint
      deadline;  ///< In the holder's clock. On the wire it is time remaining: signed 16-bit milliseconds, saturating.
  std::uint8_t hop_count = 0;
  bool is_express = false;
};

struct SymbolBatch {
  BatchHeader header;
  /// One symbol for each bit of header.row_mask, lowest bit first. Empty if SymbolFormat::has_payload is false.
  std::vector<Symbol> symbols;

  [[nodiscard]] std::size_t get_symbol_count() const {
    return static_cast<std::size_t>(std::popcount(header.row_mask));
  }
  /// Moves the rows of `row_mask`, which must be a subset of this batch's rows, into a new batch.
  SymbolBatch extract_rows(std::uint64_t row_mask);
  /// Moves the `count` lowest rows, or all rows if there are fewer, into a new batch.
  SymbolBatch extract_first_rows(std::size_t count);
};

}  // namespace crossflow
