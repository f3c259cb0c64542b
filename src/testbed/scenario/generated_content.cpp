#include "testbed/scenario/generated_content.hpp"

#include <bit>
#include <cstring>

#include "base/core/random.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kStateIncrement = 0x9e3779b97f4a7c15;  // Of Random, whose state is therefore seekable.
constexpr std::uint64_t kContentLabel = 0xc0'0000'0000;

[[gnu::always_inline]] inline void generate_words(Random random, std::uint8_t* output, std::size_t word_count) {
  for (std::size_t index = 0; index < word_count; ++index) {
    const std::uint64_t word = random();
    std::memcpy(output + index * kWordBytes, &word, kWordBytes);
  }
}

#ifdef __x86_64__
/// AVX-512 has a 64-bit vector multiplication.
[[gnu::target("avx512dq")]] void generate_words_avx512(Random random, std::uint8_t* output, std::size_t word_count) {
  generate_words(random, output, word_count);
}
#endif

void dispatch_word_generation(Random random, std::uint8_t* output, std::size_t word_count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512dq")) return generate_words_avx512(random, output, word_count);
#endif
  generate_words(random, output, word_count);
}

}  // namespace

std::uint64_t get_content_seed(const Scenario& scenario, RowIndex row) {
  return derive_seed(scenario.seed, kContentLabel + scenario.get_original_row(row));
}

void generate_content(std::uint64_t content_seed, std::uint64_t offset, MutableByteView output) {
  while (!output.empty()) {
    Random random(content_seed + offset / kWordBytes * kStateIncrement);
    const std::size_t skipped_bytes = offset % kWordBytes;
    std::size_t byte_count = output.size() / kWordBytes * kWordBytes;
    if (skipped_bytes == 0 && byte_count > 0) {
      dispatch_word_generation(random, output.data(), byte_count / kWordBytes);
    } else {
      const std::uint64_t word = random() >> (8 * skipped_bytes);
      byte_count = std::min(output.size(), kWordBytes - skipped_bytes);
      std::memcpy(output.data(), &word, byte_count);
    }
    offset += byte_count;
    output = output.subspan(byte_count);
  }
}

Digest compute_content_hash(const Scenario& scenario, RowIndex row) {
  GeneratedContentReader reader(scenario, row);
  Bytes buffer(64 << 10);
  Sha256 hash;
  while (const std::size_t byte_count = *reader.read_bytes(buffer)) hash.update(ByteView(buffer).first(byte_count));
  return hash.finish();
}

Result<std::size_t> GeneratedContentReader::read_bytes(MutableByteView buffer) {
  const std::size_t byte_count = std::min<std::uint64_t>(buffer.size(), size_ - offset_);
  generate_content(content_seed_, offset_, buffer.first(byte_count));
  offset_ += byte_count;
  return byte_count;
}

}  // namespace crossflow
