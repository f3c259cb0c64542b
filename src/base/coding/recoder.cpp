#include "base/coding/recoder.hpp"

#include <algorithm>
#include <bit>

#include "base/coding/encoder.hpp"
#include "base/core/error.hpp"

namespace crossflow {
namespace {

/// Above every seed of a source, so that a relay never repeats one of the source's mixtures.
constexpr std::uint64_t kFirstBasisSeed = 1 << 16;

}  // namespace

CoefficientRow make_basis_row(std::uint8_t basis_seed, std::size_t index, std::size_t row_count) {
  return make_coefficients(kFirstBasisSeed + basis_seed, index, row_count);
}

BasisVector combine_vectors(const CoefficientRow& coefficients, std::span<const BasisVector> vectors) {
  CoefficientRow sum{};
  CoefficientRow input{};
  for (std::size_t index = 0; index < vectors.size(); ++index) {
    std::ranges::copy(vectors[index], input.begin());
    get_default_kernel().add_scaled_row(sum, coefficients[index], input);
  }
  BasisVector result;
  std::copy_n(sum.begin(), result.size(), result.begin());
  return result;
}

std::array<CoefficientRow, kBasisSize> expand_vectors(const Basis& basis, std::span<const BasisVector> vectors) {
  CROSSFLOW_CHECK(vectors.size() <= kBasisSize);
  const FieldKernel& kernel = get_default_kernel();
  const auto row_count = static_cast<std::size_t>(std::popcount(basis.row_mask));

  std::array<CoefficientRow, kBasisSize> over_rows{};
  for (std::size_t basis_index = 0; basis_index < kBasisSize; ++basis_index) {
    if (std::ranges::all_of(vectors, [&](const BasisVector& vector) { return vector[basis_index] == 0; })) continue;
    const CoefficientRow basis_row = make_basis_row(basis.seed, basis_index, row_count);
    for (std::size_t index = 0; index < vectors.size(); ++index)
      kernel.add_scaled_row(over_rows[index], vectors[index][basis_index], basis_row);
  }

  std::array<CoefficientRow, kBasisSize> over_originals{};
  std::size_t column = 0;
  for (std::uint64_t mask = basis.row_mask; mask != 0; mask &= mask - 1, ++column) {
    const auto row = static_cast<std::size_t>(std::countr_zero(mask));
    if (basis.source_seed == 0) {
      for (std::size_t index = 0; index < vectors.size(); ++index)
        over_originals[index][row] = over_rows[index][column];
    } else {
      const CoefficientRow source_row = make_coefficients(basis.source_seed, row, basis.generation_size);
      for (std::size_t index = 0; index < vectors.size(); ++index)
        kernel.add_scaled_row(over_originals[index], over_rows[index][column], source_row);
    }
  }
  return over_originals;
}

}  // namespace crossflow
