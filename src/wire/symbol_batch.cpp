#include "wire/symbol_batch.hpp"

namespace crossflow {
namespace {
constexpr std::uint64_t get_lowest_bit(std::uint64_t mask) { return mask & (~mask + 1); }
}  // namespace

SymbolBatch SymbolBatch::extract_rows(std::uint64_t row_mask) {
  CROSSFLOW_CHECK((row_mask & ~header.row_mask) == 0);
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

SymbolBatch SymbolBatch::extract_first_rows(std::size_t count) {
  std::uint64_t retained_mask = header.row_mask;
  for (; count > 0 && retained_mask != 0; --count) retained_mask &= retained_mask - 1;
  return extract_rows(header.row_mask & ~retained_mask);
}

}  // namespace crossflow
