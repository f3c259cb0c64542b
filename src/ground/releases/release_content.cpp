#include "ground/releases/release_content.hpp"

#include "base/file_system/file_hash.hpp"

namespace crossflow {

Result<> verify_content(File& file, const ReleaseInfo& release, const ChunkWriter& write_chunk) {
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size != release.size)
    return make_error(ErrorCode::Corrupt, "the file has {} bytes, expected {}", size, release.size);
  const auto read_chunk = [&](std::uint64_t offset, MutableByteView chunk) -> Result<> {
    RETURN_IF_ERROR(file.read_bytes(offset, chunk));
    return write_chunk ? write_chunk(offset, chunk) : Result<>();
  };
  ASSIGN_OR_RETURN(const Digest sha256, compute_content_sha256(size, read_chunk));
  if (sha256 == release.sha256) return {};
  return make_error(ErrorCode::Corrupt, "the file has SHA-256 {}, expected {}", to_hex(sha256), to_hex(release.sha256));
}

}  // namespace crossflow
