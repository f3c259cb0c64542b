#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/coding/decoder.hpp"
#include "base/coding/encoder.hpp"
#include "base/core/bytes.hpp"
#include "base/core/random.hpp"

namespace crossflow {
namespace {

std::vector<Bytes> make_random_symbols(std::size_t count, std::size_t symbol_bytes, Random& random) {
  std::vector<Bytes> symbols(count, Bytes(symbol_bytes));
  for (Bytes& symbol : symbols) std::ranges::generate(symbol, [&] { return static_cast<std::uint8_t>(random()); });
  return symbols;
}

std::vector<std::uint8_t*> get_pointers(std::vector<Bytes>& symbols) {
  std::vector<std::uint8_t*> pointers;
  for (Bytes& symbol : symbols) pointers.push_back(symbol.data());
  return pointers;
}

Bytes mix_with_scalar_arithmetic(const CoefficientRow& row, const std::vector<Bytes>& symbols) {
  Bytes mixture(symbols.front().size());
  for (std::size_t column = 0; column < symbols.size(); ++column) {
    for (std::size_t index = 0; index < mixture.size(); ++index)
      mixture[index] ^= gf_mul(row[column], symbols[column][index]);
  }
  return mixture;
}

/// Textbook elimination. Returns true if `row` is independent of `basis`, whose row i has its leading entry at i.
bool add_to_basis(std::array<CoefficientRow, kMaxCodedSymbols>& basis, CoefficientRow row) {
  for (std::size_t pivot = 0; pivot < row.size(); ++pivot) {
    if (row[pivot] == 0) continue;
    if (basis[pivot][pivot] == 0) {
      basis[pivot] = row;
      return true;
    }
    const std::uint8_t factor = gf_mul(row[pivot], gf_inv(basis[pivot][pivot]));
    for (std::size_t column = pivot; column < row.size(); ++column) row[column] ^= gf_mul(factor, basis[pivot][column]);
  }
  return false;
}

class CodingTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (kernel == nullptr) GTEST_SKIP() << "the processor lacks the instructions of this kernel";
  }

  const FieldKernel* kernel = GetParam() == "gfni"   ? find_gfni_kernel()
                              : GetParam() == "avx2" ? find_avx2_kernel()
                                                     : &get_portable_kernel();
};

TEST_P(CodingTest, MixturesMatchScalarArithmetic) {
  for (std::uint64_t seed = 0; seed < 64; ++seed) {
    Random random(seed);
    const std::size_t symbol_bytes = kCodingVectorBytes * (1 + random.draw_below(11));
    auto inputs = make_random_symbols(seed + 1, symbol_bytes, random);
    auto outputs = make_random_symbols(1 + random.draw_below(30), symbol_bytes, random);
    encode_mixtures(seed, 5, get_pointers(inputs), get_pointers(outputs), symbol_bytes, *kernel);
    for (std::size_t row = 0; row < outputs.size(); ++row) {
      ASSERT_EQ(outputs[row], mix_with_scalar_arithmetic(make_coefficients(seed, 5 + row, inputs.size()), inputs))
          << "seed " << seed << ", row " << row;
    }
  }
}

// Repeated originals and sparse 0/1 rows make dependent packets frequent.
TEST_P(CodingTest, AnyFullRankSetDecodesInAnyOrder) {
  for (std::uint64_t seed = 0; seed < 256; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::size_t symbol_count = seed % 64 + 1;
    const std::size_t symbol_bytes = seed % 16 == 15 ? 1408 : 128;
    const auto originals = make_random_symbols(symbol_count, symbol_bytes, random);
    const double original_probability = std::array{0.0, 0.3, 0.9, 1.0}[seed / 64];

    Decoder decoder(symbol_count, *kernel);
    std::vector<Bytes> slots(symbol_count);
    std::array<CoefficientRow, kMaxCodedSymbols> basis{};
    for (std::size_t rank = 0; rank < symbol_count;) {
      ASSERT_FALSE(decoder.is_complete());
      CoefficientRow row{};
      const std::size_t index = random.draw_below(symbol_count);
      row[index] = 1;
      const bool is_original = random.draw_fraction() < original_probability;
      if (!is_original) row[random.draw_below(symbol_count)] = 1;
      if (!is_original && random() % 2 == 0) row = make_coefficients(seed, random.draw_below(100), symbol_count);

      const std::optional<std::size_t> slot = is_original ? decoder.add_original(index) : decoder.add_mixture(row);
      ASSERT_EQ(slot.has_value(), add_to_basis(basis, row));
      if (!slot) continue;
      ASSERT_TRUE(slots[*slot].empty());
      slots[*slot] = mix_with_scalar_arithmetic(row, originals);
      if (is_original) slots[*slot].swap(slots[index]);
      ASSERT_EQ(decoder.get_rank(), ++rank);
      ASSERT_EQ(decoder.get_original_mask() >> *slot & 1, is_original && *slot == index);
      ASSERT_TRUE(!is_original || (decoder.get_original_mask() >> index & 1) != 0);
    }
    EXPECT_FALSE(decoder.add_mixture(make_coefficients(seed, 100, symbol_count)));
    decoder.solve_symbols(get_pointers(slots), symbol_bytes);
    ASSERT_EQ(slots, originals);
  }
}

