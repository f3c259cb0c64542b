// The algorithm is that of NIST SP 800-38D. GHASH is computed as POLYVAL, as in appendix A of RFC 8452. No branch or
// address depends on a key or a message's content.
#include "base/crypto/vaes_gcm.hpp"

#if defined(__x86_64__)
#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include <cstring>

#define CROSSFLOW_VAES_TARGET [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace crossflow {
namespace {

constexpr std::size_t kBlockBytes = 16;
constexpr std::size_t kVectorBytes = 32;
constexpr std::size_t kRoundCount = 14;
/// GHASH reduces once for this many blocks.
constexpr std::size_t kPowerCount = 16;
/// The upper half of POLYVAL's polynomial, x^128 + x^127 + x^126 + x^121 + 1.
constexpr auto kPolynomial = static_cast<long long>(0xc2ULL << 56);

__m128i load_block(const void* address) { return _mm_loadu_si128(static_cast<const __m128i*>(address)); }
void store_block(void* address, __m128i block) { _mm_storeu_si128(static_cast<__m128i*>(address), block); }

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
__m128i make_round_key(__m128i earlier_key, __m128i word) {
  earlier_key ^= _mm_slli_si128(earlier_key, 4);
  return earlier_key ^ _mm_slli_si128(earlier_key, 8) ^ word;
}

void xor_bytes(const std::uint8_t* input, const std::uint8_t* key_stream, std::size_t size, std::uint8_t* output) {
  std::size_t offset = 0;
  for (; offset + kBlockBytes <= size; offset += kBlockBytes)
    store_block(output + offset, load_block(input + offset) ^ load_block(key_stream + offset));
  for (; offset < size; ++offset) output[offset] = input[offset] ^ key_stream[offset];
}

class VaesCipher final : public PacketCipher {
 public:
  CROSSFLOW_VAES_TARGET explicit VaesCipher(const PacketKey& key) {
    std::memcpy(&state_.iv, key.iv.data(), key.iv.size());
    std::memcpy(state_.round_keys, key.key.data(), key.key.size());
    for (std::size_t round = 2; round <= kRoundCount; ++round) {
      const __m128i words = _mm_aeskeygenassist_si128(state_.round_keys[round - 1], 0);
      const __m128i word = round % 2 == 0 ? _mm_shuffle_epi32(words, 0xff) ^ _mm_set1_epi32(1 << (round / 2 - 1))
                                          : _mm_shuffle_epi32(words, 0xaa);
      state_.round_keys[round] = make_round_key(state_.round_keys[round - 2], word);
    }
    __m256i zeros[1]{};
    encrypt_blocks(zeros);
    const __m128i hash_key = _mm256_castsi256_si128(reverse_blocks(zeros[0]));
    const __m128i carry_mask = _mm_srai_epi32(_mm_shuffle_epi32(hash_key, 0xff), 31);
    const __m256i factor =
        _mm256_zextsi128_si256(_mm_slli_epi64(hash_key, 1) ^ _mm_slli_si128(_mm_srli_epi64(hash_key, 63), 8) ^
                               (carry_mask & _mm_set_epi64x(kPolynomial, 1)));
    __m256i power = factor;
    for (std::size_t index = kPowerCount; index-- > 0;) {
      state_.powers[index] = _mm256_castsi256_si128(power);
      state_.folded_powers[index] = _mm256_castsi256_si128(power ^ swap_halves(power));
      ProductSum product;
      product.add_products(power, factor, factor ^ swap_halves(factor));
      power = product.reduce_sum();
    }
  }
  ~VaesCipher() override { OPENSSL_cleanse(&state_, sizeof state_); }

  CROSSFLOW_VAES_TARGET void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext,
                                  std::uint8_t* output) override {
    const __m128i tag_mask = apply_key_stream(packet_number, plaintext, output);
    store_block(output + plaintext.size(), tag_mask ^ hash_message(associated, {output, plaintext.size()}));
  }

  CROSSFLOW_VAES_TARGET bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed,
                                  std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const ByteView ciphertext = sealed.first(sealed.size() - kPacketTagBytes);
    __m128i difference = hash_message(associated, ciphertext) ^ load_block(sealed.last(kPacketTagBytes).data());
    difference ^= apply_key_stream(packet_number, ciphertext, output);
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  template <std::size_t Count>
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET void encrypt_blocks(__m256i (&vectors)[Count]) const {
#pragma GCC unroll 16
    for (std::size_t round = 0; round <= kRoundCount; ++round) {
      const __m256i key = _mm256_broadcastsi128_si256(state_.round_keys[round]);
#pragma GCC unroll 4
      for (__m256i& vector : vectors) {
        vector = round == 0            ? vector ^ key
                 : round < kRoundCount ? _mm256_aesenc_epi128(vector, key)
                                       : _mm256_aesenclast_epi128(vector, key);
      }
    }
  }

