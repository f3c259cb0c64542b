#include "base/crypto/stream_keys.hpp"

#include <boost/endian/conversion.hpp>

#include "base/crypto/hmac.hpp"
#include "base/crypto/key_encapsulation.hpp"

namespace crossflow {
namespace {

SyntheticIv compute_iv(ByteView key, ByteView message) {
  SyntheticIv iv{};
  std::copy_n(compute_hmac(key, as_string_view(message)).begin(), iv.size(), iv.begin());
  iv[0] |= kSyntheticIvFlag;
  return iv;
}

OpensslPointer<EVP_PKEY> load_key(const StreamPrivateKey& key) {
  return own_object(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, key.data(), key.size()));
}

OpensslPointer<EVP_PKEY> load_key(const StreamPublicKey& key) {
  return own_object(EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, key.data(), key.size()));
}

}  // namespace

StreamPrivateKey::~StreamPrivateKey() { OPENSSL_cleanse(data(), size()); }

StreamPublicKey derive_public_key(const StreamPrivateKey& private_key) {
  StreamPublicKey public_key{};
  std::size_t size = public_key.size();
  CROSSFLOW_CHECK(EVP_PKEY_get_raw_public_key(load_key(private_key).get(), public_key.data(), &size) == 1);
  return public_key;
}

Result<TrafficSecret> encapsulate_stream_secret(const StreamPrivateKey& ephemeral_key,
                                                const StreamPublicKey& ground_key) {
  return derive_anonymous_secret(*load_key(ephemeral_key), *load_key(ground_key), /*is_recipient=*/false);
}

Result<TrafficSecret> decapsulate_stream_secret(const StreamPublicKey& ephemeral_key,
                                                const StreamPrivateKey& ground_key) {
  return derive_anonymous_secret(*load_key(ephemeral_key), *load_key(ground_key), /*is_recipient=*/true);
}

StreamKeys::StreamKeys(const TrafficSecret& secret) {
  expand_label(secret, "crossflow cipher", cipher_key_);
  expand_label(secret, "crossflow message iv", message_iv_key_);
  expand_label(secret, "crossflow pieces iv", pieces_iv_key_);
  expand_label(secret, "crossflow hash", hash_key_.key);
}

StreamKeys::~StreamKeys() {
  for (Key* key : {&cipher_key_, &message_iv_key_, &pieces_iv_key_, &hash_key_.key})
    OPENSSL_cleanse(key->data(), key->size());
}

Bytes StreamKeys::seal_message(ByteView plaintext) const {
  const SyntheticIv iv = compute_iv(message_iv_key_, plaintext);
  Bytes sealed(iv.size() + plaintext.size());
  std::ranges::copy(plaintext, std::ranges::copy(iv, sealed.begin()).out);
  apply_keystream(iv, std::array{MutableByteView(sealed).subspan(iv.size())});
  return sealed;
}

Result<Bytes> StreamKeys::open_message(ByteView sealed) const {
  SyntheticIv iv{};
  if (sealed.size() < iv.size())
    return make_error(ErrorCode::Corrupt, "the sealed message has only {} bytes", sealed.size());
  std::copy_n(sealed.begin(), iv.size(), iv.begin());
  Bytes plaintext = to_bytes(sealed.subspan(iv.size()));
  apply_keystream(iv, std::array{MutableByteView(plaintext)});
  if (CRYPTO_memcmp(compute_iv(message_iv_key_, plaintext).data(), iv.data(), iv.size()) == 0) return plaintext;
  return make_error(ErrorCode::Corrupt, "the sealed message does not match its IV");
}

SyntheticIv StreamKeys::encrypt_pieces(std::uint64_t stream_id, std::uint64_t generation_index,
                                       std::span<const MutableByteView> pieces) const {
  constexpr std::size_t kContextBytes = sizeof stream_id + sizeof generation_index;
  Bytes digests(kContextBytes + pieces.size() * kPacketTagBytes);
  boost::endian::store_big_u64(digests.data(), stream_id);
  boost::endian::store_big_u64(digests.data() + sizeof stream_id, generation_index);
  // GMAC serves as a universal hash. Its nonce may repeat, because it encrypts nothing and no tag leaves this function.
  const std::unique_ptr<PacketCipher> hash = make_packet_cipher(hash_key_);
  for (std::size_t index = 0; index < pieces.size(); ++index)
    hash->seal(/*packet_number=*/0, pieces[index], {}, &digests[kContextBytes + index * kPacketTagBytes]);
  const SyntheticIv iv = compute_iv(pieces_iv_key_, digests);
  apply_keystream(iv, pieces);
  return iv;
}

void StreamKeys::apply_keystream(const SyntheticIv& iv, std::span<const MutableByteView> pieces) const {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-CTR", nullptr);
  const auto context = own_object(EVP_CIPHER_CTX_new());
  CROSSFLOW_CHECK(EVP_EncryptInit_ex2(context.get(), cipher, cipher_key_.data(), iv.data(), nullptr) == 1);
  for (const MutableByteView piece : pieces) {
    int size = static_cast<int>(piece.size());
    CROSSFLOW_CHECK(EVP_EncryptUpdate(context.get(), piece.data(), &size, piece.data(), size) == 1);
  }
}

}  // namespace crossflow
