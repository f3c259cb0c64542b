// Mutually authenticated DTLS 1.2 with key export (RFC 5705). Internal to this module.
#pragma once

#include <functional>

#include "base/crypto/flight_handshake.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

/// Decides whether the holder of the first of `certificates` may be a neighbor. The others are those of successor CAs.
using PeerAuthorizer = std::function<Result<NodeIdentity>(std::span<const Bytes> certificates)>;

/// `private_key` must match `certificate`. Each handshake also presents `successors`.
OpensslPointer<SSL_CTX> make_dtls_context(X509& certificate, EVP_PKEY& private_key, std::span<const Bytes> successors);
std::unique_ptr<KeyExchange> make_dtls_key_exchange(SSL_CTX& context, bool is_initiator, PeerAuthorizer authorizer);

}  // namespace crossflow
