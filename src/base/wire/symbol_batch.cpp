#include "base/wire/symbol_batch.hpp"

namespace crossflow {
namespace {
constexpr std::uint64_t get_lowest_bit(std::uint64_t mask) { return mask & (~mask + 1); }
}  // namespace

SymbolBatch SymbolBatch::extract_rows(std::uint64_t row_mask) {
  CROSSFLOW_CHECK(!has_mixtures() && (row_mask & ~header.row_mask) == 0);
  SymbolBatch extracted{header, {}};
  extracted.header.row_mask = row_mask;
  if (row_mask == header.row_mask) {
    extracted.symbols.swap(symbols);
  } else if (!symbols.empty()) {
    extracted.symbols.reserve(extracted.get_symbol_count());
    std::uint64_t remaining_mask = header.row_mask;
    for (Symbol& symbol : symbols) {
      if ((get_lowest_bit(remaining_mask) & row_mask) != 0) extracted.symbols.push_back(std::move(symbol));
      remaining_mask &= remaining_mask - 1;
    }
    std::erase_if(symbols, [](const Symbol& symbol) { return !symbol; });
  }
  header.row_mask &= ~row_mask;
  return extracted;
}

SymbolBatch SymbolBatch::extract_symbols(std::uint64_t index_mask) {
  if (!has_mixtures()) return extract_rows(select_rows(header.row_mask, index_mask));
  SymbolBatch extracted{header, {}, {mixtures.basis_seed}};
  SymbolBatch retained{header, {}, {mixtures.basis_seed}};
  for (std::size_t index = 0; index < mixtures.count; ++index) {
    SymbolBatch& target = (index_mask >> index & 1) != 0 ? extracted : retained;
    target.mixtures.vectors[target.mixtures.count++] = mixtures.vectors[index];
    if (!symbols.empty()) target.symbols.push_back(std::move(symbols[index]));
  }
  for (SymbolBatch* part : {&extracted, &retained}) {
    if (!part->has_mixtures()) part->header.row_mask = 0;
  }
  *this = std::move(retained);
  return extracted;
}

}  // namespace crossflow
