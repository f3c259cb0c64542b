#include "crypto/packet_cipher.hpp"

#include <endian.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <cstring>
#include <optional>

#include "crypto/openssl_objects.hpp"

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // The old names collide with OpenSSL's.
#include <intel-ipsec-mb.h>
#endif

namespace crossflow {
namespace {

using Nonce = decltype(PacketKey::iv);

Nonce make_nonce(Nonce iv, std::uint64_t packet_number) {
  std::uint64_t low_bytes = 0;
  std::uint8_t* const position = iv.data() + iv.size() - sizeof low_bytes;
  std::memcpy(&low_bytes, position, sizeof low_bytes);
  low_bytes ^= htobe64(packet_number);
  std::memcpy(position, &low_bytes, sizeof low_bytes);
  return iv;
}

class OpensslCipher final : public PacketCipher {
 public:
  explicit OpensslCipher(const PacketKey& key) : context_(adopt_object(EVP_CIPHER_CTX_new())), iv_(key.iv) {
    CROSSFLOW_CHECK(EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_gcm(), key.key.data(), nullptr, nullptr) == 1);
  }

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    transform_bytes(/*is_encryption=*/true, packet_number, associated, plaintext, output);
    std::uint8_t* const tag = output + plaintext.size();
    int length = 0;
    CROSSFLOW_CHECK(EVP_EncryptFinal_ex(context_.get(), tag, &length) == 1);
    CROSSFLOW_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kPacketTagBytes, tag) == 1);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const ByteView ciphertext = sealed.first(sealed.size() - kPacketTagBytes);
    transform_bytes(/*is_encryption=*/false, packet_number, associated, ciphertext, output);
    auto* const tag = const_cast<std::uint8_t*>(sealed.data() + ciphertext.size());  // OpenSSL only reads it.
    CROSSFLOW_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kPacketTagBytes, tag) == 1);
    int length = 0;
    return EVP_DecryptFinal_ex(context_.get(), output, &length) == 1;
  }

 private:
  void transform_bytes(bool is_encryption, std::uint64_t packet_number, ByteView associated, ByteView input,
                       std::uint8_t* output) {
    const Nonce nonce = make_nonce(iv_, packet_number);
    CROSSFLOW_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), is_encryption, nullptr) == 1);
    update_context(associated, nullptr);
    update_context(input, output);
  }

  void update_context(ByteView input, std::uint8_t* output) {
    int length = 0;
    CROSSFLOW_CHECK(input.empty() || EVP_CipherUpdate(context_.get(), output, &length, input.data(),
                                                      static_cast<int>(input.size())) == 1);
  }

  OpensslPointer<EVP_CIPHER_CTX> context_;
  Nonce iv_;
};

#ifdef __x86_64__
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

/// A manager is needed only to select the functions for this processor, so its large job queues are freed at once.
std::optional<GcmFunctions> select_gcm_functions() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return std::nullopt;
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  CROSSFLOW_CHECK(manager != nullptr);
  init_mb_mgr_auto(manager.get(), nullptr);
  return GcmFunctions{manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

class IpsecMbCipher final : public PacketCipher {
 public:
  IpsecMbCipher(const PacketKey& key, const GcmFunctions& functions) : functions_(functions), iv_(key.iv) {
    functions_.expand_key(key.key.data(), &key_schedule_);
  }
  ~IpsecMbCipher() override { OPENSSL_cleanse(&key_schedule_, sizeof key_schedule_); }

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    gcm_context_data context;
    functions_.encrypt(&key_schedule_, &context, output, plaintext.data(), plaintext.size(),
                       make_nonce(iv_, packet_number).data(), associated.data(), associated.size(),
                       output + plaintext.size(), kPacketTagBytes);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const std::size_t size = sealed.size() - kPacketTagBytes;
    // The library would return without computing a tag.
    CROSSFLOW_CHECK(size == 0 || output != nullptr);
    gcm_context_data context;
    std::uint8_t tag[kPacketTagBytes];
    functions_.decrypt(&key_schedule_, &context, output, sealed.data(), size, make_nonce(iv_, packet_number).data(),
                       associated.data(), associated.size(), tag, sizeof tag);
    return CRYPTO_memcmp(tag, sealed.data() + size, sizeof tag) == 0;
  }

 private:
  alignas(64) gcm_key_data key_schedule_{};
  GcmFunctions functions_;
  Nonce iv_;
};
#endif

}  // namespace

CipherBackend get_default_cipher_backend() {
  const char* const value = std::getenv("CROSSFLOW_PORTABLE");
  return value != nullptr && std::string_view(value) == "1" ? CipherBackend::Portable : CipherBackend::Fastest;
}

std::unique_ptr<PacketCipher> make_packet_cipher(const PacketKey& key, [[maybe_unused]] CipherBackend backend) {
#ifdef __x86_64__
  if (backend == CipherBackend::Fastest) {
    static const std::optional<GcmFunctions> functions = select_gcm_functions();
    if (functions) return std::make_unique<IpsecMbCipher>(key, *functions);
  }
#endif
  return std::make_unique<OpensslCipher>(key);
}

}  // namespace crossflow
