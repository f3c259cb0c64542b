// The contents of a scenario's files: the little-endian outputs of Random(content_seed).
#pragma once

#include "testbed/scenario/scenario.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

/// A duplicate row has the seed of its original.
std::uint64_t get_content_seed(const Scenario& scenario, RowIndex row);
/// Writes the bytes that start at `offset`, which needs no alignment.
void generate_content(std::uint64_t content_seed, std::uint64_t offset, MutableByteView output);
/// Returns the SHA-256 of the file of `row`.
Digest compute_content_hash(const Scenario& scenario, RowIndex row);

class GeneratedContentReader final : public ContentReader {
 public:
  GeneratedContentReader(const Scenario& scenario, RowIndex row)
      : content_seed_(get_content_seed(scenario, row)), size_(scenario.transfers[row].size_bytes) {}

  /// Never fails.
  Result<std::size_t> read_bytes(MutableByteView buffer) override;

 private:
  std::uint64_t content_seed_;
  std::uint64_t size_;
  std::uint64_t offset_ = 0;
};

}  // namespace crossflow
