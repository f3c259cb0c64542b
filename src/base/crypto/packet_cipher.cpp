#include "base/crypto/packet_cipher.hpp"

#include <endian.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <cstdlib>
#include <cstring>
#include <optional>

#include "base/core/error.hpp"
#include "base/crypto/vaes_gcm.hpp"

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // The old names collide with OpenSSL's.
#include <intel-ipsec-mb.h>
#endif

namespace crossflow {
namespace {

using Nonce = decltype(PacketKey::iv);

/// Inlined, because returning the array in registers would stall each packet on overlapping stores.
[[gnu::always_inline]] inline Nonce make_nonce(const Nonce& iv, std::uint64_t packet_number) {
  std::uint64_t low_bytes = 0;
  constexpr std::size_t kOffset = sizeof(Nonce) - sizeof low_bytes;
  std::memcpy(&low_bytes, &iv[kOffset], sizeof low_bytes);
  low_bytes ^= htobe64(packet_number);
  Nonce nonce;
  std::memcpy(nonce.data(), iv.data(), kOffset);
  std::memcpy(&nonce[kOffset], &low_bytes, sizeof low_bytes);
  return nonce;
}

/// AES-256-GCM through OpenSSL's provider-cipher(7) interface. The EVP functions call the same code, but add parameter
/// lookups that are a sixth of the cost of a packet in OpenSSL 3.0 (journal/node-memory-layout.md).
struct ProviderFunctions {
  void* provider_context;
  OSSL_FUNC_cipher_newctx_fn* create_context;
  OSSL_FUNC_cipher_freectx_fn* free_context;
  OSSL_FUNC_cipher_encrypt_init_fn* start_encryption;
  OSSL_FUNC_cipher_decrypt_init_fn* start_decryption;
  OSSL_FUNC_cipher_update_fn* update_context;
  OSSL_FUNC_cipher_final_fn* finish_message;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters;
};

const OSSL_DISPATCH* find_dispatch_table(const EVP_CIPHER* cipher) {
  int is_uncacheable = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(EVP_CIPHER_get0_provider(cipher), OSSL_OP_CIPHER, &is_uncacheable);
       ; ++algorithm) {
    CROSSFLOW_CHECK(algorithm != nullptr && algorithm->algorithm_names != nullptr);
    const std::string names = algorithm->algorithm_names;
    if (EVP_CIPHER_is_a(cipher, names.substr(0, names.find(':')).c_str()) == 1) return algorithm->implementation;
  }
}

const ProviderFunctions& get_provider_functions() {
  // Never freed, because it keeps the provider loaded.
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  CROSSFLOW_CHECK(cipher != nullptr);
  static const OSSL_DISPATCH* const table = find_dispatch_table(cipher);
  const auto find_entry = [](int function_id) {
    const OSSL_DISPATCH* entry = table;
    for (; entry->function_id != function_id; ++entry) CROSSFLOW_CHECK(entry->function_id != 0);
    return entry;
  };
  static const ProviderFunctions functions{
      OSSL_PROVIDER_get0_provider_ctx(EVP_CIPHER_get0_provider(cipher)),
      OSSL_FUNC_cipher_newctx(find_entry(OSSL_FUNC_CIPHER_NEWCTX)),
      OSSL_FUNC_cipher_freectx(find_entry(OSSL_FUNC_CIPHER_FREECTX)),
      OSSL_FUNC_cipher_encrypt_init(find_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT)),
      OSSL_FUNC_cipher_decrypt_init(find_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT)),
      OSSL_FUNC_cipher_update(find_entry(OSSL_FUNC_CIPHER_UPDATE)),
      OSSL_FUNC_cipher_final(find_entry(OSSL_FUNC_CIPHER_FINAL)),
      OSSL_FUNC_cipher_get_ctx_params(find_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS))};
  return functions;
}

class OpensslCipher final : public PacketCipher {
 public:
  OpensslCipher(const PacketKey& key, const ProviderFunctions& functions)
      : functions_(functions),
        context_(functions.create_context(functions.provider_context), functions.free_context),
        iv_(key.iv) {
    CROSSFLOW_CHECK(context_ != nullptr);
    CROSSFLOW_CHECK(functions_.start_encryption(context_.get(), key.key.data(), key.key.size(), nullptr, 0, nullptr) ==
                    1);
  }

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    const Nonce nonce = make_nonce(iv_, packet_number);
    CROSSFLOW_CHECK(functions_.start_encryption(context_.get(), nullptr, 0, nonce.data(), nonce.size(), nullptr) == 1);
    CROSSFLOW_CHECK(transform_message(associated, plaintext, output));
    auto parameters = make_tag_parameters(output + plaintext.size());
    CROSSFLOW_CHECK(functions_.get_parameters(context_.get(), parameters.data()) == 1);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const Nonce nonce = make_nonce(iv_, packet_number);
    // OpenSSL only reads the tag.
    const auto parameters = make_tag_parameters(const_cast<std::uint8_t*>(sealed.last(kPacketTagBytes).data()));
    CROSSFLOW_CHECK(
        functions_.start_decryption(context_.get(), nullptr, 0, nonce.data(), nonce.size(), parameters.data()) == 1);
    return transform_message(associated, sealed.first(sealed.size() - kPacketTagBytes), output);
  }

 private:
  static std::array<OSSL_PARAM, 2> make_tag_parameters(std::uint8_t* tag) {
    return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kPacketTagBytes), OSSL_PARAM_END}};
  }

  /// Returns false if a decrypted message does not match its tag.
  bool transform_message(ByteView associated, ByteView input, std::uint8_t* output) {
    update_context(associated, nullptr);
    update_context(input, output);
    std::size_t length = 0;
    return functions_.finish_message(context_.get(), nullptr, &length, 0) == 1;
  }

  void update_context(ByteView input, std::uint8_t* output) {
    std::size_t length = 0;
    CROSSFLOW_CHECK(input.empty() || functions_.update_context(context_.get(), output, &length, input.size(),
                                                               input.data(), input.size()) == 1);
  }

  const ProviderFunctions& functions_;
  std::unique_ptr<void, OSSL_FUNC_cipher_freectx_fn*> context_;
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

NumberedKey::~NumberedKey() { OPENSSL_cleanse(&key, sizeof key); }

CipherBackend get_default_cipher_backend() {
  static const char* const value = std::getenv("CROSSFLOW_PORTABLE");
  return value != nullptr && std::string_view(value) == "1" ? CipherBackend::Portable : CipherBackend::Fastest;
}

std::unique_ptr<PacketCipher> make_packet_cipher(const PacketKey& key, [[maybe_unused]] CipherBackend backend) {
#ifdef __x86_64__
  if (backend != CipherBackend::Portable) {
    if (backend == CipherBackend::Vaes || !__builtin_cpu_supports("avx512f")) {
      if (std::unique_ptr<PacketCipher> cipher = make_vaes_cipher(key)) return cipher;
    }
    static const std::optional<GcmFunctions> functions = select_gcm_functions();
    if (functions) return std::make_unique<IpsecMbCipher>(key, *functions);
  }
#endif
  return std::make_unique<OpensslCipher>(key, get_provider_functions());
}

}  // namespace crossflow
