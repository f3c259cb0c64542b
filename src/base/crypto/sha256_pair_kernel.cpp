#include "base/crypto/sha256_pair_kernel.hpp"

#if defined(__x86_64__)
#include <cpuid.h>
#include <immintrin.h>

#define CROSSFLOW_SHA_TARGET [[gnu::target("sha,sse4.1")]]

namespace crossflow {
namespace {

constexpr std::uint32_t kRoundConstants[] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

/// The working variables, in the order that SHA256RNDS2 requires.
struct State {
  __m128i abef;
  __m128i cdgh;
};

__m128i load_words(const void* address) { return _mm_loadu_si128(static_cast<const __m128i*>(address)); }
__m128i reverse_words(__m128i words) { return _mm_shuffle_epi32(words, _MM_SHUFFLE(0, 1, 2, 3)); }

State load_state(const std::uint32_t* words) {
  const __m128i abcd = load_words(words);
  const __m128i efgh = load_words(words + 4);
  return {reverse_words(_mm_unpacklo_epi64(abcd, efgh)), reverse_words(_mm_unpackhi_epi64(abcd, efgh))};
}

void store_state(State state, std::uint32_t* words) {
  const __m128i abef = reverse_words(state.abef);
  const __m128i cdgh = reverse_words(state.cdgh);
  _mm_storeu_si128(reinterpret_cast<__m128i*>(words), _mm_unpacklo_epi64(abef, cdgh));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(words + 4), _mm_unpackhi_epi64(abef, cdgh));
}

/// One state is limited by the latency of SHA256RNDS2. The second fills the idle cycles, and shares the schedule.
CROSSFLOW_SHA_TARGET void compress_blocks(std::uint32_t* first_state, std::uint32_t* second_state,
                                          const std::uint8_t* blocks, std::size_t block_count) {
  const __m128i byte_order = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
  State states[] = {load_state(first_state), load_state(second_state)};
  for (; block_count > 0; --block_count, blocks += 64) {
    __builtin_prefetch(blocks + 2048);  // The hardware prefetcher stops at each page boundary.
    const State previous[] = {states[0], states[1]};
    __m128i schedule[4] = {};
#pragma GCC unroll 16
    for (std::size_t group = 0; group < 16; ++group) {
      __m128i& words = schedule[group % 4];
      if (group < 4) {
        words = _mm_shuffle_epi8(load_words(blocks + 16 * group), byte_order);
      } else {
        const __m128i latest = schedule[(group + 3) % 4];
        words = _mm_sha256msg1_epu32(words, schedule[(group + 1) % 4]);
        words = _mm_add_epi32(words, _mm_alignr_epi8(latest, schedule[(group + 2) % 4], 4));
        words = _mm_sha256msg2_epu32(words, latest);
      }
      const __m128i low = _mm_add_epi32(words, load_words(&kRoundConstants[4 * group]));
      for (State& state : states) state.cdgh = _mm_sha256rnds2_epu32(state.cdgh, state.abef, low);
      const __m128i high = _mm_unpackhi_epi64(low, low);
      for (State& state : states) state.abef = _mm_sha256rnds2_epu32(state.abef, state.cdgh, high);
    }
    for (std::size_t index = 0; index < 2; ++index) {
      states[index] = {_mm_add_epi32(states[index].abef, previous[index].abef),
                       _mm_add_epi32(states[index].cdgh, previous[index].cdgh)};
    }
  }
  store_state(states[0], first_state);
  store_state(states[1], second_state);
}

}  // namespace

Sha256PairKernel find_sha256_pair_kernel() {
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(7, 0, &unused, &features, &unused, &unused);
  return (features & bit_SHA) != 0 ? compress_blocks : nullptr;
}

}  // namespace crossflow

#else

crossflow::Sha256PairKernel crossflow::find_sha256_pair_kernel() { return nullptr; }

#endif
