// The field kernel for x86-64 processors with AVX2.
#include "base/coding/field_kernel.hpp"

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>

#include "base/coding/product_tables.hpp"
#include "base/core/prefetch.hpp"

#define CROSSFLOW_AVX2_TARGET [[gnu::target("avx2")]]

namespace crossflow {
namespace {

/// A tile's sums for one cache line, and that line's nibbles, fill 12 of the 16 registers.
constexpr std::size_t kTileRowCount = 4;
constexpr std::size_t kTileColumnCount = 8;

/// kCodingVectorBytes of a symbol.
struct Line {
  __m256i first;
  __m256i second;
};

CROSSFLOW_AVX2_TARGET inline Line load_line(const std::uint8_t* address) {
  const auto* vectors = reinterpret_cast<const __m256i*>(address);
  return {_mm256_loadu_si256(vectors), _mm256_loadu_si256(vectors + 1)};
}

CROSSFLOW_AVX2_TARGET inline void store_line(const Line& line, std::uint8_t* address) {
  auto* vectors = reinterpret_cast<__m256i*>(address);
  _mm256_storeu_si256(vectors, line.first);
  _mm256_storeu_si256(vectors + 1, line.second);
}

CROSSFLOW_AVX2_TARGET inline __m256i load_products(const ProductTable& table, std::size_t nibble_index) {
  return _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(table.data()) + nibble_index));
}

/// Adds the products of the inputs from `first_column` on to the outputs, or overwrites them if `first_column` is 0.
/// The next tile's inputs are prefetched meanwhile, so that the arithmetic overlaps the reads from memory.
template <std::size_t RowCount>
CROSSFLOW_AVX2_TARGET void mix_tile(const CoefficientRow* rows, SymbolInputs inputs, std::size_t first_column,
                                    std::uint8_t* const* outputs, std::size_t symbol_bytes) {
  struct Column {
    std::array<ProductTable, RowCount> tables;
    const std::uint8_t* input;
    const std::uint8_t* next_input;
  };
  alignas(__m128i) std::array<Column, kTileColumnCount> storage;
  const auto columns = std::span(storage).first(std::min(kTileColumnCount, inputs.size() - first_column));
  const auto& product_tables = get_product_tables();
  for (std::size_t index = first_column; Column & column : columns) {
    for (std::size_t row = 0; row < RowCount; ++row) column.tables[row] = product_tables[rows[row][index]];
    column.input = inputs[index];
    column.next_input = inputs[std::min(index++ + kTileColumnCount, inputs.size() - 1)];
  }
  const __m256i nibble_mask = _mm256_set1_epi8(0x0f);
  for (std::size_t offset = 0; offset < symbol_bytes; offset += kCodingVectorBytes) {
    Line sums[RowCount];
#pragma GCC unroll 4
    for (std::size_t row = 0; row < RowCount; ++row)
      sums[row] = first_column == 0 ? Line{} : load_line(outputs[row] + offset);
    for (const Column& column : columns) {
      prefetch_bytes(column.next_input + offset, kCodingVectorBytes);
      Line line = load_line(column.input + offset);
#pragma GCC unroll 2
      for (std::size_t nibble_index = 0; nibble_index < 2; ++nibble_index) {
#pragma GCC unroll 4
        for (std::size_t row = 0; row < RowCount; ++row) {
          const __m256i products = load_products(column.tables[row], nibble_index);
          sums[row].first ^= _mm256_shuffle_epi8(products, line.first & nibble_mask);
          sums[row].second ^= _mm256_shuffle_epi8(products, line.second & nibble_mask);
          // Without this barrier, GCC reorders the additions and then spills the products.
          asm("" : "+x"(sums[row].first), "+x"(sums[row].second));
        }
        line = {_mm256_srli_epi64(line.first, 4), _mm256_srli_epi64(line.second, 4)};
      }
    }
#pragma GCC unroll 4
    for (std::size_t row = 0; row < RowCount; ++row) store_line(sums[row], outputs[row] + offset);
  }
}

void mix_in_tiles(std::span<const CoefficientRow> rows, SymbolInputs inputs, SymbolOutputs outputs,
                  std::size_t symbol_bytes) {
  static constexpr std::array kFunctionsByRowCount{mix_tile<1>, mix_tile<2>, mix_tile<3>, mix_tile<kTileRowCount>};
  for (std::size_t first_column = 0; first_column < inputs.size(); first_column += kTileColumnCount) {
    for (std::size_t first_row = 0; first_row < rows.size(); first_row += kTileRowCount) {
      const std::size_t row_count = std::min(kTileRowCount, rows.size() - first_row);
      kFunctionsByRowCount[row_count - 1](&rows[first_row], inputs, first_column, &outputs[first_row], symbol_bytes);
    }
  }
}

}  // namespace

const FieldKernel* find_avx2_kernel() {
  static const FieldKernel kernel{"avx2", mix_in_tiles, get_portable_kernel().add_scaled_row};
  return __builtin_cpu_supports("avx2") ? &kernel : nullptr;
}

}  // namespace crossflow

#else

const crossflow::FieldKernel* crossflow::find_avx2_kernel() { return nullptr; }

#endif
