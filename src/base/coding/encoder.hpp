// Produces random linear mixtures of symbols.
#pragma once

#include "base/coding/field_kernel.hpp"

namespace crossflow {

/// Returns `symbol_count` (1 to 64) nonzero pseudorandom coefficients. The mapping is part of the wire format.
CoefficientRow make_coefficients(std::uint64_t seed, std::uint64_t row_index, std::size_t symbol_count);

/// Sets outputs[i] to the mixture of `inputs` with make_coefficients(seed, first_row_index + i, inputs.size()).
/// No output may overlap an input.
void encode_mixtures(std::uint64_t seed, std::uint64_t first_row_index, SymbolInputs inputs, SymbolOutputs outputs,
                     std::size_t symbol_bytes, const FieldKernel& kernel = get_default_kernel());

}  // namespace crossflow
