#include "base/crypto/hmac.hpp"

#include <openssl/hmac.h>

#include "base/core/error.hpp"

namespace crossflow {

Digest compute_hmac(ByteView key, std::string_view text) {
  Digest digest;
  CROSSFLOW_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_byte_view(text).data(), text.size(),
                       digest.data(), nullptr) != nullptr);
  return digest;
}

}  // namespace crossflow
