#include "base/wire/symbol.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <set>
#include <vector>

#include "base/core/random.hpp"

namespace crossflow {
namespace {

std::vector<Symbol> allocate_symbols(std::size_t count, std::size_t size) {
  std::vector<Symbol> symbols;
  while (symbols.size() < count) symbols.emplace_back(size);
  return symbols;
}

TEST(SymbolTest, LiveSymbolsOfAllThreadsAndSizesAreAlignedAndDisjoint) {
  constexpr std::size_t kSizes[] = {448, 1408, 9088};
  std::array<std::future<std::vector<Symbol>>, 3> results;
  for (std::size_t seed = 0; seed < results.size(); ++seed) {
    // Each thread frees symbols of the main thread, and the largest size reaches the slabs in huge pages.
    results[seed] = std::async(std::launch::async, [&, seed, symbols = allocate_symbols(1000, kSizes[seed])]() mutable {
      Random random(seed);
      for (int step = 0; step < 20'000; ++step)
        symbols[random.draw_below(symbols.size())] = Symbol(kSizes[step / 100 % std::size(kSizes)]);
      return std::move(symbols);
    });
  }
  std::vector<Symbol> symbols;
  for (auto& result : results) std::ranges::move(result.get(), std::back_inserter(symbols));
  std::ranges::sort(symbols, {}, &Symbol::data);
  std::uintptr_t previous_end = 0;
  for (const Symbol& symbol : symbols) {
    const auto address = reinterpret_cast<std::uintptr_t>(symbol.data());
    ASSERT_EQ(address % kSymbolAlignment, 0U);
    ASSERT_GE(address - Symbol::kHeadroomBytes, previous_end);
    previous_end = address + symbol.size();
  }
}

TEST(SymbolTest, ReusesBlocksInAddressOrderAfterFreeingInRandomOrder) {
  if (!Symbol::kIsPooled) GTEST_SKIP() << "AddressSanitizer replaces the pool";
  constexpr std::size_t kSize = 1472;  // Used by no other test, so the pool starts empty.
  constexpr std::size_t kCount = 6400;
  std::set<const std::uint8_t*> addresses;
  Random random(1);
  for (int round = 0; round < 5; ++round) {
    std::vector<Symbol> symbols = allocate_symbols(kCount, kSize);
    std::size_t adjacent_count = 0;
    for (std::size_t index = 1; index < kCount; ++index) {
      addresses.insert(symbols[index].data());
      if (symbols[index].data() - Symbol::kHeadroomBytes == symbols[index - 1].data() + kSize) ++adjacent_count;
    }
    EXPECT_GT(adjacent_count, kCount * 97 / 100);
    std::ranges::shuffle(symbols, random);
  }
  EXPECT_LT(addresses.size(), kCount + (2 << 20) / kSize);  // The unused part of one slab.
}

}  // namespace
}  // namespace crossflow
