// The mixtures of a handoff, which both ends of a link derive from its ID.
#pragma once

#include "base/coding/recoder.hpp"
#include "base/wire/packet.hpp"

namespace crossflow {

static_assert(std::is_same_v<BasisVector, MixtureVector>);

/// Returns how many bits of `mask` are set below bit `index`.
constexpr std::size_t count_lower_bits(std::uint64_t mask, int index) {
  return static_cast<std::size_t>(std::popcount(mask & ((std::uint64_t{1} << index) - 1)));
}

/// Consecutive mixtures share a basis, so that those that replace the losses of one round travel on as one batch.
constexpr std::uint8_t get_basis_seed(const DataHeader& header) {
  return static_cast<std::uint8_t>(header.handoff_id + header.coding_index / kBasisSize);
}

/// Returns the coefficients of a mixture over the symbols that it combines.
inline CoefficientRow make_handoff_coefficients(const DataHeader& header) {
  return make_basis_row(get_basis_seed(header), header.coding_index % kBasisSize, header.get_handoff_size());
}

}  // namespace crossflow
