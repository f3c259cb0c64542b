#include "mesh/forwarding/path_code.hpp"

#include "base/coding/recoder.hpp"

namespace crossflow {
namespace {

SymbolBatch copy_batch(const SymbolBatch& batch) {
  SymbolBatch copy{batch.header};
  for (const Symbol& symbol : batch.symbols)
    std::copy_n(symbol.data(), symbol.size(), copy.symbols.emplace_back(symbol.size()).data());
  return copy;
}

/// Returns the first `count` members of a basis over the rows of `batch`.
SymbolBatch make_mixtures(const SymbolBatch& batch, std::uint8_t basis_seed, std::size_t count) {
  SymbolBatch result{batch.header, {}, {basis_seed, static_cast<std::uint8_t>(count)}};
  result.header.padding_bytes = 0;
  const std::size_t stored_bytes = batch.symbols.front().size();
  std::array<CoefficientRow, kBasisSize> rows;
  std::array<std::uint8_t*, kBasisSize> outputs;
  for (std::size_t index = 0; index < count; ++index) {
    result.mixtures.vectors[index][index] = 1;
    rows[index] = make_basis_row(basis_seed, index, batch.symbols.size());
    outputs[index] = result.symbols.emplace_back(stored_bytes).data();
  }
  std::array<const std::uint8_t*, kMaxGenerationSymbols> inputs;
  std::ranges::transform(batch.symbols, inputs.begin(), &Symbol::data);
  mix_symbols({rows.data(), count}, {inputs.data(), batch.symbols.size()}, {outputs.data(), count}, stored_bytes);
  return result;
}

}  // namespace

std::size_t count_redundant_symbols(std::size_t symbol_count, std::size_t path_count) {
  if (path_count == 2) return symbol_count;
  // The largest share, and one more mixture, which lowers the probability of a singular system from 1/255 to 1/65,000.
  return (symbol_count + path_count - 2) / (path_count - 1) + 1;
}

std::vector<std::vector<SymbolBatch>> encode_for_paths(SymbolBatch batch, std::size_t path_count) {
  const std::size_t symbol_count = batch.get_symbol_count();
  CROSSFLOW_CHECK(!batch.has_mixtures() && path_count >= 2 && path_count <= symbol_count + 1);
  batch.symbols.resize(symbol_count);
  std::vector<std::vector<SymbolBatch>> paths(path_count);
  if (path_count == 2) {
    paths.back().push_back(copy_batch(batch));  // Each path needs the full rank, so mixing would gain nothing.
  } else {
    const std::size_t mixture_count = count_redundant_symbols(symbol_count, path_count);
    for (std::size_t first = 0; first < mixture_count; first += kBasisSize) {
      const auto basis_seed = static_cast<std::uint8_t>(batch.header.block.stream_id + first / kBasisSize);
      paths.back().push_back(make_mixtures(batch, basis_seed, std::min(kBasisSize, mixture_count - first)));
    }
  }
  for (std::size_t index = 0; index + 1 < path_count; ++index)
    paths[index].push_back(batch.extract_first_rows(batch.get_symbol_count() / (path_count - 1 - index)));
  return paths;
}

}  // namespace crossflow
