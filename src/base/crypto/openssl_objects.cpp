#include "base/crypto/openssl_objects.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/provider.h>

namespace crossflow {
namespace {

OpensslPointer<BIO> open_text(std::string_view text) {
  return own_object(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

/// Replaces the default callback, which prompts on the terminal.
int refuse_passphrase(char*, int, int, void*) { return -1; }

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

OpensslPointer<EVP_PKEY> generate_key() { return own_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")); }

Result<OpensslPointer<EVP_PKEY>> parse_public_key_pem(std::string_view pem) {
  OpensslPointer<EVP_PKEY> key(PEM_read_bio_PUBKEY(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
  if (!key) return make_error(ErrorCode::InvalidArgument, "not a PEM public key ({})", take_openssl_error());
  return key;
}

Result<OpensslPointer<X509>> parse_certificate_pem(std::string_view pem) {
  OpensslPointer<X509> certificate(PEM_read_bio_X509(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
  if (!certificate) return make_error(ErrorCode::InvalidArgument, "not a PEM certificate ({})", take_openssl_error());
  return certificate;
}

Result<OpensslPointer<X509>> parse_certificate_fields(std::string_view pem) {
  static OSSL_LIB_CTX* const kContextWithoutDecoders = [] {
    OSSL_LIB_CTX* const context = OSSL_LIB_CTX_new();
    CROSSFLOW_CHECK(context != nullptr && OSSL_PROVIDER_load(context, "null") != nullptr);
    return context;
  }();
  X509* certificate = own_object(X509_new_ex(kContextWithoutDecoders, nullptr)).release();
  const bool is_valid = PEM_read_bio_X509(open_text(pem).get(), &certificate, refuse_passphrase, nullptr) != nullptr;
  OpensslPointer<X509> owner(certificate);  // Some failures have freed it and set it to null.
  if (!is_valid) return make_error(ErrorCode::InvalidArgument, "not a PEM certificate ({})", take_openssl_error());
  return owner;
}

Result<std::vector<Bytes>> parse_certificates_pem(std::string_view pem) {
  const auto input = open_text(pem);
  std::vector<Bytes> certificates;
  ERR_clear_error();
  while (const OpensslPointer<X509> certificate{PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)})
    certificates.push_back(encode_certificate(*certificate));
  const bool has_ended = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (has_ended && !certificates.empty()) return certificates;
  return make_error(ErrorCode::InvalidArgument, "not a PEM certificate ({})", reason);
}

Bytes encode_certificate(const X509& certificate) {
  Bytes encoded(i2d_X509(&certificate, nullptr));
  std::uint8_t* position = encoded.data();
  CROSSFLOW_CHECK(i2d_X509(&certificate, &position) > 0);
  return encoded;
}

Result<OpensslPointer<EVP_PKEY>> parse_private_key_pem(std::string_view pem) {
  OpensslPointer<EVP_PKEY> key(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
  if (!key) {
    return make_error(ErrorCode::InvalidArgument, "not an unencrypted PEM private key ({})", take_openssl_error());
  }
  return key;
}

std::string format_certificate_pem(const X509& certificate) {
  const auto bio = own_object(BIO_new(BIO_s_mem()));
  CROSSFLOW_CHECK(PEM_write_bio_X509(bio.get(), &certificate) == 1);
  return std::string(as_string_view(drain_memory_bio(*bio)));
}

std::string format_private_key_pem(const EVP_PKEY& key) {
  const auto bio = own_object(BIO_new(BIO_s_mem()));
  CROSSFLOW_CHECK(PEM_write_bio_PrivateKey(bio.get(), &key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return std::string(as_string_view(drain_memory_bio(*bio)));
}

Result<> check_key_pair(const X509& certificate, const EVP_PKEY& private_key) {
  if (X509_check_private_key(&certificate, &private_key) != 1) {
    return make_error(ErrorCode::InvalidArgument, "the private key does not match the certificate ({})",
                      take_openssl_error());
  }
  char group_name[32];
  if (EVP_PKEY_get_group_name(&private_key, group_name, sizeof group_name, nullptr) != 1 ||
      std::string_view(group_name) != SN_X9_62_prime256v1) {
    return make_error(ErrorCode::InvalidArgument, "the private key is not a P-256 key");
  }
  return {};
}

Bytes drain_memory_bio(BIO& bio) {
  Bytes bytes(BIO_ctrl_pending(&bio));
  const int size = static_cast<int>(bytes.size());
  CROSSFLOW_CHECK(size == 0 || BIO_read(&bio, bytes.data(), size) == size);
  return bytes;
}

}  // namespace crossflow
