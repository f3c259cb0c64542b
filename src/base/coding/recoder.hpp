// Mixtures that relays make and mix again, and their coefficients (docs/link-protocol.md).
#pragma once

#include "base/coding/field_kernel.hpp"

namespace crossflow {

/// A set of rows and a seed define this many pseudorandom mixtures of those rows: a basis. Any combination of them,
/// however often it is mixed again, is described by this many coefficients instead of one for each row.
inline constexpr std::size_t kBasisSize = 8;
using BasisVector = std::array<std::uint8_t, kBasisSize>;

/// Returns the coefficients of mixture `index` of the basis that `basis_seed` defines over `row_count` rows.
CoefficientRow make_basis_row(std::uint8_t basis_seed, std::size_t index, std::size_t row_count);

/// Returns the vector of the mixture whose inputs have `vectors` and are multiplied by `coefficients`.
BasisVector combine_vectors(const CoefficientRow& coefficients, std::span<const BasisVector> vectors);

/// The rows that a basis mixes, and its seed.
struct Basis {
  std::size_t generation_size = 0;
  std::uint64_t source_seed = 0;  ///< 0 if row i is original i. Otherwise it has make_coefficients(source_seed, i).
  std::uint64_t row_mask = 0;
  std::uint8_t seed = 0;
};

/// Returns, for each of at most kBasisSize `vectors`, the coefficients of that mixture over the generation's originals.
std::array<CoefficientRow, kBasisSize> expand_vectors(const Basis& basis, std::span<const BasisVector> vectors);

}  // namespace crossflow
