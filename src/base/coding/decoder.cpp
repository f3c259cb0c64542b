#include "base/coding/decoder.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "base/core/error.hpp"

namespace crossflow {
namespace {

/// Holds at least one kernel vector for each of 64 rows, and fits in the level 1 cache.
constexpr std::size_t kScratchBytes = 16 << 10;

constexpr std::uint64_t make_bit(std::size_t index) { return std::uint64_t{1} << index; }
constexpr std::size_t get_lowest_index(std::uint64_t mask) { return static_cast<std::size_t>(std::countr_zero(mask)); }

}  // namespace

Decoder::Decoder(std::size_t symbol_count, const FieldKernel& kernel) : kernel_(&kernel), symbol_count_(symbol_count) {
  CROSSFLOW_CHECK(symbol_count >= 1 && symbol_count <= kMaxCodedSymbols);
  slot_mask_ = ~std::uint64_t{0} >> (kMaxCodedSymbols - symbol_count);
}

bool Decoder::add_originals(std::uint64_t index_mask) {
  CROSSFLOW_CHECK((index_mask & ~slot_mask_) == 0);
  if ((occupied_mask_ & index_mask) != 0) return false;
  occupied_mask_ |= index_mask;
  original_mask_ |= index_mask;
  return true;
}

std::optional<std::size_t> Decoder::add_original(std::size_t index) {
  CROSSFLOW_CHECK(index < symbol_count_);
  if (add_originals(make_bit(index))) return index;
  if ((original_mask_ & make_bit(index)) != 0) return std::nullopt;
  CoefficientRow unit_row{};
  unit_row[index] = 1;
  const std::optional<std::size_t> slot = add_mixture(unit_row);
  if (!slot) return std::nullopt;
  // Exchanges the two slots. Otherwise each later original would displace the next, and all would need solving.
  solutions_.erase(solutions_.begin() + std::popcount(occupied_mask_ & ~original_mask_ & (make_bit(index) - 1)));
  for (CoefficientRow& solution : solutions_) std::swap(solution[index], solution[*slot]);
  original_mask_ |= make_bit(index);
  return slot;
}

// One step of the exchange method (Gauss-Jordan elimination in place): the packet takes the role of one unknown.
std::optional<std::size_t> Decoder::add_mixture(const CoefficientRow& coefficients) {
  if (is_complete()) return std::nullopt;
  const std::uint64_t mixture_mask = occupied_mask_ & ~original_mask_;

  // Substitutes the solved unknowns, which expresses the packet in slot contents and the remaining unknowns.
  CoefficientRow reduced = coefficients;
  for (std::uint64_t mask = mixture_mask; mask != 0; mask &= mask - 1) reduced[get_lowest_index(mask)] = 0;
  auto earlier_solution = solutions_.begin();
  for (std::uint64_t mask = mixture_mask; mask != 0; mask &= mask - 1) {
    kernel_->add_scaled_row(reduced, coefficients[get_lowest_index(mask)], *earlier_solution++);
  }

  std::uint64_t candidates = slot_mask_ & ~occupied_mask_;
  while (candidates != 0 && reduced[get_lowest_index(candidates)] == 0) candidates &= candidates - 1;
  if (candidates == 0) return std::nullopt;
  const std::size_t slot = get_lowest_index(candidates);

  CoefficientRow solution{};
  kernel_->add_scaled_row(solution, gf_inv(std::exchange(reduced[slot], 1)), reduced);
  for (CoefficientRow& other : solutions_) kernel_->add_scaled_row(other, std::exchange(other[slot], 0), solution);
  if (solutions_.empty()) solutions_.reserve(get_deficit());
  solutions_.insert(solutions_.begin() + std::popcount(mixture_mask & (make_bit(slot) - 1)), solution);
  occupied_mask_ |= make_bit(slot);
  return slot;
}

void Decoder::solve_symbols(SymbolOutputs slots, std::size_t symbol_bytes) {
  CROSSFLOW_CHECK(is_complete() && slots.size() == symbol_count_);
  if (solutions_.empty()) return;

  // A link mixes only the rows that it has lost, so most slots are no input of any solution.
  std::array<std::uint8_t*, kMaxCodedSymbols> input_slots;
  std::size_t input_count = 0;
  CoefficientRow used_columns{};
  for (const CoefficientRow& solution : solutions_)
    std::ranges::transform(used_columns, solution, used_columns.begin(), std::bit_or());
  for (std::size_t slot = 0; slot < symbol_count_; ++slot) {
    if (used_columns[slot] == 0) continue;
    for (CoefficientRow& solution : solutions_) solution[input_count] = solution[slot];
    input_slots[input_count++] = slots[slot];
  }

  // Each output replaces one of the inputs, so each range of bytes is computed in a scratch buffer first.
  alignas(kCodingVectorBytes) std::array<std::uint8_t, kScratchBytes> scratch;
  const std::size_t chunk_bytes = kScratchBytes / solutions_.size() / kCodingVectorBytes * kCodingVectorBytes;
  std::array<const std::uint8_t*, kMaxCodedSymbols> inputs;
  std::array<std::uint8_t*, kMaxCodedSymbols> outputs;
  for (std::size_t row = 0; row < solutions_.size(); ++row) outputs[row] = &scratch[row * chunk_bytes];

  for (std::size_t offset = 0; offset < symbol_bytes; offset += chunk_bytes) {
    const std::size_t byte_count = std::min(chunk_bytes, symbol_bytes - offset);
    for (std::size_t slot = 0; slot < input_count; ++slot) inputs[slot] = input_slots[slot] + offset;
    kernel_->mix_symbols(solutions_, {inputs.data(), input_count}, {outputs.data(), solutions_.size()}, byte_count);
    const auto* output = outputs.data();
    for (std::uint64_t mask = slot_mask_ & ~original_mask_; mask != 0; mask &= mask - 1) {
      std::memcpy(slots[get_lowest_index(mask)] + offset, *output++, byte_count);
    }
  }
  solutions_ = std::vector<CoefficientRow>();
  original_mask_ = slot_mask_;
}

}  // namespace crossflow
