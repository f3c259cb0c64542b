// What moves through the mesh: some symbols of one generation. A handoff transfers one batch over one link.
#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/core/arithmetic.hpp"
#include "base/core/units.hpp"
#include "base/wire/ground_message.hpp"
#include "base/wire/symbol.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxGenerationSymbols = 64;

/// Names up to 64 rows that a source has made, each a known linear combination of one generation's original symbols.
struct BlockKey {
  std::uint64_t stream_id = 0;  ///< One epoch of one segment of one file.
  std::uint16_t generation_index = 0;
  std::uint8_t generation_size = 0;  ///< Original symbols in the generation, 1 to 64.
  /// 0: row i is original symbol i. Otherwise row i is the source's mixture of the generation for (repair_seed, i).
  std::uint16_t repair_seed = 0;

  auto operator<=>(const BlockKey&) const = default;
};

/// The part of a batch that each of its data packets carries.
struct BatchHeader {
  BlockKey block;
  std::uint64_t row_mask = 0;  ///< The rows of `block` that the batch holds, or that its mixtures combine; never 0.
  GroundAddress destination;
  TimePoint
      deadline;  ///< In the holder's clock. On the wire it is time remaining: signed 16-bit milliseconds, saturating.
  std::uint8_t hop_count = 0;
  bool is_express = false;
  /// The source has encrypted the symbols for the ground, so a link only authenticates them. Any other link clears it.
  bool is_ciphertext = false;
  std::uint8_t path_label =
      0;  ///< Keeps the batch on one of several disjoint paths. 0 leaves the choice to each relay.
  /// The zeros that end the generation's last original, which links do not send. 0 in a batch of mixtures.
  std::uint16_t padding_bytes = 0;

  [[nodiscard]] std::size_t get_row_padding(std::size_t row) const {
    return row + 1 == block.generation_size ? padding_bytes : 0;
  }
};

/// The coefficients of a relay's mixture over the basis that a row mask and a seed define (base/coding/recoder.hpp).
using MixtureVector = std::array<std::uint8_t, 8>;

struct MixtureName {
  std::uint8_t basis_seed = 0;
  MixtureVector vector{};
};

/// Mixtures of one basis. More than the size of a vector could not be independent.
struct MixtureList {
  std::uint8_t basis_seed = 0;
  std::uint8_t count = 0;
  std::array<MixtureVector, std::tuple_size_v<MixtureVector>> vectors{};

  [[nodiscard]] std::span<const MixtureVector> get_vectors() const { return {vectors.data(), count}; }
};

/// What a source asks for a batch: no redundancy across paths, or redundancy from one of two budgets.
enum class Protection : std::uint8_t { None, Normal, Urgent };

/// Holds either the rows of header.row_mask as the source made them, or mixtures of those rows.
struct SymbolBatch {
  BatchHeader header;
  /// One for each row, lowest first, or one for each mixture. It may be empty if the symbols store no bytes.
  std::vector<Symbol> symbols;
  MixtureList mixtures;
  Protection protection = Protection::None;  ///< Not sent, so only the source has it.

  [[nodiscard]] bool has_mixtures() const { return mixtures.count > 0; }
  [[nodiscard]] std::size_t get_symbol_count() const {
    return has_mixtures() ? mixtures.count : static_cast<std::size_t>(std::popcount(header.row_mask));
  }
  /// Returns the bytes that links send of the symbols, which excludes the padding.
  [[nodiscard]] ByteCount get_byte_count(std::size_t symbol_bytes) const {
    return get_symbol_count() * symbol_bytes - header.get_row_padding(std::bit_width(header.row_mask) - 1);
  }

  /// Moves the symbols whose index is in `index_mask` into a new batch. Ignores the bits beyond the last symbol.
  SymbolBatch extract_symbols(std::uint64_t index_mask);
  /// Moves the first `count` symbols, or all if there are fewer, into a new batch.
  SymbolBatch extract_first_rows(std::size_t count) { return extract_symbols(make_low_mask(count)); }
  /// Moves the rows of `row_mask` into a new batch. This batch must hold them, and no mixtures.
  SymbolBatch extract_rows(std::uint64_t row_mask);
};

/// Returns the set bits of `row_mask` whose index among its set bits is in `index_mask`.
constexpr std::uint64_t select_rows(std::uint64_t row_mask, std::uint64_t index_mask) {
  std::uint64_t selected = 0;
  // One step for each run of rows, of which a mask has few.
  while (row_mask != 0 && index_mask != 0) {
    const int first_row = std::countr_zero(row_mask);
    const int run_length = std::countr_one(row_mask >> first_row);
    const std::uint64_t run_mask = make_low_mask(static_cast<std::size_t>(run_length));
    selected |= (index_mask & run_mask) << first_row;
    row_mask &= ~(run_mask << first_row);
    index_mask = index_mask >> (run_length - 1) >> 1;
  }
  return selected;
}

}  // namespace crossflow
