// Key agreement in one message, by RFC 9180. The first two functions are AuthEncap and AuthDecap on P-256.
// Internal to this module.
#pragma once

#include "base/core/error.hpp"
#include "base/crypto/key_update.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

/// Sets `encapsulation` to a new ephemeral public key. Fails unless both keys are on P-256.
Result<TrafficSecret> encapsulate_secret(EVP_PKEY& recipient_public_key, EVP_PKEY& sender_private_key,
                                         Bytes& encapsulation);
/// Only the holder of the sender's or the recipient's private key can know the result.
Result<TrafficSecret> decapsulate_secret(ByteView encapsulation, EVP_PKEY& recipient_private_key,
                                         EVP_PKEY& sender_public_key);

/// The shared secret of DHKEM(X25519, HKDF-SHA256) without a sender's key. One of the two keys must be private.
Result<TrafficSecret> derive_anonymous_secret(EVP_PKEY& ephemeral_key, EVP_PKEY& recipient_key, bool is_recipient);

}  // namespace crossflow
