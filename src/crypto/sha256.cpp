#include "crypto/sha256.hpp"

#include <openssl/evp.h>

namespace crossflow {
namespace {

/// EVP_sha256() would repeat this lookup, under a lock, for every digest.
const EVP_MD* get_algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA2-256", nullptr);
  return algorithm;
}

}  // namespace

Digest compute_sha256(ByteView bytes) {
  Digest digest;
  CROSSFLOW_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, get_algorithm(), nullptr) == 1);
  return digest;
}

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  CROSSFLOW_CHECK(context_ && EVP_DigestInit_ex2(context_.get(), get_algorithm(), nullptr) == 1);
}

void Sha256::update(ByteView bytes) {
  CROSSFLOW_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

Digest Sha256::finish() {
  Digest digest;
  CROSSFLOW_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  CROSSFLOW_CHECK(EVP_DigestInit_ex2(context_.get(), get_algorithm(), nullptr) == 1);
  return digest;
}

}  // namespace crossflow
