#include "base/crypto/key_update.hpp"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <string>
#include <utility>

#include "base/core/error.hpp"

namespace crossflow {

void expand_label(TrafficSecret secret, std::string label, MutableByteView output) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(algorithm), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA2-256";
  std::string prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  CROSSFLOW_CHECK(context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters) == 1);
  OPENSSL_cleanse(secret.data(), secret.size());
}

namespace {

class UpdatingCipher final : public PacketCipher {
 public:
  UpdatingCipher(const TrafficSecret& secret, unsigned packets_per_key_log2)
      : secret_(secret), packets_per_key_log2_(packets_per_key_log2) {
    current_ = derive_cipher(0);
    current_key_ = std::move(next_key_);
  }
  ~UpdatingCipher() override { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    const std::uint64_t key_index = (packet_number & ~kSecondNonceBit) >> packets_per_key_log2_;
    if (key_index != key_index_) {
      CROSSFLOW_CHECK(key_index == key_index_ + 1);
      current_ = derive_cipher(key_index);
      current_key_ = std::move(next_key_);
      key_index_ = key_index;
    }
    current_->seal(packet_number, associated, plaintext, output);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    const std::uint64_t key_index = (packet_number & ~kSecondNonceBit) >> packets_per_key_log2_;
    if (key_index == key_index_) return current_->open(packet_number, associated, sealed, output);
    if (key_index + 1 == key_index_) return previous_ && previous_->open(packet_number, associated, sealed, output);
    if (key_index != key_index_ + 1) return false;
    if (!next_) next_ = derive_cipher(key_index);
    if (!next_->open(packet_number, associated, sealed, output)) return false;
    previous_ = std::exchange(current_, std::move(next_));
    current_key_ = std::move(next_key_);
    key_index_ = key_index;
    return true;
  }

 private:
  /// Sets next_key_ from secret_ and returns its cipher. Replaces secret_ with its successor.
  std::unique_ptr<PacketCipher> derive_cipher(std::uint64_t key_index) {
    next_key_ = std::make_shared<NumberedKey>();
    next_key_->first_number = key_index << packets_per_key_log2_;
    next_key_->end_number = (key_index + 1) << packets_per_key_log2_;
    expand_label(secret_, "quic key", next_key_->key.key);
    expand_label(secret_, "quic iv", next_key_->key.iv);
    expand_label(secret_, "quic ku", secret_);
    return make_packet_cipher(next_key_->key);
  }

  TrafficSecret secret_;  // Of the first key that has no cipher yet.
  unsigned packets_per_key_log2_;
  std::uint64_t key_index_ = 0;  // Of current_.
  std::unique_ptr<PacketCipher> current_;
  std::unique_ptr<PacketCipher> previous_;
  std::unique_ptr<PacketCipher> next_;
  std::shared_ptr<NumberedKey> next_key_;
};

}  // namespace

std::unique_ptr<PacketCipher> make_updating_cipher(const TrafficSecret& secret, unsigned packets_per_key_log2) {
  return std::make_unique<UpdatingCipher>(secret, packets_per_key_log2);
}

}  // namespace crossflow
