// The field kernel for x86-64 processors with GFNI and AVX-512.
#include "base/coding/field_kernel.hpp"

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>

#include "base/core/prefetch.hpp"

#define CROSSFLOW_GFNI_TARGET [[gnu::target("gfni,avx512f,avx512bw")]]

namespace crossflow {
namespace {

/// A tile of 4 rows by 4 columns keeps its 16 coefficient matrices and 4 sums in registers.
constexpr std::size_t kTileRowCount = 4;
constexpr std::size_t kTileColumnCount = 4;

/// Multiplication by each coefficient as an 8 x 8 bit matrix. GFNI's own multiply instruction has another polynomial.
constexpr std::array<std::uint64_t, 256> kAffineMatrices = [] {
  std::array<std::uint64_t, 256> matrices{};
  for (unsigned coefficient = 0; coefficient < matrices.size(); ++coefficient) {
    unsigned product = coefficient;
    for (unsigned input_bit = 0; input_bit < 8; ++input_bit) {
      for (unsigned output_bit = 0; output_bit < 8; ++output_bit) {
        matrices[coefficient] |= std::uint64_t{(product >> output_bit) & 1U} << (8 * (7 - output_bit) + input_bit);
      }
      product = (product << 1) ^ ((product & 0x80) != 0 ? 0x11D : 0);
    }
  }
  return matrices;
}();

CROSSFLOW_GFNI_TARGET inline __m512i load_matrix(std::uint8_t coefficient) {
  return _mm512_set1_epi64(static_cast<long long>(kAffineMatrices[coefficient]));
}

CROSSFLOW_GFNI_TARGET inline __m512i multiply_vector(__m512i vector, __m512i matrix) {
  return _mm512_gf2p8affine_epi64_epi8(vector, matrix, 0);
}

/// Adds the products of the inputs from `first_column` on to the outputs, or overwrites them if `first_column` is 0.
/// Each input is read sequentially while the next tile's is prefetched, which is fastest for inputs that have left the
/// cache (journal/node-speed.md).
template <std::size_t RowCount, std::size_t ColumnCount>
CROSSFLOW_GFNI_TARGET void mix_tile(const CoefficientRow* rows, SymbolInputs inputs, std::size_t first_column,
                                    std::array<std::uint8_t*, RowCount> outputs, std::size_t symbol_bytes) {
  __m512i matrices[ColumnCount][RowCount];
  std::array<const std::uint8_t*, ColumnCount> tile_inputs;
  std::array<const std::uint8_t*, ColumnCount> next_inputs;
#pragma GCC unroll 4
  for (std::size_t column = 0; column < ColumnCount; ++column) {
    tile_inputs[column] = inputs[first_column + column];
    next_inputs[column] = inputs[std::min(first_column + column + kTileColumnCount, inputs.size() - 1)];
#pragma GCC unroll 4
    for (std::size_t row = 0; row < RowCount; ++row)
      matrices[column][row] = load_matrix(rows[row][first_column + column]);
  }
  for (std::size_t offset = 0; offset < symbol_bytes; offset += kCodingVectorBytes) {
    __m512i sums[RowCount];
#pragma GCC unroll 4
    for (std::size_t row = 0; row < RowCount; ++row)
      sums[row] = first_column == 0 ? _mm512_setzero_si512() : _mm512_loadu_si512(outputs[row] + offset);
#pragma GCC unroll 4
    for (std::size_t column = 0; column < ColumnCount; ++column) {
      prefetch_bytes(next_inputs[column] + offset, kCodingVectorBytes);
      const __m512i input = _mm512_loadu_si512(tile_inputs[column] + offset);
#pragma GCC unroll 4
      for (std::size_t row = 0; row < RowCount; ++row) sums[row] ^= multiply_vector(input, matrices[column][row]);
    }
#pragma GCC unroll 4
    for (std::size_t row = 0; row < RowCount; ++row) _mm512_storeu_si512(outputs[row] + offset, sums[row]);
  }
}

template <std::size_t RowCount>
void mix_rows(const CoefficientRow* rows, SymbolInputs inputs, std::uint8_t* const* outputs, std::size_t symbol_bytes) {
  std::array<std::uint8_t*, RowCount> tile_outputs;
  std::copy_n(outputs, RowCount, tile_outputs.begin());
  std::size_t column = 0;
  for (; column + kTileColumnCount <= inputs.size(); column += kTileColumnCount)
    mix_tile<RowCount, kTileColumnCount>(rows, inputs, column, tile_outputs, symbol_bytes);
  for (; column < inputs.size(); ++column) mix_tile<RowCount, 1>(rows, inputs, column, tile_outputs, symbol_bytes);
}

void mix_symbols(std::span<const CoefficientRow> rows, SymbolInputs inputs, SymbolOutputs outputs,
                 std::size_t symbol_bytes) {
  static constexpr std::array kFunctionsByRowCount{mix_rows<1>, mix_rows<2>, mix_rows<3>, mix_rows<kTileRowCount>};
  for (std::size_t first_row = 0; first_row < rows.size(); first_row += kTileRowCount) {
    const std::size_t row_count = std::min(kTileRowCount, rows.size() - first_row);
    kFunctionsByRowCount[row_count - 1](&rows[first_row], inputs, &outputs[first_row], symbol_bytes);
  }
}

CROSSFLOW_GFNI_TARGET void add_scaled_row(CoefficientRow& target, std::uint8_t factor, const CoefficientRow& source) {
  const __m512i product = multiply_vector(_mm512_loadu_si512(source.data()), load_matrix(factor));
  _mm512_storeu_si512(target.data(), _mm512_loadu_si512(target.data()) ^ product);
}

constexpr FieldKernel kGfniKernel{"gfni", mix_symbols, add_scaled_row};

}  // namespace

const FieldKernel* find_gfni_kernel() {
  return __builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw") ? &kGfniKernel : nullptr;
}

}  // namespace crossflow

#else

const crossflow::FieldKernel* crossflow::find_gfni_kernel() { return nullptr; }

#endif
