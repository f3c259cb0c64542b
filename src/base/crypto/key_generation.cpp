#include "base/crypto/key_generation.hpp"

#include <openssl/pem.h>

#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

PemKeyPair generate_key_pair() {
  const auto key = generate_key();
  const auto bio = own_object(BIO_new(BIO_s_mem()));
  CROSSFLOW_CHECK(PEM_write_bio_PUBKEY(bio.get(), key.get()) == 1);
  return {format_private_key_pem(*key), std::string(as_string_view(drain_memory_bio(*bio)))};
}

}  // namespace crossflow
