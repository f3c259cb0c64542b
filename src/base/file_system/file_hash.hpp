// SHA-256 of stored content, read in chunks of bounded size.
#pragma once

#include <functional>

#include "base/file_system/file_system.hpp"

namespace crossflow {

class Sha256;

/// Fills `chunk` with the content at `offset`.
using ChunkReader = std::function<Result<>(std::uint64_t offset, MutableByteView chunk)>;

/// Calls `read_chunk` for consecutive ranges from offset 0 to `size`, and adds each to `hash`.
Result<> hash_content(Sha256& hash, std::uint64_t size, const ChunkReader& read_chunk);
Result<Digest> compute_content_sha256(std::uint64_t size, const ChunkReader& read_chunk);
Result<Digest> compute_file_sha256(File& file, std::uint64_t offset, std::uint64_t size);

}  // namespace crossflow
