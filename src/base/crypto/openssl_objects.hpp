// Ownership and PEM conversion of OpenSSL objects. Internal to this module.
#pragma once

#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.hpp"

namespace crossflow {

struct OpensslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(EVP_PKEY_CTX* object) const { EVP_PKEY_CTX_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE* object) const { X509_STORE_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename Object>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter>;

/// Takes the result of a call that fails only without memory or without an algorithm that the protocol requires.
template <typename Object>
OpensslPointer<Object> own_object(Object* object) {
  CROSSFLOW_CHECK(object != nullptr);
  return OpensslPointer<Object>(object);
}

/// Returns the reason of the first entry of this thread's error queue, and clears the queue.
std::string take_openssl_error();

/// Returns a P-256 key.
OpensslPointer<EVP_PKEY> generate_key();
Result<OpensslPointer<EVP_PKEY>> parse_public_key_pem(std::string_view pem);
Result<OpensslPointer<X509>> parse_certificate_pem(std::string_view pem);
/// Leaves the public key undecoded, which saves OpenSSL 3.0 nine tenths of the time. The result can verify nothing.
Result<OpensslPointer<X509>> parse_certificate_fields(std::string_view pem);
/// Returns the DER form of each certificate in `pem`, and at least one.
Result<std::vector<Bytes>> parse_certificates_pem(std::string_view pem);
Bytes encode_certificate(const X509& certificate);
Result<OpensslPointer<EVP_PKEY>> parse_private_key_pem(std::string_view pem);
std::string format_certificate_pem(const X509& certificate);
std::string format_private_key_pem(const EVP_PKEY& key);
/// Fails unless `private_key` is a P-256 key and matches `certificate`.
Result<> check_key_pair(const X509& certificate, const EVP_PKEY& private_key);
/// Returns and removes the contents of a memory BIO.
Bytes drain_memory_bio(BIO& bio);

}  // namespace crossflow