  /// `counters` has the next two counter blocks in reversed byte order.
  template <std::size_t Count>
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET void make_key_stream(__m256i& counters,
                                                                    __m256i (&vectors)[Count]) const {
#pragma GCC unroll 4
    for (__m256i& vector : vectors) {
      vector = reverse_blocks(counters);
      counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
    }
    encrypt_blocks(vectors);
  }

  /// Returns the key stream's first block, which encrypts the tag. The next three suffice for a data packet's header.
  CROSSFLOW_VAES_TARGET __m128i apply_key_stream(std::uint64_t packet_number, ByteView input,
                                                 std::uint8_t* output) const {
    const __m128i number = _mm_slli_si128(_mm_cvtsi64_si128(static_cast<long long>(packet_number)), 4);
    __m256i counters = reverse_blocks(_mm256_broadcastsi128_si256(state_.iv)) ^ _mm256_broadcastsi128_si256(number) ^
                       _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 1);
    __m256i head[2];
    make_key_stream(counters, head);
    std::size_t offset = std::min(input.size(), sizeof head - kBlockBytes);
    xor_bytes(input.data(), reinterpret_cast<const std::uint8_t*>(head) + kBlockBytes, offset, output);
    for (__m256i stream[4]; offset < input.size(); offset += sizeof stream) {
      make_key_stream(counters, stream);
      xor_bytes(&input[offset], reinterpret_cast<const std::uint8_t*>(stream),
                std::min(sizeof stream, input.size() - offset), output + offset);
    }
    return _mm256_castsi256_si128(head[0]);
  }

  /// `bytes` has 1 to kPowerCount blocks, of which the last is padded with zeros. Only the last product waits for
  /// `hash`.
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET __m256i hash_chunk(__m256i hash, ByteView bytes) const {
    const std::size_t first_index = kPowerCount - (bytes.size() + kBlockBytes - 1) / kBlockBytes;
    std::size_t vector_index = (bytes.size() - 1) / kVectorBytes;
    __m256i blocks = load_padded_vector(bytes.subspan(vector_index * kVectorBytes));
    ProductSum sum;
#pragma GCC unroll 8
    for (; vector_index > 0; blocks = load_vector(&bytes[--vector_index * kVectorBytes]))
      add_products(sum, reverse_blocks(blocks), first_index + 2 * vector_index);
    add_products(sum, hash ^ reverse_blocks(blocks), first_index);
    return sum.reduce_sum();
  }

  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET void add_products(ProductSum& sum, __m256i blocks,
                                                                 std::size_t power_index) const {
    sum.add_products(blocks, load_vector(&state_.powers[power_index]), load_vector(&state_.folded_powers[power_index]));
  }

  [[nodiscard]] CROSSFLOW_VAES_TARGET __m128i hash_message(ByteView associated, ByteView ciphertext) const {
    constexpr std::size_t kChunkBytes = kPowerCount * kBlockBytes;
    __m256i hash{};
    for (ByteView bytes : {associated, ciphertext}) {
      for (; bytes.size() >= kChunkBytes; bytes = bytes.subspan(kChunkBytes))
        hash = hash_chunk(hash, bytes.first(kChunkBytes));
      if (!bytes.empty()) hash = hash_chunk(hash, bytes);
    }
    const __m256i bit_counts = _mm256_set_epi64x(0, 0, 8 * std::ssize(associated), 8 * std::ssize(ciphertext));
    ProductSum sum;
    add_products(sum, hash ^ bit_counts, kPowerCount - 1);
    return _mm256_castsi256_si128(reverse_blocks(sum.reduce_sum()));
  }

  struct alignas(64) State {
    __m128i round_keys[kRoundCount + 1];
    __m128i iv;
    /// Of the hash key, descending to the first. The zeros after it are the factor of a vector's unused block.
    __m128i powers[kPowerCount + 2];
    __m128i folded_powers[kPowerCount + 2];
  } state_{};
};

bool has_vector_instructions() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  constexpr unsigned kMask = bit_VAES | bit_VPCLMULQDQ;
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ecx & kMask) == kMask;
}

}  // namespace

std::unique_ptr<PacketCipher> make_vaes_cipher(const PacketKey& key) {
  static const bool is_supported = has_vector_instructions();
  return is_supported ? std::make_unique<VaesCipher>(key) : nullptr;
}

}  // namespace crossflow
#endif
