#include "ground/store/release_content.hpp"

#include <condition_variable>

#include "base/crypto/sha256.hpp"
#include "ground/store/batch_results.hpp"

namespace crossflow {

Result<> verify_content(File& file, const ReleaseInfo& release, const ChunkWriter& write_chunk) {
  constexpr std::uint64_t kChunkBytes = 4 << 20;  // On S3, each chunk is one request.
  return verify_content_in_parallel(file, release, kChunkBytes, /*thread_count=*/1, write_chunk);
}

Result<> verify_content_in_parallel(File& file, const ReleaseInfo& release, std::uint64_t chunk_bytes,
                                    std::size_t thread_count, const ChunkWriter& write_chunk) {
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size != release.size)
    return make_error(ErrorCode::Corrupt, "the file has {} bytes, expected {}", size, release.size);
  const std::size_t chunk_count = std::max<std::uint64_t>((size + chunk_bytes - 1) / chunk_bytes, 1);
  std::mutex mutex;
  std::condition_variable turn_changed;
  Sha256 hash;
  std::size_t hashed_count = 0;
  Result<> outcome;
  // Chunks start in ascending order, so the one whose turn it is to be hashed has always started.
  const auto process_chunk = [&](std::size_t index) -> Result<> {
    if (const std::lock_guard lock(mutex); !outcome) return {};
    const std::uint64_t offset = index * chunk_bytes;
    const std::size_t byte_count = std::min(chunk_bytes, size - offset);
    const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(byte_count);
    const MutableByteView chunk(buffer.get(), byte_count);
    if (byte_count > 0) RETURN_IF_ERROR(file.read_bytes(offset, chunk));
    std::unique_lock lock(mutex);
    turn_changed.wait(lock, [&] { return hashed_count == index || !outcome; });
    if (!outcome) return {};
    hash.update(chunk);
    if (++hashed_count == chunk_count) {
      if (const Digest sha256 = hash.finish(); sha256 != release.sha256)
        return make_error(ErrorCode::Corrupt, "the file has SHA-256 {}, expected {}", to_hex(sha256),
                          to_hex(release.sha256));
    }
    lock.unlock();
    turn_changed.notify_all();
    return write_chunk ? write_chunk(offset, chunk) : Result<>();
  };
  const auto run_task = [&](std::size_t index) {
    Result<> result = process_chunk(index);
    const std::lock_guard lock(mutex);
    if (outcome) outcome = result;
    turn_changed.notify_all();
    return result;
  };
  run_in_parallel(chunk_count, run_task, thread_count);
  return outcome;
}

}  // namespace crossflow
