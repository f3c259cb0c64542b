#include "testbed/emulator/store_observer.hpp"

#include "crypto/sha256.hpp"
#include "testbed/emulator/read_buffer.hpp"

namespace crossflow {

Result<> hash_released_file(File& file, ObservedRelease& release) {
  ASSIGN_OR_RETURN(release.size_bytes, file.get_size());
  ReadBuffer buffer(release.size_bytes);
  Sha256 hash;
  for (std::uint64_t offset = 0; offset < release.size_bytes; offset += ReadBuffer::kMaxChunkBytes) {
    const MutableByteView chunk = buffer.get_chunk(offset);
    RETURN_IF_ERROR(file.read_bytes(offset, chunk));
    hash.update(chunk);
  }
  release.sha256 = hash.finish();
  return {};
}

}  // namespace crossflow
