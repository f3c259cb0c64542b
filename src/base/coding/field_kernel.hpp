// Vector arithmetic in GF(2^8) with the polynomial 0x11D, and the run-time choice of its implementation.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace crossflow {

inline constexpr std::size_t kMaxCodedSymbols = 64;
/// Every `symbol_bytes` argument of this library must be a multiple of this.
inline constexpr std::size_t kCodingVectorBytes = 64;

/// One coefficient for each input symbol, padded with zeros.
using CoefficientRow = std::array<std::uint8_t, kMaxCodedSymbols>;
using SymbolInputs = std::span<const std::uint8_t* const>;
using SymbolOutputs = std::span<std::uint8_t* const>;

/// Stateless and thread-safe. All implementations give identical results.
struct FieldKernel {
  std::string_view name;
  /// Sets outputs[r] to the sum over c of rows[r][c] x inputs[c], for 1 to 64 inputs. No output may overlap an input.
  void (*mix_symbols)(std::span<const CoefficientRow> rows, SymbolInputs inputs, SymbolOutputs outputs,
                      std::size_t symbol_bytes);
  /// Adds factor x source to target.
  void (*add_scaled_row)(CoefficientRow& target, std::uint8_t factor, const CoefficientRow& source);
};

/// ISA-L, which selects SSE, AVX2, AVX-512 or NEON by itself.
const FieldKernel& get_portable_kernel();
/// Returns nullptr unless the processor has GFNI and AVX-512.
const FieldKernel* find_gfni_kernel();
/// Returns nullptr unless the processor has AVX2.
const FieldKernel* find_avx2_kernel();
/// Returns the fastest kernel. The environment variable CROSSFLOW_PORTABLE=1 selects the portable one, which is slower
/// and gains nothing: set it only to measure what a processor without AVX2 would reach (journal/coding-kernel.md).
const FieldKernel& get_default_kernel();

/// Calls FieldKernel::mix_symbols of the default kernel, unless `symbol_bytes` is 0.
inline void mix_symbols(std::span<const CoefficientRow> rows, SymbolInputs inputs, SymbolOutputs outputs,
                        std::size_t symbol_bytes) {
  if (symbol_bytes > 0) get_default_kernel().mix_symbols(rows, inputs, outputs, symbol_bytes);
}

}  // namespace crossflow
