// Reads a released file, and checks it against its manifest.
#pragma once

#include <functional>

#include "ground/store/delivery_store.hpp"

namespace crossflow {

using ChunkWriter = std::function<Result<>(std::uint64_t offset, ByteView chunk)>;

/// Fails with Corrupt unless `file` has the size and the SHA-256 of `release`. Passes the content to `write_chunk` in
/// order, if that is set.
Result<> verify_content(File& file, const ReleaseInfo& release, const ChunkWriter& write_chunk = {});
/// As verify_content(), but reads and passes chunks of `chunk_bytes` on several threads. An empty file has one chunk.
/// The last chunk is passed only if the content is intact.
Result<> verify_content_in_parallel(File& file, const ReleaseInfo& release, std::uint64_t chunk_bytes,
                                    std::size_t thread_count, const ChunkWriter& write_chunk);

}  // namespace crossflow
