// AES-256 and POLYVAL on two blocks at a time, for x86-64. No branch or address depends on a key or a message's
// content.
#pragma once

#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include <cstring>

#include "base/core/bytes.hpp"

#define CROSSFLOW_VAES_TARGET [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace crossflow::vaes {

inline constexpr std::size_t kBlockBytes = 16;
inline constexpr std::size_t kVectorBytes = 32;
inline constexpr std::size_t kRoundCount = 14;
/// POLYVAL reduces once for this many blocks.
inline constexpr std::size_t kPowerCount = 16;
inline constexpr std::size_t kChunkBytes = kPowerCount * kBlockBytes;
/// The upper half of POLYVAL's polynomial, x^128 + x^127 + x^126 + x^121 + 1.
inline constexpr auto kPolynomial = static_cast<long long>(0xc2ULL << 56);

inline __m128i load_block(const void* address) { return _mm_loadu_si128(static_cast<const __m128i*>(address)); }
inline void store_block(void* address, __m128i block) { _mm_storeu_si128(static_cast<__m128i*>(address), block); }

CROSSFLOW_VAES_TARGET inline __m256i load_vector(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

/// `bytes` has at most kVectorBytes.
CROSSFLOW_VAES_TARGET inline __m256i load_padded_vector(ByteView bytes) {
  if (bytes.size() == kVectorBytes) return load_vector(bytes.data());
  __m256i vector{};
  std::memcpy(&vector, bytes.data(), bytes.size());
  return vector;
}

CROSSFLOW_VAES_TARGET inline __m256i reverse_blocks(__m256i blocks) {
  return _mm256_shuffle_epi8(blocks,
                             _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f)));
}

CROSSFLOW_VAES_TARGET inline __m256i swap_halves(__m256i blocks) { return _mm256_shuffle_epi32(blocks, 0x4e); }

/// A sum of products of two blocks each, in the three unreduced parts of Karatsuba's method.
struct ProductSum {
  __m256i low{}, middle{}, high{};

  /// Both halves of each block of `folded_factors` are the XOR of the halves of `factors`.
  CROSSFLOW_VAES_TARGET void add_products(__m256i blocks, __m256i factors, __m256i folded_factors) {
    low ^= _mm256_clmulepi64_epi128(blocks, factors, 0x00);
    high ^= _mm256_clmulepi64_epi128(blocks, factors, 0x11);
    middle ^= _mm256_clmulepi64_epi128(blocks ^ swap_halves(blocks), folded_factors, 0x00);
    // GCC would otherwise postpone the sums, and keep the products on the stack.
    asm("" : "+x"(low), "+x"(middle), "+x"(high));
  }

  /// Returns the sum times x^-128 in the lower block, and zero in the upper one.
  [[nodiscard]] CROSSFLOW_VAES_TARGET __m256i reduce_sum() const {
    const __m256i polynomial = _mm256_set1_epi64x(kPolynomial);
    const __m256i carry = middle ^ low ^ high ^ swap_halves(low) ^ _mm256_clmulepi64_epi128(low, polynomial, 0x00);
    const __m256i sums = high ^ swap_halves(carry) ^ _mm256_clmulepi64_epi128(carry, polynomial, 0x00);
    return _mm256_zextsi128_si256(_mm256_castsi256_si128(sums) ^ _mm256_extracti128_si256(sums, 1));
  }
};

/// `word` has the same 32 bits four times.
inline __m128i make_round_key(__m128i earlier_key, __m128i word) {
  earlier_key ^= _mm_slli_si128(earlier_key, 4);
  return earlier_key ^ _mm_slli_si128(earlier_key, 8) ^ word;
}

inline void xor_bytes(const std::uint8_t* input, const std::uint8_t* key_stream, std::size_t size,
                      std::uint8_t* output) {
  std::size_t offset = 0;
  for (; offset + kBlockBytes <= size; offset += kBlockBytes)
    store_block(output + offset, load_block(input + offset) ^ load_block(key_stream + offset));
  for (; offset < size; ++offset) output[offset] = input[offset] ^ key_stream[offset];
}

