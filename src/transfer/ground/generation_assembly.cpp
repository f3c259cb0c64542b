#include "transfer/ground/generation_assembly.hpp"

#include "base/coding/encoder.hpp"
#include "base/coding/recoder.hpp"

namespace crossflow {

std::size_t GenerationAssembly::add_batch(SymbolBatch& batch) {
  if (is_complete()) return 0;
  const BlockKey& block = batch.header.block;
  const std::size_t previous_rank = decoder_.get_rank();
  symbols_.resize(block.generation_size);
  batch.symbols.resize(batch.get_symbol_count());
  if (batch.has_mixtures()) {
    const Basis basis{block.generation_size, block.repair_seed, batch.header.row_mask, batch.mixtures.basis_seed};
    const auto rows = expand_vectors(basis, batch.mixtures.get_vectors());
    for (std::size_t index = 0; index < batch.symbols.size(); ++index) add_mixture(rows[index], batch.symbols[index]);
  } else {
    std::uint64_t row_mask = batch.header.row_mask;
    for (Symbol& symbol : batch.symbols) {
      const auto row = static_cast<std::size_t>(std::countr_zero(row_mask));
      row_mask &= row_mask - 1;
      if (block.repair_seed == 0) {
        add_original(row, symbol);
      } else {
        add_mixture(make_coefficients(block.repair_seed, row, block.generation_size), symbol);
      }
    }
  }
  if (is_complete()) solved_count_ = symbols_.size() - std::popcount(decoder_.get_original_mask());
  return decoder_.get_rank() - previous_rank;
}

void GenerationAssembly::solve_symbols() const {
  if (symbols_.empty()) return;
  std::array<std::uint8_t*, kMaxGenerationSymbols> slots{};
  std::ranges::transform(symbols_, slots.begin(), &Symbol::data);
  decoder_.solve_symbols({slots.data(), symbols_.size()}, symbols_.front().size());
}

void GenerationAssembly::add_mixture(const CoefficientRow& coefficients, Symbol& symbol) {
  if (const std::optional<std::size_t> slot = decoder_.add_mixture(coefficients)) symbols_[*slot] = std::move(symbol);
}

void GenerationAssembly::add_original(std::size_t row, Symbol& symbol) {
  const std::optional<std::size_t> slot = decoder_.add_original(row);
  if (!slot) return;
  if (*slot != row) symbols_[*slot] = std::move(symbols_[row]);
  symbols_[row] = std::move(symbol);
}

}  // namespace crossflow
