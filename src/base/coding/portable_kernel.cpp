// The field kernel for every processor, built on ISA-L.
#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <algorithm>

#include "base/coding/field_kernel.hpp"
#include "base/coding/product_tables.hpp"
#include "base/core/prefetch.hpp"

namespace crossflow {
namespace {

/// ISA-L computes at most this many outputs in one pass over the inputs.
constexpr std::size_t kFusedRowCount = 6;

// ISA-L declares its inputs and tables without const, but only reads them.
void mix_symbols(std::span<const CoefficientRow> rows, SymbolInputs inputs, SymbolOutputs outputs,
                 std::size_t symbol_bytes) {
  // ISA-L reads all inputs in parallel, which is more streams than a hardware prefetcher tracks.
  for (const std::uint8_t* input : inputs) prefetch_bytes(input, symbol_bytes);
  const auto& product_tables = get_product_tables();
  std::array<ProductTable, kFusedRowCount * kMaxCodedSymbols> tables;
  for (std::size_t first_row = 0; first_row < rows.size(); first_row += kFusedRowCount) {
    const std::size_t row_count = std::min(kFusedRowCount, rows.size() - first_row);
    auto* table = tables.data();
    for (const CoefficientRow& row : rows.subspan(first_row, row_count)) {
      for (std::size_t column = 0; column < inputs.size(); ++column) *table++ = product_tables[row[column]];
    }
    ec_encode_data(static_cast<int>(symbol_bytes), static_cast<int>(inputs.size()), static_cast<int>(row_count),
                   tables.front().data(), const_cast<std::uint8_t**>(inputs.data()),
                   const_cast<std::uint8_t**>(&outputs[first_row]));
  }
}

void add_scaled_row(CoefficientRow& target, std::uint8_t factor, const CoefficientRow& source) {
  gf_vect_mad(static_cast<int>(target.size()), /*vec=*/1, /*vec_i=*/0,
              const_cast<std::uint8_t*>(get_product_tables()[factor].data()), const_cast<std::uint8_t*>(source.data()),
              target.data());
}

constexpr FieldKernel kPortableKernel{"isa-l", mix_symbols, add_scaled_row};

}  // namespace

const std::array<ProductTable, 256>& get_product_tables() {
  static const auto tables = [] {
    std::array<ProductTable, 256> result{};
    for (std::size_t coefficient = 0; coefficient < result.size(); ++coefficient) {
      gf_vect_mul_init(static_cast<std::uint8_t>(coefficient), result[coefficient].data());
    }
    return result;
  }();
  return tables;
}

const FieldKernel& get_portable_kernel() { return kPortableKernel; }

}  // namespace crossflow
