#include "base/file_system/file_hash.hpp"

#include "base/crypto/sha256.hpp"

namespace crossflow {

Result<> hash_content(Sha256& hash, std::uint64_t size, const ChunkReader& read_chunk) {
  constexpr std::uint64_t kChunkBytes = 4 << 20;  // On S3, each chunk is one request.
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, size - offset));
    RETURN_IF_ERROR(read_chunk(offset, chunk));
    hash.update(chunk);
  }
  return {};
}

Result<Digest> compute_content_sha256(std::uint64_t size, const ChunkReader& read_chunk) {
  Sha256 hash;
  RETURN_IF_ERROR(hash_content(hash, size, read_chunk));
  return hash.finish();
}

Result<Digest> compute_file_sha256(File& file, std::uint64_t offset, std::uint64_t size) {
  return compute_content_sha256(size, [&](std::uint64_t chunk_offset, MutableByteView chunk) {
    return file.read_bytes(offset + chunk_offset, chunk);
  });
}

}  // namespace crossflow
