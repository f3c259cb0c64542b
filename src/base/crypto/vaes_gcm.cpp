// The algorithm is that of NIST SP 800-38D. GHASH is computed as POLYVAL, as in appendix A of RFC 8452. No branch or
// address depends on a key or a message's content.
#include "base/crypto/vaes_gcm.hpp"

#if defined(__x86_64__)
#include "base/crypto/vaes_primitives.hpp"

namespace crossflow {
namespace {

using namespace vaes;

/// Returns the POLYVAL key that yields GHASH on blocks in reversed byte order.
CROSSFLOW_VAES_TARGET __m128i derive_hash_key(const AesKey& key) {
  __m256i zeros[1]{};
  key.encrypt_blocks(zeros);
  const __m128i hash_key = _mm256_castsi256_si128(reverse_blocks(zeros[0]));
  const __m128i carry_mask = _mm_srai_epi32(_mm_shuffle_epi32(hash_key, 0xff), 31);
  return _mm_slli_epi64(hash_key, 1) ^ _mm_slli_si128(_mm_srli_epi64(hash_key, 63), 8) ^
         (carry_mask & _mm_set_epi64x(kPolynomial, 1));
}

/// Returns GHASH's last block, in reversed byte order.
__m128i make_bit_counts(ByteView associated, ByteView text) {
  return _mm_set_epi64x(8 * std::ssize(associated), 8 * std::ssize(text));
}

class VaesCipher final : public PacketCipher {
 public:
  CROSSFLOW_VAES_TARGET explicit VaesCipher(const PacketKey& key)
      : key_(key.key.data()), hash_key_(derive_hash_key(key_)) {
    std::memcpy(&iv_, key.iv.data(), key.iv.size());
  }
  ~VaesCipher() override { OPENSSL_cleanse(&iv_, sizeof iv_); }

  CROSSFLOW_VAES_TARGET void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext,
                                  std::uint8_t* output) override {
    if (is_symbol_packet(associated, plaintext.size())) {
      return store_block(output + plaintext.size(),
                         transform_symbol_packet</*IsSealing=*/true>(packet_number, associated, plaintext, output));
    }
    const __m128i tag_mask = apply_key_stream(packet_number, plaintext, output);
    store_block(output + plaintext.size(), tag_mask ^ hash_message(associated, {output, plaintext.size()}));
  }

  CROSSFLOW_VAES_TARGET bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed,
                                  std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const ByteView ciphertext = sealed.first(sealed.size() - kPacketTagBytes);
    __m128i difference = load_block(sealed.last(kPacketTagBytes).data());
    if (is_symbol_packet(associated, ciphertext.size())) {
      difference ^= transform_symbol_packet</*IsSealing=*/false>(packet_number, associated, ciphertext, output);
    } else {
      difference ^= hash_message(associated, ciphertext);
      difference ^= apply_key_stream(packet_number, ciphertext, output);
    }
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  /// True for the shape of nearly every packet: a header of three blocks, and a symbol as the associated data.
  static bool is_symbol_packet(ByteView associated, std::size_t text_bytes) {
    return text_bytes > 2 * kBlockBytes && text_bytes <= 3 * kBlockBytes && associated.size() % (2 * kVectorBytes) == 0;
  }

