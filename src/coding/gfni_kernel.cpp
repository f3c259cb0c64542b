// The field kernel for x86-64 processors with GFNI and AVX-512.
#include "coding/field_kernel.hpp"

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>

#include "coding/prefetch.hpp"

#define CROSSFLOW_GFNI_TARGET [[gnu::target("gfni,avx512f,avx512bw")]]

namespace crossflow {
namespace {

/// A tile of 4 rows by 4 vectors keeps its 16 sums and 4 inputs in registers.
constexpr std::size_t kTileRowCount = 4;
constexpr std::size_t kTileVectorCount = 4;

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

CROSSFLOW_GFNI_TARGET inline __m512i multiply_vector(__m512i vector, std::uint8_t coefficient) {
  const __m512i matrix = _mm512_set1_epi64(static_cast<long long>(kAffineMatrices[coefficient]));
  return _mm512_gf2p8affine_epi64_epi8(vector, matrix, 0);
}

template <std::size_t RowCount, std::size_t VectorCount>
CROSSFLOW_GFNI_TARGET void mix_tile(const CoefficientRow* rows, SymbolInputs inputs, std::uint8_t* const* outputs,
                                    std::size_t offset, std::size_t prefetch_offset) {
  __m512i sums[RowCount * VectorCount];
#pragma GCC unroll 16
  for (__m512i& sum : sums) sum = _mm512_setzero_si512();
  for (std::size_t column = 0; column < inputs.size(); ++column) {
    prefetch_bytes(inputs[column] + prefetch_offset, VectorCount * kCodingVectorBytes);
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < VectorCount; ++lane) {
      const __m512i input = _mm512_loadu_si512(inputs[column] + offset + lane * kCodingVectorBytes);
#pragma GCC unroll 4
      for (std::size_t row = 0; row < RowCount; ++row) {
        sums[row * VectorCount + lane] ^= multiply_vector(input, rows[row][column]);
      }
    }
  }
#pragma GCC unroll 16
  for (std::size_t index = 0; index < RowCount * VectorCount; ++index) {
    _mm512_storeu_si512(outputs[index / VectorCount] + offset + index % VectorCount * kCodingVectorBytes, sums[index]);
  }
}

template <std::size_t RowCount>
void mix_rows(const CoefficientRow* rows, SymbolInputs inputs, std::uint8_t* const* outputs, std::size_t symbol_bytes) {
  constexpr std::size_t kTileBytes = kTileVectorCount * kCodingVectorBytes;
  std::size_t offset = 0;
  for (; offset + kTileBytes <= symbol_bytes; offset += kTileBytes) {
    mix_tile<RowCount, kTileVectorCount>(rows, inputs, outputs, offset,
                                         std::min(offset + kTileBytes, symbol_bytes - kTileBytes));
  }
  for (; offset < symbol_bytes; offset += kCodingVectorBytes)
    mix_tile<RowCount, 1>(rows, inputs, outputs, offset, offset);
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
  const __m512i product = multiply_vector(_mm512_loadu_si512(source.data()), factor);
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
