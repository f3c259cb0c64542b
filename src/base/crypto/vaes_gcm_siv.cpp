// The algorithm is that of RFC 8452, sections 4 and 5, without additional data.
#include "base/crypto/vaes_gcm_siv.hpp"

#if defined(__x86_64__)
#include "base/crypto/vaes_primitives.hpp"

namespace crossflow {
namespace {

using namespace vaes;

/// The key of POLYVAL, and then that of AES.
struct DerivedKeys {
  CROSSFLOW_VAES_TARGET DerivedKeys(const SivKey& key, __m128i nonce) {
    __m256i vectors[3];
    for (int index = 0; index < 3; ++index) {
      vectors[index] = _mm256_broadcastsi128_si256(_mm_slli_si128(nonce, 4)) ^
                       _mm256_set_epi32(0, 0, 0, 2 * index + 1, 0, 0, 0, 2 * index);
    }
    AesKey(key.data()).encrypt_blocks(vectors);
    for (int index = 0; index < 3; ++index)  // The first 8 bytes of each block.
      blocks[index] = _mm256_castsi256_si128(_mm256_permute4x64_epi64(vectors[index], 0x08));
  }
  ~DerivedKeys() { OPENSSL_cleanse(blocks, sizeof blocks); }

  __m128i blocks[3];
};

/// The keys of one nonce.
class MessageCipher {
 public:
  CROSSFLOW_VAES_TARGET MessageCipher(const SivKey& key, const SivNonce& nonce)
      : MessageCipher(DerivedKeys(key, load_nonce(nonce)), load_nonce(nonce)) {}

  [[nodiscard]] CROSSFLOW_VAES_TARGET SivTag compute_tag(std::span<const MutableByteView> pieces) const {
    __m256i hash{};
    std::uint8_t chunk[kChunkBytes];  // Joins the end of a piece and the start of the next.
    std::size_t total_size = 0;
    for (ByteView piece : pieces) {
      while (!piece.empty()) {
        const std::size_t offset = total_size % kChunkBytes;
        const std::size_t size = std::min(piece.size(), kChunkBytes - offset);
        if (size < kChunkBytes) std::memcpy(chunk + offset, piece.data(), size);
        if (offset + size == kChunkBytes)
          hash = hash_key_.hash_chunk</*IsReversed=*/false>(hash, {offset == 0 ? piece.data() : chunk, kChunkBytes});
        piece = piece.subspan(size);
        total_size += size;
      }
    }
    if (const std::size_t size = total_size % kChunkBytes; size > 0)
      hash = hash_key_.hash_chunk</*IsReversed=*/false>(hash, {chunk, size});
    hash = hash_key_.multiply_block(hash ^ _mm256_set_epi64x(0, 0, static_cast<long long>(8 * total_size), 0));
    __m256i vectors[]{_mm256_zextsi128_si256((_mm256_castsi256_si128(hash) ^ nonce_) & ~get_top_bit())};
    key_.encrypt_blocks(vectors);
    SivTag tag{};
    store_block(tag.data(), _mm256_castsi256_si128(vectors[0]));
    return tag;
  }

  CROSSFLOW_VAES_TARGET void apply_key_stream(const SivTag& tag, std::span<const MutableByteView> pieces) const {
    // Only the first 32 bits count, and they wrap around.
    __m256i counters = _mm256_add_epi32(_mm256_broadcastsi128_si256(load_block(tag.data()) | get_top_bit()),
                                        _mm256_set_epi32(0, 0, 0, 1, 0, 0, 0, 0));
    std::uint8_t key_stream[kChunkBytes];
    std::size_t offset = kChunkBytes;  // Of the first unused byte in key_stream.
    for (MutableByteView piece : pieces) {
      for (std::size_t size = 0; !piece.empty(); piece = piece.subspan(size)) {
        if (offset == kChunkBytes) {
          const bool is_whole = piece.size() >= kChunkBytes;
          __m256i vectors[kChunkBytes / kVectorBytes];
#pragma GCC unroll 8
          for (__m256i& vector : vectors) {
            vector = counters;
            counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
          }
          key_.encrypt_blocks(vectors);
          auto* output = reinterpret_cast<__m256i*>(is_whole ? piece.data() : key_stream);
#pragma GCC unroll 8
          for (const __m256i& vector : vectors) {
            _mm256_storeu_si256(output, is_whole ? vector ^ load_vector(output) : vector);
            ++output;
          }
          size = kChunkBytes;
          if (is_whole) continue;
          offset = 0;
        }
        size = std::min(piece.size(), kChunkBytes - offset);
        xor_bytes(piece.data(), key_stream + offset, size, piece.data());
        offset += size;
      }
    }
  }

 private:
  CROSSFLOW_VAES_TARGET MessageCipher(const DerivedKeys& keys, __m128i nonce)
      : hash_key_(keys.blocks[0]), key_(&keys.blocks[1]), nonce_(nonce) {}

  static __m128i get_top_bit() { return _mm_set_epi32(INT32_MIN, 0, 0, 0); }
  static __m128i load_nonce(const SivNonce& nonce) {
    __m128i block{};
    std::memcpy(&block, nonce.data(), nonce.size());
    return block;
  }

  const PolyvalKey hash_key_;
  const AesKey key_;
  const __m128i nonce_;
};

}  // namespace

std::optional<SivTag> encrypt_vaes_gcm_siv(const SivKey& key, const SivNonce& nonce,
                                           std::span<const MutableByteView> pieces) {
  if (!is_supported()) return std::nullopt;
  const MessageCipher cipher(key, nonce);
  const SivTag tag = cipher.compute_tag(pieces);
  cipher.apply_key_stream(tag, pieces);
  return tag;
}

std::optional<bool> decrypt_vaes_gcm_siv(const SivKey& key, const SivNonce& nonce, const SivTag& tag,
                                         std::span<const MutableByteView> pieces) {
  if (!is_supported()) return std::nullopt;
  const MessageCipher cipher(key, nonce);
  cipher.apply_key_stream(tag, pieces);
  if (CRYPTO_memcmp(cipher.compute_tag(pieces).data(), tag.data(), tag.size()) == 0) return true;
  cipher.apply_key_stream(tag, pieces);  // Restores the ciphertext.
  return false;
}

}  // namespace crossflow
#endif
