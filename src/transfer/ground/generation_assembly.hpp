// Rebuilds one generation from any set of its originals and mixtures that has full rank.
#pragma once

#include "base/coding/decoder.hpp"
#include "base/wire/symbol_batch.hpp"

namespace crossflow {

class GenerationAssembly {
 public:
  explicit GenerationAssembly(std::size_t size) : decoder_(size) {}

  /// `batch` must name only rows that the generation has. Takes the symbols that raise the rank, and returns their
  /// count.
  std::size_t add_batch(SymbolBatch& batch);
  /// Replaces the mixtures of a complete generation with its missing originals. Another thread may meanwhile call any
  /// const member, but must not read the symbols' bytes or the decoder's mask of originals.
  void solve_symbols() const;
  /// Frees the symbols of a complete generation.
  void release_symbols() { symbols_ = std::vector<Symbol>(); }

  [[nodiscard]] const Decoder& get_decoder() const { return decoder_; }
  [[nodiscard]] bool is_complete() const { return decoder_.is_complete(); }
  [[nodiscard]] std::size_t get_size() const { return decoder_.get_rank() + decoder_.get_deficit(); }
  /// Bit i is set if get_symbols()[i] is original i, or will be after solve_symbols().
  [[nodiscard]] std::uint64_t get_known_mask() const {
    return is_complete() ? make_low_mask(get_size()) : decoder_.get_original_mask();
  }
  [[nodiscard]] std::span<const Symbol> get_symbols() const { return symbols_; }
  [[nodiscard]] std::size_t get_solved_count() const { return solved_count_; }

 private:
  void add_mixture(const CoefficientRow& coefficients, Symbol& symbol);
  void add_original(std::size_t row, Symbol& symbol);

  mutable Decoder decoder_;
  std::vector<Symbol> symbols_;  ///< The decoder's slots.
  std::size_t solved_count_ = 0;
};

}  // namespace crossflow
