// An erasure code over paths.
#pragma once

#include "base/wire/symbol_batch.hpp"

namespace crossflow {

/// Returns how many symbols encode_for_paths() adds to a batch of `symbol_count` symbols.
std::size_t count_redundant_symbols(std::size_t symbol_count, std::size_t path_count);

/// Returns the batches for each of `path_count` paths, of which any `path_count` - 1 rebuild `batch`. The last path has
/// the redundant symbols, and the others share the rows. `batch` has no mixtures, and at least `path_count` - 1 rows.
std::vector<std::vector<SymbolBatch>> encode_for_paths(SymbolBatch batch, std::size_t path_count);

}  // namespace crossflow
