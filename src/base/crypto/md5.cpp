#include "base/crypto/md5.hpp"

#include <openssl/evp.h>

namespace crossflow {

Md5::Md5() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  if (context_ && EVP_DigestInit_ex(context_.get(), EVP_md5(), nullptr) != 1) context_.reset();
}

void Md5::update(ByteView bytes) {
  if (context_ && EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) != 1) context_.reset();
}

std::string Md5::finish_as_base64() {
  std::uint8_t digest[16];
  if (!context_ || EVP_DigestFinal_ex(context_.get(), digest, nullptr) != 1) return {};
  std::uint8_t text[2 * sizeof(digest)];
  return {text, text + EVP_EncodeBlock(text, digest, sizeof(digest))};
}

}  // namespace crossflow
