#include "base/coding/encoder.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/core/error.hpp"
#include "base/core/random.hpp"

namespace crossflow {

static_assert(std::endian::native == std::endian::little, "coefficients are the little-endian bytes of random words");

CoefficientRow make_coefficients(std::uint64_t seed, std::uint64_t row_index, std::size_t symbol_count) {
  CROSSFLOW_CHECK(symbol_count >= 1 && symbol_count <= kMaxCodedSymbols);
  constexpr std::uint64_t kLowSevenBits = 0x7f7f7f7f7f7f7f7f;
  Random random(derive_seed(seed, row_index));
  CoefficientRow row{};
  for (std::size_t offset = 0; offset < symbol_count; offset += sizeof(std::uint64_t)) {
    std::uint64_t word = random();
    word |= ~(((word & kLowSevenBits) + kLowSevenBits) | word | kLowSevenBits);  // Replaces each zero byte with 0x80.
    const std::size_t byte_count = symbol_count - offset;
    if (byte_count < sizeof(word)) word &= (std::uint64_t{1} << (8 * byte_count)) - 1;
    std::memcpy(&row[offset], &word, sizeof(word));
  }
  return row;
}

void encode_mixtures(std::uint64_t seed, std::uint64_t first_row_index, SymbolInputs inputs, SymbolOutputs outputs,
                     std::size_t symbol_bytes, const FieldKernel& kernel) {
  std::array<CoefficientRow, 24> rows;  // A multiple of the row count that each kernel computes in one pass.
  for (std::size_t first = 0; first < outputs.size(); first += rows.size()) {
    const std::size_t row_count = std::min(rows.size(), outputs.size() - first);
    for (std::size_t row = 0; row < row_count; ++row) {
      rows[row] = make_coefficients(seed, first_row_index + first + row, inputs.size());
    }
    kernel.mix_symbols({rows.data(), row_count}, inputs, outputs.subspan(first, row_count), symbol_bytes);
  }
}

}  // namespace crossflow