// Each of three relays gets a third of the source's mixtures and sends only its own mixtures of those.
TEST_P(CodingTest, GenerationSplitOverRecodingRelaysDecodes) {
  constexpr std::size_t kSymbolBytes = 1408;
  constexpr std::size_t kRowsPerPath = 22;
  constexpr std::uint64_t kSourceSeed = 99;
  Random random(1);
  auto originals = make_random_symbols(64, kSymbolBytes, random);
  Decoder ground(64, *kernel);
  std::vector<Bytes> decoded(64);

  for (std::uint64_t path = 0; path < 3; ++path) {
    std::vector<Bytes> relay_rows(kRowsPerPath, Bytes(kSymbolBytes));
    encode_mixtures(kSourceSeed, path * kRowsPerPath, get_pointers(originals), get_pointers(relay_rows), kSymbolBytes,
                    *kernel);
    std::vector<Bytes> recoded(2 * kRowsPerPath, Bytes(kSymbolBytes));
    encode_mixtures(path, 0, get_pointers(relay_rows), get_pointers(recoded), kSymbolBytes, *kernel);

    Decoder handoff(kRowsPerPath, *kernel);
    std::vector<Bytes> rows(kRowsPerPath);
    for (std::size_t index = 0; index < recoded.size(); ++index) {
      if (random.draw_fraction() < 0.2) continue;
      if (const auto slot = handoff.add_mixture(make_coefficients(path, index, kRowsPerPath)))
        rows[*slot] = recoded[index];
    }
    handoff.solve_symbols(get_pointers(rows), kSymbolBytes);
    for (std::size_t row = 0; row < kRowsPerPath; ++row) {
      if (const auto slot = ground.add_mixture(make_coefficients(kSourceSeed, path * kRowsPerPath + row, 64))) {
        decoded[*slot] = rows[row];
      }
    }
  }
  ground.solve_symbols(get_pointers(decoded), kSymbolBytes);
  EXPECT_EQ(decoded, originals);
}

TEST_P(CodingTest, ConsecutiveRowsAreRarelyDependent) {
  std::size_t incomplete_count = 0;
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    Decoder decoder(8, *kernel);
    for (std::size_t row = 0; row < 8; ++row) decoder.add_mixture(make_coefficients(seed, row, 8));
    incomplete_count += decoder.get_deficit();
  }
  EXPECT_LT(incomplete_count, 2 * 5000 / 255);
}

INSTANTIATE_TEST_SUITE_P(Kernels, CodingTest, testing::Values("avx2", "gfni", "portable"),
                         [](const auto& test) { return test.param; });

TEST(CoefficientTest, AreNonzeroUpToTheSymbolCountAndZeroAfter) {
  for (std::uint64_t seed = 0; seed < 640; ++seed) {
    const CoefficientRow row = make_coefficients(seed, seed / 3, seed % 64 + 1);
    for (std::size_t index = 0; index < row.size(); ++index) ASSERT_EQ(row[index] != 0, index <= seed % 64);
  }
}

TEST(CoefficientTest, MatchTheVectorOfTheWireFormat) {
  const CoefficientRow row = make_coefficients(/*seed=*/1, /*row_index=*/2, /*symbol_count=*/12);
  EXPECT_EQ(to_hex(ByteView(row).first(12)), "6083f01dc06f8ee6e4f73444");
}

}  // namespace
}  // namespace crossflow
