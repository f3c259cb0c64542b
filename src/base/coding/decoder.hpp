// Recovers up to 64 symbols from any full-rank set of originals and mixtures.
#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "base/coding/field_kernel.hpp"

namespace crossflow {

/// Tracks coefficients only. The caller owns one buffer slot for each symbol: an add function returns the empty slot in
/// which the caller must store that packet's bytes, or nullopt if the packet does not raise the rank. A caller that
/// needs only the rank ignores the slot. Originals alone cost no allocation and no arithmetic.
class Decoder {
 public:
  /// `symbol_count` is 1 to 64.
  explicit Decoder(std::size_t symbol_count, const FieldKernel& kernel = get_default_kernel());

  /// `index` must be below symbol_count. An original always belongs in slot `index`. If the returned slot is another
  /// one, the caller must first move the mixture that occupies slot `index` there.
  std::optional<std::size_t> add_original(std::size_t index);
  /// Adds the originals of `index_mask` if all of their slots are empty. Otherwise it adds none, and returns false.
  bool add_originals(std::uint64_t index_mask);
  /// `coefficients` must be zero from symbol_count on.
  std::optional<std::size_t> add_mixture(const CoefficientRow& coefficients);

  [[nodiscard]] std::size_t get_rank() const { return static_cast<std::size_t>(std::popcount(occupied_mask_)); }
  [[nodiscard]] std::size_t get_deficit() const { return symbol_count_ - get_rank(); }
  [[nodiscard]] bool is_complete() const { return occupied_mask_ == slot_mask_; }
  /// Bit i is set if slot i holds original symbol i.
  [[nodiscard]] std::uint64_t get_original_mask() const { return original_mask_; }

  /// Requires is_complete() and symbol_count `slots`. Overwrites the mixtures so that slots[i] holds original symbol i.
  void solve_symbols(SymbolOutputs slots, std::size_t symbol_bytes);

 private:
  const FieldKernel* kernel_;
  std::size_t symbol_count_;
  std::uint64_t slot_mask_;
  std::uint64_t occupied_mask_ = 0;
  std::uint64_t original_mask_ = 0;
  /// One row for each slot that holds a mixture, lowest slot first. It expresses that slot's original symbol in terms
  /// of the contents of the occupied slots and the unknown originals of the empty slots.
  std::vector<CoefficientRow> solutions_;
};

}  // namespace crossflow
