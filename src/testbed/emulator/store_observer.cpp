#include "testbed/emulator/store_observer.hpp"

#include "crypto/sha256.hpp"

namespace crossflow {

Result<> hash_released_file(File& file, ObservedRelease& release) {
  ASSIGN_OR_RETURN(release.size_bytes, file.get_size());
  constexpr std::uint64_t kChunkBytes = 4 << 20;
  thread_local Bytes buffer(kChunkBytes);
  Sha256 hash;
  for (std::uint64_t offset = 0; offset < release.size_bytes; offset += kChunkBytes) {
    const MutableByteView chunk(buffer.data(), std::min(kChunkBytes, release.size_bytes - offset));
    RETURN_IF_ERROR(file.read_bytes(offset, chunk));
    hash.update(chunk);
  }
  release.sha256 = hash.finish();
  return {};
}

}  // namespace crossflow