  /// Returns the tag. Unlike the general path, it keeps the text in registers, so AES runs beside the hash.
  template <bool IsSealing>
  [[gnu::always_inline]] CROSSFLOW_VAES_TARGET __m128i transform_symbol_packet(std::uint64_t packet_number,
                                                                               ByteView associated, ByteView input,
                                                                               std::uint8_t* output) const {
    const __m256i nonces = make_nonces(packet_number);
    __m256i stream[] = {reverse_blocks(nonces ^ _mm256_set_epi32(0, 0, 0, 3, 0, 0, 0, 2)),
                        reverse_blocks(nonces ^ _mm256_set_epi32(0, 0, 0, 1, 0, 0, 0, 4))};
    key_.encrypt_blocks(stream);
    // The last 16 bytes overlap the second block. A shuffle index with its highest bit set selects zero.
    const auto overlap_bytes = static_cast<char>(3 * kBlockBytes - input.size());
    const __m128i indexes = _mm_set_epi64x(0x0f0e0d0c0b0a0908, 0x0706050403020100);
    const __m256i head_input = load_vector(input.data());
    const __m128i tail_input = load_block(input.last(kBlockBytes).data());

    __m256i hash{};
    ByteView bytes = associated;
    for (; bytes.size() >= kChunkBytes; bytes = bytes.subspan(kChunkBytes))
      hash = hash_key_.hash_chunk</*IsReversed=*/true>(hash, bytes.first(kChunkBytes));

    const __m256i head_output = head_input ^ stream[0];
    const __m128i tail_output = tail_input ^ _mm_shuffle_epi8(_mm256_castsi256_si128(stream[1]),
                                                              _mm_sub_epi8(indexes, _mm_set1_epi8(overlap_bytes)));
    store_block(output + input.size() - kBlockBytes, tail_output);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output), head_output);
    const __m128i reversed_tail =
        _mm_shuffle_epi8(IsSealing ? tail_output : tail_input,
                         _mm_adds_epu8(_mm_sub_epi8(_mm_set1_epi8(0x7f), indexes), _mm_set1_epi8(overlap_bytes)));

    ProductSum sum;
    std::size_t power_index = kPowerCount - 2;
    hash_key_.add_products(sum, _mm256_set_m128i(make_bit_counts(associated, input), reversed_tail), power_index);
    __m256i blocks = reverse_blocks(IsSealing ? head_output : head_input);
    for (; !bytes.empty(); bytes = bytes.first(bytes.size() - kVectorBytes)) {
      hash_key_.add_products(sum, blocks, power_index -= 2);
      blocks = reverse_blocks(load_vector(bytes.last(kVectorBytes).data()));
    }
    hash_key_.add_products(sum, hash ^ blocks, power_index - 2);
    return _mm256_castsi256_si128(reverse_blocks(sum.reduce_sum())) ^ _mm256_extracti128_si256(stream[1], 1);
  }

  /// Returns two counter blocks with the count 0, in reversed byte order.
  [[nodiscard, gnu::always_inline]] CROSSFLOW_VAES_TARGET __m256i make_nonces(std::uint64_t packet_number) const {
    const __m128i number = _mm_slli_si128(_mm_cvtsi64_si128(static_cast<long long>(packet_number)), 4);
    return reverse_blocks(_mm256_broadcastsi128_si256(iv_)) ^ _mm256_broadcastsi128_si256(number);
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
    key_.encrypt_blocks(vectors);
  }

  /// Returns the key stream's first block, which encrypts the tag. The next three suffice for a data packet's header.
  CROSSFLOW_VAES_TARGET __m128i apply_key_stream(std::uint64_t packet_number, ByteView input,
                                                 std::uint8_t* output) const {
    __m256i counters = make_nonces(packet_number) ^ _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 1);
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

  [[nodiscard]] CROSSFLOW_VAES_TARGET __m128i hash_message(ByteView associated, ByteView ciphertext) const {
    __m256i hash{};
    for (ByteView bytes : {associated, ciphertext}) {
      for (; bytes.size() >= kChunkBytes; bytes = bytes.subspan(kChunkBytes))
        hash = hash_key_.hash_chunk</*IsReversed=*/true>(hash, bytes.first(kChunkBytes));
      if (!bytes.empty()) hash = hash_key_.hash_chunk</*IsReversed=*/true>(hash, bytes);
    }
    const __m256i bit_counts = _mm256_zextsi128_si256(make_bit_counts(associated, ciphertext));
    return _mm256_castsi256_si128(reverse_blocks(hash_key_.multiply_block(hash ^ bit_counts)));
  }

  const AesKey key_;
  const PolyvalKey hash_key_;
  __m128i iv_{};
};

}  // namespace

std::unique_ptr<PacketCipher> make_vaes_cipher(const PacketKey& key) {
  return is_supported() ? std::make_unique<VaesCipher>(key) : nullptr;
}

}  // namespace crossflow
#endif
