// Mutually authenticated DTLS 1.2 with key export (RFC 5705). Internal to this module.
#pragma once

#include <functional>

#include "base/crypto/flight_handshake.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

/// Decides whether the holder of a certificate may be a neighbor.
using PeerAuthorizer = std::function<Result<NodeIdentity>(X509& certificate)>;

/// `private_key` must match `certificate`.
OpensslPointer<SSL_CTX> make_dtls_context(X509& certificate, EVP_PKEY& private_key);
std::unique_ptr<KeyExchange> make_dtls_key_exchange(SSL_CTX& context, bool is_initiator, PeerAuthorizer authorizer);

}  // namespace crossflow
