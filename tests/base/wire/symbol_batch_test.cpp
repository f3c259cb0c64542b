#include "base/wire/symbol_batch.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

/// Each symbol's first byte is its row index.
SymbolBatch make_batch(const std::vector<int>& rows) {
  SymbolBatch batch;
  for (const int row : rows) {
    batch.header.row_mask |= std::uint64_t{1} << row;
    *batch.symbols.emplace_back(kSymbolAlignment).data() = static_cast<std::uint8_t>(row);
  }
  return batch;
}

void expect_rows(const SymbolBatch& batch, const std::vector<int>& expected_rows) {
  std::vector<int> rows;
  for (const Symbol& symbol : batch.symbols) rows.push_back(*symbol.data());
  EXPECT_EQ(rows, expected_rows);
  EXPECT_EQ(batch.header.row_mask, make_batch(expected_rows).header.row_mask);
}

TEST(SymbolBatchTest, ExtractionKeepsSymbolsWithTheirRows) {
  SymbolBatch batch = make_batch({1, 5, 9, 63});
  expect_rows(batch.extract_rows(1 << 5), {5});
  expect_rows(batch.extract_first_rows(2), {1, 9});
  expect_rows(batch.extract_first_rows(64), {63});
  expect_rows(batch, {});
}

}  // namespace
}  // namespace crossflow