class AesKey {
 public:
  /// `key` has 32 bytes.
  CROSSFLOW_VAES_TARGET explicit AesKey(const void* key) {
    std::memcpy(round_keys_, key, 2 * kBlockBytes);
    for (std::size_t round = 2; round <= kRoundCount; ++round) {
      const __m128i words = _mm_aeskeygenassist_si128(round_keys_[round - 1], 0);
      const __m128i word = round % 2 == 0 ? _mm_shuffle_epi32(words, 0xff) ^ _mm_set1_epi32(1 << (round / 2 - 1))
                                          : _mm_shuffle_epi32(words, 0xaa);
      round_keys_[round] = make_round_key(round_keys_[round - 2], word);
    }
  }
  ~AesKey() { OPENSSL_cleanse(this, sizeof *this); }

  template <std::size_t Count>
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET void encrypt_blocks(__m256i (&vectors)[Count]) const {
#pragma GCC unroll 16
    for (std::size_t round = 0; round <= kRoundCount; ++round) {
      const __m256i key = _mm256_broadcastsi128_si256(round_keys_[round]);
#pragma GCC unroll 8
      for (__m256i& vector : vectors) {
        vector = round == 0            ? vector ^ key
                 : round < kRoundCount ? _mm256_aesenc_epi128(vector, key)
                                       : _mm256_aesenclast_epi128(vector, key);
      }
    }
  }

 private:
  __m128i round_keys_[kRoundCount + 1];
};

class PolyvalKey {
 public:
  CROSSFLOW_VAES_TARGET explicit PolyvalKey(__m128i key) {
    __m256i power = _mm256_zextsi128_si256(key);
    for (std::size_t index = kPowerCount; index-- > 0; power = multiply_block(power)) {
      powers_[index] = _mm256_castsi256_si128(power);
      folded_powers_[index] = _mm256_castsi256_si128(power ^ swap_halves(power));
    }
  }
  ~PolyvalKey() { OPENSSL_cleanse(this, sizeof *this); }

  /// `bytes` has 1 to kPowerCount blocks, of which the last is padded with zeros. Only the last product waits for
  /// `hash`. With IsReversed, the bytes of each block are reversed first.
  template <bool IsReversed>
  [[nodiscard, gnu::always_inline]] CROSSFLOW_VAES_TARGET __m256i hash_chunk(__m256i hash, ByteView bytes) const {
    const std::size_t first_index = kPowerCount - (bytes.size() + kBlockBytes - 1) / kBlockBytes;
    std::size_t vector_index = (bytes.size() - 1) / kVectorBytes;
    __m256i blocks = load_padded_vector(bytes.subspan(vector_index * kVectorBytes));
    ProductSum sum;
#pragma GCC unroll 8
    for (; vector_index > 0; blocks = load_vector(&bytes[--vector_index * kVectorBytes]))
      add_products(sum, IsReversed ? reverse_blocks(blocks) : blocks, first_index + 2 * vector_index);
    add_products(sum, hash ^ (IsReversed ? reverse_blocks(blocks) : blocks), first_index);
    return sum.reduce_sum();
  }

  /// Returns the product of the key and the lower block of `blocks`.
  [[nodiscard, gnu::always_inline]] CROSSFLOW_VAES_TARGET __m256i multiply_block(__m256i blocks) const {
    ProductSum sum;
    add_products(sum, blocks, kPowerCount - 1);
    return sum.reduce_sum();
  }

  /// Multiplies the lower block by the key to the power of kPowerCount - `power_index`, and the upper one by the next.
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET void add_products(ProductSum& sum, __m256i blocks,
                                                                 std::size_t power_index) const {
    sum.add_products(blocks, load_vector(&powers_[power_index]), load_vector(&folded_powers_[power_index]));
  }

 private:
  /// Of the key, descending to the first. The zeros after it are the factor of a vector's unused block.
  alignas(64) __m128i powers_[kPowerCount + 2]{};
  __m128i folded_powers_[kPowerCount + 2]{};
};

inline bool is_supported() {
  static const bool kIsSupported = [] {
    unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
    constexpr unsigned kMask = bit_VAES | bit_VPCLMULQDQ;
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
           __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ecx & kMask) == kMask;
  }();
  return kIsSupported;
}

}  // namespace crossflow::vaes
